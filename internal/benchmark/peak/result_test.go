package peak

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/benchmark/emulate"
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
