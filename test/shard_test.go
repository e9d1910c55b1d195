package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/test/harness"
)

// Links of 100 Mbit/s have four lanes, and those of 40 Mbit/s one.
func TestShardedRelaysKeepEveryPromise(t *testing.T) {
	var events strings.Builder
	for index := range 8 {
		fmt.Fprintf(&events, `{"at_s":0,"op":"create","id":"s%d","source":"studio","receivers":["east","west"],"rate_mbps":3}`+"\n", index)
	}
	events.WriteString(`{"at_s":1,"op":"overload","id":"s0","factor":20}
{"at_s":2,"op":"kill","target":"busiest-relay"}
{"at_s":3,"op":"restart","target":"last","disk":"empty"}
{"at_s":6,"op":"overload","id":"s0","factor":1}
`)
	for _, capacityMbps := range []int{100, 40} {
		t.Run(fmt.Sprint(capacityMbps, " Mbps"), func(t *testing.T) {
			topology := strings.ReplaceAll(harness.MeshTopology, "capacity_mbps: 100", fmt.Sprint("capacity_mbps: ", capacityMbps))
			report := harness.Emulate(t, topology, events.String(), "--shards", "4", "--disable-policer")
			if verdict := report.DescribeVerdict(); report.AdmittedCount != 8 || report.LinkDropCount != 0 || !strings.Contains(verdict, "P2, P3") {
				t.Errorf("%d streams, %d link drops and the verdict %q, expected 8, none and that P2 and P3 held", report.AdmittedCount, report.LinkDropCount, verdict)
			}
		})
	}
}
