package ledger

import (
	"reflect"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

func TestOmitUnchangedKeepsChangedAndOverbookedArcs(t *testing.T) {
	same := plan.ArcReservation{Arc: 0, PrimaryBps: mbps}
	released := plan.ArcReservation{Arc: 1, PrimaryBps: mbps}
	overbooked := plan.ArcReservation{Arc: 2, PrimaryBps: 200 * mbps}
	oldSpare := plan.ArcReservation{Arc: 3, Spare: []plan.SpareReservation{{Failure: 1, Bps: mbps}}}
	newSpare := plan.ArcReservation{Arc: 3, Spare: []plan.SpareReservation{{Failure: 2, Bps: mbps}}}
	taken := plan.ArcReservation{Arc: 4, PrimaryBps: mbps}
	l, held := New(topologytest.BuildGraph(t, triangleLinks)), plan.Reservations{same, released, overbooked, oldSpare}
	l.Add(held)
	removed, added := l.OmitUnchanged(Holding{Reservations: held}, Holding{Reservations: plan.Reservations{same, overbooked, newSpare, taken}})
	if expected := (plan.Reservations{released, overbooked, oldSpare}); !reflect.DeepEqual(removed.Reservations, expected) {
		t.Errorf("the removed reservations are %+v, expected %+v", removed.Reservations, expected)
	}
	if expected := (plan.Reservations{overbooked, newSpare, taken}); !reflect.DeepEqual(added.Reservations, expected) {
		t.Errorf("the added reservations are %+v, expected %+v", added.Reservations, expected)
	}
}
