package nodeapi

import (
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

// HistoryPath is the manager endpoint that takes a POSTed array of HistoryRecords. Any replica accepts it without a
// quorum. It answers with success once two managers have stored the records, or the only manager of its cluster.
const HistoryPath = "/node/v1/history"

// HistoryResponse is the answer to an upload.
type HistoryResponse struct {
	// HasLostRecords tells that the managers lack records that they once confirmed. The node then uploads its open records again.
	HasLostRecords bool `json:"lost_records,omitempty"`
}

// RecordRefreshInterval is the longest time between two revisions of an open HistoryRecord.
const RecordRefreshInterval = time.Hour

// RecordKind classifies a HistoryRecord.
type RecordKind uint8

// HistoryRecord kinds.
const (
	// RecordRun is a period in which the node's event loop ran. A node uploads it only with or after its other records of that period.
	RecordRun RecordKind = iota + 1
	// RecordOverflow is a period whose records did not fit the node's spool, or that the managers have lost.
	RecordOverflow
	RecordLinkDown
	RecordLinkDegraded
	// RecordInputSpan and RecordReceiverSpan are periods in which a gateway monitored an input or a receiver.
	RecordInputSpan
	RecordReceiverSpan
	RecordInputIncident
	RecordReceiverIncident
)

// RecordID identifies a HistoryRecord among those of one node.
type RecordID struct {
	// Boot is a random number that identifies the process.
	Boot     uint64 `json:"boot" cbor:"1,keyasint"`
	Sequence uint64 `json:"sequence" cbor:"2,keyasint"`
}

// IngestTime holds a stream's epoch in its upper half, and the source gateway's clock in microseconds in its lower half.
type IngestTime uint64

// ComputeAddedDelay returns how much more a message was delayed than an earlier one, which it followed after elapsed.
// The result is small, so it is right even if the clock has wrapped in between. Only times of one epoch are comparable.
func (t IngestTime) ComputeAddedDelay(earlier IngestTime, elapsed time.Duration) (addedDelay time.Duration, isComparable bool) {
	return time.Duration(int32(uint32(elapsed.Microseconds())-uint32(t-earlier))) * time.Microsecond, t>>32 == earlier>>32
}

// HistoryRecord is a period that a node has observed. Its times are Unix times in nanoseconds, on the node's clock.
type HistoryRecord struct {
	RecordID
	// Revision rises with each change. The highest one wins, so uploads may repeat and arrive in any order.
	Revision uint64     `json:"revision" cbor:"3,keyasint"`
	Kind     RecordKind `json:"kind" cbor:"4,keyasint"`
	StartAt  int64      `json:"start_at" cbor:"5,keyasint"`
	EndAt    int64      `json:"end_at" cbor:"6,keyasint"`
	// IsOpen extends the period to the end of the boot's latest RecordRun.
	IsOpen bool `json:"open,omitempty" cbor:"7,keyasint,omitempty"`
	// ConfirmedUntil, in an uploaded RecordRun, is the end of the boot's latest run that the managers have confirmed.
	ConfirmedUntil int64 `json:"confirmed_until,omitempty" cbor:"24,keyasint,omitempty"`

	// Link is the key of a link. The other kinds of record, except for runs and overflows, have a stream.
	Link         string `json:"link,omitempty" cbor:"8,keyasint,omitempty"`
	StreamID     string `json:"stream_id,omitempty" cbor:"9,keyasint,omitempty"`
	StreamNumber uint32 `json:"stream_number,omitempty" cbor:"10,keyasint,omitempty"`

	// OnAirAt is when a span's first message left the gateway, which was PlayoutDelay after it arrived. It is zero without a message.
	OnAirAt      int64         `json:"on_air_at,omitempty" cbor:"11,keyasint,omitempty"`
	PlayoutDelay time.Duration `json:"playout_delay_ns,omitempty" cbor:"12,keyasint,omitempty"`
	// SilentSince, unless zero, is the start of a silence that lasts until the end of the span.
	SilentSince int64 `json:"silent_since,omitempty" cbor:"13,keyasint,omitempty"`
	// MessageRate is the span's average number of messages a second, without its interruptions.
	MessageRate float32 `json:"message_rate,omitempty" cbor:"14,keyasint,omitempty"`
	// FirstIngest is the timestamp of the span's first message. A later message with MarkIngest left at MarkAt,
	// and those since then have had the same delay. Two spans thus tell how much of the stream lies between them.
	FirstIngest IngestTime `json:"first_ingest,omitempty" cbor:"21,keyasint,omitempty"`
	MarkIngest  IngestTime `json:"mark_ingest,omitempty" cbor:"22,keyasint,omitempty"`
	MarkAt      int64      `json:"mark_at,omitempty" cbor:"23,keyasint,omitempty"`
	// IsResumed is set for a span that continues, without loss, from the checkpoint of the previous process.
	IsResumed bool `json:"resumed,omitempty" cbor:"15,keyasint,omitempty"`

	Cause     api.Cause            `json:"cause,omitempty" cbor:"16,keyasint,omitempty"`
	LostCount uint64               `json:"lost_count,omitempty" cbor:"17,keyasint,omitempty"`
	Errors    api.InputErrorCounts `json:"errors,omitzero" cbor:"18,keyasint,omitzero"`
	Detail    string               `json:"detail,omitempty" cbor:"19,keyasint,omitempty"`
	// IsRedundant is set for an incident of an input on which the receivers did not depend.
	IsRedundant bool `json:"redundant,omitempty" cbor:"20,keyasint,omitempty"`
	// HasPadding is set for api.CauseInputLost if messages without a programme arrived. The receivers then measure no silence.
	HasPadding bool `json:"padding,omitempty" cbor:"25,keyasint,omitempty"`
}

// InputFault is a current or very recent incident of an input. The leader turns it into an alarm and two events.
type InputFault struct {
	Stream uint32    `json:"stream"`
	Cause  api.Cause `json:"cause"`
	Detail string    `json:"detail"`
	// IsRedundant is set if the receivers did not depend on the input. The alarm is then a warning.
	IsRedundant bool `json:"redundant,omitempty"`
}
