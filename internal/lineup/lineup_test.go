package lineup_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/document"
	"github.com/palomar-broadcast/treecast/internal/lineup"
	"github.com/palomar-broadcast/treecast/internal/must"
)

var startAt = time.Date(2027, 3, 6, 15, 0, 0, 0, time.UTC)

func TestExportIsReadBackExactly(t *testing.T) {
	expected := api.Lineup{Streams: []api.LineupStream{{ID: "007", StreamSpec: api.StreamSpec{
		Source: "no", Receivers: []string{"1e3", "null"}, RateMbps: 0.001, StartAt: startAt.Add(time.Millisecond), LatencyMs: new(0.0),
		Input:   "srt://[::1]:1?streamid=#!::r=a,m=publish&passphrase=REDACTED",
		Outputs: map[string]api.URLList{"1e3": {"udp://a:1"}, "null": {"udp://a:1", "srt://[::1]:2?streamid=a,b"}, "~": {}},
		Labels:  map[string]string{"<<": "~", "a: b": " #x ", "emoji": "🎥", "empty": "", "null": "null", "quote": `"'\`},
	}}}}
	var yamlText bytes.Buffer
	must.Get(0, document.WriteYAML(&yamlText, expected))
	jsonText := bytes.ReplaceAll(must.Get(json.Marshal(expected)), []byte("🎥"), []byte(`\ud83c\udfa5`))
	for _, text := range [][]byte{yamlText.Bytes(), jsonText} {
		if actual, err := lineup.Parse("f", text); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s\ngives %+v and the error %v", text, actual, err)
		}
	}
}

func TestTimesHaveEveryFormWithAZone(t *testing.T) {
	for _, text := range []string{"2027-03-06T15:00:00Z", "2027-03-06 15:00:00+00:00", "2027-03-06 10:00 -05:00", "2027-03-06t16:00:00.000+0100"} {
		for _, format := range []string{"streams:\n- rate_mbps: 1\n  start_at: %s", `{"streams": [{"start_at": %q, "end_at": null}]}`} {
			parsed, err := lineup.Parse("f", fmt.Appendf(nil, format, text))
			if err != nil || !parsed.Streams[0].StartAt.Equal(startAt) {
				t.Errorf("%s in %q gives %+v and the error %v", text, format, parsed, err)
			}
		}
	}
}

func TestErrorsNameTheLineAndTheCause(t *testing.T) {
	const entry = "streams:\n- rate_mbps: 1\n  "
	for text, expected := range map[string]string{
		"streams:":                             "f: streams is missing or null",
		"{}":                                   "f: streams is missing or null",
		"- id: a":                              "f:1: the document is a list, must be an object",
		"streams:\n- id: a":                    "f:2: streams[0]: rate_mbps is missing",
		entry + "state: active":                `f:3: unknown field "state"`,
		entry + "receivers: a, b":              `f:3: receivers is "a, b", must be a list`,
		entry + "end_at: 2027-03-06 15:00:00":  "must be a time with its zone",
		entry + "outputs: srt://a?passphrase=": "f:3: outputs is a string, must be an object",
		`{"streams": [{"rate": 1}]}`:           `f: unknown field "streams.0.rate"`,
		`{"streams": [{"end_at": "15:00"}]}`:   `f: streams.0.end_at: must be a time with its zone`,
		entry + "burst_ms: .nan":               "streams[0].burst_ms is NaN",
		strings.Repeat("{},", 250_001):         "the limit is 500000 lines, commas and braces",
		"a: [&a " + strings.Repeat("x", 1<<20) + strings.Repeat(", *a", 64) + "]": "with its aliases expanded, the limit is 64 MiB",
	} {
		if _, err := lineup.Parse("f", []byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.200q gives the error %v, expected %q", text, err, expected)
		}
	}
}

type endlessReader struct{}

func (endlessReader) Read(buffer []byte) (int, error) { return len(buffer), nil }

func TestEndlessInputIsRefused(t *testing.T) {
	if _, err := lineup.Read("f", endlessReader{}); err == nil || !strings.Contains(err.Error(), "the limit is 16 MiB") {
		t.Errorf("the error is %v, expected the limit", err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte("streams:\n- {id: a, rate_mbps: 1, start_at: 2027-03-06T15:00:00Z, outputs: {a: b, c: [d]}}"))
	f.Add([]byte(`{"streams": [{"id": "a", "outputs": {"a": "b"}}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := lineup.Parse("f", data); err == nil && parsed.Streams == nil {
			t.Error("a lineup without streams was accepted")
		}
	})
}
