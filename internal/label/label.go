// Package label validates the labels of streams and sites.
package label

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Limits on the labels of one stream or site.
const (
	MaxCount  = 32
	MaxLength = 256
)

// Validate returns an error that names the first invalid label.
func Validate(labels map[string]string) error {
	if len(labels) > MaxCount {
		return fmt.Errorf("labels has %d entries, must have at most %d", len(labels), MaxCount)
	}
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		if key == "" || strings.Contains(key, "=") || !isValidText(key) {
			return fmt.Errorf("label key %.80q must be 1 to %d bytes of UTF-8 without '=' or control characters", key, MaxLength)
		}
		if !isValidText(labels[key]) {
			return fmt.Errorf("label %q is %.80q, must be at most %d bytes of UTF-8 without control characters", key, labels[key], MaxLength)
		}
	}
	return nil
}

func isValidText(text string) bool {
	return len(text) <= MaxLength && utf8.ValidString(text) && !strings.ContainsFunc(text, unicode.IsControl)
}

// ListSelectors returns "key=value" for each of labels, in no order.
func ListSelectors(labels map[string]string) []string {
	selectors := make([]string, 0, len(labels))
	for key, value := range labels {
		selectors = append(selectors, key+"="+value)
	}
	return selectors
}

// MatchAll reports whether labels satisfies each of selectors, which are "key" or "key=value".
func MatchAll(labels map[string]string, selectors []string) bool {
	return !slices.ContainsFunc(selectors, func(selector string) bool {
		key, expected, hasValue := strings.Cut(selector, "=")
		value, found := labels[key]
		return !found || (hasValue && value != expected)
	})
}
