package gateway

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/playout"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/runqueue"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// endpointPrefetchSize is how much of an Input or Output a message is expected to touch.
const endpointPrefetchSize = 2 * prefetch.LineSize

// receiver moves one stream's messages from the engine to its outputs. It
// implements forwarding.Sink and framing.Handler.
type receiver struct {
	// The fields before directOutputs are those that each packet touches.
	env    *environment
	stream *streamState
	set    *receiverSet
	// info is the stream's. Taking its address from stream would load that for the nil check, which misses the cache.
	info      *StreamInfo
	unpacker  framing.Unpacker
	forwarder *forwarding.Stream
	// position is the start of the next packet, or the record that the outputs are getting.
	position streampos.Position
	change   sourceChange
	// site is set if the stream has outputs of a site with two gateways.
	site                 *siteOutputs
	stepTask, sampleTask runqueue.Task[*receiver]
	isSuspended          bool
	// isJoinReported is set while EventJoin is the latest that the direct outputs have got.
	isJoinReported bool
	// The outputs get no message that was ingested before start, or that would have arrived before resumedAt.
	start     nodeapi.Mark
	resumedAt monotime.Time
	marks     markReader
	// onlyFlushes is set while a step has no playout to release and no output to open.
	onlyFlushes bool
	// openOutputs holds the handles of the open directOutputs. It starts in
	// inlineOutputs, so that a message reaches them without a further cache miss.
	openOutputs   []Output
	inlineOutputs [2]Output
	// timedOutputs get their messages through the playout buffer, and directOutputs on arrival.
	timedOutputs []*streamOutput
	maxGap       time.Duration
	// unpackErr is the error of the latest packet.
	unpackErr error
	delivered meter
	drain     drainState
	recorder  receiverRecorder

	directOutputs []*streamOutput
	// entry and partner are those of the table.
	entry   *nodeapi.Output
	partner *nodeapi.Partner
	move    outputMove
	// hasTransfers is set while an output has a transfer.
	hasTransfers bool

	// The receiver's discontinuities are its events, other than EventEnd, and its own runs of drops.
	eventCount                uint64
	playoutDrops, outputDrops runCounter
	// These are the totals at the latest measurement.
	outputDropCount, loggedDiscontinuityCount uint64

	held    holdQueue[heldRecord]
	playout playout.Buffer
	batch   []playout.Message
	// releasedMark is the mark of the latest message that has left playout.
	releasedMark nodeapi.Mark
}

func newReceiver(owner *streamState, set *receiverSet) *receiver {
	r := &receiver{stream: owner, info: &owner.info, set: set, env: owner.env, forwarder: owner.forwarder}
	r.stepTask.Value = r
	r.sampleTask.Value = r
	owner.forwarder.SetSink(r)
	return r
}

func (r *receiver) configure(now monotime.Time, entry *nodeapi.Output, partner *nodeapi.Partner) {
	deferredEntry, deferredPartner := r.deferMoves(now, r.deferTransfers(now, entry), partner)
	r.applyEntry(now, deferredEntry, deferredPartner)
	r.awaitTransferredPeers(now)
	r.entry, r.partner = entry, partner
}

func (r *receiver) applyEntry(now monotime.Time, entry *nodeapi.Output, partner *nodeapi.Partner) {
	previous := r.listOutputs()
	r.setOutputs(now, entry.URLs)
	info := r.info
	r.playout.Configure(playout.Config{
		Latency: entry.Latency, PathDelay: entry.PathDelay, RateBps: info.RateBps, Burst: info.Burst, OutputCount: len(r.timedOutputs),
	})
	restored := r.restoreCheckpoint(now)
	if r.configureSite(now, entry, partner); r.site != nil {
		for _, message := range restored {
			r.site.recordArrival(message.Position) // The source may already have a later epoch, which the site must order after this one.
		}
	}
	if r.continueMovedOutputs(previous); !r.hasPlayout() {
		r.playout.Clear() // An output that is added later would get these messages, and not those that follow them.
	}
	r.configureIntervals(now, entry)
	r.onlyFlushes, r.move.applied = false, entry
	r.activate()
}

// configureIntervals edits the schedules of the receiver's outputs. A suspended receiver keeps its subscription and its addresses.
func (r *receiver) configureIntervals(now monotime.Time, entry *nodeapi.Output) {
	hasNewStart := entry.Start > r.start // A restore can lower it, which withholds nothing.
	switch {
	case entry.IsSuspended:
		r.discardMessages()
	case r.isSuspended || (hasNewStart && r.delivered.isActive): // a gateway can miss a whole suspension
		r.discardMessages()
		r.recorder.Stop(now)
		if !hasNewStart { // Below cluster version 2 the managers do not record the time.
			r.resumedAt = now.Add(entry.PathDelay)
		}
	}
	r.isSuspended, r.start, r.marks.latestStart = entry.IsSuspended, entry.Start, entry.Start
	r.drain.update(now, r.stream.hasEnded)
	for _, output := range r.listOutputs() {
		interval := entry.Intervals[output.url]
		if interval.Start != 0 && interval.Start == output.ignoredStart {
			interval.Start = output.start
		}
		output.start = max(entry.Start, interval.Start)
		isEmpty := !r.stream.endAt.IsZero() && r.stream.endAt.UnixNano() < int64(output.start)
		output.isOver = r.stream.hasEnded && (output.isOver || r.drain.isComplete || isEmpty)
		if r.marks.latestStart = max(r.marks.latestStart, output.start); output.transfer != nil {
			r.marks.latestStart = max(r.marks.latestStart, output.transfer.start)
		}
		r.configureTake(now, output, interval.TakeRank, entry.Latency)
	}
}

func (r *receiver) discardMessages() {
	r.delivered.isActive = false
	if r.playout.Clear(); r.site != nil {
		r.site.queue.Clear()
		r.move.partnerEnd.backlog.Clear()
	}
	for _, output := range r.listOutputs() {
		output.backlog.Clear()
		output.clearQueue()
	}
}

func (r *receiver) setOutputs(now monotime.Time, urls []string) {
	if r.env.options.Drivers[endpoint.SchemeNative] != nil {
		urls = append([]string{""}, urls...)
	}
	outputs := r.bindOutputs(now, slices.Concat(r.timedOutputs, r.directOutputs), urls)
	r.timedOutputs, r.directOutputs = nil, nil
	for _, output := range outputs {
		r.addOutput(output)
	}
	r.collectOpenOutputs()
}

func (r *receiver) collectOpenOutputs() {
	r.openOutputs = r.inlineOutputs[:0]
	for _, output := range r.directOutputs {
		if output.isOpen {
			r.openOutputs = append(r.openOutputs, output.handle)
		}
	}
}

func (r *receiver) addOutput(output *streamOutput) {
	if scheme := output.address.Scheme; scheme == endpoint.SchemeUDP || scheme == endpoint.SchemeSRT {
		r.timedOutputs = append(r.timedOutputs, output)
	} else {
		r.directOutputs = append(r.directOutputs, output)
	}
}

func (r *receiver) listOutputs() []*streamOutput { return r.appendOutputs(nil) }

func (r *receiver) appendOutputs(outputs []*streamOutput) []*streamOutput {
	if r.site != nil {
		outputs = append(outputs, r.site.outputs...)
	}
	return append(append(outputs, r.timedOutputs...), r.directOutputs...)
}

// activate makes the next step visit the receiver.
func (r *receiver) activate() { r.set.steps.Wake(&r.stepTask) }

// Prefetch implements forwarding.Sink.
func (r *receiver) Prefetch() {
	r.recorder.PrefetchMessage()
	for _, output := range r.openOutputs {
		prefetch.Referent(output, endpointPrefetchSize)
	}
	if r.hasPlayout() {
		r.playout.PrefetchPush()
	}
}

func (r *receiver) getEnginePosition() streampos.Position {
	id := r.forwarder.GetOutputID()
	return streampos.New(uint32(id.Epoch), id.Sequence)
}

// Deliver implements forwarding.Sink.
func (r *receiver) Deliver(now monotime.Time, payload []byte) {
	if r.env.isHeld {
		r.held.add(r.info, heldRecord{position: r.getEnginePosition()}, payload)
	} else {
		r.unpack(now, r.getEnginePosition(), payload)
	}
}

func (r *receiver) unpack(now monotime.Time, position streampos.Position, payload []byte) {
	r.activate()
	r.position = position
	if r.unpackErr = r.unpacker.Unpack(now, payload, r); r.unpackErr != nil {
		r.notifyOutputs(now, EventLoss)
	}
	r.position = streampos.New(position.Epoch, position.GetSequence()+1)
}

// Skip implements forwarding.Sink.
func (r *receiver) Skip(now monotime.Time, discontinuity forwarding.Discontinuity) {
	if r.env.isHeld {
		r.held.add(r.info, heldRecord{position: r.getEnginePosition(), discontinuity: discontinuity}, nil)
	} else {
		r.skipTo(now, r.getEnginePosition(), discontinuity)
	}
}

func (r *receiver) skipTo(now monotime.Time, position streampos.Position, discontinuity forwarding.Discontinuity) {
	r.activate()
	if r.position = position; r.site != nil && (discontinuity.Reason == forwarding.ReasonJoined || discontinuity.Reason == forwarding.ReasonLost) {
		r.site.recordGap(position)
	}
	switch discontinuity.Reason {
	case forwarding.ReasonNewTerm:
		r.unpacker.Reset()
		r.change.isPending = true
	case forwarding.ReasonNewEpoch:
		r.playout.ResetClock()
		r.notifyOutputs(now, EventSourceRestart)
	case forwarding.ReasonJoined:
		r.notifyOutputs(now, EventJoin)
	default:
		r.notifyOutputs(now, EventLoss)
	}
}

// HandleMessage implements framing.Handler.
func (r *receiver) HandleMessage(now monotime.Time, ingest framing.Timestamp, message []byte) {
	if r.completeSourceChange(now, false); !r.filterReplay(now, ingest, message) {
		return
	}
	r.drain.hasEndSignal = false
	r.marks.observe(now, r.position.Epoch, ingest, r.unpacker.GetMark(), r.env.clock, r.info)
	if r.isSuspended || r.marks.mark < r.start || r.precedesResumption(now) {
		r.reportWithheldMessage(now)
		return
	}
	r.position, r.isJoinReported = r.position.SelectRecord(r.unpacker.GetRecordNumber()), false
	r.maxGap = max(r.maxGap, r.delivered.record(now, len(message)))
	if r.site != nil {
		r.site.recordArrival(r.position)
	}
	if r.hasPlayout() {
		r.playoutDrops.record(!r.playout.Push(now, ingest, playout.Header{Position: r.position, Mark: r.marks.mark}, message))
	}
	r.recordMessage(now, ingest)
	for _, output := range r.openOutputs {
		output.Write(now, message)
	}
	r.position = r.position.SelectRecord(0)
}

// reportWithheldMessage tells only the direct outputs, once for each run. An operator has asked for this gap, so it is no loss.
func (r *receiver) reportWithheldMessage(now monotime.Time) {
	if r.isJoinReported {
		return
	}
	r.isJoinReported = true
	for _, output := range r.openOutputs {
		output.Notify(now, EventJoin)
	}
}

// precedesResumption judges the latest message by the source's timestamps, for as long as it could be that old.
func (r *receiver) precedesResumption(now monotime.Time) bool {
	return r.marks.undelayedArrival < r.resumedAt && now.Sub(r.resumedAt) < computeMaxAge(r.info)
}

func (r *receiver) hasPlayout() bool { return len(r.timedOutputs) > 0 || r.site != nil }

// HandleSignal implements framing.Handler. It ignores a signal that it does not know.
func (r *receiver) HandleSignal(now monotime.Time, signal framing.Signal) {
	r.completeSourceChange(now, signal == framing.SignalReplayStarted)
	r.position = r.position.SelectRecord(r.unpacker.GetRecordNumber())
	switch signal {
	case framing.SignalSourceSwitched:
		r.notifySourceSwitch(now)
	case framing.SignalSenderStarted:
		r.isJoinReported = false
		for _, output := range r.openOutputs {
			if output, hasTransmissions := output.(TransmissionOutput); hasTransmissions {
				output.StartTransmission()
			}
		}
	case framing.SignalSenderFinished:
		r.delivered.isActive = false
		r.notifyOutputs(now, EventEnd)
	case framing.SignalSenderAborted:
		r.notifyOutputs(now, EventSenderAbort)
	case framing.SignalInputLoss:
		if !r.change.replay.IsReplaying() { // the first new message shows whether a replay lacks any
			r.notifyOutputs(now, EventInputLoss)
		}
	case framing.SignalInputBuffering:
		r.deferTakes(now)
	case framing.SignalStreamEnded:
		r.drain.hasEndSignal = true
	}
	r.position = r.position.SelectRecord(0)
}

func (r *receiver) notifyOutputs(now monotime.Time, event Event) {
	r.unpacker.Reset()
	r.isJoinReported = event == EventJoin
	if r.recordEvent(now, event); event != EventEnd {
		r.eventCount++
	}
	for _, output := range r.openOutputs {
		output.Notify(now, event)
	}
}

func (r *receiver) step(now monotime.Time) (deadline monotime.Time) {
	if r.onlyFlushes {
		for _, output := range r.openOutputs {
			output.Flush(now)
		}
		return monotime.Never
	}
	if r.move.entry != nil || r.hasTransfers {
		r.queryPartnerStarts(now)
		r.completeTransfers(now)
	}
	if r.move.entry != nil {
		r.completeMoves(now)
	}
	r.batch, deadline = r.batch[:0], monotime.Never
	if r.env.canPlay(now) {
		r.batch, deadline = r.playout.Release(now, r.batch)
	}
	if len(r.batch) > 0 {
		r.releasedMark = r.batch[len(r.batch)-1].Mark
	}
	if r.site != nil {
		deadline = min(deadline, r.site.step(now, r.batch))
	}
	deadline = min(deadline, r.cutTakes(now, r.timedOutputs, len(r.batch) > 0))
	for _, output := range r.timedOutputs {
		deadline = min(deadline, r.writeBatch(now, output, r.batch))
	}
	for _, output := range r.directOutputs {
		deadline = min(deadline, r.writeBatch(now, output, nil))
	}
	deadline = min(deadline, r.completeDrain(now))
	r.onlyFlushes = deadline == monotime.Never && !r.hasPlayout()
	r.collectOpenOutputs()
	return deadline
}

func (r *receiver) close() {
	r.stream.forwarder.SetSink(nil)
	r.set.steps.Remove(&r.stepTask)
	r.set.samples.Remove(&r.sampleTask)
	for _, output := range r.listOutputs() {
		output.remove()
	}
}

// receiveOwnPacket takes a packet that this gateway has published, for a site that receives its own stream.
func (r *receiver) receiveOwnPacket(now monotime.Time, payload []byte) {
	r.unpack(now, streampos.New(uint32(r.forwarder.GetEpoch()), r.position.GetSequence()), payload)
}
