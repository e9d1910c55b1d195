package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

const (
	mbps = 1_000_000
	// Each link has 98 Mbit/s after its control share.
	triangleLinks = "a:b b:c c:a"
)

func reservePrimary(rateMbps int64) plan.Reservations {
	return plan.Reservations{{PrimaryBps: rateMbps * mbps}}
}

func reserveSpare(failure topology.FailureIndex, rateMbps int64) plan.Reservations {
	return plan.Reservations{{Spare: []plan.SpareReservation{{Failure: failure, Bps: rateMbps * mbps}}}}
}

func TestCheck(t *testing.T) {
	l := New(topologytest.BuildGraph(t, triangleLinks))
	if actual := l.Check(reservePrimary(99)); !slices.Equal(actual, []Shortfall{{Failure: topology.NoFailure, Bps: mbps}}) {
		t.Errorf("shortfalls within the control share are %+v", actual)
	}
	l.Add(reservePrimary(40))
	l.Add(reserveSpare(2, 50))
	for _, test := range []struct {
		name         string
		reservations plan.Reservations
		expected     []Shortfall
	}{
		{"primary up to the limit", reservePrimary(8), nil},
		{"primary above the limit", reservePrimary(9), []Shortfall{{Failure: 2, Bps: mbps}}},
		{"spare for the same failure", reserveSpare(2, 10), []Shortfall{{Failure: 2, Bps: 2 * mbps}}},
		{"spare for another failure", reserveSpare(4, 58), nil},
		{"spare above the limit", reserveSpare(4, 61), []Shortfall{{Failure: 4, Bps: 3 * mbps}}},
	} {
		overbooked := l.Clone()
		overbooked.Add(test.reservations)
		if actual := l.Check(test.reservations); !slices.Equal(actual, test.expected) || !slices.Equal(overbooked.ListShortfalls(), test.expected) {
			t.Errorf("%s: shortfalls are %+v and %+v, expected %+v", test.name, actual, overbooked.ListShortfalls(), test.expected)
		}
	}
	if actual := l.Check(reservePrimary(9))[0].Describe(l.Graph()); actual != "link a:b lacks 1 Mbit/s from a to b if c fails" {
		t.Errorf("description is %q", actual)
	}
}

func TestClonesMatchDenseSumsThroughRandomChanges(t *testing.T) {
	type version struct {
		ledger *Ledger
		held   []plan.Reservations
	}
	random := rand.New(rand.NewPCG(1, 2))
	const relayCount = 50 // A row then spans several index blocks.
	ringLinks := make([]string, relayCount)
	for index := range ringLinks {
		ringLinks[index] = fmt.Sprintf("r%d:r%d", index, (index+1)%relayCount)
	}
	graph := topologytest.BuildGraph(t, strings.Join(ringLinks, " "))
	drawReservations := func() plan.Reservations {
		return reserveSpare(topology.FailureIndex(random.IntN(graph.TransitFailureCount())), 1+random.Int64N(9))
	}
	versions := []version{{ledger: New(graph)}}
	for range 2000 {
		switch v := &versions[random.IntN(len(versions))]; {
		case random.IntN(50) == 0:
			editor, held := NewEditor(v.ledger), slices.Clone(v.held)
			for range random.IntN(2 * minIndexedCount) {
				held = append(held, drawReservations())
				editor.Add(held[len(held)-1])
			}
			for range random.IntN(1 + len(held)/2) {
				editor.Remove(held[0])
				held = held[1:]
			}
			versions = append(versions, version{editor.Result, held})
		case len(v.held) > 0 && random.IntN(2) == 0:
			v.ledger.Remove(v.held[0])
			v.held = v.held[1:]
		default:
			v.held = append(v.held, drawReservations())
			v.ledger.Add(v.held[len(v.held)-1])
		}
	}
	for _, v := range versions {
		expectedBps := make([]int64, graph.TransitFailureCount())
		for _, reservations := range v.held {
			expectedBps[reservations[0].Spare[0].Failure] += reservations[0].Spare[0].Bps
		}
		for failure, expected := range expectedBps {
			if actual := v.ledger.SpareBps(0, topology.FailureIndex(failure)); actual != expected {
				t.Errorf("spare under failure %d is %d, expected %d", failure, actual, expected)
			}
		}
		if v.ledger.LoadBps(0) != slices.Max(expectedBps) || v.ledger.IsEmpty() != (len(v.held) == 0) {
			t.Errorf("load is %d for spare rates %v", v.ledger.LoadBps(0), expectedBps)
		}
	}
}
