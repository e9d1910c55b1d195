package endpoint

import (
	"fmt"
	"maps"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// hostNamePattern requires a letter in the last label, which rules out mistyped IPv4 addresses.
var hostNamePattern = regexp.MustCompile(`^([\w-]+\.)*[\w-]*[A-Za-z][\w-]*\.?$`)

// optionParsers maps each option name of a scheme to the function that stores its value.
type optionParsers map[string]func(e *Endpoint, value string) error

func (p optionParsers) apply(e *Endpoint, query string) error {
	for option := range strings.SplitSeq(query, "&") {
		if option == "" {
			continue
		}
		name, escapedValue, _ := strings.Cut(option, "=")
		parseValue, isKnown := p[name]
		if !isKnown {
			return fmt.Errorf("unknown option %q, expected one of %s", name, strings.Join(slices.Sorted(maps.Keys(p)), ", "))
		}
		value, err := url.PathUnescape(escapedValue)
		if err != nil {
			return fmt.Errorf("option %s has an invalid percent escape, write %% as %%25", name)
		}
		if err := parseValue(e, value); err != nil {
			return fmt.Errorf("option %s %w", name, err)
		}
	}
	return nil
}

// ignoreOption accepts an option that only tunes ffmpeg or srt-live-transmit,
// so that users can give those programs and Treecast the same URL.
func ignoreOption(*Endpoint, string) error { return nil }

func parseInteger(destination *int, value string, minimum, maximum int) error {
	number, err := strconv.Atoi(value)
	if err != nil || number < minimum || number > maximum {
		return fmt.Errorf("is %q, must be an integer from %d to %d", value, minimum, maximum)
	}
	*destination = number
	return nil
}

// SourceFilter lists the allowed remote addresses. The empty filter allows all.
type SourceFilter []netip.Addr

// Allows reports whether address passes the filter.
func (f SourceFilter) Allows(address netip.Addr) bool {
	return len(f) == 0 || slices.Contains(f, address.Unmap().WithZone(""))
}

func parseSources(e *Endpoint, value string) error {
	for text := range strings.SplitSeq(value, ",") {
		address, err := netip.ParseAddr(text)
		if err != nil || address.IsMulticast() || address.IsUnspecified() {
			return fmt.Errorf("has %q, must be a list of unicast IP addresses", text)
		}
		if address = address.Unmap().WithZone(""); !slices.Contains(e.Sources, address) {
			e.Sources = append(e.Sources, address)
		}
	}
	return nil
}
