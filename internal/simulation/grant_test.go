package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/grant"
)

// The nodes behind the cuts present the edited grant to five relays outside the plan, and to the one that has the stream.
func TestGraftNeedsTheManagersSignature(t *testing.T) {
	t.Parallel()
	for name, editEntry := range map[string]func(*nodeapi.Stream, uint32){
		"unchanged": func(*nodeapi.Stream, uint32) {},
		"altered":   func(entry *nodeapi.Stream, _ uint32) { entry.Priority++ },
		"forged": func(entry *nodeapi.Stream, keyID uint32) {
			entry.Grant.Signature = grant.FromEntry(entry, keyID).Sign(grant.GenerateKey())
		},
	} {
		network := startThreePaths(t, buildThreePaths(20), Options{Seed: 1}, 0)
		network.KillManager()
		for _, id := range []string{"a2", "b2", "out"} {
			node, table := network.getNode(id), network.State().BuildTable(id)
			editEntry(&table.Streams[0], grant.GetKeyID(table.GrantKey))
			node.engine.Apply(node.readClock(), &nodeapi.Update{Streams: table.Streams})
		}
		setPlannedPathsCut(network, true)
		network.Run(2 * time.Second)
		isRestored := network.now.Sub(network.getStream("p0").receivers["out"].sentAt) < maxRestorationTime
		if isExpected := name == "unchanged"; isRestored != isExpected || (countGrafts(network) > 0) != isExpected {
			t.Errorf("%s: isRestored=%v with %d grafts, expected %v", name, isRestored, countGrafts(network), isExpected)
		}
		if count := network.getNode("a1").engine.Counters().GrantVerificationCount; count > 0 {
			t.Errorf("%s: the relay that has the stream has verified %d signatures, expected none", name, count)
		}
	}
}

func TestGraftOutlastsANewKeyAndALaterEnd(t *testing.T) {
	t.Parallel()
	description := buildThreePaths(20)
	description.Sites = append(description.Sites, api.TopologyNode{ID: "stolen"})
	description.Links = append(description.Links, api.TopologyLink{A: "stolen", B: "c1", CapacityMbps: 10, DelayMs: 1})
	network := startNetwork(t, description, 1)
	endAt := network.readWallClock().Add(time.Hour)
	spec := api.StreamSpec{Source: "in", Receivers: []string{"out"}, RateMbps: 4, EndAt: endAt}
	submitRequest(t, network, admission.CreateStream{ID: "p0", Spec: spec})
	waitUntilActive(t, network)
	network.KillManager()
	network.SetMaxGap(maxRestorationTime)
	setPlannedPathsCut(network, true)
	network.Run(2 * time.Second)
	network.TakeTraffic()
	oldTable := network.State().BuildTable("a2")

	for _, request := range []admission.Request{
		admission.RevokeNode{ID: "stolen", Signer: nullSigner{}},
		admission.UpdateStream{ID: "p0", Patch: api.StreamPatch{EndAt: endAt.Add(time.Hour)}},
	} {
		network.StartManager()
		submitRequest(t, network, request)
		network.Run(100 * time.Millisecond)
		network.KillManager()
		network.Run(2 * time.Second)
		table := network.State().BuildTable("a2")
		if bytes.Equal(table.Streams[0].Grant.Signature, oldTable.Streams[0].Grant.Signature) {
			t.Errorf("%T has not changed the grant", request)
		}
		if traffic := network.TakeTraffic(); traffic.GraftCount > 0 || len(listGraftedStreams(network)) != 1 {
			t.Errorf("%T: %d new grafts, and %v grafted, expected the same graft", request, traffic.GraftCount, listGraftedStreams(network))
		}
		oldTable = table
	}
	checkPromises(t, network)
}
