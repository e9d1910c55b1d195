package workload

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
)

const createLine = `{"at_s":1,"op":"create","id":"s","source":"nyc-1","receivers":["lax-1"],"rate_mbps":8}` + "\n"

func parseAndCheck(t *testing.T, topologyData, workloadData []byte) ([]Event, error) {
	t.Helper()
	var network api.Topology
	if err := json.Unmarshal(topologyData, &network); err != nil {
		t.Fatal(err)
	}
	events, err := Parse("w.jsonl", workloadData)
	if err != nil {
		return nil, err
	}
	return events, CheckReferences("w.jsonl", events, network)
}

func TestExamplesRoundTrip(t *testing.T) {
	for name, files := range map[string][2][]byte{
		"small": {SmallTopology, SmallPeak}, "palomar": {PalomarTopology, PalomarPeak},
	} {
		events, err := parseAndCheck(t, files[0], files[1])
		if err != nil || len(events) != bytes.Count(files[1], []byte("\n")) {
			t.Fatalf("%s: %d events, error %v", name, len(events), err)
		}
		var written bytes.Buffer
		if err := Write(&written, events); err != nil {
			t.Fatal(err)
		}
		if parsed, err := Parse(name, written.Bytes()); err != nil || !reflect.DeepEqual(parsed, events) {
			t.Errorf("%s changed in a round trip, error %v", name, err)
		}
	}
}

func TestParseAcceptsByteOrderMarkCRLFAndBlankLines(t *testing.T) {
	expected, _ := Parse("clean", SmallPeak)
	actual, err := Parse("saved", []byte("\uFEFF"+strings.ReplaceAll(string(SmallPeak), "\n", "\r\n \r\n")))
	for index := range expected {
		expected[index].Line = 2*index + 1
	}
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("events differ from those of the clean file, error %v", err)
	}
}

func TestErrorsNameLineFieldAndValue(t *testing.T) {
	for _, test := range []struct{ line, expected string }{
		{`{"at_s":2,"op":"crea`, "complete JSON object"},
		{`{"op":"delete","id":"s"}`, "at_s is missing"},
		{`{"at_s":0.5,"op":"delete","id":"s"}`, "at_s is 0.5"},
		{`{"at_s":2,"op":"destroy"}`, `op is "destroy"`},
		{`{"at_s":2,"op":"delete"}`, "id is missing"},
		{`{"at_s":2,"op":"delete","id":101}`, "id is 101"},
		{`{"at_s":2,"op":"delete","id":"other"}`, `id is "other"`},
		{`{"at_s":2,"op":"update","id":"s","rate_mpbs":1}`, `unknown field "rate_mpbs"`},
		{`{"at_s":2,"op":"update","id":"s","rate_mbps":"8"}`, `rate_mbps is "8"`},
		{`{"at_s":2,"op":"update","id":"s","rate_mbps":-5}`, "rate_mbps is -5"},
		{`{"at_s":2,"op":"update","id":"s","add_receivers":["nyc"]}`, `add_receivers contains "nyc"`},
		{`{"at_s":2,"op":"update","id":"s","rate_mbps":8,"rate_mbps":80}`, `duplicate key "rate_mbps"`},
		{`{"at_s":2,"op":"overload","id":"s"}`, "factor is 0"},
		{strings.Replace(createLine, "lax-1", "nyc-1", 1), `"nyc-1", which is the source`},
		{strings.Replace(createLine, "nyc-1", "mars", 1), `source is "mars"`},
		{`{"at_s":2,"op":"kill","target":"mars"}`, `target is "mars"`},
		{`{"at_s":2,"op":"kill","target":"last"}`, "no fault precedes"},
		{`{"at_s":2,"op":"kill","target":"chi:nyc"}`, `target of kill is "chi:nyc"`},
		{`{"at_s":2,"op":"kill","target":"chi","disk":"empty"}`, "only restart"},
		{`{"at_s":2,"op":"restart","target":"chi","disk":"old"}`, `disk is "old"`},
		{`{"at_s":2,"op":"cut","target":"chi"}`, `target of cut is "chi"`},
		{`{"at_s":2,"op":"cut","target":"leader"}`, `target of cut is "leader"`},
		{`{"at_s":2,"op":"cut","target":"chi:nyc","loss_percent":101}`, "loss_percent is 101"},
		{`{"at_s":2,"op":"cut","target":"chi:nyc","loss_percent":0}`, "loss_percent is 0"},
		{`{"at_s":2,"op":"heal","target":"chi:nyc","mtu":1000}`, "only cut"},
		{`{"at_s":2,"op":"slow","target":"chi","stop_ms":40}`, "run_ms is 0"},
		{`{"at_s":2,"op":"pause","target":"chi","stop_ms":40}`, "only slow"},
		{`{"at_s":2,"op":"stall","target":"nodes","run_ms":20}`, "stop_ms is 0"},
		{`{"at_s":2,"op":"stall","target":"nodes","stop_ms":1e9,"run_ms":20}`, "stop_ms is 1e+09"},
		{`{"at_s":2,"op":"kill","target":"nodes"}`, "only stall and resume"},
		{`{"at_s":2,"op":"cut","target":"nodes"}`, `target of cut is "nodes"`},
		{`{"at_s":2,"op":"blackhole","target":"nyc-1"}`, `target of blackhole is "nyc-1"`},
		{`{"at_s":2,"op":"blackhole","target":"leader"}`, `target of blackhole is "leader"`},
		{strings.Replace(createLine, "}", `,"message_bytes":0}`, 1), "message_bytes is 0, must be from 32 to 1472"},
		{strings.Replace(createLine, "}", `,"message_bytes":1473}`, 1), "message_bytes is 1473"},
		{strings.Replace(createLine, "}", `,"message_bytes":1.5}`, 1), "message_bytes is 1.5"},
		{strings.Replace(createLine, "}", `,"frame_interval_ms":0}`, 1), "frame_interval_ms is 0, must be from 1 to 200"},
		{strings.Replace(createLine, "}", `,"frame_interval_ms":40,"burst_ms":50}`, 1), "burst_ms is 50"},
		{`{"at_s":2,"op":"update","id":"s","message_bytes":188}`, `unknown field "message_bytes"`},
		{`{"at_s":2,"op":"burst","id":"s","interval_s":-1}`, "interval_s is -1"},
		{`{"at_s":2,"op":"kill","target":"managers","after":"other"}`, `after is "other"`},
	} {
		_, err := parseAndCheck(t, SmallTopology, []byte(createLine+test.line))
		if err == nil || !strings.HasPrefix(err.Error(), "w.jsonl: line 2: ") || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: error is %v, expected line 2 and %q", test.line, err, test.expected)
		}
	}
}

func TestScaleRatesLeavesItsArgumentUnchanged(t *testing.T) {
	events := []Event{{Spec: api.StreamSpec{RateMbps: 8}}, {Patch: api.StreamPatch{RateMbps: new(4.0)}}}
	scaled := ScaleRates(events, 0.5)
	actual := []float64{events[0].Spec.RateMbps, *events[1].Patch.RateMbps, scaled[0].Spec.RateMbps, *scaled[1].Patch.RateMbps}
	if expected := []float64{8, 4, 4, 2}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("rates are %v, expected %v", actual, expected)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(Demo)
	f.Fuzz(func(t *testing.T, data []byte) {
		events, err := Parse("fuzz", data)
		if err != nil {
			return
		}
		var written bytes.Buffer
		if err := Write(&written, events); err != nil {
			t.Fatal(err)
		}
		if parsed, err := Parse("written", written.Bytes()); err != nil || len(parsed) != len(events) {
			t.Fatalf("round trip gave %d of %d events, error %v", len(parsed), len(events), err)
		}
	})
}
