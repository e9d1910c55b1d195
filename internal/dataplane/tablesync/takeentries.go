package tablesync

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// rewriteEntries returns the next value of s.rewritten, and when a loan that has started gets its outputs.
func (s *takeSchedule) rewriteEntries(now monotime.Time) (rewritten map[uint32]*nodeapi.Stream, deadline monotime.Time) {
	rewritten = map[uint32]*nodeapi.Stream{}
	deadline = monotime.Never
	editEntry := func(number uint32) *nodeapi.Stream {
		if rewritten[number] == nil {
			rewritten[number] = new(*s.entries[number])
			rewritten[number].Output = new(*s.entries[number].Output)
		}
		return rewritten[number]
	}
	yield := func(number, next uint32) {
		editEntry(number).YieldsTo = next
		editEntry(next).YieldingStreams = append(editEntry(next).YieldingStreams, number)
	}
	for _, l := range s.loans {
		taker := s.entries[l.Stream].Output
		switch {
		case l.endedAt == monotime.Never:
			yield(l.owner, l.Stream)
		case taker.IsOnDemand && s.findCurrentLoan(func(other *loan) bool { return other.Stream == l.Stream }) == nil:
			successor := l.owner
			if next := s.findCurrentLoan(func(other *loan) bool { return other.owner == l.owner }); next != nil {
				successor = next.Stream
			}
			yield(l.Stream, successor)
		}
		// A take cuts at the taker's next due message, so one that already plays must first play what preceded the start.
		lendAt := l.startedAt
		if len(taker.URLs)+len(taker.SiteURLs)+len(taker.PartnerURLs) > 0 && !l.isLate {
			lendAt = lendAt.Add(computeBufferTime(taker))
		}
		if now >= lendAt {
			lendOutputs(s.entries[l.owner], editEntry(l.Stream), l.Take)
		} else {
			deadline = min(deadline, lendAt)
		}
	}
	s.isActive = len(s.loans) > 0
	for number, entry := range s.entries {
		if entry.Output.IsOnDemand && rewritten[number] == nil {
			idle := *entry
			idle.Output = nil
			idle.IsIdle = true
			rewritten[number] = &idle
		}
		s.isActive = s.isActive || needsRewriting(entry)
	}
	return rewritten, deadline
}

// findCurrentLoan returns a loan that has not ended and that isMatch accepts, or nil.
func (s *takeSchedule) findCurrentLoan(isMatch func(*loan) bool) *loan {
	for _, l := range s.loans {
		if l.endedAt == monotime.Never && isMatch(l) {
			return l
		}
	}
	return nil
}

// lendOutputs adds the outputs of owner to taker, with the same gateways and a rank just above that of owner.
func lendOutputs(owner, taker *nodeapi.Stream, take nodeapi.Take) {
	from, to := owner.Output, taker.Output
	lent := slices.Concat(from.URLs, from.SiteURLs, from.PartnerURLs)
	replaceURLs := func(own, added []string) []string {
		return append(slices.DeleteFunc(slices.Clone(own), func(url string) bool { return slices.Contains(lent, url) }), added...)
	}
	to.URLs = replaceURLs(to.URLs, from.URLs)
	to.SiteURLs = replaceURLs(to.SiteURLs, from.SiteURLs)
	to.PartnerURLs = replaceURLs(to.PartnerURLs, from.PartnerURLs)
	to.Latency = to.TakeLatency
	to.Intervals = maps.Collect(maps.All(to.Intervals))
	for _, url := range lent {
		to.Intervals[url] = nodeapi.OutputInterval{
			TakeRank: from.Intervals[url].TakeRank, Subrank: taker.Number,
			TakenAt: nodeapi.Mark(take.StartAt.UnixNano()), Move: from.Intervals[url].Move,
		}
	}
	taker.Partner = cmp.Or(taker.Partner, owner.Partner)
}

// installRewritten makes update lead from the installed entries to next.
func (s *takeSchedule) installRewritten(update *nodeapi.Update, next map[uint32]*nodeapi.Stream) {
	isUpdated := map[uint32]bool{}
	update.Streams = slices.DeleteFunc(update.Streams, func(entry nodeapi.Stream) bool {
		_, isRewritten := next[entry.Number]
		isUpdated[entry.Number] = true
		return isRewritten
	})
	for _, number := range slices.Sorted(maps.Keys(s.rewritten)) {
		if _, isRewritten := next[number]; !isRewritten && !isUpdated[number] && s.entries[number] != nil {
			update.Streams = append(update.Streams, *s.entries[number])
		}
	}
	for _, number := range slices.Sorted(maps.Keys(next)) {
		if isUpdated[number] || !reflect.DeepEqual(next[number], s.rewritten[number]) {
			update.Streams = append(update.Streams, *next[number])
		}
	}
	s.rewritten = next
}
