package document

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
)

type sample struct {
	ID       string            `json:"id,omitempty"`
	RateMbps float64           `json:"rate_mbps,omitempty"`
	DSCP     *uint8            `json:"dscp,omitempty"`
	IsActive bool              `json:"active,omitempty"`
	Groups   []string          `json:"groups,omitempty"`
	Labels   map[string]string `json:"labels,omitempty"`
}

func decodeYAMLSample(text string) (decoded sample, err error) {
	parsed, err := ParseYAML([]byte(text))
	if err == nil {
		err = parsed.Decode(&decoded)
	}
	return decoded, err
}

func TestDecodeJSONNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		`{"rate_mbps": 8, "rate_mbps": 80}`:      `duplicate key "rate_mbps"`,
		`{"rate_mbps": 8, "Rate_Mbps": 80}`:      `duplicate key "Rate_Mbps"`,
		`{"labels": {"a": "1", "\u0061": "2"}}`:  `duplicate key "labels.a"`,
		`{"ratembps": 8}`:                        `unknown field "ratembps"`,
		`{"rate_mbps":  "8"}`:                    `rate_mbps is "8", must be a number`,
		`{"dscp": 1.5}`:                          "dscp is 1.5, must be a non-negative integer",
		`{"groups": "srt://:1?passphrase=text"}`: "groups is a string, must be a list",
		`{"id": {"passphrase": "text"}}`:         "id is an object, must be a string",
		`[]`:                                     "the document is a list, must be an object",
		"{\"id\": \"M\xfcnchen\"}":               "invalid UTF-8",
		`{"id": "a"} {"id": "b"}`:                "invalid JSON at byte 12",
		`{"id": "a"`:                             "unexpected end",
	} {
		if err := DecodeJSON([]byte(text), new(sample)); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%s: error is %v, expected %q", text, err, expected)
		}
	}
}

func TestDecodeYAMLNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"dscp: 256":            `dscp is "256"`,
		"dscp: 1.5":            `dscp is "1.5", must be a non-negative integer`,
		"groups: duct-7":       `groups is "duct-7", must be a list`,
		"labels: {a: 1, a: 2}": `duplicate key "a"`,
		"labels: {a: [1]}":     "labels.a is a list, must be a string",
		"id: M\xfcnchen":       "not valid UTF-8",
		"<<: 5":                "must merge an object",
	} {
		if _, err := decodeYAMLSample(text); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%s: error is %v, expected %q", text, err, expected)
		}
	}
}

func TestYAMLLineRoundTrip(t *testing.T) {
	expected := sample{
		ID: "007", RateMbps: 0.25, DSCP: new(uint8(46)), IsActive: true,
		Groups: []string{"null", "no", "1.10", "[::1]:7400", "a, b", strings.Repeat("long text ", 30)},
		Labels: map[string]string{"<<": "", "city": "München 🎥"},
	}
	line, encodeErr := EncodeYAMLLine(expected)
	actual, err := decodeYAMLSample(string(line))
	if strings.Count(string(line), "\n") != 1 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("line %q decodes as %+v, errors %v and %v", line, actual, encodeErr, err)
	}
}
