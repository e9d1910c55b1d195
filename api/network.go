package api

import "time"

// Health is the state of a node or a link, as the nodes report it.
type Health string

// Health states.
const (
	HealthUp      Health = "up"
	HealthDown    Health = "down"
	HealthUnknown Health = "unknown" // no recent report
)

// NodeRole is the kind of process that a node runs.
type NodeRole string

// Node roles.
const (
	NodeRelay   NodeRole = "relay"
	NodeGateway NodeRole = "gateway"
)

// LinkList is the response that lists links.
type LinkList struct {
	Links []Link `json:"links"`
}

// Link is a link's configuration, health, reservations and measured load.
type Link struct {
	// ID is the id in the topology, or its default, "a:b".
	ID string `json:"id"`
	TopologyLink
	State      Health `json:"state"`
	DownReason string `json:"down_reason,omitempty"`
	// DownDetail describes what keeps the link down, if one of its nodes knows.
	DownDetail string `json:"down_detail,omitempty"`
	// DegradeReason is "peer-late", "delay" or "loss" while the link is up but does not deliver in time.
	DegradeReason string `json:"degrade_reason,omitempty"`
	Drained       bool   `json:"drained"`
	AToB          Arc    `json:"a_to_b"`
	BToA          Arc    `json:"b_to_a"`
	// Drains holds the drains and maintenance windows of the link and of its risk groups, in order of start.
	Drains []DrainWindow `json:"drains,omitempty"`
	// MeasuredDelayMs is half of the shortest recent round trip. It is zero until the link has been up for several seconds.
	MeasuredDelayMs float64 `json:"measured_delay_ms,omitempty"`
	// Warnings describes a measured delay that is far from DelayMs, and a derating that the reservations exceed.
	Warnings []string `json:"warnings,omitempty"`
}

// Arc is one direction of a link. Every rate is in bit/s on the wire.
type Arc struct {
	CapacityBps int64 `json:"capacity_bps"`
	ControlBps  int64 `json:"control_bps"`
	PrimaryBps  int64 `json:"primary_bps"`
	// SpareBps is the capacity reserved for detours under the worst single failure.
	SpareBps int64 `json:"spare_bps"`
	// FreeBps is the capacity that remains after the control share and all reservations.
	FreeBps     int64 `json:"free_bps"`
	MeasuredBps int64 `json:"measured_bps"`
	// UsableBps is what the control share and the reservations may take: the lowest of CapacityBps,
	// DeratedBps and BurstLimitBps, less the share of overhead_bytes.
	UsableBps int64 `json:"usable_bps"`
	// DeratedBps is set while the direction is derated. FreeBps is then negative until enough streams have left.
	DeratedBps int64 `json:"derated_bps,omitempty"`
	// BurstLimitBps is the highest rate that a node can pace within burst_bytes, if that is declared.
	BurstLimitBps int64 `json:"burst_limit_bps,omitempty"`
}

// NodeList is the response that lists relays and gateways.
type NodeList struct {
	Nodes []Node `json:"nodes"`
}

// Node is a relay's or a gateway's configuration, health and load.
type Node struct {
	TopologyNode
	// Site is the id of a gateway's site.
	Site    string   `json:"site,omitempty"`
	Role    NodeRole `json:"role"`
	State   Health   `json:"state"`
	Drained bool     `json:"drained"`
	Revoked bool     `json:"revoked"`
	// IsUnreachable is set if State is HealthDown only because all links are: the node still reports to the managers.
	IsUnreachable bool `json:"unreachable,omitempty"`
	// Drains holds the drains and maintenance windows of the node and of its risk groups, in order of start.
	Drains []DrainWindow `json:"drains,omitempty"`
	// Version is the build in the node's last report.
	Version string `json:"version,omitempty"`
	// StreamCount is the number of streams in the node's table.
	StreamCount int `json:"stream_count"`
	// ShedStreams lists the streams that the node has stopped carrying for lack of CPU time.
	ShedStreams []string `json:"shed_streams,omitempty"`
	// ReservedBps sums the primary and spare reservations of the node's outgoing arcs.
	ReservedBps int64 `json:"reserved_bps"`
	// PeakBps is set for a node with throughput_mbps. It is the highest reserved load that counts against that, under any one failure.
	PeakBps int64 `json:"peak_bps,omitempty"`
	// MeasuredBps is the wire rate that the node sends on all its links.
	MeasuredBps  int64     `json:"measured_bps"`
	LastReportAt time.Time `json:"last_report_at,omitzero"`
}

// DrainWindow is a drain or a maintenance window. A target may have several, which differ in StartAt.
type DrainWindow struct {
	// Target is the id of a node, a link or a risk group.
	Target string `json:"target"`
	// Drained is false until shortly before StartAt.
	Drained      bool      `json:"drained"`
	AllowExposed bool      `json:"allow_exposed"`
	StartAt      time.Time `json:"start_at,omitzero" required:"false"`
	EndAt        time.Time `json:"end_at,omitzero" required:"false"`
}

// Drain is the progress, or the preview, of moving every stream off a relay, a link or a risk group.
type Drain struct {
	// Target is the id of a node, a link or a risk group.
	Target  string `json:"target"`
	Drained bool   `json:"drained"`
	// StartAt and EndAt are the window of a booked drain. Drained is false until shortly before StartAt.
	StartAt time.Time `json:"start_at,omitzero" required:"false"`
	EndAt   time.Time `json:"end_at,omitzero" required:"false"`
	// AllowExposed is true if the drain also moves the streams that lose protection.
	AllowExposed bool `json:"allow_exposed"`
	// Drains holds all the drains and maintenance windows that Target has, in order of start.
	Drains []DrainWindow `json:"drains,omitempty"`
	// SafeToPowerOff is true when the target is drained and no stream depends on it.
	SafeToPowerOff bool `json:"safe_to_power_off"`
	// MovingStreams still use the target and have, or would get, a plan that avoids it.
	MovingStreams []string `json:"moving_streams"`
	// ExposedStreams have a failure that is not covered without the target.
	ExposedStreams []string `json:"exposed_streams"`
	// BlockedStreams have no plan that avoids the target.
	BlockedStreams []string `json:"blocked_streams"`
	// Warnings names the moving or blocked streams whose decoders an operator must move to a gateway's partner.
	Warnings []string `json:"warnings,omitempty"`
}

// TopologyDiff lists the ids that a topology change adds, removes and modifies.
type TopologyDiff struct {
	// Version is the topology's version after the change.
	Version      uint64   `json:"version"`
	AddedNodes   []string `json:"added_nodes,omitempty"`
	RemovedNodes []string `json:"removed_nodes,omitempty"`
	ChangedNodes []string `json:"changed_nodes,omitempty"`
	AddedLinks   []string `json:"added_links,omitempty"`
	RemovedLinks []string `json:"removed_links,omitempty"`
	ChangedLinks []string `json:"changed_links,omitempty"`
}
