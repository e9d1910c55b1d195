package input

import (
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/health"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/schedule"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/mpegts"
	"github.com/palomar-broadcast/treecast/internal/native"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// headroomPercent is the part of the reservation's headroom that the headers of a sender
	// with backpressure may use. It gives messages of 48 bytes their full rate.
	headroomPercent = 90
	// maxBacklogPollCount ends readBacklog on an input that is flooded.
	maxBacklogPollCount = 64
)

// Source moves one stream's messages from its input to the engine. It implements
// Ingress and framing.Publisher.
type Source struct {
	env       *pipeline.Environment
	pipeline  *Pipeline
	forwarder *forwarding.Stream
	Input     *inputBinding
	replaced  *replacedInput
	// filteredFor is the next booking at the address, if the input applies its source filter from the end of this one.
	filteredFor *inputBinding
	backlog     *inputBacklog
	// policer meters messages against the stream's rate, and wireMeter meters packets against its reservation.
	policer, wireMeter policer
	packer             *framing.Packer
	// now is the time of the current step.
	now monotime.Time
	// packedArrival is that of the latest record that packer has got.
	packedArrival monotime.Time
	// isBlocked is set while records must wait in held.
	isBlocked bool
	// isTransmitting is set from a sender's first message to its EndTransmission.
	isTransmitting bool
	// isCatchingUp is set from a deferral of the stream until its input has no backlog.
	isCatchingUp bool
	// awaitsAdmission is set if the latest Poll has left a message without an admission time.
	awaitsAdmission bool
	// isLossReported is set while no message has followed the latest SignalInputLoss.
	isLossReported bool
	// isDiscardingBacklog is set if the latest message was too old for the marks.
	isDiscardingBacklog bool
	// endSignalAt is when a stream that has ended repeats its SignalStreamEnded.
	endSignalAt monotime.Time
	// drainTime is how long after the stream's end a BufferingInput still passes on what it had received by then.
	drainTime time.Duration
	offered   pipeline.Meter
	held      pipeline.HoldQueue[inputRecord]
	Recorder  inputRecorder
	// clockOffset turns this gateway's clock into the stream's timestamps. It is zero unless it continues its partner's.
	clockOffset  framing.Timestamp
	health       health.Monitor
	transmission transmissionRecord
	start        inputStart

	entry                   nodeapi.Input
	dropCount, discardCount uint64
	droppedAt, loggedAt     monotime.Time
}

// inputRecord describes a message, or a signal if that is not zero.
type inputRecord struct {
	arrival monotime.Time
	signal  framing.Signal
}

func newSource(owner *Pipeline, mtu int) *Source {
	s := &Source{env: owner.Env, pipeline: owner, forwarder: owner.Forwarder}
	s.packer = framing.NewPacker(s, mtu, owner.Info.RateBps)
	return s
}

func (s *Source) configure(now monotime.Time, entry *nodeapi.Input) {
	if s.now = now; s.Input != nil && *entry != s.entry {
		s.replaceInput(now, entry.URL)
	}
	rateBps, burst := s.pipeline.Info.RateBps, s.pipeline.Info.Burst
	if latency := s.getInputLatency(); latency > 0 { // What the input holds was sent under the previous limits.
		s.policer.configureFrom(now.Add(latency), rateBps, burst)
	} else {
		s.policer.configure(rateBps, burst)
	}
	s.wireMeter.configure(rateBps+(plan.ComputeReservedBps(rateBps)-rateBps)*headroomPercent/100, burst)
	s.packer.SetRate(rateBps)
	if s.Input == nil {
		s.entry, s.Input = *entry, newInputBinding(s, entry.URL)
		s.pipeline.set.schedules.Add(s.Input)
	}
	s.Input.IsOver = s.pipeline.HasEnded && (s.Input.IsOver || s.drainTime == 0)
	s.held.KeepIf(func(record inputRecord) bool {
		return record.arrival >= s.pipeline.StartedAt && (s.pipeline.IsScheduled || !s.precedesStart(record.arrival))
	})
}

func (s *Source) close() {
	if s.closeReplaced(); s.backlog != nil {
		s.countDiscards(uint64(s.backlog.queue.Len()))
	}
	s.Input.Remove()
}

// endSender follows the last message of an input.
func (s *Source) endSender() {
	if s.isTransmitting && s.Input.Address.Scheme == endpoint.SchemeNative {
		s.packRecord(inputRecord{arrival: s.now, signal: framing.SignalSenderAborted}, nil)
	}
	s.transmission.checksum = nil
	// A sender without backpressure can run up any debt, which the next one must not inherit.
	s.isTransmitting, s.wireMeter.fullAt = false, min(s.wireMeter.fullAt, s.now.Add(s.wireMeter.burst))
}

func (s *Source) step(now monotime.Time) monotime.Time {
	if s.now = now; s.pipeline.HasEnded && !s.pipeline.IsBookedEnd && s.drainTime == 0 {
		s.discardHeld()
	} else if !s.env.IsHeld && !s.pipeline.IsOnAir() && s.held.Len() > 0 { // the next booking has taken what is its own
		s.held.KeepIf(func(record inputRecord) bool {
			return !s.pipeline.PrecedesStart(record.arrival) && !s.followsEnd(record.arrival)
		})
	}
	openAt := s.Input.EnsureOpen(now)
	s.reportLateAddress(now)
	return min(openAt, s.pollInput(now), s.pipeline.change.stepMerge(now), s.completeInputDrain(now), s.signalStreamEnd(now), s.packer.Flush(now))
}

func (s *Source) pollInput(now monotime.Time) monotime.Time {
	s.now = now
	s.awaitsAdmission = false
	if s.isBlocked = s.env.IsHeld || s.pipeline.awaitsPredecessor(now); !s.isBlocked {
		s.releaseHeld()
	}
	pollAt := monotime.Never
	if s.replaced != nil && !s.isDeferred(now) {
		pollAt = s.pollReplaced(now)
	}
	if s.backlog != nil && !s.isDeferred(now) {
		pollAt = min(pollAt, s.backlog.pollQueued(now))
	} else if s.replaced == nil && s.Input.IsOpen && !s.isDeferred(now) {
		s.start.latency = s.getInputLatency()
		publishedCount, dropCount := s.pipeline.PublishedCount, s.dropCount
		pollAt = s.Input.Handle.Poll(now, s)
		// A sender above its rate must not make the gateway count as overloaded (I8).
		s.pipeline.hasInputBacklog = pollAt <= now && s.pipeline.PublishedCount > publishedCount && s.dropCount == dropCount
		s.isCatchingUp = s.isCatchingUp && pollAt <= now
	}
	switch {
	case s.held.Len() == 0:
		return pollAt
	case s.isBlocked:
		return min(pollAt, now.Add(schedule.PendingRetryInterval))
	}
	next, _ := s.held.Peek()
	return min(pollAt, next.arrival)
}

// isDeferred reports whether messages must wait in the input's buffer for lack of CPU
// time. That backlog is then read no faster than the stream's shaper takes it (I14).
// A stream that has ended is not deferred, because its input closes or passes on.
func (s *Source) isDeferred(now monotime.Time) bool {
	s.isCatchingUp = s.isCatchingUp || s.forwarder.IsDeferred()
	return s.isCatchingUp && !s.pipeline.HasEnded && (s.forwarder.IsDeferred() || s.forwarder.GetShaperDelay(now) > 0)
}

// readBacklog takes all that the input has received, which can be more than one Poll returns.
func (s *Source) readBacklog(now monotime.Time) {
	for range maxBacklogPollCount {
		if s.pollInput(now) > now {
			return
		}
	}
}

// Offer implements Ingress.
func (s *Source) Offer(arrival monotime.Time, message []byte) bool {
	return s.offerMessage(arrival, arrival, message, len(message))
}

// offerMessage polices message as of receivedAt, and ingests it as of arrival. It adds meteredSize to the offered rate.
func (s *Source) offerMessage(receivedAt, arrival monotime.Time, message []byte, meteredSize int) bool {
	// The kernel stamps datagrams with the wall clock, which can step, and a replaced input overlaps the next one.
	policedAt := max(receivedAt, s.policer.lastArrival)
	if arrival = max(arrival, s.offered.LastMessageAt); s.precedesStart(arrival) {
		s.health.Record(arrival, message) // so that the stream starts with the input that has a signal
		if s.pipeline.PrecedesStart(arrival) {
			s.acceptRecord(inputRecord{arrival: arrival}, message)
		} else {
			s.signalBuffering(arrival)
		}
		return s.env.IsHeld
	}
	s.offered.Record(arrival, meteredSize)
	if s.recordMessage(arrival, message); s.transmission.checksum != nil {
		native.UpdateChecksum(s.transmission.checksum, message)
	}
	if !s.env.Options.DisablePolicer && !s.policer.admit(policedAt, len(message)) {
		s.dropCount++
		s.droppedAt = arrival
		s.Recorder.RecordDrops(arrival, api.CauseOverRate, 1, "the sender exceeded rate_mbps or burst_ms")
		s.signalLoss()
		return false
	}
	s.isTransmitting, s.isLossReported = true, false
	s.acceptRecord(inputRecord{arrival: arrival}, message)
	return true
}

// ComputeAdmissionTime implements Ingress. The headers of tiny messages can exceed
// the reservation while their payload is within the rate, so it consults both meters.
func (s *Source) ComputeAdmissionTime(size int) monotime.Time {
	if s.env.IsHeld || s.pipeline.IsScheduled {
		s.awaitsAdmission = true
		return monotime.Never
	}
	return max(s.policer.computeAdmissionTime(size), s.wireMeter.computeAdmissionTime(0))
}

// ReportLoss implements Ingress.
func (s *Source) ReportLoss() {
	s.health.RecordLoss()
	s.signalLoss()
}

func (s *Source) signalLoss() {
	if !s.isLossReported {
		s.isLossReported = true
		s.acceptRecord(inputRecord{arrival: s.offered.LastMessageAt, signal: framing.SignalInputLoss}, nil)
	}
}

// StartTransmission implements Ingress.
func (s *Source) StartTransmission() {
	s.transmission.checksum = new(api.Checksum)
	s.acceptRecord(inputRecord{arrival: s.now, signal: framing.SignalSenderStarted}, nil)
}

// EndTransmission implements Ingress.
func (s *Source) EndTransmission(isComplete bool) {
	signal := framing.SignalSenderAborted
	if isComplete {
		signal, s.offered.IsActive, s.health = framing.SignalSenderFinished, false, health.Monitor{}
		s.Recorder.Finish(s.now)
		s.recordFinish()
	}
	s.isTransmitting, s.transmission.checksum = false, nil
	s.acceptRecord(inputRecord{arrival: s.now, signal: signal}, nil)
}

func (s *Source) packRecord(record inputRecord, message []byte) {
	if record.signal == 0 && s.isTooOldForMarks(record.arrival) {
		s.discardCount++
		if s.isDiscardingBacklog {
			return
		}
		record.signal, message, s.isDiscardingBacklog = framing.SignalInputLoss, nil, true
	} else if record.signal == 0 {
		s.isDiscardingBacklog = false
	}
	if selector := s.pipeline.selector; selector != nil {
		selector.acceptRecord(s, record, message)
	} else {
		s.pipeline.publishUnmerged(s, s, record, message)
	}
}

func (s *Source) appendRecord(record inputRecord, message []byte) {
	s.packedArrival = record.arrival
	mark := s.pipeline.marks.GetMark(s.computeReceiveTime(record.arrival), record.arrival, s.env.Clock, &s.pipeline.Info)
	s.packer.SetMark(s.now, mark)
	if ingest := framing.NewTimestamp(record.arrival) + s.clockOffset; record.signal == 0 {
		if isPicture := mpegts.HasInPoint(message); isPicture || mark != 0 {
			s.forwarder.MarkAccessPoint(s.now, mark, isPicture)
		}
		s.packer.Append(s.now, ingest, message)
	} else {
		s.packer.AppendSignal(s.now, ingest, record.signal)
	}
}

// Publish implements framing.Publisher.
func (s *Source) Publish(now monotime.Time, payload []byte) {
	s.wireMeter.charge(now, len(payload)+wire.PacketOverhead)
	s.forwarder.PublishBacklog(now, min(s.packedArrival, now), payload)
	s.pipeline.PublishedCount++
	if loopback := s.pipeline.Loopback; loopback != nil {
		loopback(now, payload)
	}
}

type inputBinding = schedule.Binding[driver.Input, *inputPoller, *Source]

func newInputBinding(owner *Source, url string) *inputBinding {
	address, err := endpoint.ParseInput(url)
	created := &inputBinding{
		Stream: owner.pipeline.Stream, Owner: owner, URL: url, Address: address, OpenErr: err,
		OpenWith: owner.openInput, ActivateOwner: owner.pipeline.Activate,
	}
	created.BeforeClose = func(input driver.Input) {
		owner.discardBuffered(input)
		if owner.Input == created {
			owner.passBacklogOn()
		}
		created.Adapter.close()
	}
	return created
}

func (s *Source) openInput(opener driver.Driver, now monotime.Time, info *driver.StreamInfo, address endpoint.Endpoint) (driver.Input, error) {
	input, err := opener.OpenInput(now, info, address)
	if err != nil {
		return nil, err
	}
	poller := &inputPoller{events: &s.pipeline.set.events, pipeline: s.pipeline}
	if async, isAsync := input.(driver.AsyncInput); isAsync {
		if err := async.SetPoller(poller); err != nil {
			input.Close()
			poller.close()
			return nil, err
		}
	}
	s.Input.Adapter = poller
	return input, nil
}
