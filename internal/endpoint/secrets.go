package endpoint

import (
	"fmt"
	"slices"
	"strings"
)

// splitURL is a URL as text. It need not be valid.
type splitURL struct {
	// address is the part before the options.
	address string
	options []string
}

func splitOptions(rawURL string) splitURL {
	address, query, _ := strings.Cut(rawURL, "?")
	return splitURL{address, strings.FieldsFunc(query, func(r rune) bool { return r == '&' })}
}

func (u splitURL) getSchemeAndHost() string { return u.address[:strings.LastIndex(u.address, ":")+1] }

// getOptionName returns one name for both spellings of the stream id.
func getOptionName(option string) string {
	name, _, _ := strings.Cut(option, "=")
	return strings.TrimPrefix(name, "srt_")
}

func (u splitURL) findOption(name string) int {
	return slices.IndexFunc(u.options, func(option string) bool { return getOptionName(option) == name })
}

// takeSecrets returns u with each option of stored that u has as a placeholder, and each secret one that u omits.
func (u splitURL) takeSecrets(stored string) string {
	previous := splitOptions(stored)
	options := slices.Clone(u.options)
	for _, option := range previous.options {
		switch index := u.findOption(getOptionName(option)); {
		case index < 0 && Redact(option) != option:
			options = append(options, option)
		case index >= 0 && strings.HasSuffix(options[index], "="+RedactedValue):
			options[index] = option
		}
	}
	if u.address == previous.address && slices.Equal(slices.Sorted(slices.Values(options)), slices.Sorted(slices.Values(previous.options))) {
		return stored
	}
	return strings.TrimSuffix(u.address+"?"+strings.Join(options, "&"), "?")
}

// secretMatchers tell whether a requested URL stands for a stored one, from the closest match to the loosest.
// None matches another host, so a secret never reaches a destination that it was not written for.
var secretMatchers = []func(requested splitURL, stored string) bool{
	func(requested splitURL, stored string) bool { return requested.takeSecrets(stored) == stored },
	func(requested splitURL, stored string) bool { return requested.address == splitOptions(stored).address },
	func(requested splitURL, stored string) bool {
		return requested.getSchemeAndHost() == splitOptions(stored).getSchemeAndHost()
	},
}

// RestoreSecrets returns requested with the secrets of the URLs in stored that it replaces, wherever it has
// RedactedValue or omits them. It fails if a secret would be lost, or could belong to several URLs.
func RestoreSecrets(requested, stored []string) ([]string, error) {
	restored := slices.Clone(requested)
	unmatched := slices.DeleteFunc(slices.Clone(stored), func(url string) bool { return slices.Contains(requested, url) })
	var pending []int
	for index, url := range requested {
		if len(url) <= MaxURLLength && !slices.Contains(stored, url) { // Parse refuses a longer one.
			pending = append(pending, index)
		}
	}
	for level, matches := range secretMatchers {
		var remaining []int
		for offset, index := range pending {
			url := splitOptions(requested[index])
			candidates := slices.DeleteFunc(slices.Clone(unmatched), func(other string) bool { return !matches(url, other) })
			if len(candidates) == 0 {
				remaining = append(remaining, index)
				continue
			}
			restored[index] = url.takeSecrets(candidates[0])
			// URLs that differ only in their secrets correspond in order, if the request has all of them.
			hasAll := level == 0 && countEqualURLs(requested, pending[offset:]) == len(candidates)
			if !hasAll && slices.ContainsFunc(candidates, func(other string) bool { return url.takeSecrets(other) != restored[index] }) {
				return nil, fmt.Errorf("%s could stand for %d stored URLs with different secrets; write its secrets", Redact(requested[index]), len(candidates))
			}
			unmatched = slices.DeleteFunc(unmatched, func(other string) bool { return other == candidates[0] })
		}
		pending = remaining
	}
	for _, index := range pending {
		if err := checkNewURL(requested[index], unmatched); err != nil {
			return nil, err
		}
	}
	return restored, nil
}

// countEqualURLs counts the elements of urls at indices that equal the first of them.
func countEqualURLs(urls []string, indices []int) (count int) {
	for _, index := range indices {
		if urls[index] == urls[indices[0]] {
			count++
		}
	}
	return count
}

// checkNewURL refuses a URL with a placeholder, and an SRT URL without a secret in place of one of removed that has a secret.
func checkNewURL(rawURL string, removed []string) error {
	if slices.ContainsFunc(splitOptions(rawURL).options, func(option string) bool { return strings.HasSuffix(option, "="+RedactedValue) }) {
		return fmt.Errorf("%s has the placeholder %s, but no stored URL with that host has the secret; write the real value", Redact(rawURL), RedactedValue)
	}
	index := slices.IndexFunc(removed, func(url string) bool { return Redact(url) != url })
	if index >= 0 && Redact(rawURL) == rawURL && strings.HasPrefix(strings.ToLower(rawURL), SchemeSRT+"://") {
		return fmt.Errorf("%s has no secret, but replaces %s; write its secret, or remove the secret with an update of the stream", rawURL, Redact(removed[index]))
	}
	return nil
}
