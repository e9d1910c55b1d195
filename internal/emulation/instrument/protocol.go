package instrument

import (
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/emulation/procedure"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
)

// ConnectionDescriptor is the file descriptor on which a node inherits its socket to the launcher.
const ConnectionDescriptor = 3

// The methods that a launcher calls on a node.
const (
	// Configure replaces the node's settings. The node starts after the first call.
	Configure procedure.Method[Settings, procedure.None] = "Configure"
	// Measure returns the node's counters, and its observations since the previous call.
	Measure procedure.Method[procedure.None, Measurement] = "Measure"
	// CopyProbeRecords returns the records of the node's probes.
	CopyProbeRecords procedure.Method[procedure.None, history.ProbeRecords] = "CopyProbeRecords"
	// GetNextPosition returns the position of the next message of a stream's sender.
	GetNextPosition procedure.Method[uint32, history.Position] = "GetNextPosition"
)

// StartOptions holds the settings that cannot change while a node runs.
type StartOptions struct {
	// ClockOrigin is the argument of probe.NewClock on the node's host.
	ClockOrigin time.Duration
	// IsBatchScheduled makes the launcher start the nodes with SCHED_BATCH.
	IsBatchScheduled bool
	// LoopPeriod sets node.Options.Period.
	LoopPeriod time.Duration
	// ShardCount and CoreCount set those of node.Options.
	ShardCount, CoreCount int
	// DisablePolicer sets gateway.Options.DisablePolicer.
	DisablePolicer bool
	// AllowProbes makes the launcher start the managers with admission.Options.AllowProbes.
	AllowProbes bool
	// BundleMTU, if positive, makes the nodes send readable payloads, and to other hosts in bundles of at most this MTU.
	BundleMTU int
}

// Settings is the complete state that a launcher requires of a node.
type Settings struct {
	// Version orders the calls, which a paused node executes in any order.
	Version uint64
	StartOptions
	// Links holds the links that lead to the node.
	Links []nodeapi.Link
	// Conditions holds the faults of the link from each peer that has ever had one.
	Conditions map[string]wan.Conditions
	Rates      probe.Rates
	// IsBlackhole is the argument of node.Node.SetBlackhole.
	IsBlackhole bool
}

// Measurement is the response of Measure.
type Measurement struct {
	Sample       history.NodeSample
	Observations history.Observations
}
