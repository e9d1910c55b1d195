package endpoint

import "regexp"

// RedactedValue replaces a passphrase. It is shorter than any valid passphrase,
// so a redacted URL that is sent back in a request is refused.
const RedactedValue = "REDACTED"

// secretPattern also matches misspelt and misplaced options, because errors quote invalid URLs.
var secretPattern = regexp.MustCompile(`(?i)((?:phrase|\bpass\w*)(?:=|%3D))[^&]*`)

// Redact returns rawURL without its passphrase. rawURL need not be valid.
func Redact(rawURL string) string {
	return secretPattern.ReplaceAllString(rawURL, "${1}"+RedactedValue)
}
