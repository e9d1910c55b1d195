package api

// DeratingSpec lowers the capacity of a link below that in the topology.
type DeratingSpec struct {
	// CapacityMbps is the capacity from the link's A to its B. For the id "b:a", it is that from B to A.
	CapacityMbps float64 `json:"capacity_mbps"`
	// ReverseCapacityMbps defaults to CapacityMbps, or to the topology's value if that is lower.
	ReverseCapacityMbps *float64 `json:"reverse_capacity_mbps,omitempty"`
}

// Derating is the progress, or the preview, of moving streams off a link until the others fit its lower capacity.
type Derating struct {
	Link    string `json:"link"`
	Derated bool   `json:"derated"`
	// CapacityMbps is from the link's A to its B, and ReverseCapacityMbps from B to A.
	CapacityMbps        float64 `json:"capacity_mbps"`
	ReverseCapacityMbps float64 `json:"reverse_capacity_mbps"`
	// Fits is true when the reservations are within both capacities.
	Fits bool `json:"fits"`
	// MovingStreams are leaving the link, or are candidates for that. In a preview, they are those that would leave.
	MovingStreams []string `json:"moving_streams"`
	// MovedStreams have left the link because of this derating.
	MovedStreams []string `json:"moved_streams"`
	// BlockedStreams together exceed the capacity, and have no other plan.
	BlockedStreams []string `json:"blocked_streams"`
}

// LinkTest is the result of measuring a link.
type LinkTest struct {
	Link string `json:"link"`
	// DelayMs is half of the shortest round trip.
	DelayMs         float64 `json:"delay_ms"`
	DeclaredDelayMs float64 `json:"declared_delay_ms"`
	DeclaredMTU     int     `json:"declared_mtu"`
	AToB            ArcTest `json:"a_to_b"`
	BToA            ArcTest `json:"b_to_a"`
	// Warnings has a sentence for each result that does not confirm the topology.
	Warnings []string `json:"warnings"`
}

// ArcTest is the result for one direction of a link.
type ArcTest struct {
	From string `json:"from"`
	To   string `json:"to"`
	// CapacityBps is the highest rate that the link delivered without congestion. It counts the same bytes as capacity_mbps.
	CapacityBps int64 `json:"capacity_bps"`
	// DeclaredCapacityBps is the capacity in the topology, or that of the link's derating.
	DeclaredCapacityBps int64     `json:"declared_capacity_bps"`
	Limit               TestLimit `json:"limit"`
	// LossPercent is the share of DatagramCount datagrams that was lost below CapacityBps.
	LossPercent   float64 `json:"loss_percent"`
	DatagramCount int64   `json:"datagram_count"`
	// MTU is the largest IP packet that arrived, up to MaxLinkPacketSize.
	MTU int `json:"mtu"`
}

// MaxLinkPacketSize is the size of the largest packet that a node sends on a link.
const MaxLinkPacketSize = 1500

// TestLimit tells what kept a test from measuring a higher capacity.
type TestLimit string

// Test limits.
const (
	// LimitConfigured means that the link delivered all that its node may send.
	LimitConfigured TestLimit = "configured"
	// LimitCircuit means that a higher rate caused a queue or loss.
	LimitCircuit TestLimit = "circuit"
	// LimitImpaired means that the link did not deliver the traffic that it already had, so the test added none.
	LimitImpaired TestLimit = "impaired"
	// LimitNode means that a node lacked CPU time, and LimitTimeout that the test ran out of time.
	LimitNode    TestLimit = "node"
	LimitTimeout TestLimit = "timeout"
)
