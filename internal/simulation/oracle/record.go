// Package oracle decides which messages each output must and must not get (I15, P3). It knows only
// the requests, their answers and the injected faults, and imports nothing of the product.
//
// A message is forbidden, required or neither: a request takes effect at some instant before its
// answer, and docs/using/guarantees.md lists the losses that a fault may cause.
package oracle

import (
	"math"
	"time"
)

// Never is later than any time. All times count from the start of a run.
const Never = time.Duration(math.MaxInt64 / 2)

// Record is all that clients and equipment did and saw in one run.
type Record struct {
	Streams []*Stream
	Outputs []*Output
	Faults  []*Fault
	// Drains may cost a switched programme one switch, and nothing else.
	Drains []*Fault
}

// Programme is the content of one or two encoders, which send whether or not a stream has their input.
type Programme struct {
	Name string
	// SentAt holds the send time of each message. The backup encoder sends its copy Skew later.
	SentAt []time.Duration
	Skew   time.Duration
	// Gateways holds the gateway of each encoder that sends.
	Gateways   []string
	IsSwitched bool
	// IsUnprotected is set if its streams have the protection "none", so that any fault may interrupt them.
	IsUnprotected bool
}

// Output is one UDP address, and what it has received.
type Output struct {
	Name string
	// Gateways holds the one or two gateways that may send to it.
	Gateways []string
	// Transfer is set if an update has moved the address from its only gateway to another.
	Transfer   *Transfer
	Deliveries []Delivery
}

// Transfer gives Gateway the messages that are ingested from some instant of the Request on.
type Transfer struct {
	Request
	Gateway string
}

// Delivery is the arrival of a message at an Output.
type Delivery struct {
	At             time.Duration
	Gateway        string
	Programme      *Programme
	Encoder, Index int
}

// Request is the time of a request that succeeded, and that of its answer.
type Request struct{ SentAt, AnsweredAt time.Duration }

// NoRequest stands for a request that was not made.
var NoRequest = Request{Never, Never}

// Stream is an admitted stream and its changes.
type Stream struct {
	ID             string
	Programme      *Programme
	Outputs        []*Output
	Create, Delete Request
	// StartAt is zero, and EndAt is Never, unless the create has booked them.
	StartAt, EndAt time.Duration
	TakesOutputs   bool
	// SwitchesAtReceiver is set for a take by a running stream. Create and Delete are then the take and its release,
	// and its end applies to when a message arrives at the site.
	SwitchesAtReceiver bool
	// MaxLatency is the highest latency in any answer.
	MaxLatency time.Duration
	EndChanges []EndChange
	Blackouts  []*Blackout
}

// EndChange is an extension, a scheduled pre-emption or its cancellation.
type EndChange struct {
	Request
	EndAt time.Duration
	// SetupTime is how long after the answer the change may take to restart a stream.
	SetupTime time.Duration
}

// Blackout is a suspension, a removal or an immediate pre-emption, which stops Outputs at once.
type Blackout struct {
	Outputs      []*Output
	Stop, Resume Request
	// SetupTime is how long after the answer to Resume messages may still be missing.
	SetupTime time.Duration
}

// Fault is a single failure. EndAt is when it was undone and all links were up again.
type Fault struct {
	StartAt, EndAt time.Duration
	// Gateway is set if a gateway has failed, and Programme if one of its encoders has.
	Gateway   string
	Programme *Programme
	// IsCutOff is set if all the links of Gateway were down at some time.
	IsCutOff bool
}
