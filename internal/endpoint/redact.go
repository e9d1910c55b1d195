package endpoint

import (
	"net/url"
	"regexp"
	"strings"
)

// RedactedValue replaces a secret. A request that sends it back is refused.
const RedactedValue = "REDACTED"

var (
	// secretPattern also matches misspelt and misplaced options, because errors quote invalid URLs.
	secretPattern   = regexp.MustCompile(`(?i)((?:phrase|\bpass\w*|token|secret|key)(?:=|%3D))[^&]*`)
	streamIDPattern = regexp.MustCompile(`(?i)(stream_?id(?:=|%3D))([^&]*)`)
	// resourceNamePattern matches a stream id that only names a resource and a mode.
	resourceNamePattern = regexp.MustCompile(`^(?:[\w./-]{0,32}|#!::(?:[rm]=[\w./-]{1,32},?)+)$`)
	// remainingStreamIDPattern matches a stream id that Redact has kept, also within a sentence.
	remainingStreamIDPattern = regexp.MustCompile(`(streamid=)[^&\s]*[^&\s:]`)
)

// Redact returns rawURL without its passphrase, and without a stream id that is more
// than a short name: servers take users, passwords and tokens there. rawURL need not be valid.
func Redact(rawURL string) string {
	if !strings.ContainsAny(rawURL, "=%") {
		return rawURL
	}
	rawURL = streamIDPattern.ReplaceAllStringFunc(rawURL, func(option string) string {
		parts := streamIDPattern.FindStringSubmatch(option)
		if value, err := url.PathUnescape(parts[2]); err == nil && resourceNamePattern.MatchString(value) {
			return option
		}
		return parts[1] + RedactedValue
	})
	return secretPattern.ReplaceAllString(rawURL, "${1}"+RedactedValue)
}

// RedactStreamIDs removes the stream ids that Redact has kept in the URLs of text.
// It is for readers who may not send or receive, because a name can be a stream key.
func RedactStreamIDs(text string) string {
	return remainingStreamIDPattern.ReplaceAllString(text, "${1}"+RedactedValue)
}
