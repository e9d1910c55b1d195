package gateway

import (
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/health"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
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

// source moves one stream's messages from its input to the engine. It implements
// Ingress and framing.Publisher.
type source struct {
	env       *environment
	pipeline  *inputPipeline
	forwarder *forwarding.Stream
	input     *binding[Input, *source]
	replaced  *replacedInput
	backlog   *inputBacklog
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
	offered   meter
	held      holdQueue[inputRecord]
	recorder  inputRecorder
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

func newSource(owner *inputPipeline, mtu int) *source {
	s := &source{env: owner.env, pipeline: owner, forwarder: owner.forwarder}
	s.packer = framing.NewPacker(s, mtu, owner.info.RateBps)
	return s
}

func (s *source) configure(now monotime.Time, entry *nodeapi.Input) {
	if s.now = now; s.input != nil && *entry != s.entry {
		s.replaceInput(now, entry.URL)
	}
	rateBps, burst := s.pipeline.info.RateBps, s.pipeline.info.Burst
	if latency := s.getInputLatency(); latency > 0 { // What the input holds was sent under the previous limits.
		s.policer.configureFrom(now.Add(latency), rateBps, burst)
	} else {
		s.policer.configure(rateBps, burst)
	}
	s.wireMeter.configure(rateBps+(plan.ComputeReservedBps(rateBps)-rateBps)*headroomPercent/100, burst)
	s.packer.SetRate(rateBps)
	if s.input == nil {
		s.entry, s.input = *entry, newInputBinding(s, entry.URL)
		s.pipeline.set.schedules.add(s.input)
	}
	s.input.isOver = s.pipeline.hasEnded && (s.input.isOver || s.drainTime == 0)
	s.held.keepIf(func(record inputRecord) bool {
		return record.arrival >= s.pipeline.startedAt && (s.pipeline.isScheduled || !s.precedesStart(record.arrival))
	})
}

func (s *source) close() {
	if s.closeReplaced(); s.backlog != nil {
		s.countDiscards(uint64(s.backlog.queue.Len()))
	}
	s.input.remove()
}

// endSender follows the last message of an input.
func (s *source) endSender() {
	if s.isTransmitting && s.input.address.Scheme == endpoint.SchemeNative {
		s.packRecord(inputRecord{arrival: s.now, signal: framing.SignalSenderAborted}, nil)
	}
	s.transmission.checksum = nil
	// A sender without backpressure can run up any debt, which the next one must not inherit.
	s.isTransmitting, s.wireMeter.fullAt = false, min(s.wireMeter.fullAt, s.now.Add(s.wireMeter.burst))
}

func (s *source) step(now monotime.Time) monotime.Time {
	if s.now = now; s.pipeline.hasEnded && !s.pipeline.isBookedEnd && s.drainTime == 0 {
		s.discardHeld()
	} else if !s.env.isHeld && !s.pipeline.isOnAir() && s.held.Len() > 0 { // the next booking has taken what is its own
		s.held.keepIf(func(record inputRecord) bool {
			return !s.pipeline.precedesStart(record.arrival) && !s.followsEnd(record.arrival)
		})
	}
	openAt := s.input.ensureOpen(now)
	s.reportLateAddress(now)
	return min(openAt, s.pollInput(now), s.pipeline.change.stepMerge(now), s.completeInputDrain(now), s.signalStreamEnd(now), s.packer.Flush(now))
}

func (s *source) pollInput(now monotime.Time) monotime.Time {
	s.now = now
	s.awaitsAdmission = false
	if s.isBlocked = s.env.isHeld || s.pipeline.awaitsPredecessor(now); !s.isBlocked {
		s.releaseHeld()
	}
	pollAt := monotime.Never
	if s.replaced != nil && !s.isDeferred(now) {
		pollAt = s.pollReplaced(now)
	}
	if s.backlog != nil && !s.isDeferred(now) {
		pollAt = min(pollAt, s.backlog.pollQueued(now))
	} else if s.replaced == nil && s.input.isOpen && !s.isDeferred(now) {
		s.start.latency = s.getInputLatency()
		publishedCount, dropCount := s.pipeline.publishedCount, s.dropCount
		pollAt = s.input.handle.Poll(now, s)
		// A sender above its rate must not make the gateway count as overloaded (I8).
		s.pipeline.hasInputBacklog = pollAt <= now && s.pipeline.publishedCount > publishedCount && s.dropCount == dropCount
		s.isCatchingUp = s.isCatchingUp && pollAt <= now
	}
	switch {
	case s.held.Len() == 0:
		return pollAt
	case s.isBlocked:
		return min(pollAt, now.Add(pendingRetryInterval))
	}
	next, _ := s.held.Peek()
	return min(pollAt, next.arrival)
}

// isDeferred reports whether messages must wait in the input's buffer for lack of CPU
// time. That backlog is then read no faster than the stream's shaper takes it (I14).
// A stream that has ended is not deferred, because its input closes or passes on.
func (s *source) isDeferred(now monotime.Time) bool {
	s.isCatchingUp = s.isCatchingUp || s.forwarder.IsDeferred()
	return s.isCatchingUp && !s.pipeline.hasEnded && (s.forwarder.IsDeferred() || s.forwarder.GetShaperDelay(now) > 0)
}

// readBacklog takes all that the input has received, which can be more than one Poll returns.
func (s *source) readBacklog(now monotime.Time) {
	for range maxBacklogPollCount {
		if s.pollInput(now) > now {
			return
		}
	}
}

// Offer implements Ingress.
func (s *source) Offer(arrival monotime.Time, message []byte) bool {
	return s.offerMessage(arrival, arrival, message, len(message))
}

// offerMessage polices message as of receivedAt, and ingests it as of arrival. It adds meteredSize to the offered rate.
func (s *source) offerMessage(receivedAt, arrival monotime.Time, message []byte, meteredSize int) bool {
	// The kernel stamps datagrams with the wall clock, which can step, and a replaced input overlaps the next one.
	policedAt := max(receivedAt, s.policer.lastArrival)
	if arrival = max(arrival, s.offered.lastMessageAt); s.precedesStart(arrival) {
		s.health.Record(arrival, message) // so that the stream starts with the input that has a signal
		if s.pipeline.precedesStart(arrival) {
			s.acceptRecord(inputRecord{arrival: arrival}, message)
		} else {
			s.signalBuffering(arrival)
		}
		return s.env.isHeld
	}
	s.offered.record(arrival, meteredSize)
	if s.recordMessage(arrival, message); s.transmission.checksum != nil {
		native.UpdateChecksum(s.transmission.checksum, message)
	}
	if !s.env.options.DisablePolicer && !s.policer.admit(policedAt, len(message)) {
		s.dropCount++
		s.droppedAt = arrival
		s.recorder.RecordDrops(arrival, api.CauseOverRate, 1, "the sender exceeded rate_mbps or burst_ms")
		s.signalLoss()
		return false
	}
	s.isTransmitting, s.isLossReported = true, false
	s.acceptRecord(inputRecord{arrival: arrival}, message)
	return true
}

// ComputeAdmissionTime implements Ingress. The headers of tiny messages can exceed
// the reservation while their payload is within the rate, so it consults both meters.
func (s *source) ComputeAdmissionTime(size int) monotime.Time {
	if s.env.isHeld || s.pipeline.isScheduled {
		s.awaitsAdmission = true
		return monotime.Never
	}
	return max(s.policer.computeAdmissionTime(size), s.wireMeter.computeAdmissionTime(0))
}

// ReportLoss implements Ingress.
func (s *source) ReportLoss() {
	s.health.RecordLoss()
	s.signalLoss()
}

func (s *source) signalLoss() {
	if !s.isLossReported {
		s.isLossReported = true
		s.acceptRecord(inputRecord{arrival: s.offered.lastMessageAt, signal: framing.SignalInputLoss}, nil)
	}
}

// StartTransmission implements Ingress.
func (s *source) StartTransmission() {
	s.transmission.checksum = new(api.Checksum)
	s.acceptRecord(inputRecord{arrival: s.now, signal: framing.SignalSenderStarted}, nil)
}

// EndTransmission implements Ingress.
func (s *source) EndTransmission(isComplete bool) {
	signal := framing.SignalSenderAborted
	if isComplete {
		signal, s.offered.isActive, s.health = framing.SignalSenderFinished, false, health.Monitor{}
		s.recorder.Finish(s.now)
		s.recordFinish()
	}
	s.isTransmitting, s.transmission.checksum = false, nil
	s.acceptRecord(inputRecord{arrival: s.now, signal: signal}, nil)
}

func (s *source) packRecord(record inputRecord, message []byte) {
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

func (s *source) appendRecord(record inputRecord, message []byte) {
	s.packedArrival = record.arrival
	s.packer.SetMark(s.now, s.pipeline.marks.getMark(s.computeReceiveTime(record.arrival), s.env.clock, &s.pipeline.info))
	if ingest := framing.NewTimestamp(record.arrival) + s.clockOffset; record.signal == 0 {
		s.packer.Append(s.now, ingest, message)
	} else {
		s.packer.AppendSignal(s.now, ingest, record.signal)
	}
}

// Publish implements framing.Publisher.
func (s *source) Publish(now monotime.Time, payload []byte) {
	s.wireMeter.charge(now, len(payload)+wire.PacketOverhead)
	s.forwarder.PublishBacklog(now, min(s.packedArrival, now), payload)
	s.pipeline.publishedCount++
	if loopback := s.pipeline.loopback; loopback != nil {
		loopback(now, payload)
	}
}

func newInputBinding(owner *source, url string) *binding[Input, *source] {
	address, err := endpoint.ParseInput(url)
	created := &binding[Input, *source]{
		stream: owner.pipeline.streamState, owner: owner, url: url, address: address, openErr: err,
		openWith: owner.openInput, activateOwner: owner.pipeline.activate,
	}
	created.beforeClose = func(input Input) {
		owner.discardBuffered(input)
		created.poller.close()
	}
	return created
}

func (s *source) openInput(driver Driver, now monotime.Time, info *StreamInfo, address endpoint.Endpoint) (Input, error) {
	input, err := driver.OpenInput(now, info, address)
	if err != nil {
		return nil, err
	}
	poller := &inputPoller{events: &s.pipeline.set.events, pipeline: s.pipeline}
	if async, isAsync := input.(AsyncInput); isAsync {
		if err := async.SetPoller(poller); err != nil {
			input.Close()
			poller.close()
			return nil, err
		}
	}
	s.input.poller = poller
	return input, nil
}
