package api

// Further stream states.
const (
	// StreamScheduled is the state of a booking before its start_at.
	StreamScheduled StreamState = "scheduled"
	// StreamPreempted is the state of a stream that one of higher priority has displaced, until capacity is free again.
	StreamPreempted StreamState = "preempted"
)

// Event kinds of bookings and pre-emption.
const (
	EventStreamStarted   EventKind = "stream-started"
	EventStreamEnding    EventKind = "stream-ending"
	EventStreamEnded     EventKind = "stream-ended"
	EventStreamPreempted EventKind = "stream-preempted"
	EventStreamRestored  EventKind = "stream-restored"
	EventDrainBooked     EventKind = "drain-booked"
	// EventDrainRemoved replaces EventUndrained while another drain keeps the target out of service.
	EventDrainRemoved EventKind = "drain-removed"
)

// Query parameters of bookings and pre-emption. Times are in RFC 3339 format.
const (
	// QueryPreempt, when "true", lets a create or an update displace preemptible streams of lower priority.
	QueryPreempt = "preempt"
	// QueryTakeOutputs, when "true", lets a create or an update take its output addresses from the streams that have them.
	QueryTakeOutputs = "take_outputs"
	// QueryAt selects the time whose reservations a link list shows.
	QueryAt = "at"
	// QueryStartAt and QueryEndAt limit a drain to a maintenance window. In a read or an undrain, QueryStartAt selects one.
	QueryStartAt = "start_at"
	QueryEndAt   = "end_at"
)

// QuerySelection limits a deletion by label to the streams of the dry run that returned this StreamDeletion.Selection.
// It limits the streams that a create or an update displaces to those of the dry run that returned this Stream.Selection.
const QuerySelection = "selection"

// StreamDeletion is the result, or the preview, of a deletion by label.
type StreamDeletion struct {
	Streams []Stream `json:"streams"`
	// Selection identifies Streams. See QuerySelection.
	Selection string `json:"selection"`
}
