package endpoint

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/palomar-broadcast/treecast/internal/suggest"
)

// defaultValue selects the default of a numeric option, as in ffmpeg.
const defaultValue = "-1"

// option is one option of a scheme.
type option struct {
	// names holds the spellings of ffmpeg and srt-live-transmit.
	names []string
	// parse stores the value. It is nil for options that only tune those programs,
	// which are accepted so that users can give them and Treecast the same URL.
	parse func(e *Endpoint, value string) error
}

// optionTable lists the options of one scheme.
type optionTable []option

func (t optionTable) apply(e *Endpoint, query string) error {
	valuesByOption := map[int]string{}
	for pair := range strings.SplitSeq(query, "&") {
		if pair == "" {
			continue
		}
		name, escapedValue, _ := strings.Cut(pair, "=")
		index := slices.IndexFunc(t, func(candidate option) bool { return slices.Contains(candidate.names, name) })
		if index < 0 {
			return fmt.Errorf("unknown option %q; the nearest is %q", name, suggest.FindNearest(name, t.listNames()))
		}
		value, err := url.PathUnescape(escapedValue)
		if err != nil {
			return fmt.Errorf("option %s has an invalid percent escape, write %% as %%25", name)
		}
		if t[index].parse == nil {
			if strings.Contains(value, "=") {
				e.ambiguity = fmt.Errorf("the value of option %s contains another option, separate options with &", name)
			}
			continue
		}
		if previous, isRepeated := valuesByOption[index]; value == "" {
			e.ambiguity = fmt.Errorf("option %s is empty, give it a value or remove it", name)
		} else if isRepeated && previous != value && !slices.Contains(sourcesOption.names, name) {
			e.ambiguity = fmt.Errorf("option %s is repeated with a different value", name)
		}
		valuesByOption[index] = value
		if err := t[index].parse(e, value); err != nil {
			return fmt.Errorf("option %s %w", name, err)
		}
	}
	return nil
}

func (t optionTable) listNames() (names []string) {
	for _, entry := range t {
		names = append(names, entry.names...)
	}
	return names
}

// newIntegerOption returns an option that stores an integer from minimum to maximum in the result of getField.
func newIntegerOption(getField func(*Endpoint) *int, minimum, maximum int, names ...string) option {
	return option{names, func(e *Endpoint, value string) error { return parseInteger(getField(e), value, minimum, maximum) }}
}

// parseInteger leaves destination unchanged for defaultValue.
func parseInteger(destination *int, value string, minimum, maximum int) error {
	if value == defaultValue {
		return nil
	}
	digits, isHexadecimal := strings.CutPrefix(strings.ToLower(value), "0x")
	base := 10
	if isHexadecimal {
		base = 16
	}
	number, err := strconv.ParseInt(digits, base, 0)
	if err != nil || int(number) < minimum || int(number) > maximum {
		return fmt.Errorf("is %q, must be an integer from %d to %d", value, minimum, maximum)
	}
	*destination = int(number)
	return nil
}

// SocketOptions holds the options of the UDP socket of a udp:// or srt:// URL.
type SocketOptions struct {
	// LocalAddress selects the multicast interface, and is the source address of an endpoint that does not listen.
	LocalAddress netip.Addr
	// LocalPort is the source port of an endpoint that does not listen. Zero selects a free one.
	LocalPort int
	// Interface names the multicast interface, or the device that an SRT socket is bound to.
	Interface string
	// TTL is the time to live, or the hop limit in IPv6, or DefaultTTL.
	TTL int
	// TOS is the type-of-service byte, or the traffic class in IPv6.
	TOS int
}

// DefaultTTL is the TTL of a URL that sets none.
const DefaultTTL = -1

var (
	ttlOption          = newIntegerOption(func(e *Endpoint) *int { return &e.Socket.TTL }, 0, 255, "ttl", "ipttl")
	tosOption          = newIntegerOption(func(e *Endpoint) *int { return &e.Socket.TOS }, 0, 255, "iptos")
	localAddressOption = option{[]string{"localaddr", "adapter"}, parseLocalAddress}
	// sourcesOption may be repeated, which extends its list.
	sourcesOption = option{[]string{"sources", "source"}, func(e *Endpoint, value string) error { return parseAddresses(&e.Sources.Allowed, value) }}
	blockOption   = option{[]string{"block"}, func(e *Endpoint, value string) error { return parseAddresses(&e.Sources.Blocked, value) }}
)

func parseLocalAddress(e *Endpoint, value string) error {
	address, err := netip.ParseAddr(value)
	if err != nil || address.IsMulticast() {
		return fmt.Errorf("is %q, must be a local IP address", value)
	}
	if !address.IsUnspecified() {
		e.Socket.LocalAddress = address.Unmap()
	}
	return nil
}

func parseLocalPort(e *Endpoint, value string) error {
	return parseInteger(&e.Socket.LocalPort, value, 0, 65535)
}

func parseInterface(e *Endpoint, value string) error {
	e.Socket.Interface = value
	return nil
}

// adoptLocalAddress moves the local address options of a listener into its host and port.
func (e *Endpoint) adoptLocalAddress() error {
	if port := e.Socket.LocalPort; port != 0 && port != int(e.Port) {
		return fmt.Errorf("has the local port %d as an option, but listens on port %d", port, e.Port)
	}
	e.Socket.LocalPort = 0
	local := e.Socket.LocalAddress
	if !local.IsValid() || e.IP.IsMulticast() {
		return nil
	}
	if !e.isWildcard() && local != e.IP {
		return errors.New("has two local addresses: its host and option localaddr")
	}
	e.Host, e.IP, e.Socket.LocalAddress = local.String(), local, netip.Addr{}
	return nil
}

// SourceFilter restricts remote addresses. The zero value allows all.
type SourceFilter struct {
	// Allowed, unless it is empty, lists the only addresses that pass.
	Allowed []netip.Addr
	Blocked []netip.Addr
}

// Allows reports whether address passes the filter.
func (f SourceFilter) Allows(address netip.Addr) bool {
	address = address.Unmap().WithZone("")
	return (len(f.Allowed) == 0 || slices.Contains(f.Allowed, address)) && !slices.Contains(f.Blocked, address)
}

func parseAddresses(destination *[]netip.Addr, value string) error {
	for text := range strings.SplitSeq(value, ",") {
		address, err := netip.ParseAddr(text)
		if err != nil || address.IsMulticast() || address.IsUnspecified() {
			return fmt.Errorf("has %q, must be a list of unicast IP addresses", text)
		}
		if address = address.Unmap().WithZone(""); !slices.Contains(*destination, address) {
			*destination = append(*destination, address)
		}
	}
	return nil
}
