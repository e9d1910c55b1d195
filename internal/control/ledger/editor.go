package ledger

import (
	"sort"

	"github.com/palomar-broadcast/treecast/internal/plan"
)

const arcsPerTask = 128

// Editor makes a series of changes to a clone of a ledger. It copies each row
// once, where Ledger.Add and Ledger.Remove copy it for each change.
type Editor struct {
	// Result must not be cloned before the last change.
	Result *Ledger
	// ownerships is indexed by arc.
	ownerships   []ownership
	ownsTimeline bool
}

// NewEditor returns an Editor of a clone of l.
func NewEditor(l *Ledger) *Editor {
	return &Editor{Result: l.Clone(), ownerships: make([]ownership, len(l.rows))}
}

// Add is Ledger.Add on e.Result.
func (e *Editor) Add(reservations plan.Reservations) { e.addWithSign(reservations, 1) }

// AddInParallel calls Add for each element of streams. runTasks must call task with each
// index below count, and may do so concurrently, because each task has its own arcs.
func (e *Editor) AddInParallel(streams []plan.Reservations, runTasks func(count int, task func(index int))) {
	runTasks(1+len(e.ownerships)/arcsPerTask, func(index int) {
		for _, reservations := range streams {
			findOffset := func(arc int) int {
				return sort.Search(len(reservations), func(offset int) bool { return int(reservations[offset].Arc) >= arc })
			}
			e.Add(reservations[findOffset(index*arcsPerTask):findOffset((index+1)*arcsPerTask)])
		}
	})
}

// Remove is Ledger.Remove on e.Result.
func (e *Editor) Remove(reservations plan.Reservations) { e.addWithSign(reservations, -1) }

func (e *Editor) addWithSign(reservations plan.Reservations, sign int64) {
	for _, reservation := range reservations {
		e.Result.rows[reservation.Arc].addReservation(reservation, sign, &e.ownerships[reservation.Arc])
	}
}
