package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/playout"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
)

// endpointPrefetchSize is how much of an Input or Output a message is expected to touch.
const endpointPrefetchSize = 2 * prefetch.LineSize

// receiver moves one stream's messages from the engine to its outputs. It
// implements forwarding.Sink and framing.Handler.
type receiver struct {
	// The fields before stream are those that each packet touches.
	gateway *Gateway
	// isActive is set while the receiver is among the gateway's activeReceivers.
	isActive bool
	// onlyFlushes is set while a step has no playout to release and no output to open.
	onlyFlushes bool
	// openOutputs holds the handles of the open directOutputs. It starts in
	// inlineOutputs, so that a message reaches them without a further cache miss.
	openOutputs   []Output
	inlineOutputs [2]Output
	// timedOutputs get their messages through the playout buffer, and directOutputs on arrival.
	timedOutputs []*binding[Output]
	maxGap       time.Duration
	// unpackErr is the error of the latest packet.
	unpackErr error
	delivered meter

	stream        *stream
	directOutputs []*binding[Output]
	unpacker      framing.Unpacker

	discontinuityCount, loggedDiscontinuityCount uint64

	playout playout.Buffer
	batch   [][]byte
}

func newReceiver(owner *stream) *receiver {
	r := &receiver{stream: owner, gateway: owner.gateway}
	if owner.gateway.options.Drivers[endpoint.SchemeNative] != nil {
		r.directOutputs = []*binding[Output]{{address: endpoint.NewNative(endpoint.Output), openWith: Driver.OpenOutput}}
	}
	owner.forwarder.SetSink(r)
	return r
}

func (r *receiver) configure(entry *nodeapi.Output) {
	info := &r.stream.info
	r.playout.Configure(playout.Config{Latency: entry.Latency, PathDelay: entry.PathDelay, RateBps: info.RateBps, Burst: info.Burst})
	closeIfRemoved := func(output *binding[Output]) bool {
		isRemoved := output.address.Scheme != endpoint.SchemeNative && !slices.Contains(entry.URLs, output.url)
		if isRemoved {
			output.close()
		}
		return isRemoved
	}
	r.timedOutputs = slices.DeleteFunc(r.timedOutputs, closeIfRemoved)
	r.directOutputs = slices.DeleteFunc(r.directOutputs, closeIfRemoved)
	for _, url := range entry.URLs {
		if !slices.ContainsFunc(r.listOutputs(), func(output *binding[Output]) bool { return output.url == url }) {
			r.addOutput(newOutputBinding(url))
		}
	}
	r.onlyFlushes = false
	r.collectOpenOutputs()
	r.activate()
}

func (r *receiver) collectOpenOutputs() {
	r.openOutputs = r.inlineOutputs[:0]
	for _, output := range r.directOutputs {
		if output.isOpen {
			r.openOutputs = append(r.openOutputs, output.handle)
		}
	}
}

func (r *receiver) addOutput(output *binding[Output]) {
	if scheme := output.address.Scheme; scheme == endpoint.SchemeUDP || scheme == endpoint.SchemeSRT {
		r.timedOutputs = append(r.timedOutputs, output)
	} else {
		r.directOutputs = append(r.directOutputs, output)
	}
}

func (r *receiver) listOutputs() []*binding[Output] {
	return slices.Concat(r.timedOutputs, r.directOutputs)
}

func (r *receiver) activate() {
	if !r.isActive {
		r.isActive, r.gateway.activeReceivers = true, append(r.gateway.activeReceivers, r)
	}
}

// Prefetch implements forwarding.Sink.
func (r *receiver) Prefetch() {
	for _, output := range r.openOutputs {
		prefetch.Referent(output, endpointPrefetchSize)
	}
}

// Deliver implements forwarding.Sink.
func (r *receiver) Deliver(now monotime.Time, payload []byte) {
	r.activate()
	if r.unpackErr = r.unpacker.Unpack(now, payload, r); r.unpackErr != nil {
		r.notifyOutputs(now, EventLoss)
	}
}

// Skip implements forwarding.Sink.
func (r *receiver) Skip(now monotime.Time, discontinuity forwarding.Discontinuity) {
	r.activate()
	switch discontinuity.Reason {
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
	r.maxGap = max(r.maxGap, r.delivered.record(now, len(message)))
	if len(r.timedOutputs) > 0 {
		r.playout.Push(now, ingest, message)
	}
	for _, output := range r.openOutputs {
		output.Write(now, message)
	}
}

// HandleEnd implements framing.Handler.
func (r *receiver) HandleEnd(now monotime.Time, isComplete bool) {
	if isComplete {
		r.delivered.isActive = false
		r.notifyOutputs(now, EventEnd)
	} else {
		r.notifyOutputs(now, EventSenderAbort)
	}
}

func (r *receiver) notifyOutputs(now monotime.Time, event Event) {
	r.unpacker.Reset()
	if event != EventEnd {
		r.discontinuityCount++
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
	r.batch, deadline = r.playout.Release(now, r.batch[:0])
	for _, output := range r.timedOutputs {
		deadline = min(deadline, r.writeBatch(now, output, r.batch))
	}
	for _, output := range r.directOutputs {
		deadline = min(deadline, r.writeBatch(now, output, nil))
	}
	r.onlyFlushes = deadline == monotime.Never && len(r.timedOutputs) == 0
	r.collectOpenOutputs()
	return deadline
}

func (r *receiver) writeBatch(now monotime.Time, output *binding[Output], batch [][]byte) (retryAt monotime.Time) {
	retryAt = output.ensureOpen(now, r.stream)
	if output.isOpen {
		for _, message := range batch {
			output.handle.Write(now, message)
		}
		output.handle.Flush(now)
	}
	return retryAt
}

func (r *receiver) measure(now monotime.Time) api.ReceiverStatus {
	forwarded := r.stream.forwarder.Status()
	status := api.ReceiverStatus{
		State: r.delivered.getState(now), RateBps: r.delivered.sampleRate(now),
		Path: forwarded.Path, RepairCount: forwarded.RepairCount, DiscontinuityCount: r.discontinuityCount,
		MaxGapMs: float64(r.maxGap.Microseconds()) / 1000, LateCount: r.playout.Counters().LateCount,
	}
	failure := r.unpackErr
	for index, output := range r.listOutputs() {
		failure = cmp.Or(failure, output.openErr)
		outputStatus := measureOutput(output)
		if index < len(r.timedOutputs) {
			outputStatus.DropCount += r.playout.Counters().DropCount
		}
		// Every receiver has a native output. It is listed only when it has been used.
		if outputStatus != (api.OutputStatus{URL: endpoint.SchemeNative}) {
			status.Outputs = append(status.Outputs, outputStatus)
		}
	}
	if failure != nil {
		status.State, status.Error = api.EndpointFailed, failure.Error()
	}
	if r.discontinuityCount > r.loggedDiscontinuityCount {
		r.loggedDiscontinuityCount = r.discontinuityCount
		r.stream.logger.Warn("stream had a discontinuity", "discontinuity_count", r.discontinuityCount)
	}
	return status
}

func measureOutput(output *binding[Output]) api.OutputStatus {
	status := api.OutputStatus{URL: output.address.String()}
	if output.isOpen {
		output.handle.FillStatus(&status)
	} else if output.openErr != nil {
		status.Error = output.openErr.Error()
	}
	return status
}

func (r *receiver) close() {
	r.stream.forwarder.SetSink(nil)
	r.gateway.activeReceivers = slices.DeleteFunc(r.gateway.activeReceivers, func(other *receiver) bool { return other == r })
	for _, output := range r.listOutputs() {
		output.close()
	}
}
