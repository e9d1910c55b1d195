package admission_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// pairSites makes the only gateways of siteID and partnerID the pair of siteID.
func pairSites(network api.Topology, siteID, partnerID string) api.Topology {
	network.Sites = slices.DeleteFunc(network.Sites, func(site api.TopologyNode) bool { return site.ID == siteID || site.ID == partnerID })
	network.Sites = append(network.Sites, api.TopologyNode{ID: siteID, Gateways: []api.TopologyNode{{ID: siteID}, {ID: partnerID}}})
	network.Links = append(network.Links, api.TopologyLink{A: siteID, B: partnerID, CapacityMbps: 1000, DelayMs: 0.1})
	return network
}

func newPairingCluster(t *testing.T, backupSource string) *cluster {
	c := newCluster(t, topologytest.BuildTopology(t, "S:a S:b T:a T:b a:R b:R a:b"))
	spec := newSpec(5, "S", "R")
	if backupSource != "" {
		spec.Input, spec.BackupSource, spec.BackupInput, spec.SourceMode = "rtp://:5000", backupSource, "rtp://:5002", api.SourceModeMerge
	}
	c.createActiveStream("match", spec)
	return c
}

var conflictingPairs = []struct{ backupSource, siteID, partnerID string }{{"T", "S", "T"}, {"", "R", "S"}, {"T", "R", "S"}, {"T", "R", "T"}}

func TestTopologyCannotPairASourceWithAnotherGatewayOfItsPlan(t *testing.T) {
	for _, test := range conflictingPairs {
		c := newPairingCluster(t, test.backupSource)
		c.expectProblemDetail(admission.ApplyTopology{Topology: pairSites(c.ExportTopology(), test.siteID, test.partnerID)}, api.ProblemRefused, "stream match")
	}
}

// applyUncheckedTopology applies the log entry of a leader that lacked the checks of ApplyTopology.
func (c *cluster) applyUncheckedTopology(network api.Topology) {
	c.t.Helper()
	if err := c.Apply(c.Position(), &state.Command{TopologyVersion: c.TopologyVersion(), Topology: &network, ControlShare: plan.GetControlShare()}); err != nil {
		c.t.Fatal(err)
	}
}

func TestSnapshotWithAPairedSourceOpensWithEveryReservation(t *testing.T) {
	for _, test := range conflictingPairs {
		c := newPairingCluster(t, test.backupSource)
		c.applyUncheckedTopology(pairSites(c.ExportTopology(), test.siteID, test.partnerID))
		c.checkSnapshotLedger()
		c.restartFromSnapshot()
		if len(c.getStream("match").Warnings) == 0 {
			t.Errorf("%+v: the stream has no warning", test)
		}
		network := c.ExportTopology()
		network.Links[0].CapacityMbps++
		c.mustSubmit(admission.ApplyTopology{Topology: network})
		c.mustSubmit(admission.Drain{Target: "a"})
		c.runFor(5 * time.Second)
		for _, id := range []string{"S", "T", "R", "a", "b"} {
			c.BuildTable(id)
		}
		c.restartFromSnapshot()
		c.deleteAllAndExpectNothingLeft()
	}
}

func TestTopologyIsCheckedAgainstAConcurrentCreate(t *testing.T) {
	c := newCluster(t, topologytest.BuildTopology(t, "S:a S:b a:R b:R a:b"))
	if err := c.stageConcurrently(c.newBooking("match", 1, 0, 0), admission.ApplyTopology{Topology: pairSites(c.ExportTopology(), "R", "S")}); !errors.Is(err, state.ErrConflict) {
		t.Errorf("Stage returned %v, expected a conflict", err)
	}
}

func TestTopologyKeepsTheReceiversOfAPreemptedStream(t *testing.T) {
	const links = "S:a,12 S:b,12 a:R b:R a:b"
	c := newCluster(t, topologytest.BuildTopology(t, links+" a:B b:B"))
	c.createPreemptible("promo", 10, 0)
	c.mustSubmit(c.newUrgentRequest(10, 0, 0))
	c.mustSubmit(admission.UpdateStream{ID: "promo", Patch: api.StreamPatch{AddReceivers: []string{"B"}, OutputTemplate: "udp://192.0.2.9:5000"}})
	c.expectProblemDetail(admission.ApplyTopology{Topology: topologytest.BuildTopology(t, links)}, api.ProblemRefused, "stream promo")

	c.applyUncheckedTopology(topologytest.BuildTopology(t, links))
	c.mustSubmit(admission.DeleteStream{ID: "news"})
	c.runFor(2 * time.Second)
	c.mustSubmit(admission.UpdateStream{ID: "promo", Patch: api.StreamPatch{SuspendReceivers: []string{"R"}}})
	expectIDs(t, "receivers", c.getStream("promo").Receivers, "R")
}

func TestEveryDifferenceOfATopologyIsStored(t *testing.T) {
	for name, edit := range map[string]func(*api.Topology){
		"standby_feeds": func(network *api.Topology) { network.Links[0].StandbyFeeds = new(false) },
		"dscp":          func(network *api.Topology) { network.Links[0].DSCP = 46 },
		"id of a pair":  func(network *api.Topology) { network.Sites[1].ID = "studio" },
		"id of one site": func(network *api.Topology) {
			network.Sites[0] = api.TopologyNode{ID: "east", Gateways: []api.TopologyNode{{ID: "R"}}}
		},
		"reverse capacity": func(network *api.Topology) { network.Links[0].ReverseCapacityMbps = new(50.0) },
	} {
		c := newCluster(t, pairSites(topologytest.BuildTopology(t, "S:a S:b T:a T:b a:R b:R a:b"), "S", "T"))
		expected := c.ExportTopology()
		edit(&expected)
		c.mustSubmit(admission.ApplyTopology{Topology: expected})
		if expected.Version++; !reflect.DeepEqual(c.ExportTopology(), expected) {
			t.Errorf("%s: the topology is %+v, expected %+v", name, c.ExportTopology(), expected)
		}
	}
}

func TestReorderedLinksOfASourcePairKeepTheLedgerExact(t *testing.T) {
	c := newCluster(t, pairSites(topologytest.BuildTopology(t, "S:a T:b T:c a:b,100,10 a:c,100,10 b:c,100,10 b:R a:R,100,20 c:B a:B,100,20"), "S", "T"))
	spec := newSpec(1, "S", "R", "B")
	spec.MaxDelayMs = new(5.0)
	c.createActiveStream("match", spec)
	network := c.ExportTopology()
	slices.Reverse(network.Links)
	network.Links[0].CapacityMbps++
	c.mustSubmit(admission.ApplyTopology{Topology: network})
	c.checkSnapshotLedger()
}

// newSourcePairOfVersion2 has a stream whose source gateway has two primary children.
func newSourcePairOfVersion2(t *testing.T) *cluster {
	network := pairSites(topologytest.BuildTopology(t, "S:a T:b T:c a:b,100,10 a:c,100,10 b:c,100,10 b:R a:R,100,20 c:B a:B,100,20"), "S", "T")
	c := &cluster{State: state.New(), t: t, now: time.Unix(1e9, 0), lastEntries: map[uint32]*state.Stream{}}
	c.replaceLeader()
	if err := c.Apply(c.Position(), &state.Command{Topology: &network, ClusterVersion: nodeapi.ClusterVersion2}); err != nil {
		t.Fatal(err)
	}
	spec := newSpec(1, "S", "R", "B")
	spec.MaxDelayMs = new(5.0)
	c.createActiveStream("match", spec)
	return c
}

func TestReorderOfAnEarlierReleaseKeepsTheLedgerExact(t *testing.T) {
	c := newSourcePairOfVersion2(t)
	changed := c.ExportTopology()
	slices.Reverse(changed.Links)
	if err := c.Apply(c.Position(), &state.Command{TopologyVersion: c.TopologyVersion(), Topology: &changed}); err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, "log-replay-after-an-earlier-reorder", c.compareSnapshotLedger())
}

func TestReorderThatMovesADetourNeedsClusterVersion3(t *testing.T) {
	c := newSourcePairOfVersion2(t)
	changed := c.ExportTopology()
	changed.Links[0].CapacityMbps++
	c.mustSubmit(admission.ApplyTopology{Topology: changed})
	changed = c.ExportTopology()
	slices.Reverse(changed.Links)
	changed.Links[0].CapacityMbps++
	if _, err := admission.Decide(admission.Input{State: c.State, Now: c.now}, admission.ApplyTopology{Topology: changed}); !api.IsProblem(err, api.ProblemRefused) {
		t.Errorf("the error is %v, expected a refusal", err)
	}
}
