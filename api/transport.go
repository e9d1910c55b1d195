package api

// TransportStream describes an input that is MPEG-TS. Its rates are averages over the last 4 s.
type TransportStream struct {
	// Programmes is in the order of the PAT, and PIDs in ascending order.
	Programmes []Programme `json:"programmes,omitempty"`
	PIDs       []PIDStatus `json:"pids,omitempty"`
	// OmittedCount is the number of programmes and PIDs beyond the first MaxListedPIDCount of each list.
	OmittedCount int `json:"omitted_count,omitempty"`
}

// MaxListedPIDCount bounds each list of a TransportStream.
const MaxListedPIDCount = 200

// Programme is one entry of the PAT.
type Programme struct {
	Number uint16 `json:"number"`
	PMTPID uint16 `json:"pmt_pid"`
	// PCRPID and PIDs, which lists the elementary streams, are empty without a PMT.
	PCRPID uint16   `json:"pcr_pid,omitempty"`
	PIDs   []uint16 `json:"pids,omitempty"`
	// RateBps is the sum of the rates of PIDs.
	RateBps int64 `json:"rate_bps"`
}

// PIDContent classifies the packets of a PID.
type PIDContent string

// Values of PIDContent.
const (
	ContentVideo     PIDContent = "video"
	ContentAudio     PIDContent = "audio"
	ContentSubtitles PIDContent = "subtitles" // including teletext
	ContentCues      PIDContent = "cues"      // SCTE 35
	ContentData      PIDContent = "data"      // any other elementary stream
	ContentPAT       PIDContent = "pat"
	ContentPMT       PIDContent = "pmt"
	ContentPCR       PIDContent = "pcr"    // a PID with only clock references
	ContentTables    PIDContent = "tables" // a PID that MPEG, DVB or ATSC reserves
	ContentPadding   PIDContent = "padding"
	ContentUnlisted  PIDContent = "unlisted" // no PAT or PMT lists the PID as one of the above
)

// PIDStatus describes a PID that has packets, or that a table lists.
type PIDStatus struct {
	PID     uint16     `json:"pid"`
	Content PIDContent `json:"content"`
	// StreamType is that in the PMT.
	StreamType  uint8 `json:"stream_type,omitempty"`
	RateBps     int64 `json:"rate_bps"`
	IsScrambled bool  `json:"scrambled,omitempty"`
}

// SRTConnection describes one SRT connection. Its counts start with the connection.
type SRTConnection struct {
	// Peer is the remote address.
	Peer        string  `json:"peer"`
	RoundTripMs float64 `json:"round_trip_ms"`
	// RetransmissionCount counts the packets that were sent again: by the encoder for an input, and by the gateway for an output.
	RetransmissionCount uint64 `json:"retransmission_count"`
	// DropCount counts the packets that an input never got, or that an output gave up before the decoder acknowledged them.
	DropCount uint64 `json:"drop_count"`
}
