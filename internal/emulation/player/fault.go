package player

import (
	"context"
	"fmt"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

// responseSignals lets a fault wait for the response to the request that its "after" names.
// The key is the line of the fault or of the request, and the channel is closed at the response.
type responseSignals map[int]chan struct{}

func newResponseSignals(events []workload.Event) responseSignals {
	signals, latestByID := responseSignals{}, map[string]chan struct{}{}
	for _, event := range events {
		if event.Op.IsRequest() {
			latestByID[event.ID] = make(chan struct{})
			signals[event.Line] = latestByID[event.ID]
		} else if event.After != "" {
			signals[event.Line] = latestByID[event.After]
		}
	}
	return signals
}

func (s responseSignals) signalResponse(request workload.Event) { close(s[request.Line]) }

func (s responseSignals) waitForResponse(ctx context.Context, fault workload.Event) error {
	if fault.After == "" {
		return nil
	}
	select {
	case <-s[fault.Line]:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(responseTimeout):
		return fmt.Errorf("the request for stream %s had no response within %v", fault.After, responseTimeout)
	}
}

// playFaults applies the faults in order. One that cannot be applied is recorded, which fails the run.
func (p *player) playFaults(ctx context.Context) {
	isKilled := map[string]bool{}
	for _, event := range p.Events {
		if !event.Op.IsFault() || !p.sleepUntil(ctx, p.startedAt+event.Offset()) {
			continue
		}
		faults, snapshot, err := p.cluster.ApplyFault(ctx, event.Op, event.Fault, func() error { return p.responses.waitForResponse(ctx, event) })
		if event.Op == workload.OpKill && len(faults) == 1 && isKilled[faults[0].Target] {
			faults, err = nil, fmt.Errorf("%s: %s is already down", event.Fault.Describe(event.Op), faults[0].Target)
		}
		if err != nil {
			unapplied := history.UnappliedFault{At: p.cluster.Clock.Now(), Line: event.Line, Reason: err.Error()}
			p.Logger.Error("a fault was not applied", "line", event.Line, "error", err)
			p.updateHistory(func(h *history.History) { h.UnappliedFaults = append(h.UnappliedFaults, unapplied) })
		}
		for index, fault := range faults {
			faults[index].DueAt = p.startedAt + event.Offset()
			isKilled[fault.Target] = fault.Op == workload.OpKill
			p.Logger.Info(fault.Describe(fault.Op), "at", (fault.At - p.startedAt).Round(10*time.Millisecond))
		}
		p.recordSnapshot(snapshot)
		p.updateHistory(func(h *history.History) {
			h.Faults = append(h.Faults, faults...)
			now := p.cluster.Clock.Now()
			p.isQuorumLost.Store(!h.BuildTimeline().HasQuorum(history.Interval{Start: now, End: now}))
		})
	}
}
