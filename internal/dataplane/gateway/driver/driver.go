// Package driver defines the interfaces between a gateway and the drivers of its inputs and outputs.
package driver

import (
	"errors"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// ErrPending is a Driver's result while it prepares an endpoint in the
// background, for example during a DNS lookup. The gateway retries after pendingRetryInterval.
var ErrPending = errors.New("endpoint is not ready yet")

// Driver opens the inputs and outputs of one URL scheme. No method of a
// Driver, an Input or an Output may block, because the event loop calls them. After an
// error the gateway reports it on the stream and retries periodically.
type Driver interface {
	OpenInput(now monotime.Time, stream *StreamInfo, address endpoint.Endpoint) (Input, error)
	OpenOutput(now monotime.Time, stream *StreamInfo, address endpoint.Endpoint) (Output, error)
}

// StreamInfo describes the stream of an input or output. The gateway updates it
// in place when the stream changes, so only the event loop may read it.
type StreamInfo struct {
	Number  uint32
	ID      string
	RateBps int64
	Burst   time.Duration
	// BacklogAge is that of nodeapi.Stream, and HasPartner is set if another gateway can take its input over.
	BacklogAge time.Duration
	HasPartner bool
	// Mode is set for outputs only.
	Mode api.Mode
	// Position, if set, points to the position of the message or event that an output ahead of the
	// playout buffer is getting. An event that only this gateway has is not a record.
	Position *streampos.Position

	// PeakRateBps and PeakBurst are the highest values that the stream has had at this gateway.
	PeakRateBps int64
	PeakBurst   time.Duration
}

// ComputeBufferSize returns the most payload bytes that the policer admits within duration.
func (s *StreamInfo) ComputeBufferSize(duration time.Duration) int {
	return computeByteCount(s.RateBps, s.Burst+duration)
}

// ComputeQueueLimit is ComputeBufferSize for the highest rate and burst that the stream has
// had. A queue with this limit still holds what the stream accepted before a change.
func (s *StreamInfo) ComputeQueueLimit(duration time.Duration) int {
	return computeByteCount(max(s.RateBps, s.PeakRateBps), max(s.Burst, s.PeakBurst)+duration)
}

func computeByteCount(rateBps int64, duration time.Duration) int {
	return int(float64(rateBps) / 8 * duration.Seconds())
}

// MaxInputStallTime is how long the event loop may stall, on top of a full burst, before an Input loses messages.
// It equals the retention of the stream logs.
const MaxInputStallTime = 2 * time.Second

// MaxPeerLatency bounds how long an input or output waits for its peer's latency.
const MaxPeerLatency = endpoint.MaxPeerLatency

// Input is a source of messages.
type Input interface {
	// Poll passes the messages that are ready to ingress. The gateway calls it after an
	// update of the stream and after an event of its Poller. It returns when it needs another call, or monotime.Never.
	Poll(now monotime.Time, ingress Ingress) monotime.Time
	// FillStatus sets the fields that only the input knows: Error, Warning,
	// Sender and the socket's and rejected senders' figures.
	FillStatus(status *api.InputStatus)
	Close()
}

// Poller makes the gateway call the Poll of one input.
type Poller interface {
	// AddSocket causes a Poll whenever the socket is readable, until it is closed.
	AddSocket(descriptor int) error
	// Wake causes one Poll. It does not block, and is safe for concurrent use.
	Wake()
}

// EventLoop calls Gateway.Step after each event of its Poller.
type EventLoop interface {
	Poller
	// AppendReadableSockets appends the descriptors of the added sockets that are readable now. It does not block.
	AppendReadableSockets(descriptors []int) []int
}

// AsyncInput is an Input whose messages come at times that Poll cannot predict.
type AsyncInput interface {
	Input
	// SetPoller is called once, before the first Poll. After an error the gateway closes the input.
	SetPoller(poller Poller) error
}

// BufferingInput is an Input that holds messages back, as SRT does for its latency.
type BufferingInput interface {
	Input
	// CountBuffered returns the number of messages that Close would discard.
	CountBuffered() uint64
	// GetLatency returns how long a message that the input receives now would wait. It is zero without a sender.
	GetLatency() time.Duration
	// StopReceiving disconnects the sender and frees the address. Poll still passes on the buffered messages, until CountBuffered is zero.
	StopReceiving()
}

// AdoptingInput is an Input that can keep its socket for another URL, and so misses no message at that change.
type AdoptingInput interface {
	Input
	// CanAdopt reports whether address needs the same socket.
	CanAdopt(address endpoint.Endpoint) bool
	// Adopt applies the options of such an address to the messages that Poll has not passed on.
	Adopt(address endpoint.Endpoint)
	// SwitchSources applies sources to the messages that arrive from the time at on, until the next Adopt.
	SwitchSources(sources endpoint.SourceFilter, at monotime.Time)
}

// Ingress is where an Input hands its messages to the policer.
type Ingress interface {
	// Offer copies a message of 1 to api.MaxMessageSize bytes into the stream.
	// arrival is when the message reached the gateway, and must not be in the future.
	// It returns false if the policer dropped the message.
	Offer(arrival monotime.Time, message []byte) bool
	// ComputeAdmissionTime returns the earliest arrival at which the stream can carry
	// size bytes without loss. An input that applies backpressure waits until then.
	// The result is monotime.Never while the gateway is held.
	ComputeAdmissionTime(size int) monotime.Time
	// ReportLoss tells the receivers that the input has lost messages since the latest Offer.
	ReportLoss()
	// StartTransmission precedes the first Offer of a sender that will be followed by EndTransmission.
	StartTransmission()
	// EndTransmission tells the receivers that the sender has left. isComplete is
	// false if the sender may have had more to send.
	EndTransmission(isComplete bool)
	// HasBacklog reports whether messages of a stream on air wait at this gateway, where a restart would lose them.
	HasBacklog() bool
}

// Output is a destination of messages. UDP and SRT outputs get them through the
// playout buffer, and all others as soon as they are in order.
type Output interface {
	// Write takes the next message, which is valid only during the call.
	Write(now monotime.Time, message []byte)
	// Notify reports an event at the current position in the sequence of messages.
	// Outputs behind the playout buffer get none: their protocols cannot express one.
	Notify(now monotime.Time, event Event)
	// Flush sends what Write has buffered. The gateway calls it in the Step after a
	// Write or a Notify, and every few milliseconds under a lease, unless it is a PooledOutput with a route.
	Flush(now monotime.Time)
	// FillStatus sets every field but URL.
	FillStatus(status *api.OutputStatus)
	Close()
}

// QueueingOutput is an Output whose messages leave the process some time after Flush, as SRT's do on its timer.
type QueueingOutput interface {
	Output
	// CountUnsent returns how many of the latest messages the end of the process would keep from a connected peer.
	CountUnsent() int
}

// PooledOutput is an Output behind the playout buffer that gets its messages through a sendpool.Queue. Any
// goroutine may call its Write and Flush, one at a time. Only Close is never concurrent with them.
type PooledOutput interface {
	Output
	// UsesSendPool only marks the type.
	UsesSendPool()
}

// TransmissionOutput is an Output that tells each of its peers whether it has joined in mid-transmission.
type TransmissionOutput interface {
	Output
	// StartTransmission precedes the first message of a native sender.
	StartTransmission()
}

// RoutedOutput is an Output that can lose its host's interface or route while it is open.
type RoutedOutput interface {
	Output
	// HasRoute is false from a send that failed for that reason, until a Flush finds the route again.
	HasRoute() bool
}

// RefusableOutput is an Output that learns only now and then that its peer refuses messages, and so cannot count them.
type RefusableOutput interface {
	Output
	// GetRefusalTime returns the time of the latest refusal, or zero once FillStatus no longer reports it.
	GetRefusalTime() monotime.Time
	// TakeRefusedCount returns how many messages the peer has refused since the previous call.
	TakeRefusedCount() uint64
}

// SRTEndpoint is an Input or an Output that has SRT connections.
type SRTEndpoint interface {
	// ListConnections returns a new slice, in order of the peers' addresses.
	ListConnections() []api.SRTConnection
}

// ListSRTConnections returns nil unless handle is an SRTEndpoint.
func ListSRTConnections(handle any) []api.SRTConnection {
	if connected, isSRT := handle.(SRTEndpoint); isSRT {
		return connected.ListConnections()
	}
	return nil
}

// Event is a break in a stream's sequence of messages.
type Event uint8

// Events. All but EventEnd are discontinuities (I9).
const (
	// EventEnd follows the last message of a sender that finished normally.
	EventEnd Event = iota + 1
	// EventLoss replaces messages that could not be repaired.
	EventLoss
	// EventSourceRestart precedes the first message after a restart of the source gateway.
	EventSourceRestart
	// EventSenderAbort follows the last message of a native sender whose connection broke.
	EventSenderAbort
	// EventJoin precedes the first message of a receiver that starts in mid-stream:
	// an added receiver, or a restarted gateway. It also replaces the messages that a suspension withholds.
	EventJoin
	// EventOverflow replaces messages that an output's own peer was too slow to take.
	EventOverflow
	// EventInputLoss replaces messages that the source gateway or its input dropped.
	EventInputLoss
	// EventSourceSwitch precedes the first message from the stream's other input.
	EventSourceSwitch
)

// LingeringOutput is an Output that keeps its peers after Close, until they have played its last message.
type LingeringOutput interface {
	Output
	// GetLingerTime returns the highest latency that a connected peer has negotiated.
	GetLingerTime() time.Duration
}
