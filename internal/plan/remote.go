package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// A stream with a backup source at another site has one ordinary plan from each source, and both run at all times.
// Each also delivers to the other source's site, where the standby source passes the stream into its own plan.
// A stream is sent once on an arc, so the two plans share their reservations like two generations.
//
// A Plan holds the one from its Source. That, RemoteBackup and Contribution are its parts.
// In a bypass, each part has only the gateways that its source can reach.

// The standby source takes over within sourceLossTime after the last sign of life on the fastest path,
// or within leaseRerouteTime after that on the slowest. These cover the timeouts of the lease and of a steady input.
const (
	sourceLossTime   = 100 * time.Millisecond
	leaseRerouteTime = 64 * time.Millisecond
)

// ListStreamParts returns p, and then its RemoteBackup if it has one.
func (p *Plan) ListStreamParts() []*Plan {
	if p.RemoteBackup == nil {
		return []*Plan{p}
	}
	return []*Plan{p, p.RemoteBackup}
}

// ListParts is ListStreamParts followed by the Contribution, if there is one.
func (p *Plan) ListParts() []*Plan {
	if p.Contribution == nil {
		return p.ListStreamParts()
	}
	return []*Plan{p, p.RemoteBackup, p.Contribution}
}

// ListAllNodes returns the Nodes of each part, so it may repeat an index. Callers must not modify it.
func (p *Plan) ListAllNodes() []Node {
	nodes := p.Nodes
	for _, part := range p.ListParts()[1:] {
		nodes = slices.Concat(nodes, part.Nodes)
	}
	return nodes
}

// IncludesNode reports whether any part has the node.
func (p *Plan) IncludesNode(index topology.NodeIndex) bool {
	for _, part := range p.ListParts() {
		if _, found := part.FindNode(index); found {
			return true
		}
	}
	return false
}

// IsAtOrigin reports whether node is at the site of the source or of a remote backup source.
func (p *Plan) IsAtOrigin(graph *topology.Graph, node topology.NodeIndex) bool {
	return p.IsAtSource(graph, node) || (p.RemoteBackup != nil && p.RemoteBackup.IsAtSource(graph, node))
}

// ListLeasePaths returns the ways from the remote backup source to the source: the reverse of its paths on the two trees of p.
func (p *Plan) ListLeasePaths(graph *topology.Graph) (paths []topology.RelayPath) {
	if p.RemoteBackup == nil {
		return nil
	}
	t := p.expandParents(graph)
	for _, parents := range [...]tree{t.primary, t.backup} {
		var path topology.RelayPath
		for arc, upstream := range t.walkPath(parents, p.RemoteBackup.Source) {
			if path.AppendArc(graph, arc.Reverse()); upstream == p.Source {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

func (p *Plan) validateRemoteParts(graph *topology.Graph) error {
	if p.RemoteBackup == nil && p.Contribution != nil {
		return errors.New("a plan with a contribution must have a remote backup source")
	}
	for _, part := range p.ListParts()[1:] {
		if _, _, err := part.expandValidTrees(graph); err != nil {
			return fmt.Errorf("from the backup source: %w", err)
		}
		if part.Source != p.RemoteBackup.Source || part.Source == p.Source || part.RemoteBackup != nil || part.HasBackupSource || p.HasBackupSource {
			return fmt.Errorf("remote backup source %s must be the only backup source, and at another site than the source", graph.NodeID(part.Source))
		}
	}
	return nil
}

// appendRemoteUses appends the uses of RemoteBackup, and the detours that the loss of either source starts.
func (t *trees) appendRemoteUses(uses []arcUse, generation int) []arcUse {
	if t.RemoteBackup == nil {
		return uses
	}
	remote := t.RemoteBackup.expandTrees(t.graph)
	uses = remote.appendArcUses(uses, generation)
	return remote.appendSourceLossUses(t.appendSourceLossUses(uses, generation), generation)
}

// appendSourceLossUses appends the detours that ListTriggers leaves out because their source has failed.
// No receiver needs them, but they carry the stream of the other source wherever they meet its plan.
func (t *trees) appendSourceLossUses(uses []arcUse, generation int) []arcUse {
	appendDetour := func(primaryArc topology.ArcIndex, arcs ...topology.ArcIndex) {
		failures := t.graph.UpstreamFailures(primaryArc)
		if t.root.PairArc != topology.NoArc && t.IsAtSource(t.graph, t.graph.Arc(primaryArc).From) {
			failures = t.graph.UpstreamFailures(t.root.PairArc)
		}
		for _, failure := range failures {
			for _, arc := range arcs {
				if t.root.IsFatal(t.graph, failure) && !t.graph.DisablesArc(failure, arc) {
					uses = append(uses, packArcUse(arc, failure, generation))
				}
			}
		}
	}
	for _, detour := range t.detours {
		appendDetour(t.primary[detour.Node], detour.Arcs...)
	}
	if t.root.PairArc != topology.NoArc {
		if partner, _ := t.FindForwardingNode(t.graph, t.graph.Arc(t.root.PairArc).To); partner.DetourHops > 0 {
			appendDetour(partner.PrimaryArc, partner.BackupArc)
		}
	}
	return uses
}

// addContributions returns the reservations of a stream plus those of its contributions, which are other packets.
func addContributions(graph *topology.Graph, stream Reservations, generations []Generation) Reservations {
	var contributions []Generation
	for _, generation := range generations {
		if generation.Plan.Contribution != nil {
			contributions = append(contributions, Generation{Plan: generation.Plan.Contribution, ReservedBps: generation.ReservedBps})
		}
	}
	if len(contributions) == 0 {
		return stream
	}
	sum := ComputeReservations(graph, contributions...)
	for _, added := range stream {
		offset, found := slices.BinarySearchFunc(sum, added, func(a, b ArcReservation) int { return cmp.Compare(a.Arc, b.Arc) })
		if found {
			sum[offset].addRates(added)
		} else {
			sum = slices.Insert(sum, offset, added)
		}
	}
	return sum
}

func (r *ArcReservation) addRates(other ArcReservation) {
	r.PrimaryBps += other.PrimaryBps
	for _, added := range other.Spare {
		offset, found := slices.BinarySearchFunc(r.Spare, added, func(a, b SpareReservation) int { return cmp.Compare(a.Failure, b.Failure) })
		if found {
			r.Spare[offset].Bps += added.Bps
		} else {
			r.Spare = slices.Insert(r.Spare, offset, added)
		}
	}
}

// includeRemoteTiming raises timing to that of RemoteBackup.
func (t *timedTrees) includeRemoteTiming(timing *Timing, payloadBps int64) {
	if t.RemoteBackup == nil {
		return
	}
	other := t.RemoteBackup.ComputeTiming(t.graph, payloadBps)
	timing.MaxPathDelay, timing.MaxLatency = max(timing.MaxPathDelay, other.MaxPathDelay), max(timing.MaxLatency, other.MaxLatency)
	timing.MaxDetourDelay, timing.MaxDelayIncrease = max(timing.MaxDetourDelay, other.MaxDetourDelay), max(timing.MaxDelayIncrease, other.MaxDelayIncrease)
	timing.LateFailures = append(timing.LateFailures, other.LateFailures...)
	timing.PredictedGap = max(timing.PredictedGap, other.PredictedGap)
}

// computeRemoteTakeoverTime returns how long the standby source takes to notice a loss, plus how much farther it can be from a receiver.
func (t *timedTrees) computeRemoteTakeoverTime() time.Duration {
	var detection, skew time.Duration
	if paths := t.ListLeasePaths(t.graph); len(paths) > 0 {
		first, last := paths[0].Delay, paths[len(paths)-1].Delay
		detection = max(min(first, last)+sourceLossTime, max(first, last)+leaseRerouteTime)
	}
	remote := t.RemoteBackup.expandTimedTrees(t.graph)
	for _, receiver := range t.ListReceivers(t.graph) {
		if remote.IncludesNode(receiver) {
			skew = max(skew, (t.getPrimaryTime(receiver).delay - remote.getPrimaryTime(receiver).delay).Abs())
		}
	}
	return detection + skew
}
