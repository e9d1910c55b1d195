package test

import (
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/test/harness"
)

// In ductTopology, the two short routes share a duct. Each has a longer, asymmetric parallel circuit.
const ductTopology = `
relays: [{id: r1}, {id: r2}, {id: r3, risk_groups: [hall]}, {id: r4}]
sites: [{id: studio}, {id: east}, {id: west}]
links:
  - {a: r1, b: r2, capacity_mbps: 100, delay_ms: 2}
  - {a: r1, b: r3, capacity_mbps: 100, delay_ms: 3, risk_groups: [duct]}
  - {a: r2, b: r4, capacity_mbps: 100, delay_ms: 3, risk_groups: [duct]}
  - {id: north, a: r1, b: r3, capacity_mbps: 20, reverse_capacity_mbps: 2, delay_ms: 12}
  - {id: south, a: r2, b: r4, capacity_mbps: 20, reverse_capacity_mbps: 2, delay_ms: 14}
  - {a: r3, b: r4, capacity_mbps: 100, delay_ms: 2}
  - {a: studio, b: r1, capacity_mbps: 100, delay_ms: 1}
  - {a: studio, b: r2, capacity_mbps: 100, delay_ms: 2}
  - {a: east, b: r3, capacity_mbps: 100, delay_ms: 1}
  - {a: east, b: r4, capacity_mbps: 100, delay_ms: 2}
  - {a: west, b: r3, capacity_mbps: 100, delay_ms: 2}
  - {a: west, b: r4, capacity_mbps: 100, delay_ms: 1}
`

func TestPromisesHoldWhenADuctOrAParallelCircuitIsCut(t *testing.T) {
	const events = `
{"at_s":0,"op":"create","id":"news","source":"studio","receivers":["east","west"],"rate_mbps":4,"max_delay_ms":9}
{"at_s":1,"op":"cut","target":"north"}
{"at_s":1.5,"op":"heal","target":"last"}
{"at_s":4.5,"op":"cut","target":"duct"}
{"at_s":5.5,"op":"heal","target":"last"}
{"at_s":8.5,"op":"cut","target":"hall"}
`
	report := harness.Emulate(t, ductTopology, events)
	if !strings.Contains(report.DescribeVerdict(), "Held: P3.") || report.ExemptLostCount != 0 || report.FalseFailoverCount != 0 {
		t.Errorf("expected that P3 held without a loss, and that no other link went down: %+v", report)
	}
	if duct := report.Faults[2]; duct.StreamCount != 1 {
		t.Errorf("fault is %+v, expected that the duct carried the stream", duct)
	}
}
