package api

// MaxMessageSize is the largest message of a stream in bytes: the largest UDP payload over IPv4.
const MaxMessageSize = 65507

// EndpointState tells whether messages pass through an input or a receiver.
type EndpointState string

// Endpoint states.
const (
	EndpointWaiting EndpointState = "waiting" // no message yet, or the sender has finished
	EndpointOnAir   EndpointState = "on-air"
	EndpointLost    EndpointState = "lost"   // messages have stopped
	EndpointFailed  EndpointState = "failed" // Error gives the cause
)

// InputHealth grades an input by its programme, its errors and its pauses. A switched stream uses the input with the better one.
type InputHealth string

// Values of InputHealth.
const (
	InputHealthGood     InputHealth = "good"
	InputHealthDegraded InputHealth = "degraded" // a defect, persistent errors or an abnormal pause in the last 5 s
	InputHealthLost     InputHealth = "lost"     // no programme for 1 s, although padding or tables may arrive
)

// InputStatus is what the source gateway measures for one stream.
type InputStatus struct {
	State EndpointState `json:"state"`
	Error string        `json:"error,omitempty"`
	// Health is empty in the states EndpointWaiting and EndpointFailed.
	Health InputHealth `json:"health,omitempty"`
	// HealthCause, which is CauseInputLost, CauseInputDefect or CauseInputErrors, and HealthDetail explain a Health that is not good.
	HealthCause  Cause  `json:"health_cause,omitempty"`
	HealthDetail string `json:"health_detail,omitempty"`
	// SkewMs is the time between the two copies of a merged stream's packets. The gateway that merges them reports it.
	SkewMs float64 `json:"skew_ms,omitempty"`
	// MergeError tells why one input of a merged stream cannot fill the holes of the other, although both send.
	MergeError string `json:"merge_error,omitempty"`
	// Warning describes a condition that loses messages or may do so, such as a sender above its rate.
	Warning string `json:"warning,omitempty"`
	// IsStandby is set if the stream has two inputs and does not use this one now.
	IsStandby bool `json:"standby,omitempty"`
	// IsSwitchPending is set while an operator's selection of an input has not taken effect.
	IsSwitchPending bool `json:"switch_pending,omitempty"`
	// HasFinished is set in the state EndpointWaiting if a native sender has ended its transmission.
	HasFinished bool `json:"finished,omitempty"`
	// LastFinish is the latest end of a native transmission. The leader keeps it across a restart of the source gateway.
	// Earlier releases omit it, and a viewer's token does not get it.
	LastFinish Finish `json:"last_finish,omitzero"`
	// OnAirMs is for how long State has been EndpointOnAir.
	OnAirMs int64 `json:"on_air_ms,omitempty"`
	// Sender is the remote address of the current sender.
	Sender string `json:"sender,omitempty"`
	// OfferedBps is the sender's payload rate, before the policer.
	OfferedBps int64 `json:"offered_bps"`
	// ExcessBps is how far the sender is above the stream's rate. It is zero during a burst that the policer allows.
	ExcessBps        int64  `json:"excess_bps"`
	PolicerDropCount uint64 `json:"policer_drop_count"`
	// MaxBurstMs is the sender's longest burst: the lowest burst_ms that would have dropped nothing more.
	MaxBurstMs float64 `json:"max_burst_ms,omitempty"`
	// SocketDropCount counts messages lost ahead of the policer: in the kernel's socket buffer, or by SRT.
	SocketDropCount uint64 `json:"socket_drop_count"`
	// DiscardCount counts the messages that a paused or isolated gateway held and could not deliver: it had no more room, or the input had changed.
	DiscardCount uint64 `json:"discard_count,omitempty"`
	// SocketBufferBytes is the receive buffer that the kernel granted to a UDP input.
	SocketBufferBytes int `json:"socket_buffer_bytes,omitempty"`
	// RejectedCount counts the datagrams or connections of a second or disallowed sender.
	RejectedCount uint64 `json:"rejected_count"`
	InputErrorCounts
	// TransportStream is set while the input is MPEG-TS, except in the summary of a stream.
	TransportStream *TransportStream `json:"transport_stream,omitempty"`
	// SRTConnection is set while the input has an SRT sender.
	SRTConnection *SRTConnection `json:"srt_connection,omitempty"`
}

// Finish describes a native transmission that its sender has finished.
type Finish struct {
	// ID is an opaque value that differs for each end, and is not zero.
	ID int64 `json:"id"`
	// Count is the number of the stream's ends, including this one. It starts again only after both a restart of the source gateway and a change of the leader.
	Count    uint64   `json:"count"`
	Checksum Checksum `json:"checksum"`
}

// Checksum covers the bytes of a transmission's messages.
type Checksum struct {
	SizeBytes uint64 `json:"size_bytes"`
	CRC32C    uint32 `json:"crc32c"`
}

// ReceiverStatus is what a receiving gateway measures for one stream.
type ReceiverStatus struct {
	State   EndpointState `json:"state"`
	Error   string        `json:"error,omitempty"`
	RateBps int64         `json:"rate_bps"`
	// Cause tells why the outputs do not get the stream intact, as in an Incident. A loss stays for 3 s after its end.
	Cause       Cause  `json:"cause,omitempty"`
	CauseDetail string `json:"cause_detail,omitempty"`
	// FaultMs is for how long the gateway has had no message, or has observed Cause.
	FaultMs int64 `json:"fault_ms,omitempty"`
	// Path is "primary", "backup", "both" or "none".
	Path               string `json:"path"`
	RepairCount        uint64 `json:"repair_count"`
	DiscontinuityCount uint64 `json:"discontinuity_count"`
	// MaxGapMs is the longest time between two messages, ahead of the playout buffer.
	MaxGapMs float64 `json:"max_gap_ms"`
	// LowestCleanLatencyMs is the lowest latency_ms with which no message would have been late. It needs a UDP or SRT output.
	LowestCleanLatencyMs float64 `json:"lowest_clean_latency_ms,omitempty"`
	// LateCount counts the messages that arrived after their playout time.
	LateCount uint64         `json:"late_count,omitempty"`
	Outputs   []OutputStatus `json:"outputs,omitempty"`
}

// OutputStatus describes one output of a receiver.
type OutputStatus struct {
	// URL has its passphrase redacted. It is "native" for the native protocol.
	URL string `json:"url"`
	// Error tells why the output cannot be opened, or why its peer does not get messages.
	Error string `json:"error,omitempty"`
	// IsStandby is set for an output of the site while the site's other gateway sends it.
	IsStandby bool `json:"standby,omitempty"`
	// TakenBy is the id of the stream that has taken the output's address for now.
	TakenBy string `json:"taken_by,omitempty"`
	// IsTakerSilent is set if that stream has sent nothing for 1 s, although this one is live.
	IsTakerSilent bool `json:"taker_silent,omitempty"`
	// ConnectionCount is the number of connected SRT or native peers.
	ConnectionCount int `json:"connection_count,omitempty"`
	// DropCount counts the messages that a slow or unreachable peer did not get.
	DropCount uint64 `json:"drop_count"`
	// SRTConnections may be up to 5 s old, and omits a change of a round trip below 5 ms or a quarter.
	SRTConnections []SRTConnection `json:"srt_connections,omitempty"`
}

// DescribeSilentTaker returns the detail of CauseOutputFailed for OutputStatus.IsTakerSilent.
func DescribeSilentTaker(takerID string) string {
	return "stream " + takerID + " has taken an output, and sends nothing"
}
