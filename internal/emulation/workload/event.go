// Package workload reads and writes workload files: JSON Lines of timed
// requests, overloads, bursts and faults.
package workload

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

// Op is the kind of an event.
type Op string

// Operations of a workload.
const (
	OpCreate   Op = "create"
	OpUpdate   Op = "update"
	OpDelete   Op = "delete"
	OpOverload Op = "overload"
	OpBurst    Op = "burst"
	OpKill     Op = "kill"
	OpPause    Op = "pause"
	OpSlow     Op = "slow"
	// OpStall stops a node at random times, as a busy hypervisor does.
	OpStall Op = "stall"
	// OpBlackhole makes a relay keep its links up and forward no stream packet.
	OpBlackhole Op = "blackhole"
	OpResume    Op = "resume"
	OpRestart   Op = "restart"
	OpCut       Op = "cut"
	OpHeal      Op = "heal"
	// OpCPULoss takes CPU time from all nodes at once.
	OpCPULoss Op = "cpu-loss"
)

const (
	// MaxOverloadFactor is the highest multiple of its rate that a sender can send.
	MaxOverloadFactor = 1000
	// maxAtSeconds keeps an event's time within the range of time.Duration.
	maxAtSeconds = 1e9
)

// IsRequest reports whether the operation is a request to the managers.
func (op Op) IsRequest() bool { return op == OpCreate || op == OpUpdate || op == OpDelete }

// IsNodeFault reports whether the operation acts on a process.
func (op Op) IsNodeFault() bool {
	return op == OpKill || op == OpPause || op == OpSlow || op == OpStall || op == OpBlackhole ||
		op == OpResume || op == OpRestart
}

// IsLinkFault reports whether the operation acts on a link.
func (op Op) IsLinkFault() bool { return op == OpCut || op == OpHeal }

// IsFault reports whether the operation starts or ends a failure.
func (op Op) IsFault() bool { return op.IsNodeFault() || op.IsLinkFault() || op == OpCPULoss }

// Event is one line of a workload. Op selects the fields that are set.
type Event struct {
	// Line is the event's line number in its file, from 1.
	Line      int
	AtSeconds float64
	Op        Op
	// ID is the stream of a create, update, delete, overload or burst.
	ID string
	// Spec is the request of a create.
	Spec api.StreamSpec
	// Traffic describes the sender of a create.
	Traffic Traffic
	// Patch is the request of an update.
	Patch api.StreamPatch
	Booking
	// Factor is the multiple of its rate that the sender sends after an overload.
	Factor float64
	// IntervalSeconds, if positive, repeats a burst.
	IntervalSeconds float64
	// Fault holds the target and options of a fault.
	Fault Fault
	// After, if set, delays a fault until the response to the latest earlier request for that stream.
	After string
}

// Offset returns the event's time from the start of the workload.
func (e Event) Offset() time.Duration { return convertSeconds(e.AtSeconds) }

// validate checks what needs no topology. Admission checks the other stream fields.
func (e Event) validate() error {
	if e.AtSeconds < 0 || e.AtSeconds > maxAtSeconds {
		return fmt.Errorf("at_s is %v, must be from 0 to %v", e.AtSeconds, maxAtSeconds)
	}
	if e.Op.IsFault() {
		return e.Fault.Validate(e.Op)
	}
	switch {
	case e.ID == "":
		return errors.New("id is missing")
	case e.Op == OpCreate:
		return cmp.Or(validateSpec(e.Spec), e.Traffic.validate(e.Spec))
	case e.Op == OpUpdate && e.Patch.RateMbps != nil:
		return validateRate(*e.Patch.RateMbps)
	case e.Op == OpOverload && (e.Factor <= 0 || e.Factor > MaxOverloadFactor):
		return fmt.Errorf("factor is %v, must be positive and at most %d", e.Factor, MaxOverloadFactor)
	case e.IntervalSeconds < 0 || e.IntervalSeconds > maxAtSeconds:
		return fmt.Errorf("interval_s is %v, must be from 0 to %v", e.IntervalSeconds, maxAtSeconds)
	}
	return nil
}

func validateSpec(spec api.StreamSpec) error {
	switch {
	case spec.Source == "":
		return errors.New("source is missing")
	case len(spec.Receivers) == 0:
		return errors.New("receivers is missing or empty")
	}
	return validateRate(spec.RateMbps)
}

func validateRate(rateMbps float64) error {
	if rateMbps <= 0 {
		return fmt.Errorf("rate_mbps is %v, must be positive", rateMbps)
	}
	return nil
}

// ScaleRates returns a copy of events in which every rate is multiplied by scale.
func ScaleRates(events []Event, scale float64) []Event {
	scaled := make([]Event, len(events))
	for index, event := range events {
		event.Spec.RateMbps *= scale
		if event.Patch.RateMbps != nil {
			event.Patch.RateMbps = new(*event.Patch.RateMbps * scale)
		}
		scaled[index] = event
	}
	return scaled
}
