package gateway

import (
	"cmp"
	"fmt"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/recording"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// discontinuityCauses holds the events that are incidents of a receiver. The source gateway records its own drops.
var discontinuityCauses = map[Event]api.Cause{
	EventLoss: api.CauseNetworkLoss, EventSourceRestart: api.CauseGatewayDown, EventSourceSwitch: api.CauseSourceSwitch,
}

// inputRecorder is the part of a source that writes the delivery history.
type inputRecorder struct {
	recording.Input
	errors api.InputErrorCounts
	// sampledDiscardCount is the source's discardCount at the latest sample.
	sampledDiscardCount uint64
}

// receiverRecorder is the part of a receiver that writes the delivery history.
type receiverRecorder struct {
	recording.Receiver
	sampledAt           monotime.Time
	sampledMessageCount uint64
}

// StreamTotals holds the counters of one end of a stream.
type StreamTotals struct {
	StreamID string
	// Role is "input", "backup-input" or "receiver".
	Role    string
	IsOnAir bool
	recording.Totals
}

// SampleStreams records the faults that no message reveals. Call it about ten times a second.
func (g *Gateway) SampleStreams(now monotime.Time) {
	for _, input := range g.sources {
		input.sample(now)
	}
	for _, s := range g.streams {
		if s.receiver != nil {
			s.receiver.sample(now)
		}
	}
}

// ListInputFaults returns nodeapi.Report.InputFaults.
func (g *Gateway) ListInputFaults(now monotime.Time) (faults []nodeapi.InputFault) {
	for _, input := range g.sources {
		faults = input.recorder.AppendFaults(faults, now, input.getRole())
	}
	return faults
}

// ListStreamTotals returns the counters of the streams that are not deleted, oldest stream first.
func (g *Gateway) ListStreamTotals() (totals []StreamTotals) {
	for _, s := range g.streams {
		if s.hasEnded {
			continue
		}
		for _, input := range s.appendInputs(nil) {
			totals = append(totals, StreamTotals{s.info.ID, input.getRole(), input.recorder.IsOnAir(), input.recorder.GetTotals()})
		}
		if r := s.receiver; r != nil {
			totals = append(totals, StreamTotals{s.info.ID, "receiver", r.recorder.IsOnAir(), r.recorder.GetTotals()})
		}
	}
	return totals
}

func (s *stream) configureRecorders(now monotime.Time, entry *nodeapi.Stream) {
	for _, input := range s.appendInputs(nil) {
		input.recorder.Configure(now, s.gateway.options.History, entry)
	}
	if r := s.receiver; r != nil {
		r.recorder.Configure(now, s.gateway.options.History, entry, r.playout.Len() > 0)
	}
}

func (s *stream) stopRecorders(now monotime.Time) {
	for _, input := range s.appendInputs(nil) {
		input.recorder.Stop(now)
	}
	if s.receiver != nil {
		s.receiver.recorder.Stop(now)
	}
}

func (s *source) getRole() string {
	if s == s.stream.backup {
		return "backup-input"
	}
	return "input"
}

func (s *source) recordMessage(arrival monotime.Time, message []byte) {
	pauseLimit := s.health.GetPauseLimit()
	result := s.health.Record(arrival, message)
	if result.HasProgramme {
		s.recorder.RecordMessage(arrival, pauseLimit)
	}
	if errors := result.Errors; errors != (api.InputErrorCounts{}) {
		s.recorder.errors.Add(errors)
		s.recorder.RecordErrors(errors)
	}
}

func (s *source) sample(now monotime.Time) {
	var status api.InputStatus
	if s.input.isOpen {
		s.input.handle.FillStatus(&status)
	}
	selector, recorder := s.stream.selector, &s.recorder
	recorder.IsRedundant = selector != nil && (selector.merge != nil || !selector.isInUse(s))
	recorder.Sample(now, status.Sender)
	if count := takeIncrease(&s.input.sampledDropCount, status.SocketDropCount); count > 0 {
		recorder.RecordDrops(now, api.CauseInputErrors, count, "messages were lost in the socket buffer or by SRT")
	}
	if count := takeIncrease(&recorder.sampledDiscardCount, s.discardCount); count > 0 {
		recorder.RecordDrops(now, api.CauseNetworkLoss, count, "the source gateway was cut off or overloaded")
	}
}

// recordSwitch notes that the stream changes to input, and why it leaves the other one.
func (s *selector) recordSwitch(now monotime.Time, input *source) {
	from, to := api.InputBackup, api.InputPrimary
	if input == s.stream.backup {
		from, to = to, from
	}
	reason := "the " + string(from) + " input had no programme"
	switch {
	case s.entry.Revision != s.followedRevision && s.entry.SelectsBackup == (to == api.InputBackup):
		reason = "an operator selected it"
	case s.lease == nil && s.rankInput(now, s.selected) == rankImpaired, s.lease != nil && s.lease.GetPartnerClaim().Rank == rankImpaired:
		reason = "the " + string(from) + " input had errors or pauses"
	case s.lease == nil, s.lease.GetPartnerClaim().Rank == rankUnready:
	case s.merge != nil && to == api.InputPrimary:
		reason = "the source gateway has returned"
	default:
		reason = "gateway " + s.lease.entry.ID + " was down, cut off or overloaded"
	}
	input.recorder.RecordSwitch(now, fmt.Sprintf("from the %s to the %s input: %s", from, to, reason))
}

func (r *receiver) recordMessage(now monotime.Time, ingest framing.Timestamp) {
	message := recording.Message{Position: r.position, Ingest: uint32(ingest), Number: r.unpacker.GetMessageNumber()}
	if r.hasPlayout() {
		if message.PlayoutAt = r.playout.GetLatestPlayoutTime(); r.playout.Len() == 1 {
			r.recorder.RecordRelease(r.playout.GetLatestReleaseTime())
		}
	}
	r.recorder.RecordMessage(now, message)
}

func (r *receiver) recordEvent(now monotime.Time, event Event) {
	if event == EventEnd {
		r.recorder.Finish(now)
	} else if cause, isIncident := discontinuityCauses[event]; isIncident {
		r.recorder.RecordDiscontinuity(cause)
	}
}

func (r *receiver) sample(now monotime.Time) {
	recorder := &r.recorder
	if r.drain.hasEndSignal && r.stream.hasEnded {
		recorder.Drain(now)
	}
	recorder.Sample(now)
	start, messageCount := cmp.Or(recorder.sampledAt, now), takeIncrease(&recorder.sampledMessageCount, recorder.GetTotals().MessageCount)
	recorder.sampledAt = now

	// An SRT listener drops nothing while it has no peer. That is a failure only if no other output delivers the stream.
	unconnectedURL, isAccountedFor, absence := "", false, "no output and no native receiver"
	for _, output := range r.listOutputs() {
		status := measureOutput(output)
		if status.Error != "" && output.isOpen && output.address.Scheme == endpoint.SchemeUDP {
			output.unreportedError = status.Error
		}
		if refusable, canRefuse := output.handle.(RefusableOutput); canRefuse && output.isOpen {
			previous := output.refusedAt
			if output.refusedAt = refusable.GetRefusalTime(); output.refusedAt > previous {
				recorder.RecordOutputFailure(cmp.Or(previous, start), output.refusedAt, refusable.TakeRefusedCount(), status.Error)
			}
		}
		switch dropCount, scheme := takeIncrease(&output.sampledDropCount, status.DropCount), output.address.Scheme; {
		case dropCount > 0:
			isAccountedFor = true
			recorder.RecordOutputFailure(start, now, dropCount, endpoint.RedactStreamIDs(cmp.Or(status.Error, status.URL+" dropped messages")))
		case status.TakenBy != "":
			absence = "stream " + status.TakenBy + " has taken its outputs"
		case scheme == endpoint.SchemeSRT && output.isOpen && now >= output.peerDeadline && status.ConnectionCount == 0:
			unconnectedURL = status.URL
		case scheme != endpoint.SchemeNative || status.ConnectionCount > 0:
			isAccountedFor = true
		}
	}
	switch {
	case isAccountedFor, !recorder.IsOnAir():
	case unconnectedURL == "":
		recorder.RecordNoOutput(start, now, absence)
	case recorder.IsPlaying(start):
		recorder.RecordOutputFailure(start, now, messageCount, endpoint.RedactStreamIDs("no decoder is connected to "+unconnectedURL))
	}
}

// takeIncrease stores count in previous, and returns by how much it has risen.
func takeIncrease(previous *uint64, count uint64) uint64 {
	increase := count - min(*previous, count)
	*previous = count
	return increase
}
