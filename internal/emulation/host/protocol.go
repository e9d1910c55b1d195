// Package host runs one machine's share of an emulated cluster: its node
// processes and its outside UDP clients. A launcher reaches the local host and
// remote ones through the same methods.
package host

import (
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/instrument"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/emulation/procedure"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

// ProtocolVersion is the version of the methods in this file.
const ProtocolVersion = 7

// The methods that a launcher calls on a host.
const (
	// Describe returns the host's properties and a reading of its clock.
	Describe procedure.Method[procedure.None, Description] = "Describe"
	// GetMTU returns the MTU of the interface that has the host's address.
	GetMTU procedure.Method[procedure.None, int] = "GetMTU"
	// Initialize must precede every method below.
	Initialize procedure.Method[instrument.StartOptions, procedure.None] = "Initialize"
	// ReserveAddress returns an ip:port of the host that is free for TCP and UDP.
	ReserveAddress procedure.Method[procedure.None, string] = "ReserveAddress"
	// ReserveMemory calls prefault.ReserveMemory with a size in bytes, once. The reserve lasts until the host stops.
	ReserveMemory procedure.Method[int, procedure.None] = "ReserveMemory"
	// StartNode starts a node for the first time.
	StartNode procedure.Method[NodeSpec, procedure.None] = "StartNode"
	// ApplyNodeFault applies a fault to a node, and returns when it began.
	ApplyNodeFault procedure.Method[NodeFault, time.Duration] = "ApplyNodeFault"
	// ApplyCPULoss takes cores from all processes of the host, and returns when it began to.
	ApplyCPULoss procedure.Method[CPULoss, time.Duration] = "ApplyCPULoss"
	// SetLinks replaces the emulated links, also for nodes that start later.
	SetLinks procedure.Method[IncomingLinks, procedure.None] = "SetLinks"
	// SetConditions replaces the faults of one direction of a link. They outlast restarts.
	SetConditions procedure.Method[ArcConditions, procedure.None] = "SetConditions"

	// OpenOutsideEndpoint opens a UDP sender or receiver and returns the URL for its gateway.
	OpenOutsideEndpoint procedure.Method[OutsideEndpoint, string] = "OpenOutsideEndpoint"
	// CloseOutsideStream closes the UDP senders and receivers of a stream.
	CloseOutsideStream procedure.Method[uint32, procedure.None] = "CloseOutsideStream"
	// SetRate changes the rate of a sender. It outlasts restarts.
	SetRate procedure.Method[SenderRate, procedure.None] = "SetRate"
	// GetNextPosition returns the position of a sender's next message, or zero if its gateway is down.
	GetNextPosition procedure.Method[Sender, history.Position] = "GetNextPosition"

	// Measure returns all counters, and the observations since the previous call.
	Measure procedure.Method[procedure.None, Measurement] = "Measure"
	// CopyProbeRecords returns the records of all probes, also of processes that have ended.
	CopyProbeRecords procedure.Method[procedure.None, history.ProbeRecords] = "CopyProbeRecords"
)

// Description is the response of Describe.
type Description struct {
	ProtocolVersion int
	CoreCount       int
	// ClockReading is monotime.ReadHostClock during the call.
	ClockReading time.Duration
}

// NodeSpec is the request of StartNode.
type NodeSpec struct {
	ID string
	// Bundle holds the files of a node that is new to the host, by name.
	Bundle map[string][]byte
	// NeedsBootstrap is set for a node that may never have started. If that is a manager, it is bootstrapped.
	NeedsBootstrap bool
}

// NodeFault is the request of ApplyNodeFault.
type NodeFault struct {
	ID   string
	Op   workload.Op
	Disk workload.Disk
	// StopTime and RunTime are the duty cycle of a slow or stalled node.
	StopTime, RunTime time.Duration
}

// CPULoss is the request of ApplyCPULoss: the arguments of cpuloss.HoldCores.
type CPULoss struct {
	Percent  float64
	Duration time.Duration
}

// IncomingLinks is the request of SetLinks: by node id, the links that lead to that node.
type IncomingLinks map[string][]nodeapi.Link

// ArcConditions is the request of SetConditions. The node To runs on the host, and From is its key of the link.
type ArcConditions struct {
	From, To   string
	Conditions wan.Conditions
}

// OutsideEndpoint is the request of OpenOutsideEndpoint. Subscription is zero for the sender.
type OutsideEndpoint struct{ Stream, Subscription uint32 }

// Sender identifies the sender of a stream.
type Sender struct {
	Site      string
	Stream    uint32
	IsOutside bool
}

// SenderRate is the request of SetRate.
type SenderRate struct {
	Sender
	Rate probe.Rate
}

// Measurement is the response of Measure.
type Measurement struct {
	Host         history.HostSample
	Nodes        []history.NodeSample
	Observations history.Observations
}
