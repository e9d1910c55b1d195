package peak

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/benchmark/emulate"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

func TestResultHasOnlyWhatTheProgramMeasured(t *testing.T) {
	const violations = `"violations":[{"kind":"lost"},{"kind":"starved"},{"kind":"lost"}]`
	for _, test := range []struct{ report, expectedSuffix string }{
		{`{"faults":[{"max_gap_ms":9}],` + violations + `}`, `"violations_by_kind":{"lost":2,"starved":1}}`},
		{
			`{"faults":[{"gap_quantiles_ms":{"p50":1,"max":9}}],"node_time":{"relays":{"sending_percent":7}}}`,
			`{"p50":1,"p90":0,"p99":0,"max":9},"relay_percent":{"computing":0,"sending":7,"waiting":0,"idle":0}}`,
		},
	} {
		var measured emulate.Report
		if err := json.Unmarshal([]byte(test.report), &measured); err != nil {
			t.Fatal(err)
		}
		line, err := json.Marshal(Options{}.summarizeReport(measured))
		if err != nil || !strings.HasSuffix(string(line), test.expectedSuffix) {
			t.Errorf("the result is %s with error %v, expected the suffix %s", line, err, test.expectedSuffix)
		}
	}
}

func TestOnlyTheMixedPeakHasTrafficFields(t *testing.T) {
	for isMixed, expectedCount := range map[bool]int{false: 1, true: 16} {
		emulation, err := Options{Load: Load{StreamCount: 400, RateScale: 0.2, IsMixed: isMixed}}.buildEmulation()
		var written bytes.Buffer
		if err := errors.Join(err, workload.Write(&written, emulation.Events)); err != nil {
			t.Fatal(err)
		}
		events, err := workload.Parse("peak", written.Bytes())
		if err != nil {
			t.Fatal(err)
		}
		combinations := map[string]bool{}
		for _, create := range events[:400] {
			combinations[fmt.Sprint(create.Traffic.GetMessageBytes(), create.Traffic.GetFrameInterval())] = true
		}
		// Released programs reject a field that they do not know.
		if len(combinations) != expectedCount || strings.Contains(written.String(), "message_bytes") != isMixed {
			t.Errorf("with IsMixed %v, the streams have the sizes and frame intervals %v", isMixed, combinations)
		}
	}
}

func TestOptionsSelectTheFaultAndTheNetwork(t *testing.T) {
	options := Options{Load: Load{StreamCount: 100, RateScale: 1}, Fault: "one-way-cut", NetworkSeed: 7}
	generated, err := options.buildEmulation()
	if err != nil {
		t.Fatal(err)
	}
	if last := generated.Events[len(generated.Events)-1]; len(generated.Events) != 101 || last.Op != workload.OpCut || !last.Fault.OneWay {
		t.Errorf("the workload has %d events and ends with %+v, expected 100 creates and a one-way cut", len(generated.Events), last)
	}
	if relays := generated.Topology.Relays; len(relays) != 60 || relays[0].ID == "nyc" {
		t.Errorf("the relays are %v, expected 60 generated ones", relays)
	}
	options.KillTargets = []string{"r1", "r2"}
	generated, err = options.buildEmulation()
	if err != nil || len(generated.Events) != 102 || generated.Events[100].Fault.Target != "r1" || generated.Events[101].Op != workload.OpKill {
		t.Errorf("two kill targets give %d events and the error %v, expected two kills after 100 creates", len(generated.Events), err)
	}
	options.Fault = "flood"
	if _, err := options.buildEmulation(); err == nil || !strings.Contains(err.Error(), `--fault is "flood"`) {
		t.Errorf("an unknown fault gives the error %v", err)
	}
}
