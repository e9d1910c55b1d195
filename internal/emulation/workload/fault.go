package workload

import (
	"errors"
	"fmt"
	"strings"
)

// Symbolic targets of a fault. Any other target is a node id or an "a:b" link.
const (
	TargetBusiestRelay = "busiest-relay"
	TargetBusiestLink  = "busiest-link"
	TargetLeader       = "leader"
	TargetFollower     = "follower"
	TargetLast         = "last"
)

// Disk selects the data directory that a restarted node finds.
type Disk string

// Disks of a restart. The default is DiskKeep.
const (
	DiskKeep  Disk = "keep"
	DiskEmpty Disk = "empty"
	DiskStale Disk = "stale"
)

const (
	maxJitterMs = 1000
	maxMTU      = 65535
)

// Fault holds the target and the options of a fault operation.
type Fault struct {
	Target string `json:"target"`
	Disk   Disk   `json:"disk,omitempty"`
	// OneWay limits a cut of "a:b" to the packets from a to b.
	OneWay bool `json:"one_way,omitempty"`
	Impairment
}

// Impairment degrades a link. A cut with the zero Impairment drops every packet.
type Impairment struct {
	LossPercent      float64 `json:"loss_percent,omitempty"`
	JitterMs         float64 `json:"jitter_ms,omitempty"`
	ReorderPercent   float64 `json:"reorder_percent,omitempty"`
	DuplicatePercent float64 `json:"duplicate_percent,omitempty"`
	// MTU is the size in bytes above which the link drops an IP packet.
	MTU int `json:"mtu,omitempty"`
}

// Validate checks that the target and the options suit op.
func (f Fault) Validate(op Op) error {
	namesLink := f.Target == TargetBusiestLink || strings.Contains(f.Target, ":")
	switch {
	case !op.IsFault():
		return fmt.Errorf("op is %q, must be kill, pause, resume, restart, cut or heal", op)
	case f.Target == "":
		return errors.New("target is missing")
	case op.IsNodeFault() && namesLink:
		return fmt.Errorf("target of %s is %q, must be a node id, busiest-relay, leader, follower or last", op, f.Target)
	case op.IsLinkFault() && !namesLink && f.Target != TargetLast:
		return fmt.Errorf("target of %s is %q, must be a:b, busiest-link or last", op, f.Target)
	}
	return f.validateOptions(op)
}

func (f Fault) validateOptions(op Op) error {
	switch {
	case f.Disk != "" && op != OpRestart:
		return fmt.Errorf("disk is %q, but only restart takes a disk", f.Disk)
	case f.Disk != "" && f.Disk != DiskKeep && f.Disk != DiskEmpty && f.Disk != DiskStale:
		return fmt.Errorf("disk is %q, must be keep, empty or stale", f.Disk)
	case f.OneWay && op != OpCut:
		return fmt.Errorf("one_way is set for %s, but only cut takes it", op)
	}
	for _, option := range f.listOptions() {
		if option.value != 0 && op != OpCut {
			return fmt.Errorf("%s is set for %s, but only cut takes it", option.name, op)
		}
		if inRange := option.value >= 0 && option.value <= option.maximum; !inRange {
			return fmt.Errorf("%s is %v, must be from 0 to %v", option.name, option.value, option.maximum)
		}
	}
	return nil
}

// Describe returns the fault as one line, such as "cut chi:nyc one_way".
func (f Fault) Describe(op Op) string {
	words := []string{string(op), f.Target}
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

type impairmentOption struct {
	name           string
	value, maximum float64
}

func (i Impairment) listOptions() []impairmentOption {
	return []impairmentOption{
		{"loss_percent", i.LossPercent, 100},
		{"jitter_ms", i.JitterMs, maxJitterMs},
		{"reorder_percent", i.ReorderPercent, 100},
		{"duplicate_percent", i.DuplicatePercent, 100},
		{"mtu", float64(i.MTU), maxMTU},
	}
}
