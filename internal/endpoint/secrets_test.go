package endpoint

import (
	"strings"
	"testing"
)

func TestRestoreSecrets(t *testing.T) {
	const (
		first  = "srt://a:1?passphrase=first-secret&latency=200"
		keyA   = "srt://a:1?streamid=user:a"
		keyB   = "srt://a:1?streamid=user:b"
		hidden = "srt://a:1?streamid=REDACTED"
	)
	for name, test := range map[string]struct{ stored, requested, expected, expectedError string }{
		"placeholder":          {stored: first, requested: Redact(first), expected: first},
		"omitted":              {stored: first, requested: "srt://a:1?latency=200", expected: first},
		"other option":         {stored: first, requested: "srt://a:1?latency=300", expected: "srt://a:1?latency=300&passphrase=first-secret"},
		"other port":           {stored: first, requested: "srt://a:2?passphrase=REDACTED", expected: "srt://a:2?passphrase=first-secret"},
		"new secret":           {stored: first, requested: "srt://a:1?passphrase=other-secret", expected: "srt://a:1?passphrase=other-secret"},
		"other scheme":         {stored: first, requested: "udp://a:1", expected: "udp://a:1"},
		"public stream id":     {stored: "srt://a:1?streamid=news", requested: "srt://a:1", expected: "srt://a:1"},
		"export of a viewer":   {stored: "srt://a:1?streamid=news", requested: hidden, expected: "srt://a:1?streamid=news"},
		"equal when redacted":  {stored: keyA + " " + keyB, requested: hidden + " " + hidden, expected: keyA + " " + keyB},
		"one of two written":   {stored: keyA + " " + keyB, requested: hidden + " " + keyA, expected: keyB + " " + keyA},
		"added beside":         {stored: first, requested: "srt://a:2 srt://a:1?latency=200", expected: "srt://a:2 " + first},
		"one of two removed":   {stored: keyA + " " + keyB, requested: hidden, expectedError: "could stand for 2"},
		"other host":           {stored: first, requested: "srt://b:1?passphrase=REDACTED", expectedError: "write the real value"},
		"other host, omitted":  {stored: first, requested: "srt://b:1", expectedError: "has no secret, but replaces"},
		"host with one prefix": {stored: "srt://[::1]:1?streamid=user:a", requested: "srt://[::2]:1?streamid=REDACTED", expectedError: "write the real value"},
	} {
		restored, err := RestoreSecrets(strings.Fields(test.requested), strings.Fields(test.stored))
		if actual := strings.Join(restored, " "); actual != test.expected {
			t.Errorf("%s: the result is %q, expected %q", name, actual, test.expected)
		}
		if (err != nil) != (test.expectedError != "") || (err != nil && !strings.Contains(err.Error(), test.expectedError)) {
			t.Errorf("%s: the error is %v, expected %q", name, err, test.expectedError)
		}
		if err != nil && (strings.Contains(err.Error(), "first-secret") || strings.Contains(err.Error(), "user:")) {
			t.Errorf("%s: the error %q has a secret", name, err)
		}
	}
}
