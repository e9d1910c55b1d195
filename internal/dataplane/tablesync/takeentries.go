package tablesync

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// rewriteEntries returns the next value of s.rewritten.
func (s *takeSchedule) rewriteEntries() map[uint32]*nodeapi.Stream {
	rewritten := map[uint32]*nodeapi.Stream{}
	editEntry := func(number uint32) *nodeapi.Stream {
		if rewritten[number] == nil {
			rewritten[number] = new(*s.entries[number])
			rewritten[number].Output = new(*s.entries[number].Output)
		}
		return rewritten[number]
	}
	replaceStream := func(number, next uint32, mustYield bool) {
		editEntry(next).ReplacedStreams = append(editEntry(next).ReplacedStreams, number)
		if mustYield {
			editEntry(number).YieldsTo = next
		}
	}
	for _, l := range s.loans {
		successor := l.owner
		if next := s.findCurrentLoan(func(other *loan) bool { return other.owner == l.owner }); next != nil {
			successor = next.Stream
		}
		switch {
		case l.endedAt == monotime.Never:
			replaceStream(l.owner, l.Stream, true)
			editEntry(l.Stream).CutStart = max(editEntry(l.Stream).CutStart, l.cutStart)
		case successor != l.Stream:
			hasOtherLoan := s.findCurrentLoan(func(other *loan) bool { return other.Stream == l.Stream }) != nil
			replaceStream(l.Stream, successor, s.entries[l.Stream].Output.IsOnDemand && !hasOtherLoan)
		}
		lendOutputs(s.entries[l.owner], editEntry(l.Stream), l)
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
	return rewritten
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
func lendOutputs(owner, taker *nodeapi.Stream, l *loan) {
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
	start := nodeapi.Mark(l.StartAt.UnixNano())
	phase := nodeapi.LoanStarting
	if l.endedAt != monotime.Never {
		phase = nodeapi.LoanReturning
	}
	for _, url := range lent {
		to.Intervals[url] = nodeapi.OutputInterval{
			Start: start, TakeRank: from.Intervals[url].TakeRank, Subrank: taker.Number,
			TakenAt: start, Move: from.Intervals[url].Move, Loan: phase,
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
