package input

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/health"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/schedule"
	"github.com/palomar-broadcast/treecast/internal/dataplane/lease"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// waitToRestoreTime is how long the source of a merged stream stays the standby after it has lost the lease.
const waitToRestoreTime = 3 * time.Second

// rankDoublyDegraded is the rank of an input with health.ScoreDoublyDegraded.
const rankDoublyDegraded = pipeline.RankImpaired - 1

// selector combines the two inputs of a stream that has a backup input.
//
// If they are at two gateways, each has a selector, and the holder of their lease originates the
// stream. Its epoch carries the lease's term, and every node follows the highest term, so all
// receivers get the same input. The other gateway forwards the stream like a relay.
type selector struct {
	pipeline *Pipeline
	entry    nodeapi.SourceSelection
	// local is the input whose packer publishes the stream, and selected the one that a switched stream uses.
	local, selected *Source
	// lease is nil if both inputs are at this gateway, and merge is nil for a switched stream.
	lease *pipeline.Lease
	merge *mergePoint
	// endedMerge is a merge that an update has ended while the partner originated the stream; see followEndedMerge.
	endedMerge *mergePoint
	// publishedTerm is the latest term in which this gateway originated the stream, until stoppedAt.
	publishedTerm uint32
	stoppedAt     monotime.Time
	// followedRevision is the latest manual selection that has taken effect.
	followedRevision uint64
	// isSpent is set if the selection in entry is among Options.SpentSelections.
	isSpent bool
	// isForced is set while the stream uses a degraded input because an operator has selected it.
	isForced bool
	// Until startDeadline, a stream that has just come to this gateway waits for the signal of the input that an operator has selected.
	startDeadline monotime.Time
}

func (s *selector) configure(now monotime.Time, entry *nodeapi.Stream) {
	s.entry = *entry.Selection
	s.restoreSelection()
	switch isFirst := s.pipeline.source != nil; {
	case entry.Partner == nil:
		s.lease, s.endedMerge = nil, nil
	case s.lease == nil || s.lease.Entry.ID != entry.Partner.ID:
		// A source that gets a partner while it is on air holds the lease from the start. Its terms are the odd ones.
		if s.publishedTerm = 0; isFirst && s.pipeline.Forwarder.IsPublishing() {
			s.publishedTerm = s.pipeline.Forwarder.GetEpoch().GetTerm() | 1
		}
		if s.lease = s.pipeline.OpenLease(now, entry.Partner, 0, isFirst, s.publishedTerm); !isFirst {
			s.lease.PartnerActedAt = now // the stream has had no time to arrive
		}
		s.lease.IsIncumbent, s.lease.PreviousTerm = s.publishedTerm != 0, s.pipeline.Env.Options.PreviousTerm
	default:
		s.lease.Entry = entry.Partner
	}
	if s.entry.Mode != api.SourceModeMerge {
		if s.pipeline.endMerge(now); s.merge != nil && s.merge.merger == nil {
			s.endedMerge, s.merge.contribution.packer = s.merge, nil
		}
		s.merge = nil
		return
	}
	if s.merge == nil {
		s.merge, s.endedMerge, s.selected = &mergePoint{selector: s}, nil, s.local
	}
	s.merge.configure(now, entry.MTU)
}

// acceptRecord takes a message or a signal of one of this gateway's inputs.
func (s *selector) acceptRecord(from *Source, record inputRecord, message []byte) {
	s.local.now = from.now
	if s.lease != nil && s.lease.TakeoverDelay != 0 && s.merge == nil && !s.lease.IsHolder() {
		s.updateLease(from.now) // The message may end TakeoverDelay, and only a merge keeps it for a replay.
	}
	switch {
	case record.signal == 0 && s.isAwaitingSelection(from.now) && s.entry.SelectsBackup != (from == s.pipeline.backup):
	case s.merge != nil && record.signal == 0:
		s.merge.acceptInput(from, record.arrival, message)
	case s.merge != nil && record.signal != framing.SignalStreamEnded:
		// The other input may make up for what has happened to this one.
	case from == s.selected && s.pipeline.Forwarder.IsPublishing():
		s.pipeline.publishUnmerged(s.local, from, record, message)
	case s.endedMerge != nil && record.signal == 0:
		s.endedMerge.acceptInput(from, record.arrival, message)
	}
}

// isAwaitingSelection reports whether the other input stays off air, and the selected one needs no qualification.
func (s *selector) isAwaitingSelection(now monotime.Time) bool {
	return now < s.startDeadline && s.merge == nil && s.entry.Revision != s.followedRevision
}

// step follows the steps of the inputs.
func (s *selector) step(now monotime.Time) monotime.Time {
	if s.pipeline.Env.IsHeld && now < s.startDeadline { // no input opens meanwhile
		s.startDeadline = now.Add(health.LossTimeout)
	}
	switch {
	case s.lease != nil:
		s.updateLease(now)
	case s.merge == nil && s.pipeline.source != nil && s.pipeline.backup != nil:
		for _, input := range [...]*Source{s.pipeline.source, s.pipeline.backup} {
			if s.rankInput(now, input) > s.rankInput(now, s.selected) {
				s.recordSwitch(now, input)
				s.selectInput(input)
			}
		}
	}
	if s.merge != nil {
		return min(s.merge.step(now), s.local.packer.Flush(now))
	}
	if s.isInUse(s.selected) && s.rankInput(now, s.selected) == pipeline.RankPreferred {
		s.followedRevision, s.isForced = s.entry.Revision, true
	}
	s.saveSpentSelection()
	s.isForced = s.isForced && s.isInUse(s.selected) && s.selected.health.GetScore(now, false) != health.ScoreGood
	return s.local.packer.Flush(now)
}

func (s *selector) selectInput(input *Source) {
	if s.selected != input {
		s.selected = input
		s.pipeline.publishUnmerged(s.local, input, inputRecord{arrival: s.local.now, signal: framing.SignalSourceSwitched}, nil)
		s.pipeline.Logger.Info("stream changed its input", "is_backup", input == s.pipeline.backup)
	}
}

// isInUse reports whether this gateway now publishes the messages of input.
func (s *selector) isInUse(input *Source) bool {
	return s.pipeline.Forwarder.IsPublishing() && (s.merge != nil || input == s.selected)
}

func (s *selector) fillStatus(now monotime.Time, input *Source, status *api.InputStatus) {
	status.IsSwitchPending = s.merge == nil && s.entry.Revision != s.followedRevision && s.isInUse(input) && s.entry.SelectsBackup != (input == s.pipeline.backup)
	// The backup source of a merged stream contributes its input while the source publishes.
	if status.IsStandby = !s.isInUse(input) && (s.merge == nil || input != s.pipeline.backup); s.merge != nil {
		s.merge.fillStatus(now, input, status)
	}
}

func (s *selector) rankInput(now monotime.Time, input *Source) lease.Rank {
	isInUse, isBackup := s.isInUse(input), input == s.pipeline.backup
	isPreferred := s.entry.Revision != s.followedRevision && s.entry.SelectsBackup == isBackup
	score := input.health.GetScore(now, isInUse || (isPreferred && s.isAwaitingSelection(now)))
	if s.merge != nil {
		// Until its partner has claimed a packet, the source does not know where a replay must start.
		isPreferred = !isBackup && (isInUse || (score != health.ScoreFailed && now.Sub(s.stoppedAt) >= waitToRestoreTime && s.merge.safe.IsValid))
		if isInUse {
			score = max(score, s.merge.contribution.health.GetScore(now, true))
		} else if !isBackup { // The history would not outlast the qualification, and the backup input may have no signal.
			score = max(score, min(input.health.GetScore(now, true), health.ScoreDegraded))
		}
		if s.merge.needsPrimaryInput(now) {
			score = min(score, health.ScoreDegraded)
		}
	}
	if input.Input.Access == schedule.AccessQueued { // the next booking starts with the input that is on air
		if score, isPreferred = health.ScoreFailed, false; input.isUsedByHolder() {
			score = health.ScoreGood
		}
	}
	switch {
	case score == health.ScoreFailed:
		return pipeline.RankUnready
	case isPreferred:
		return pipeline.RankPreferred
	case score == health.ScoreGood, isInUse && s.isForced:
		return pipeline.RankReady
	case score == health.ScoreDoublyDegraded:
		return rankDoublyDegraded
	}
	return pipeline.RankImpaired
}

// updateLease starts and stops publishing. A holder need not know that it is the only one, because no node takes a lower term.
func (s *selector) updateLease(now monotime.Time) {
	forwarder, isBackup := s.pipeline.Forwarder, s.pipeline.source == nil
	// After an absence of the source, the receivers follow the backup source.
	s.lease.IsIncumbent = s.lease.IsIncumbent && s.lease.Entry.IsPending && !s.pipeline.Env.IsHeld
	if isBackup { // only the source publishes without a lease
		s.lease.PartnerActedAt = max(s.lease.PartnerActedAt, forwarder.GetReceiveTime())
	}
	if s.merge != nil {
		s.merge.followPartner(now)
	} else {
		s.followEndedMerge(now)
		if s.lease.GetPartnerClaim().Progress.Offset == s.entry.Revision {
			s.followedRevision = s.entry.Revision
		}
		s.lease.Progress.Offset, s.lease.ClockOffset = s.followedRevision, 0
	}
	s.stopUnlessHolder(now) // a gateway that has lost the lease must not claim the rank of an input in use
	switch s.lease.TakeoverDelay, s.lease.BacklogTime = 0, s.pipeline.Info.Burst+pipeline.MaxHoldTime; {
	case !s.pipeline.HasEnded:
		rank, mayPartnerPublish := s.rankInput(now, s.local), s.lease.GetTerm() != 0 || (isBackup && s.lease.Entry.IsPending)
		if mayPartnerPublish && rank == pipeline.RankUnready && s.local.health.GetScore(now, true) == health.ScoreFailed {
			s.lease.TakeoverDelay = s.lease.BacklogTime // a takeover would only discard a stalled partner's backlog
		}
		s.lease.Update(now, s.lease.AdjustRank(now, rank))
	case forwarder.IsPublishing():
		s.lease.Update(now, math.MaxUint8) // a new epoch would cut off the end of the stream
	default:
		s.lease.Update(now, 0)
	}
	s.stopUnlessHolder(now)
	s.pipeline.Env.SaveTerm(s.lease.GetTerm())
	if term := s.lease.GetTerm(); s.lease.IsHolder() && term != s.publishedTerm && !s.isReplayDelayed(now) {
		s.startEpoch(now, term)
	}
}

// isReplayDelayed reports whether a link may still be repairing a packet that the replay of a merge would omit.
func (s *selector) isReplayDelayed(now monotime.Time) bool {
	return s.merge != nil && s.merge.merger == nil && !s.pipeline.HasEnded && now.Sub(s.merge.partnerAdvancedAt) < s.entry.ReplayDelay
}

func (s *selector) startEpoch(now monotime.Time, term uint32) {
	isInitial := s.pipeline.source != nil && !s.lease.HasPartnerClaimed() // its term can exceed 1 after a restart
	if s.publishedTerm = term; term > 1 && !isInitial {
		s.recordSwitch(now, s.local)
	}
	if s.pipeline.source == nil && s.lease.Entry.IsPending && !s.lease.HasPartnerClaimed() {
		term = 0 // The source may be on air without a lease. An epoch without a term replaces only a silent one.
	}
	s.local.packer.Reset()
	s.pipeline.Forwarder.StartPublishing(now, term)
	if s.merge != nil {
		s.merge.start(now)
	} else {
		s.replayEndedMerge(now)
	}
	s.pipeline.Logger.Info("gateway now originates the stream", "partner", s.lease.Entry.ID, "term", s.publishedTerm)
}

func (s *selector) stopUnlessHolder(now monotime.Time) {
	if forwarder := s.pipeline.Forwarder; !s.lease.IsHolder() && forwarder.IsPublishing() {
		s.stoppedAt = now
		forwarder.StopPublishing(now)
		if s.merge != nil {
			s.merge.stop(now)
		}
	}
}

// recordSwitch notes that the stream changes to input, and why it leaves the other one.
func (s *selector) recordSwitch(now monotime.Time, input *Source) {
	from, to := api.InputBackup, api.InputPrimary
	if input == s.pipeline.backup {
		from, to = to, from
	}
	reason := "the " + string(from) + " input had no programme"
	switch {
	case s.entry.Revision != s.followedRevision && s.entry.SelectsBackup == (to == api.InputBackup):
		reason = "an operator selected it"
	case s.lease == nil && s.selected.health.HasDefect():
		defect, _ := s.selected.health.DescribeDefect()
		reason = "the " + string(from) + " input had " + defect
	case s.lease == nil && s.rankInput(now, s.selected) > pipeline.RankUnready:
		reason = "the " + string(from) + " input had errors or pauses"
	case s.lease != nil && slices.Contains([]lease.Rank{pipeline.RankImpaired, rankDoublyDegraded}, s.lease.GetPartnerClaim().Rank):
		reason = "the " + string(from) + " input had a defect, errors or pauses"
	case s.lease == nil, s.lease.GetPartnerClaim().Rank == pipeline.RankUnready:
	case s.merge != nil && to == api.InputPrimary:
		reason = "the source gateway has returned"
	default:
		reason = "gateway " + s.lease.Entry.ID + " was down, cut off or overloaded"
	}
	input.Recorder.RecordSwitch(now, fmt.Sprintf("from the %s to the %s input: %s", from, to, reason))
}
