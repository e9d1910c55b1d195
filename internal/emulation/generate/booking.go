package generate

import (
	"math"

	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

// bookingLeadSeconds separates the last request for a booking from the first start.
const bookingLeadSeconds = 5

// bookAhead turns each create and its delete into a booking. It requests them in random order, and postpones the rest of the workload until after that.
func (b *workloadBuilder) bookAhead() {
	delaySeconds := math.Ceil(float64(b.StreamCount)/b.options.BookingRate) + bookingLeadSeconds
	events, order, endSeconds := b.events, b.random.Perm(b.StreamCount), map[string]float64{}
	b.events = nil
	for _, event := range events {
		if event.Op == workload.OpDelete {
			endSeconds[event.ID] = math.Ceil(event.AtSeconds+delaySeconds) + 1
		}
	}
	for _, event := range events {
		if event.Op == workload.OpCreate {
			event.StartSeconds, event.EndSeconds = math.Floor(event.AtSeconds+delaySeconds), endSeconds[event.ID]
			b.addEvent(float64(order[0])/b.options.BookingRate, event)
			order = order[1:]
		} else if event.Op != workload.OpDelete {
			b.addEvent(event.AtSeconds+delaySeconds, event)
		}
	}
}

// assignPriorities makes some streams preemptible, and lets each of the others pre-empt them.
func (b *workloadBuilder) assignPriorities() {
	for index := range b.events {
		if event := &b.events[index]; event.Op == workload.OpCreate {
			if event.Spec.Preemptible = b.random.Float64() < b.options.PreemptibleFraction; !event.Spec.Preemptible {
				event.Spec.Priority, event.Preempt = 1, true
			}
		}
	}
}
