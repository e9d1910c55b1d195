package plan

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// ladderLinks has the rails S-a-c-R and S-b-d-R, and rungs between them.
const ladderLinks = "S:a S:b a:b,100,2 a:c,100,10 b:d,100,20 c:d,100,3 a:d R:c R:d T:a T:d"

// newLadderDocument returns a plan with the primary on the first rail.
func newLadderDocument() api.Plan {
	return api.Plan{
		Primary:    map[string]string{"a": "S", "c": "a", "R": "c"},
		Backup:     map[string]string{"b": "S", "a": "b", "d": "b", "c": "d", "R": "d"},
		DetourHops: map[string]int{"a": 2, "c": 3, "R": 3},
	}
}

func buildPlan(t testing.TB, graph *topology.Graph, document api.Plan) *Plan {
	t.Helper()
	p, err := FromAPI(graph, "S", document)
	if err == nil {
		err = p.Validate(graph)
	}
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestValidateRejectsDefectivePlans(t *testing.T) {
	graph := topologytest.BuildGraph(t, ladderLinks)
	for expected, corrupt := range map[string]func(api.Plan){
		"not in the topology":                    func(p api.Plan) { p.Primary["c"] = "x" },
		"primary parent b has no link":           func(p api.Plan) { p.Primary["c"] = "b" },
		"parent T is a site":                     func(p api.Plan) { p.Primary["a"] = "T" },
		"primary path does not reach the source": func(p api.Plan) { p.Primary["a"] = "c" },
		"backup path does not reach the source":  func(p api.Plan) { p.Backup["d"] = "c" },
		"must have a primary and a backup":       func(p api.Plan) { delete(p.Backup, "R") },
		"the backup path has 3 arcs":             func(p api.Plan) { p.DetourHops["R"] = 4 },
		"origin b is not on the primary tree":    func(p api.Plan) { p.DetourHops["R"] = 2 },
		"crosses link a:c":                       func(p api.Plan) { p.Backup["c"] = "a" },
		"origin c is in the node's own subtree":  func(p api.Plan) { p.Backup["a"], p.DetourHops["a"] = "c", 1 },
	} {
		document := newLadderDocument()
		corrupt(document)
		p, err := FromAPI(graph, "S", document)
		if err == nil {
			err = p.Validate(graph)
		}
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestOnlyARelaxedPlanMayShareARelay(t *testing.T) {
	// Every detour is sound, but the backup path of R continues from b through its primary parent a.
	graph := topologytest.BuildGraph(t, "S:a S:b S:c a:b a:c R:a R:b")
	p, _ := FromAPI(graph, "S", api.Plan{
		Primary:    map[string]string{"a": "S", "b": "S", "R": "a"},
		Backup:     map[string]string{"c": "S", "a": "c", "b": "a", "R": "b"},
		DetourHops: map[string]int{"a": 2, "b": 1, "R": 1},
	})
	if err := p.Validate(graph); !strings.Contains(fmt.Sprint(err), "paths share a (I1)") {
		t.Errorf("error is %v, expected a violation of I1", err)
	}
	if p.Relaxed = true; p.Validate(graph) != nil {
		t.Errorf("relaxed plan: %v", p.Validate(graph))
	}
}

func TestListExposedFailures(t *testing.T) {
	graph := topologytest.BuildGraph(t, ladderLinks)
	linkOnly, railsOnly := newLadderDocument(), newLadderDocument()
	linkOnly.Backup["d"], linkOnly.DetourHops["c"], linkOnly.DetourHops["R"] = "a", 2, 2
	railsOnly.Backup["a"], railsOnly.Backup["c"], railsOnly.DetourHops = "S", "a", map[string]int{"R": 3}
	for _, test := range []struct {
		name      string
		document  api.Plan
		isHitless bool
		expected  string
	}{
		{"full protection", newLadderDocument(), false, ""},
		{"detour from the parent", linkOnly, false, "a"},
		{"relays without detours", railsOnly, false, "S:a a a:c"},
		{"hitless without detours", railsOnly, true, ""},
	} {
		p := buildPlan(t, graph, test.document)
		p.Hitless = test.isHitless
		if actual := topologytest.FormatFailures(graph, p.ListExposedFailures(graph)); actual != test.expected {
			t.Errorf("%s: exposed failures are %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func TestComputeTiming(t *testing.T) {
	graph := topologytest.BuildGraph(t, ladderLinks)
	p := buildPlan(t, graph, newLadderDocument())
	const payloadBps = nominalPacketBits * 1000 // one packet each ms
	shared := p.ComputeTiming(graph, payloadBps)
	p.Hitless = true
	actual := []time.Duration{shared.MaxPathDelay, shared.MaxDetourDelay, shared.MaxDelayIncrease, shared.PredictedGap, p.ComputeTiming(graph, payloadBps).PredictedGap}
	for offset, expectedMs := range []int64{12, 24, 13, DetectionTime.Milliseconds() + 2*24 + 51, 13 + 51} {
		if actual[offset] != time.Duration(expectedMs)*time.Millisecond {
			t.Errorf("element %d of %v differs from %d ms", offset, actual, expectedMs)
		}
	}
}

// formatReservation returns the primary rate and each spare rate from one node to another.
func formatReservation(t *testing.T, graph *topology.Graph, reservations Reservations, from, to string) string {
	arc, _ := graph.FindArc(topologytest.FindNode(t, graph, from), topologytest.FindNode(t, graph, to))
	reservation, _ := reservations.FindArc(arc)
	text := fmt.Sprint(reservation.PrimaryBps)
	for _, spare := range reservation.Spare {
		text += fmt.Sprintf(" %s=%d", graph.FailureID(spare.Failure), reservation.SpareBps(spare.Failure))
	}
	return text
}

func TestComputeReservations(t *testing.T) {
	graph := topologytest.BuildGraph(t, ladderLinks)
	first, hitless := buildPlan(t, graph, newLadderDocument()), buildPlan(t, graph, newLadderDocument())
	hitless.Hitless = true
	mirrored := buildPlan(t, graph, api.Plan{
		Primary:    map[string]string{"b": "S", "d": "b", "R": "d"},
		Backup:     map[string]string{"a": "S", "b": "a", "c": "a", "d": "c", "R": "c"},
		DetourHops: map[string]int{"b": 2, "d": 3, "R": 3},
	})
	for _, test := range []struct {
		name               string
		generations        []Generation
		from, to, expected string
	}{
		{"primary arc", []Generation{{Plan: first, ReservedBps: 10}}, "a", "c", "10"},
		{"arc of two detours", []Generation{{Plan: first, ReservedBps: 10}}, "b", "d", "0 a=10 c=10 a:c=10 R:c=10"},
		{"unused direction", []Generation{{Plan: first, ReservedBps: 10}}, "d", "b", "0"},
		{"hitless backup arc", []Generation{{Plan: hitless, ReservedBps: 10}}, "b", "d", "10"},
		{"highest rate once", []Generation{{Plan: first, ReservedBps: 15}, {Plan: first, ReservedBps: 10}}, "d", "c", "0 a=15 a:c=15"},
		{"spare within another generation's primary", []Generation{{Plan: first, ReservedBps: 10}, {Plan: mirrored, ReservedBps: 10}}, "d", "R", "10"},
		{"spare above another generation's primary", []Generation{{Plan: first, ReservedBps: 15}, {Plan: mirrored, ReservedBps: 10}}, "d", "R", "10 c=5 R:c=5"},
	} {
		if actual := formatReservation(t, graph, ComputeReservations(graph, test.generations...), test.from, test.to); actual != test.expected {
			t.Errorf("%s: reservation is %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func TestReindex(t *testing.T) {
	graph := topologytest.BuildGraph(t, ladderLinks)
	p := buildPlan(t, graph, newLadderDocument())
	larger := topologytest.BuildGraph(t, "U:x x:d "+ladderLinks)
	if reindexed, err := p.Reindex(graph, larger); err != nil || !reindexed.Equal(buildPlan(t, larger, newLadderDocument())) {
		t.Errorf("Reindex returned %+v, %v", reindexed, err)
	}
	if _, err := p.Reindex(graph, topologytest.BuildGraph(t, strings.Replace(ladderLinks, "R:d", "", 1))); err == nil {
		t.Error("Reindex accepted a graph that lacks a link of the plan")
	}
}

func TestUnmarshalBinary(t *testing.T) {
	p := buildPlan(t, topologytest.BuildGraph(t, ladderLinks), newLadderDocument())
	p.Hitless = true
	data, _ := p.MarshalBinary()
	var decoded Plan
	if err := decoded.UnmarshalBinary(data); err != nil || !decoded.Equal(p) {
		t.Errorf("decoded %+v, %v, expected %+v", decoded, err, p)
	}
	for expected, corrupt := range map[string][]byte{"version is 9": {9, 0, 0, 0}, "truncated": data[:len(data)-1], "unknown flags": {1, 0x80, 0, 0}} {
		if err := decoded.UnmarshalBinary(corrupt); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestPlanOfFormatOneGetsArcsAsParents(t *testing.T) {
	graph := topologytest.BuildGraph(t, "S:a S:b a:b R:a R:b")
	const none = 0xff
	data := []byte{
		1, 0, 0, 2,
		0, 0, 0, 2, 0, 1, 0, 2,
		0, 1, none, none, 0, 2, 0, 0,
		0, 2, none, none, none, none, 0, 0,
		0, 3, 0, 0, 0, 1, 0, 2,
	}
	expected := buildPlan(t, graph, api.Plan{
		Primary:    map[string]string{"a": "S", "R": "a"},
		Backup:     map[string]string{"b": "S", "a": "b", "R": "b"},
		DetourHops: map[string]int{"a": 2, "R": 2},
	})
	var decoded Plan
	if err := decoded.UnmarshalBinary(data); err != nil || decoded.Validate(graph) == nil {
		t.Fatalf("error is %v, expected a plan that is invalid until its parents are resolved", err)
	}
	if actual, err := decoded.ResolveParents(graph); err != nil || !actual.Equal(expected) {
		t.Errorf("resolved %+v, %v, expected %+v", actual, err, expected)
	}
}

func TestExposureToARiskGroup(t *testing.T) {
	for _, test := range []struct {
		name, members string
		isExposed     bool
	}{
		{"two links of the primary path", "S:a a:c", false},
		{"both rails", "a:c b:d", true},
		{"a primary link and its detour, but not the backup path", "a:c c:d", true},
		{"the same, and the link on which the receiver notices", "a:c c:d R:c", false},
	} {
		network := topologytest.BuildTopology(t, ladderLinks)
		for index, link := range network.Links {
			if strings.Contains(test.members, topology.FormatLinkID(link)) {
				network.Links[index].RiskGroups = []string{"duct"}
			}
		}
		graph := topologytest.NewGraph(t, network)
		if exposed := buildPlan(t, graph, newLadderDocument()).ListExposedFailures(graph); (len(exposed) > 0) != test.isExposed {
			t.Errorf("%s: exposed failures are %q", test.name, topologytest.FormatFailures(graph, exposed))
		}
	}
}

func FuzzUnmarshalBinary(f *testing.F) {
	graph := topologytest.BuildGraph(f, ladderLinks)
	seed, _ := buildPlan(f, graph, newLadderDocument()).MarshalBinary()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var p Plan
		if p.UnmarshalBinary(data) != nil || p.Validate(graph) != nil {
			return
		}
		// No method may panic on a valid plan.
		ComputeReservations(graph, Generation{Plan: &p, ReservedBps: 1})
		p.ComputeTiming(graph, 1)
		p.ListExposedFailures(graph)
		var decoded Plan
		if encoded, _ := p.MarshalBinary(); decoded.UnmarshalBinary(encoded) != nil || !decoded.Equal(&p) {
			t.Errorf("encoding %x decodes to %+v, expected %+v", encoded, decoded, p)
		}
	})
}
