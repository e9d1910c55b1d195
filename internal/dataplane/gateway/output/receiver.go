// Package output takes a stream from the forwarding engine to its outputs:
//
//	engine -> hold queue -> framing.Unpacker -> playout.Buffer -> siteOutputs (in a pair) -> schedule -> sendpool.Queue (UDP) -> driver.Output
package output

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/playout"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/runqueue"
	"github.com/palomar-broadcast/treecast/internal/dataplane/recording"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// endpointPrefetchSize is how much of an Input or Output a message is expected to touch.
const endpointPrefetchSize = 3 * prefetch.LineSize

// Receiver moves one stream's messages from the engine to its outputs. It
// implements forwarding.Sink and framing.Handler.
type Receiver struct {
	// The fields before directOutputs are those that each packet touches.
	env    *pipeline.Environment
	stream *pipeline.Stream
	set    *Set
	// info is the stream's. Taking its address from stream would load that for the nil check, which misses the cache.
	info      *driver.StreamInfo
	unpacker  framing.Unpacker
	forwarder *forwarding.Stream
	// position is the start of the next packet, or the record that the outputs are getting.
	position streampos.Position
	change   sourceChange
	// sites is empty unless an output is under a lease. The first has the lease of the stream, and the others are ordered by their LeaseID.
	sites                []*siteOutputs
	stepTask, sampleTask runqueue.Task[*Receiver]
	isSuspended          bool
	// isJoinReported is set while EventJoin is the latest that the direct outputs have got.
	isJoinReported bool
	// The outputs get no message that was ingested before start, or that would have arrived before resumedAt.
	start     nodeapi.Mark
	resumedAt monotime.Time
	marks     pipeline.MarkReader
	// onlyFlushes is set while a step has no playout to release and no output to open.
	onlyFlushes bool
	// openOutputs holds the handles of the open directOutputs. It starts in
	// inlineOutputs, so that a message reaches them without a further cache miss.
	openOutputs   []driver.Output
	inlineOutputs [2]driver.Output
	// timedOutputs get their messages through the playout buffer, and directOutputs on arrival.
	timedOutputs []*Interval
	maxGap       time.Duration
	// unpackErr is the error of the latest packet.
	unpackErr error
	delivered pipeline.Meter
	drain     drainState
	Recorder  receiverRecorder

	directOutputs []*Interval

	// The receiver's discontinuities are its events, other than EventEnd, and its own runs of drops.
	eventCount                uint64
	playoutDrops, outputDrops pipeline.RunCounter
	// These are the totals at the latest measurement.
	outputDropCount, loggedDiscontinuityCount uint64

	held    pipeline.HoldQueue[heldRecord]
	playout playout.Buffer
	// isResumed is set if the receiver continues the checkpoint of the previous process.
	isResumed bool
	batch     []playout.Message
	// releasedMark is the mark of the latest message that has left playout.
	releasedMark nodeapi.Mark
	// followedCutAt is forwarding.Cut.DecidedAt of the latest cut that the outputs have followed.
	followedCutAt monotime.Time
}

// NewReceiver takes the number of packets that this gateway has already published, if it is the stream's source.
func NewReceiver(now monotime.Time, owner *pipeline.Stream, set *Set, publishedCount uint64) *Receiver {
	r := &Receiver{stream: owner, info: &owner.Info, set: set, env: owner.Env, forwarder: owner.Forwarder}
	r.stepTask.Value = r
	r.sampleTask.Value = r
	r.Recorder.createdAt = now
	if publishedCount > 0 { // the engine reports a join only to the other sites
		r.position = streampos.New(uint32(r.forwarder.GetEpoch()), publishedCount)
	}
	owner.Forwarder.SetSink(r)
	return r
}

// Configure installs entry, which has an Output.
func (r *Receiver) Configure(now monotime.Time, entry *nodeapi.Stream) {
	r.info.Mode = entry.Output.Mode
	r.info.Position = &r.position
	r.configureOutputs(now, entry.Output, entry.Partner)
	if entry.YieldsTo != 0 && r.position.Epoch == 0 && r.env.IsHeld { // The table from the disk has lacked the take.
		r.held = pipeline.HoldQueue[heldRecord]{}
		r.forwarder.YieldAtOnce(now)
	}
	r.Recorder.Configure(now, r.env.Options.History, entry, recording.Restart{IsResumed: r.isResumed, HasMessages: r.playout.Len() > 0})
	if entry.Input != nil && r.stream.IsOnAir() && r.env.IsInFirstTable(entry) { // the engine reports a restart only to the other sites
		r.notifyOutputs(now, driver.EventSourceRestart)
	}
}

// AppendLeases appends the leases of the outputs, ordered by their keys. The first is that of the stream.
func (r *Receiver) AppendLeases(leases []*pipeline.Lease) []*pipeline.Lease {
	for _, site := range r.sites {
		leases = append(leases, site.lease)
	}
	return leases
}

func (r *Receiver) configureOutputs(now monotime.Time, entry *nodeapi.Output, partner *nodeapi.Partner) {
	r.setOutputs(now, entry, partner)
	info := r.info
	r.playout.Configure(playout.Config{
		Latency: entry.Latency, PathDelay: entry.PathDelay, RateBps: info.RateBps, Burst: info.Burst, OutputCount: len(r.timedOutputs),
	})
	r.restoreCheckpoint(now)
	if !r.hasPlayout() {
		r.playout.Clear() // An output that is added later would get these messages, and not those that follow them.
	}
	r.configureIntervals(now, entry)
	r.onlyFlushes = false
	r.activate()
}

// configureIntervals edits the schedules of the receiver's outputs. A suspended receiver keeps its subscription and its addresses.
func (r *Receiver) configureIntervals(now monotime.Time, entry *nodeapi.Output) {
	hasNewStart := entry.Start > r.start // A restore can lower it, which withholds nothing.
	switch {
	case entry.IsSuspended:
		r.discardMessages()
	case r.isSuspended || (hasNewStart && r.delivered.IsActive): // a gateway can miss a whole suspension
		r.discardMessages()
		r.Recorder.Stop(now)
		if !hasNewStart { // Below cluster version 2 the managers do not record the time.
			r.resumedAt = now.Add(entry.PathDelay)
		}
	}
	r.isSuspended, r.start, r.marks.LatestStart = entry.IsSuspended, entry.Start, entry.Start
	r.drain.update(now, r.stream.HasEnded)
	for _, output := range r.ListOutputs() {
		interval := entry.Intervals[output.URL]
		output.configureLoan(interval)
		output.start = max(entry.Start, interval.Start)
		isEmpty := !r.stream.EndAt.IsZero() && r.stream.EndAt.UnixNano() < int64(output.start)
		output.IsOver = r.stream.HasEnded && (output.IsOver || r.drain.isComplete || isEmpty)
		output.IsOver = output.IsOver || output.isIdle()
		output.takenAt = interval.TakenAt
		r.marks.LatestStart = max(r.marks.LatestStart, output.start, interval.Move.At)
		r.configureTake(now, output, interval.GetRank(), entry.Latency)
	}
}

func (r *Receiver) discardMessages() {
	r.delivered.IsActive = false
	r.playout.Clear()
	for _, site := range r.sites {
		site.queue.Clear()
	}
	for _, output := range r.ListOutputs() {
		output.Backlog.Clear()
		output.clearQueue()
	}
}

func (r *Receiver) setOutputs(now monotime.Time, entry *nodeapi.Output, partner *nodeapi.Partner) {
	previous := r.ListOutputs()
	sitesByURL := r.configureSites(now, entry, partner)
	urls := entry.URLs
	if len(r.sites) > 0 {
		urls = slices.Concat(urls, entry.SiteURLs, entry.PartnerURLs)
	}
	if r.env.Options.Drivers[endpoint.SchemeNative] != nil {
		urls = append([]string{""}, urls...)
	}
	r.timedOutputs, r.directOutputs = nil, nil
	for _, site := range r.sites {
		site.outputs = nil
	}
	for _, output := range r.bindOutputs(now, previous, urls, sitesByURL) {
		r.addOutput(output)
	}
	for _, site := range r.sites {
		site.setSending(site.isSending)
	}
	r.collectOpenOutputs()
}

func (r *Receiver) collectOpenOutputs() {
	r.openOutputs = r.inlineOutputs[:0]
	for _, output := range r.directOutputs {
		if output.IsOpen {
			r.openOutputs = append(r.openOutputs, output.Handle)
		}
	}
}

func (r *Receiver) addOutput(output *Interval) {
	if output.site != nil {
		output.site.outputs = append(output.site.outputs, output)
		return
	}
	output.IsStandby = false
	output.mayPartnerSend = false
	if scheme := output.Address.Scheme; scheme == endpoint.SchemeUDP || scheme == endpoint.SchemeSRT {
		r.timedOutputs = append(r.timedOutputs, output)
	} else {
		r.directOutputs = append(r.directOutputs, output)
	}
}

// CountBuffered returns the number of messages in the playout buffer.
func (r *Receiver) CountBuffered() int { return r.playout.Len() }

// ListOutputs returns the outputs under a lease, then the others behind the playout buffer, and then the rest.
func (r *Receiver) ListOutputs() []*Interval { return r.appendOutputs(nil) }

func (r *Receiver) appendOutputs(outputs []*Interval) []*Interval {
	for _, site := range r.sites {
		outputs = append(outputs, site.outputs...)
	}
	return append(append(outputs, r.timedOutputs...), r.directOutputs...)
}

// activate makes the next step visit the receiver.
func (r *Receiver) activate() { r.set.steps.Wake(&r.stepTask) }

// Prefetch implements forwarding.Sink.
func (r *Receiver) Prefetch() {
	r.Recorder.PrefetchMessage()
	for _, output := range r.openOutputs {
		prefetch.Referent(output, endpointPrefetchSize)
	}
	if r.hasPlayout() {
		r.playout.PrefetchPush()
	}
}

func (r *Receiver) getEnginePosition() streampos.Position {
	id := r.forwarder.GetOutputID()
	return streampos.New(uint32(id.Epoch), id.Sequence)
}

// Deliver implements forwarding.Sink.
func (r *Receiver) Deliver(now monotime.Time, payload []byte) {
	if r.env.IsHeld {
		r.held.Add(r.info, heldRecord{position: r.getEnginePosition()}, payload)
	} else {
		r.unpack(now, r.getEnginePosition(), payload)
	}
}

func (r *Receiver) unpack(now monotime.Time, position streampos.Position, payload []byte) {
	r.activate()
	r.position = position
	if r.unpackErr = r.unpacker.Unpack(now, payload, r); r.unpackErr != nil {
		r.notifyOutputs(now, driver.EventLoss)
	}
	r.position = streampos.New(position.Epoch, position.GetSequence()+1)
}

// Skip implements forwarding.Sink.
func (r *Receiver) Skip(now monotime.Time, discontinuity forwarding.Discontinuity) {
	if r.env.IsHeld {
		r.held.Add(r.info, heldRecord{position: r.getEnginePosition(), discontinuity: discontinuity}, nil)
	} else {
		r.skipTo(now, r.getEnginePosition(), discontinuity)
	}
}

func (r *Receiver) skipTo(now monotime.Time, position streampos.Position, discontinuity forwarding.Discontinuity) {
	r.activate()
	r.position = position
	if discontinuity.Reason == forwarding.ReasonJoined || discontinuity.Reason == forwarding.ReasonLost {
		for _, site := range r.sites {
			site.recordGap(position)
		}
	}
	switch discontinuity.Reason {
	case forwarding.ReasonNewTerm:
		r.unpacker.Reset()
		r.change.isPending = true
	case forwarding.ReasonNewEpoch:
		r.playout.ResetClock()
		r.notifyOutputs(now, driver.EventSourceRestart)
	case forwarding.ReasonJoined:
		r.playout.ResetClock()
		r.notifyOutputs(now, driver.EventJoin)
	default:
		r.notifyOutputs(now, driver.EventLoss)
	}
}

// HandleMessage implements framing.Handler.
func (r *Receiver) HandleMessage(now monotime.Time, ingest framing.Timestamp, message []byte) {
	if r.completeSourceChange(now, false); !r.filterReplay(now, ingest, message) {
		return
	}
	r.drain.hasEndSignal = false
	r.marks.Observe(now, r.position.Epoch, ingest, r.unpacker.GetMark(), r.env.Clock, r.info)
	if r.isSuspended || r.marks.Mark < r.start || r.precedesResumption(now) {
		r.reportWithheldMessage(now)
		return
	}
	r.position, r.isJoinReported = r.position.SelectRecord(r.unpacker.GetRecordNumber()), false
	r.maxGap = max(r.maxGap, r.delivered.Record(now, len(message)))
	for _, site := range r.sites {
		site.recordArrival(r.position)
	}
	if r.hasPlayout() {
		r.playoutDrops.Record(!r.playout.Push(now, ingest, playout.Header{Position: r.position, Mark: r.marks.Mark}, message))
	}
	r.recordMessage(now, ingest)
	for _, output := range r.openOutputs {
		output.Write(now, message)
	}
	r.position = r.position.SelectRecord(0)
}

// reportWithheldMessage tells only the direct outputs, once for each run. An operator has asked for this gap, so it is no loss.
func (r *Receiver) reportWithheldMessage(now monotime.Time) {
	if r.isJoinReported {
		return
	}
	r.isJoinReported = true
	for _, output := range r.openOutputs {
		output.Notify(now, driver.EventJoin)
	}
}

// precedesResumption judges the latest message by the source's timestamps, for as long as it could be that old.
func (r *Receiver) precedesResumption(now monotime.Time) bool {
	return r.marks.UndelayedArrival < r.resumedAt && now.Sub(r.resumedAt) < pipeline.ComputeMaxAge(r.info)
}

func (r *Receiver) hasPlayout() bool { return len(r.timedOutputs) > 0 || len(r.sites) > 0 }

// HandleSignal implements framing.Handler. It ignores a signal that it does not know.
func (r *Receiver) HandleSignal(now monotime.Time, signal framing.Signal) {
	r.completeSourceChange(now, signal == framing.SignalReplayStarted)
	r.position = r.position.SelectRecord(r.unpacker.GetRecordNumber())
	switch signal {
	case framing.SignalSourceSwitched:
		r.notifySourceSwitch(now)
	case framing.SignalSenderStarted:
		r.isJoinReported = false
		for _, output := range r.openOutputs {
			if output, hasTransmissions := output.(driver.TransmissionOutput); hasTransmissions {
				output.StartTransmission()
			}
		}
	case framing.SignalSenderFinished:
		r.delivered.IsActive = false
		r.notifyOutputs(now, driver.EventEnd)
	case framing.SignalSenderAborted:
		r.notifyOutputs(now, driver.EventSenderAbort)
	case framing.SignalInputLoss:
		if !r.change.replay.IsReplaying() { // the first new message shows whether a replay lacks any
			r.notifyOutputs(now, driver.EventInputLoss)
		}
	case framing.SignalInputBuffering:
		r.deferTakes(now)
	case framing.SignalStreamEnded:
		r.drain.hasEndSignal = true
	}
	r.position = r.position.SelectRecord(0)
}

func (r *Receiver) notifyOutputs(now monotime.Time, event driver.Event) {
	r.unpacker.Reset()
	r.isJoinReported = event == driver.EventJoin
	if r.recordEvent(now, event); event != driver.EventEnd {
		r.eventCount++
	}
	for _, output := range r.openOutputs {
		output.Notify(now, event)
	}
}

func (r *Receiver) step(now monotime.Time) (deadline monotime.Time) {
	if r.onlyFlushes {
		for _, output := range r.openOutputs {
			output.Flush(now)
		}
		return monotime.Never
	}
	r.forwarder.SetEndedAtSource(now, r.drain.hasEndSignal)
	r.followCut(now)
	r.batch, deadline = r.batch[:0], r.returnLoans(now, r.timedOutputs)
	if r.env.CanPlay(now) {
		r.batch, deadline = r.playout.Release(now, r.batch)
	}
	if len(r.batch) > 0 {
		r.releasedMark = r.batch[len(r.batch)-1].Mark
	}
	for _, site := range r.sites {
		deadline = min(deadline, site.step(now, r.batch))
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

// Close removes the outputs at the next reconciliation.
func (r *Receiver) Close() {
	r.stream.Forwarder.SetSink(nil)
	r.set.steps.Remove(&r.stepTask)
	r.set.samples.Remove(&r.sampleTask)
	for _, output := range r.ListOutputs() {
		output.Remove()
	}
}

// ReceiveOwnPacket takes a packet that this gateway has published, for a site that receives its own stream.
func (r *Receiver) ReceiveOwnPacket(now monotime.Time, payload []byte) {
	r.unpack(now, streampos.New(uint32(r.forwarder.GetEpoch()), r.position.GetSequence()), payload)
}
