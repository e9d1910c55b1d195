package player

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

// outsideSelector chooses the streams that use UDP sockets. One thread on each
// host serves all those sockets, so it chooses among the streams with the lowest demand.
type outsideSelector struct {
	// slots is a semaphore with one element for each selected stream.
	slots         chan struct{}
	maxDemandMbps float64
	emptiesBucket map[string]bool
}

func newOutsideSelector(events []workload.Event, streamCount int) *outsideSelector {
	s := &outsideSelector{slots: make(chan struct{}, streamCount), emptiesBucket: map[string]bool{}}
	var demands []float64
	for _, event := range events {
		if event.Op == workload.OpCreate {
			demands = append(demands, computeDemandMbps(event.Spec))
		}
		if event.Factor > 1 || event.Op == workload.OpBurst {
			s.emptiesBucket[event.ID] = true
		}
	}
	// A quarter of the streams are candidates, so that refusals and deletions leave enough.
	if candidateCount := min(max(streamCount, len(demands)/4), len(demands)); candidateCount > 0 {
		slices.Sort(demands)
		s.maxDemandMbps = demands[candidateCount-1]
	}
	return s
}

func computeDemandMbps(spec api.StreamSpec) float64 {
	return spec.RateMbps * float64(len(spec.Receivers))
}

// selectStream decides for a new stream. An outside sender cannot tell a policer
// drop from a loss, so a stream that the policer may limit has only its receivers outside.
func (s *outsideSelector) selectStream(create workload.Event) (hasOutsideReceivers, hasOutsideSender bool) {
	if computeDemandMbps(create.Spec) > s.maxDemandMbps {
		return false, false
	}
	select {
	case s.slots <- struct{}{}:
		burstMs := create.Spec.BurstMs
		return true, !s.emptiesBucket[create.ID] && (burstMs == nil || *burstMs > float64(probe.MaxBacklog.Milliseconds()))
	default:
		return false, false
	}
}

func (s *outsideSelector) releaseStream() { <-s.slots }
