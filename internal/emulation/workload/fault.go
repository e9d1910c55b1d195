package workload

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Symbolic targets of a fault. FindScope resolves the others, except for the ids of managers.
const (
	TargetBusiestRelay = "busiest-relay"
	TargetBusiestLink  = "busiest-link"
	TargetLeader       = "leader"
	TargetFollower     = "follower"
	TargetManagers     = "managers"
	// TargetNodes is every relay and gateway on which no fault other than a stall is in effect.
	TargetNodes = "nodes"
	TargetLast  = "last"
)

const faultOpNames = "kill, pause, slow, stall, blackhole, resume, restart, cut, heal or cpu-loss"

// Disk selects the data directory that a restarted node finds.
type Disk string

// Disks of a restart. The default is DiskKeep.
const (
	DiskKeep  Disk = "keep"
	DiskEmpty Disk = "empty"
	DiskStale Disk = "stale"
)

const (
	maxJitterMs    = 1000
	maxDutyCycleMs = 60_000
	maxCPULossMs   = 60_000
	maxMTU         = 65535
)

// Fault holds the target and the options of a fault operation.
type Fault struct {
	Target string `json:"target,omitempty"`
	Disk   Disk   `json:"disk,omitempty"`
	// A slow node alternates between stopping for StopMs and running for RunMs. In a stall, the stops
	// are uniformly distributed up to StopMs, and the times between them exponentially with the mean RunMs.
	StopMs float64 `json:"stop_ms,omitempty"`
	RunMs  float64 `json:"run_ms,omitempty"`
	// A cpu-loss takes CPUPercent of each host's cores for DurationMs. It has no Target.
	CPUPercent float64 `json:"cpu_percent,omitempty"`
	DurationMs float64 `json:"duration_ms,omitempty"`
	// OneWay limits a cut to the packets from a to b.
	OneWay bool `json:"one_way,omitempty"`
	Impairment
}

// Impairment degrades a link. A cut with the zero Impairment drops every packet.
type Impairment struct {
	LossPercent      float64 `json:"loss_percent,omitempty"`
	JitterMs         float64 `json:"jitter_ms,omitempty"`
	ReorderPercent   float64 `json:"reorder_percent,omitempty"`
	DuplicatePercent float64 `json:"duplicate_percent,omitempty"`
	// CapacityPercent is the share of its declared capacity that the link delivers.
	CapacityPercent float64 `json:"capacity_percent,omitempty"`
	// MTU is the size in bytes above which the link drops an IP packet.
	MTU int `json:"mtu,omitempty"`
}

// Validate checks that the target and the options suit op.
func (f Fault) Validate(op Op) error {
	namesLink := f.Target == TargetBusiestLink || strings.Contains(f.Target, ":")
	namesManager := f.Target == TargetLeader || f.Target == TargetFollower || f.Target == TargetManagers
	namesNode := namesManager || f.Target == TargetBusiestRelay || f.Target == TargetNodes
	switch {
	case !op.IsFault():
		return fmt.Errorf("op is %q, must be %s", op, faultOpNames)
	case op == OpCPULoss && f.Target != "":
		return fmt.Errorf("target is %q, but cpu-loss applies to all nodes and takes no target", f.Target)
	case op != OpCPULoss && f.Target == "":
		return errors.New("target is missing")
	case op == OpBlackhole && (namesManager || namesLink):
		return newBlackholeTargetError(f.Target)
	case op.IsNodeFault() && f.Target == TargetNodes && op != OpStall && op != OpResume:
		return fmt.Errorf("target of %s is %q, which only stall and resume take", op, f.Target)
	case op.IsNodeFault() && namesLink:
		return fmt.Errorf("target of %s is %q, must be a node id, busiest-relay, leader, follower, managers or last", op, f.Target)
	case op.IsLinkFault() && namesNode:
		return newCutTargetError(op, f.Target)
	}
	return f.validateOptions(op)
}

func newCutTargetError(op Op, target string) error {
	return fmt.Errorf("target of %s is %q, must be a link, a risk group, busiest-link or last", op, target)
}

func newBlackholeTargetError(target string) error {
	return fmt.Errorf("target of blackhole is %q, must be a relay, busiest-relay or last", target)
}

// CheckNodeTarget verifies that a node fault suits its target, which is not TargetLast.
func (f Fault) CheckNodeTarget(op Op, network api.Topology) error {
	isRelay := slices.ContainsFunc(network.Relays, func(relay api.TopologyNode) bool { return relay.ID == f.Target })
	if op == OpBlackhole && !isRelay && f.Target != TargetBusiestRelay {
		return newBlackholeTargetError(f.Target)
	}
	return f.Validate(op)
}

func (f Fault) validateOptions(op Op) error {
	switch {
	case f.Disk != "" && op != OpRestart:
		return fmt.Errorf("disk is %q, but only restart takes a disk", f.Disk)
	case f.Disk != "" && f.Disk != DiskKeep && f.Disk != DiskEmpty && f.Disk != DiskStale:
		return fmt.Errorf("disk is %q, must be keep, empty or stale", f.Disk)
	case f.OneWay && op != OpCut:
		return fmt.Errorf("one_way is set for %s, but only cut takes it", op)
	case (op == OpSlow || op == OpStall) && (f.StopMs < 1 || f.RunMs < 1):
		return fmt.Errorf("stop_ms is %v and run_ms is %v, but %s needs at least 1 for both", f.StopMs, f.RunMs, op)
	case op == OpCPULoss && (f.CPUPercent < 1 || f.DurationMs < 1):
		return fmt.Errorf("cpu_percent is %v and duration_ms is %v, but cpu-loss needs at least 1 for both", f.CPUPercent, f.DurationMs)
	}
	for _, option := range f.listOptions() {
		if option.value != 0 && !slices.Contains(strings.Fields(option.ops), string(op)) {
			return fmt.Errorf("%s is set for %s, but only %s takes it", option.name, op, option.ops)
		}
		if inRange := option.value >= 0 && option.value <= option.maximum; !inRange {
			return fmt.Errorf("%s is %v, must be from 0 to %v", option.name, option.value, option.maximum)
		}
	}
	return nil
}

// Describe returns the fault as one line, such as "cut chi:nyc one_way".
func (f Fault) Describe(op Op) string {
	words := []string{string(op)}
	if f.Target != "" {
		words = append(words, f.Target)
	}
	if f.Disk != "" {
		words = append(words, "disk="+string(f.Disk))
	}
	if f.OneWay {
		words = append(words, "one_way")
	}
	for _, option := range f.listOptions() {
		if option.value != 0 {
			words = append(words, fmt.Sprintf("%s=%v", option.name, option.value))
		}
	}
	return strings.Join(words, " ")
}

// IsDegradation reports whether the fault leaves its target working, but badly.
func (f Fault) IsDegradation() bool { return f.StopMs > 0 || f.Impairment != Impairment{} }

// BlocksPackets reports whether no full-size stream packet passes the fault's target.
func (f Fault) BlocksPackets() bool {
	return !f.IsDegradation() || f.LossPercent == 100 || (f.MTU > 0 && f.MTU < topology.DefaultMTU)
}

// ReducesThroughput reports whether the fault's target delivers less than its capacity.
func (f Fault) ReducesThroughput() bool {
	return f.BlocksPackets() || f.StopMs > 0 || f.LossPercent > 0 || f.CapacityPercent > 0
}

// numericOption is an option that only some operations take.
type numericOption struct {
	// ops names those operations.
	ops            string
	name           string
	value, maximum float64
}

func (f Fault) listOptions() []numericOption {
	return []numericOption{
		{"slow or stall", "stop_ms", f.StopMs, maxDutyCycleMs},
		{"slow or stall", "run_ms", f.RunMs, maxDutyCycleMs},
		{"cpu-loss", "cpu_percent", f.CPUPercent, 100},
		{"cpu-loss", "duration_ms", f.DurationMs, maxCPULossMs},
		{"cut", "loss_percent", f.LossPercent, 100},
		{"cut", "jitter_ms", f.JitterMs, maxJitterMs},
		{"cut", "reorder_percent", f.ReorderPercent, 100},
		{"cut", "duplicate_percent", f.DuplicatePercent, 100},
		{"cut", "capacity_percent", f.CapacityPercent, 100},
		{"cut", "mtu", float64(f.MTU), maxMTU},
	}
}
