package player

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

// unmanagedActivationTime is how long after its acknowledgement a change must be
// active, if no quorum is left to say so (I10).
const unmanagedActivationTime = time.Second

// streamPlayer plays the events of one stream id.
type streamPlayer struct {
	*player
	id     string
	events []workload.Event
	// traffic is nil while the id has no admitted stream.
	traffic *traffic
	// activated is closed when the latest change is active. It is nil if none is awaited.
	activated <-chan struct{}
	// quorumCheckAt is when the awaited change counts as active if the quorum is lost.
	quorumCheckAt time.Duration
	// isAwaitingStart is set if the awaited change is installed, and counts as active at quorumCheckAt in any case.
	isAwaitingStart bool
	// requestIndex is the index of the latest request in the history.
	requestIndex int
}

// playEvents returns when every event has its response and the stream is active.
func (s *streamPlayer) playEvents(ctx context.Context) {
	for endDue := s.startEndTimer(); ctx.Err() == nil && (len(s.events) > 0 || s.activated != nil || endDue != nil); endDue = s.startEndTimer() {
		var due, quorumCheckDue <-chan time.Time
		if len(s.events) > 0 && !s.isWaitingForSender(s.events[0]) {
			due = time.After(s.startedAt + s.events[0].Offset() - s.cluster.Clock.Now())
		}
		if s.activated != nil {
			quorumCheckDue = time.After(s.quorumCheckAt - s.cluster.Clock.Now())
		}
		select {
		case <-ctx.Done():
		case <-endDue:
			s.traffic.stopSending(ctx)
			s.closeTraffic(ctx)
		case <-s.activated:
			s.activateTraffic(ctx)
		case <-quorumCheckDue:
			if s.quorumCheckAt += unmanagedActivationTime; s.isQuorumLost.Load() || s.isAwaitingStart {
				s.activateTraffic(ctx)
			}
		case <-due:
			s.playEvent(ctx, s.events[0])
			s.events = s.events[1:]
		}
	}
}

// isWaitingForSender reports whether event is a burst of a sender that has yet to start.
func (s *streamPlayer) isWaitingForSender(event workload.Event) bool {
	return event.Op == workload.OpBurst && s.activated != nil && s.traffic.sendingMbps == 0
}

func (s *streamPlayer) awaitActivation() {
	s.isAwaitingStart = false
	s.activated, s.quorumCheckAt = s.activations.watchStream(s.id), s.cluster.Clock.Now()+unmanagedActivationTime
}

func (s *streamPlayer) activateTraffic(ctx context.Context) {
	if s.isAwaitingStart = s.cluster.Clock.Now() < s.traffic.startAt; s.isAwaitingStart {
		s.activated, s.quorumCheckAt = make(chan struct{}), s.traffic.startAt
		return
	}
	s.activated = nil
	s.traffic.activate(ctx)
}

func (s *streamPlayer) playEvent(ctx context.Context, event workload.Event) {
	if event.Op.IsRequest() {
		defer s.responses.signalResponse(event)
	}
	switch {
	case event.Op == workload.OpCreate:
		s.createStream(ctx, event)
	case s.traffic == nil: // The stream was refused or deleted.
	case event.Op == workload.OpUpdate:
		s.updateStream(ctx, event)
	case event.Op == workload.OpDelete:
		s.deleteStream(ctx, event)
	case event.Op == workload.OpOverload:
		s.Logger.Info("overload "+s.id, "factor", event.Factor, "at", event.Offset())
		s.traffic.setFactor(ctx, event.Factor)
	case event.Op == workload.OpBurst:
		s.traffic.startBursts(ctx, time.Duration(event.IntervalSeconds*float64(time.Second)))
	}
}

func (s *streamPlayer) createStream(ctx context.Context, event workload.Event) {
	s.warnOfEndpoints(event.Spec.Input != "" || len(event.Spec.Outputs) > 0)
	candidate, isNew := s.traffic, s.traffic == nil
	var receivers []receiver
	if isNew {
		candidate = s.openTraffic(ctx, event)
		receivers = candidate.openReceivers(ctx, event.Spec.Receivers)
	} else {
		receivers = slices.Collect(maps.Values(candidate.receivers))
	}
	stream, err := s.selectClient(event).CreateStream(ctx, s.id, candidate.addEndpoints(event.Spec, receivers))
	s.recordRequest(event, event.Spec.RateMbps, event.Spec.Receivers, err)
	switch {
	case !isNew && err == nil:
		s.acceptBooking(event, stream)
	case !isNew:
	case err != nil:
		candidate.closeOutsideSockets(ctx, 0)
	default:
		s.traffic = candidate
		s.updateHistory(func(h *history.History) { h.Streams = append(h.Streams, candidate.record) })
		s.acceptBooking(event, stream)
		s.acceptChange(stream, event.Spec.RateMbps, receivers)
	}
}

func (s *streamPlayer) updateStream(ctx context.Context, event workload.Event) {
	current, patch, requestedAt := s.traffic, event.Patch, s.cluster.Clock.Now()
	s.warnOfEndpoints(patch.Input != nil || len(patch.Outputs) > 0)
	added := current.openReceivers(ctx, patch.AddReceivers)
	patch.Input, patch.Outputs = nil, mapOutputURLs(added)
	patch.BackupSource, patch.BackupInput, patch.SourceMode, patch.SelectInput = nil, nil, nil, ""
	rateMbps := *cmp.Or(patch.RateMbps, &current.admittedMbps)
	// A sender within its rate slows down before the change, and speeds up once it is active.
	current.setSendingRate(ctx, min(current.sendingMbps, rateMbps))

	stream, err := s.selectClient(event).UpdateStream(ctx, s.id, patch)
	sites := slices.DeleteFunc(append(current.listSites(), patch.AddReceivers...), func(site string) bool {
		return slices.Contains(patch.RemoveReceivers, site)
	})
	if s.recordRequest(event, rateMbps, sites, err); err != nil {
		s.awaitActivation()
		return
	}
	current.removeReceivers(patch.RemoveReceivers, requestedAt)
	s.acceptBooking(event, stream)
	s.acceptChange(stream, rateMbps, added)
}

func (s *streamPlayer) acceptChange(stream api.Stream, rateMbps float64, added []receiver) {
	s.traffic.admittedMbps = rateMbps
	s.traffic.record.Answers = append(s.traffic.record.Answers, history.Listing{At: s.cluster.Clock.Now(), Stream: &stream})
	s.traffic.addReceivers(added)
	s.awaitActivation()
}

// deleteStream leaves the receivers in place, because they must still get all that was sent.
func (s *streamPlayer) deleteStream(ctx context.Context, event workload.Event) {
	s.traffic.stopSending(ctx)
	_, err := s.client.DeleteStream(ctx, s.id)
	s.recordRequest(event, 0, nil, err)
	s.closeTraffic(ctx)
}

func (s *streamPlayer) selectClient(event workload.Event) *client.Client {
	if event.Preempt {
		return s.client.WithPreemption()
	}
	return s.client
}

func (s *streamPlayer) closeTraffic(ctx context.Context) {
	s.traffic.closeOutsideSockets(ctx, s.traffic.record.GetBurst()+drainTimeout)
	s.traffic, s.activated = nil, nil
}

func (s *streamPlayer) warnOfEndpoints(hasEndpoints bool) {
	if hasEndpoints {
		s.recordWarning("the workload's inputs and outputs are not used: probes send and receive every stream")
	}
}

func (s *streamPlayer) recordRequest(event workload.Event, rateMbps float64, sites []string, err error) {
	request := history.Request{
		Op: event.Op, StreamID: s.id, Outcome: history.Acknowledged,
		Interval: history.Interval{Start: s.startedAt + event.Offset(), End: s.cluster.Clock.Now()},
		RateMbps: rateMbps, Receivers: slices.Compact(slices.Sorted(slices.Values(sites))),
	}
	if err != nil {
		request.Outcome, request.Detail = history.Unanswered, err.Error()
		if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Status < http.StatusInternalServerError && !problem.IsRetryable() {
			request.Outcome = history.Refused
		}
	}
	if api.IsProblem(err, api.ProblemConflict) {
		err = api.NewProblem(api.ProblemInvalid, "duplicate id: %v", err)
	}
	if api.IsProblem(err, api.ProblemInvalid) {
		s.abort(s.locateError(event, err))
	}
	s.updateHistory(func(h *history.History) { s.requestIndex, h.Requests = len(h.Requests), append(h.Requests, request) })
}
