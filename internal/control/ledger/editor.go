package ledger

import "github.com/palomar-broadcast/treecast/internal/plan"

// Editor makes a series of changes to a clone of a ledger. It copies each row
// once, where Ledger.Add and Ledger.Remove copy it for each change.
type Editor struct {
	// Result must not be cloned before the last change.
	Result *Ledger
	// ownerships is indexed by arc.
	ownerships []ownership
}

// NewEditor returns an Editor of a clone of l.
func NewEditor(l *Ledger) *Editor {
	return &Editor{Result: l.Clone(), ownerships: make([]ownership, len(l.rows))}
}

// Add is Ledger.Add on e.Result.
func (e *Editor) Add(reservations plan.Reservations) { e.addWithSign(reservations, 1) }

// Remove is Ledger.Remove on e.Result.
func (e *Editor) Remove(reservations plan.Reservations) { e.addWithSign(reservations, -1) }

func (e *Editor) addWithSign(reservations plan.Reservations, sign int64) {
	for _, reservation := range reservations {
		e.Result.rows[reservation.Arc].addReservation(reservation, sign, &e.ownerships[reservation.Arc])
	}
}
