package consensus

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

// outcome is what a client learned from one request.
type outcome string

const (
	created  outcome = "created"
	refused  outcome = "refused"
	deleted  outcome = "deleted"
	notFound outcome = "not found"
	listed   outcome = "listed"
	// maybeCreated and maybeDeleted can take effect at any time after the call, or never.
	maybeCreated outcome = "maybe created"
	maybeDeleted outcome = "maybe deleted"
	// noEffect is a failure that promises that nothing changed.
	noEffect outcome = "no effect"
)

// record is one request. A history has at most one create for each stream id, and ends with a list.
type record struct {
	start, end time.Duration
	outcome    outcome
	id         string
	// listedIDs is sorted.
	listedIDs []string
	// orderEqualReads sets these: the result of a refusal or list, and how many equal ones start earlier and later.
	observation              string
	earlierCount, laterCount int
}

// modelState is immutable.
type modelState struct {
	ids []string
	// readCounts counts the linearized reads of each observation that has more to come.
	readCounts map[string]int
}

// buildModel returns the sequential specification: a set that admits a stream exactly if it has fewer than capacity.
func buildModel(capacity int) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return modelState{readCounts: map[string]int{}} },
		Step: func(state, input, _ any) (bool, any) {
			current, _ := state.(modelState)
			request, _ := input.(record)
			return current.applyRequest(request, capacity)
		},
		Equal: func(a, b any) bool {
			first, _ := a.(modelState)
			second, _ := b.(modelState)
			return slices.Equal(first.ids, second.ids) && maps.Equal(first.readCounts, second.readCounts)
		},
	}
}

func (s modelState) applyRequest(request record, capacity int) (isLegal bool, next modelState) {
	index, exists := slices.BinarySearch(s.ids, request.id)
	switch {
	case s.readCounts[request.observation] != request.earlierCount:
		return false, s
	case request.outcome == created && !exists && len(s.ids) < capacity:
		s.ids = slices.Insert(slices.Clone(s.ids), index, request.id)
	case request.outcome == deleted && exists:
		s.ids = slices.Delete(slices.Clone(s.ids), index, index+1)
	case request.outcome == refused && len(s.ids) == capacity, request.outcome == listed && slices.Equal(s.ids, request.listedIDs):
		s.readCounts = maps.Clone(s.readCounts)
		if s.readCounts[request.observation]++; request.laterCount == 0 {
			delete(s.readCounts, request.observation)
		}
	default:
		return request.outcome == notFound && !exists, s
	}
	return true, s
}

func checkHistory(history []record, capacity int) porcupine.CheckResult {
	history = resolveUnknownOutcomes(history)
	narrowIntervals(history)
	slices.SortFunc(history, compareStart)
	var operations []porcupine.Operation
	for _, request := range orderEqualReads(history) {
		if request.start > request.end {
			return porcupine.Illegal
		}
		operations = append(operations, porcupine.Operation{Input: request, Call: int64(request.start), Return: int64(request.end)})
	}
	return porcupine.CheckOperationsTimeout(buildModel(capacity), operations, 5*time.Minute)
}

func TestHistoryChecker(t *testing.T) {
	change := func(result outcome, id string) record { return record{outcome: result, id: id} }
	list := func(ids ...string) record { return record{outcome: listed, listedIDs: ids} }
	tests := []struct {
		name     string
		history  []record
		expected porcupine.CheckResult
	}{
		{"valid", []record{change(created, "a"), change(refused, "b"), change(deleted, "a"), change(notFound, "a"), list()}, porcupine.Ok},
		{"late effect", []record{change(maybeCreated, "a"), list(), list("a"), change(maybeDeleted, "a"), list("a"), list()}, porcupine.Ok},
		{"unknown without effect", []record{change(maybeCreated, "a"), change(created, "b"), change(maybeDeleted, "b"), list("b")}, porcupine.Ok},
		{"acknowledged stream is lost", []record{change(created, "a"), list()}, porcupine.Illegal},
		{"refused stream exists", []record{change(created, "a"), change(refused, "b"), change(deleted, "a"), list("b")}, porcupine.Illegal},
		{"failure had an effect", []record{change(noEffect, "a"), list("a")}, porcupine.Illegal},
		{"capacity is granted twice", []record{change(created, "a"), change(created, "b"), list("a", "b")}, porcupine.Illegal},
		{"refusal with free capacity", []record{change(refused, "a"), list()}, porcupine.Illegal},
		{"stale read", []record{list(), change(created, "a"), list(), list("a")}, porcupine.Illegal},
		{"deleted stream returns", []record{change(created, "a"), change(maybeDeleted, "a"), list(), list("a")}, porcupine.Illegal},
	}
	for _, test := range tests {
		for index := range test.history {
			test.history[index].start, test.history[index].end = time.Duration(2*index), time.Duration(2*index+1)
		}
		if result := checkHistory(test.history, 1); result != test.expected {
			t.Errorf("%s: result = %s, expected %s", test.name, result, test.expected)
		}
	}
}
