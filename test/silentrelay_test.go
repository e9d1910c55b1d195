package test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/checker"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// Each fault leaves the links from r3 to its gateways up.
func TestRelayThatStarvesItsGatewaysKeepsP3(t *testing.T) {
	const stream = `{"at_s":0,"op":"create","id":"news","source":"studio","receivers":["east","west"],"rate_mbps":4}` + "\n"
	cutLinks := func(options string, peerIDs ...string) (events string) {
		for _, peerID := range peerIDs {
			events += fmt.Sprintf(`{"at_s":2,"op":"cut","target":"%s:r3"%s}`+"\n", peerID, options)
		}
		return events
	}
	for name, fault := range map[string]string{
		"blackhole":            `{"at_s":2,"op":"blackhole","target":"r3"}`,
		"no backbone link":     cutLinks("", "r1", "r2", "r4"),
		"only small datagrams": cutLinks(`,"mtu":300`, "r1", "r2", "r4", "east", "west"),
	} {
		for managers, event := range map[string]string{"alive": "", "dead": `{"at_s":1.5,"op":"kill","target":"managers"}` + "\n"} {
			t.Run(name+"/managers "+managers, func(t *testing.T) {
				report := harness.Emulate(t, harness.MeshTopology, stream+event+fault)
				if promise := report.Promises[2]; promise.Status != checker.Held || report.MaxConnectedGapMs > 300 {
					t.Errorf("P3 is %+v and the longest gap is %v ms, expected it to hold within 300 ms", promise, report.MaxConnectedGapMs)
				}
			})
		}
	}
}

func TestAlarmNamesARelayThatForwardsNothing(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	flow := cluster.StartFlow("news", newMeshStreamSpec())
	relayID := flow.Stream.Plan.Primary[flow.Stream.Plan.Primary["east"]]
	listTargets := func() (targets []string) {
		for _, alarm := range must.Get(cluster.Client.ListAlarms(t.Context())) {
			if alarm.Kind == api.AlarmNodeNotForwarding {
				targets = append(targets, alarm.Target)
			}
		}
		return targets
	}
	cluster.ApplyFault("blackhole", relayID)
	harness.WaitUntil(t, "one alarm names "+relayID, func() bool { return slices.Equal(listTargets(), []string{relayID}) })
	requireDelivery(t, flow, "blackhole")
	cluster.ApplyFault("resume", relayID)
	harness.WaitUntil(t, "the alarm has ended", func() bool { return len(listTargets()) == 0 })
	flow.StopAndVerify()
}
