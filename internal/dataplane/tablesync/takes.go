package tablesync

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// takeSchedule starts and ends the takes of a gateway without a manager (P4). It rewrites the updates that
// bookingSchedule leaves, so the gateway sees a take as a stream that gets another stream's outputs at a higher rank.
type takeSchedule struct {
	// entries holds the unmodified entries that have an Output, and rewritten their installed values
	// where those differ. Both are keyed by stream number.
	entries, rewritten map[uint32]*nodeapi.Stream
	// loans is in order of their starts.
	loans []*loan
	// isActive is false while no entry has a take or is on demand.
	isActive bool
	// changedAt is when a loan last started or ended.
	changedAt monotime.Time
}

// loan is a take that has started at this gateway, and has not played out.
type loan struct {
	nodeapi.Take
	// owner is the number of the stream that has the outputs.
	owner uint32
	// endedAt is monotime.Never while the take lasts.
	endedAt monotime.Time
	// cutStart is nodeapi.Stream.CutStart. It is zero if the loan has started too late to wait for that.
	cutStart nodeapi.Mark
}

func (r *Replica) applyTakes(now monotime.Time) {
	s := &r.takes
	if !r.config.IsGateway {
		return
	}
	s.recordEntries(r.output.Update)
	if !s.isActive {
		return
	}
	managerTime := r.clock.getTime(now)
	r.output.Deadline = min(r.output.Deadline, s.updateLoans(now, managerTime))
	if s.changedAt == now && r.output.Update != nil {
		for _, peer := range r.neighbors {
			peer.isStatusDue = true
		}
	}
	update := cmp.Or(r.output.Update, &nodeapi.Update{Position: r.installed.position})
	s.installRewritten(update, s.rewriteEntries())
	if len(update.Streams) > 0 {
		r.output.Update = update
	}
}

// recordEntries accepts nil.
func (s *takeSchedule) recordEntries(update *nodeapi.Update) {
	if update == nil {
		return
	}
	if update.Snapshot || s.entries == nil {
		s.entries = map[uint32]*nodeapi.Stream{}
	}
	for _, number := range update.RemovedStreams {
		delete(s.entries, number)
	}
	for _, entry := range update.Streams {
		delete(s.entries, entry.Number)
		if entry.Output != nil {
			s.entries[entry.Number] = &entry
			s.isActive = s.isActive || needsRewriting(&entry)
		}
	}
}

func needsRewriting(entry *nodeapi.Stream) bool {
	return entry.Output.IsOnDemand || len(entry.Output.Takes) > 0
}

func (s *takeSchedule) isOnAir(number uint32) bool {
	entry := s.entries[number]
	return entry != nil && !entry.IsScheduled && !entry.IsDeleted
}

// updateLoans starts and ends the loans, and returns when it must run again.
func (s *takeSchedule) updateLoans(now monotime.Time, managerTime time.Time) monotime.Time {
	deadline := monotime.Never
	due := map[uint32]nodeapi.Take{}
	for number, entry := range s.entries {
		for _, take := range entry.Output.Takes {
			if take.IsDue(managerTime) && s.isOnAir(number) && s.isOnAir(take.Stream) {
				due[number] = take
			}
			for _, changeAt := range [...]time.Time{take.StartAt, take.EndAt} {
				if changeAt.After(managerTime) {
					deadline = min(deadline, now.Add(min(changeAt.Sub(managerTime), statusInterval)))
				}
			}
		}
	}
	for _, l := range s.loans {
		if l.endedAt != monotime.Never {
			continue
		}
		if take := due[l.owner]; take.Stream == l.Stream {
			delete(due, l.owner) // Consecutive takes by one stream need no cut.
		} else {
			l.endedAt = now
			s.changedAt = now
		}
	}
	for _, number := range slices.Sorted(maps.Keys(due)) {
		started := &loan{Take: due[number], owner: number, endedAt: monotime.Never}
		if managerTime.Sub(started.StartAt).Abs() < nodeapi.MaxCutDelay {
			started.cutStart = nodeapi.Mark(started.StartAt.UnixNano())
		}
		s.loans = append(s.loans, started)
		s.changedAt = now
	}
	s.loans = slices.DeleteFunc(s.loans, func(l *loan) bool {
		return s.entries[l.owner] == nil || s.entries[l.Stream] == nil || s.computeReturnTime(l) <= now
	})
	for _, l := range s.loans {
		deadline = min(deadline, s.computeReturnTime(l))
	}
	return deadline
}

// computeReturnTime returns when the taker has played what arrived until the latest possible cut of its successor.
func (s *takeSchedule) computeReturnTime(l *loan) monotime.Time {
	if l.endedAt == monotime.Never {
		return monotime.Never
	}
	return l.endedAt.Add(nodeapi.MaxCutDelay + s.entries[l.Stream].Output.TakeLatency)
}
