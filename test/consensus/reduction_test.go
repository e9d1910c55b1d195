package consensus

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"
)

// resolveUnknownOutcomes keeps only the unknown outcomes that the rest of the
// history needs, because each one that stays open doubles the checker's search.
func resolveUnknownOutcomes(history []record) []record {
	hasExisted, needsNoDelete := map[string]bool{}, map[string]bool{}
	for _, request := range history {
		for _, id := range request.listedIDs {
			hasExisted[id] = true
		}
		if request.outcome == deleted {
			hasExisted[request.id], needsNoDelete[request.id] = true, true
		}
	}
	for _, id := range history[len(history)-1].listedIDs {
		needsNoDelete[id] = true
	}
	var resolved []record
	for _, request := range slices.SortedFunc(slices.Values(history), compareStart) {
		switch {
		case request.outcome == maybeCreated && hasExisted[request.id]:
			request.outcome, request.end = created, math.MaxInt64
		case request.outcome == maybeDeleted && !needsNoDelete[request.id]:
			request.outcome, request.end = deleted, math.MaxInt64
			needsNoDelete[request.id] = true
		case request.outcome == maybeCreated, request.outcome == maybeDeleted, request.outcome == noEffect:
			continue
		}
		resolved = append(resolved, request)
	}
	return resolved
}

func compareStart(a, b record) int { return cmp.Compare(a.start, b.start) }

// narrowIntervals shortens the intervals by the orders that the results force.
// That can only make the check stricter, and it removes most of the search.
func narrowIntervals(history []record) {
	var creates, lists []*record
	deletes := map[string]*record{}
	for index := range history {
		switch request := &history[index]; request.outcome {
		case created:
			creates = append(creates, request)
		case deleted:
			deletes[request.id] = request
		case listed:
			lists = append(lists, request)
		default:
		}
	}
	const passCount = 3
	for range passCount {
		for _, create := range creates {
			narrowLifetime(create, cmp.Or(deletes[create.id], &record{start: math.MaxInt64, end: math.MaxInt64}), lists)
		}
	}
}

func narrowLifetime(create, deletion *record, lists []*record) {
	requireOrder := func(first, second *record) {
		first.end, second.start = min(first.end, second.end), max(first.start, second.start)
	}
	requireOrder(create, deletion)
	for _, list := range lists {
		switch {
		case list.end < create.start || list.start > deletion.end:
		case slices.Contains(list.listedIDs, create.id):
			requireOrder(create, list)
			requireOrder(list, deletion)
		case list.end < deletion.start:
			requireOrder(list, create)
		case list.start > create.end:
			requireOrder(deletion, list)
		}
	}
}

// orderEqualReads removes each refusal or list whose interval contains that of
// an equal one. The other equal ones can always be linearized in order of their
// start. Dozens overlap during an election, and the checker would try every subset.
func orderEqualReads(sorted []record) []record {
	earliestEnds, counts := map[string]time.Duration{}, map[string]int{}
	var kept []record
	for _, request := range slices.Backward(sorted) {
		if request.outcome == refused || request.outcome == listed {
			request.observation = string(request.outcome) + strings.Join(request.listedIDs, " ")
			if end, found := earliestEnds[request.observation]; found && end <= request.end {
				continue
			}
			earliestEnds[request.observation], request.laterCount = request.end, counts[request.observation]
			counts[request.observation]++
		}
		kept = append(kept, request)
	}
	for index, request := range kept {
		if request.observation != "" {
			kept[index].earlierCount = counts[request.observation] - 1 - request.laterCount
		}
	}
	return kept
}
