package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

const (
	// controlTimeout is how long a quorum may take to answer a request or to activate a stream.
	controlTimeout = 10 * time.Second
	absentState    = "no stream"
)

// checkRequests compares the responses with the listings (P1) and with the quorum (P4).
func (c *checker) checkRequests() {
	requestsByID := map[string][]history.Request{}
	for _, request := range c.Requests {
		requestsByID[request.StreamID] = append(requestsByID[request.StreamID], request)
		c.checkResponse(request)
	}
	for _, snapshot := range c.Snapshots {
		if !snapshot.IsStale {
			c.checkListing(snapshot, requestsByID)
		}
	}
}

func (c *checker) checkResponse(request history.Request) {
	hadNoQuorum := slices.ContainsFunc(c.timeline.QuorumLosses, func(loss history.Interval) bool { return loss.Covers(request.Interval) })
	if request.Outcome == history.Acknowledged && hadNoQuorum {
		c.addViolation(Violation{Promise: "P4", Kind: AdmittedInError, Stream: request.StreamID}, request.End,
			"%s was acknowledged without a manager quorum", request.Op)
	}
	if request.Outcome == history.Unanswered && c.wasControlAvailable(request.End) {
		c.addViolation(Violation{Promise: "P4", Kind: Unanswered, Stream: request.StreamID}, request.Start,
			"%s got no final response although the managers had a quorum: %s", request.Op, request.Detail)
	}
}

// wasControlAvailable reports whether most managers and most relays, which witness
// each commit, ran for controlTimeout before a time.
func (c *checker) wasControlAvailable(at time.Duration) bool {
	interval, failedRelays := history.Interval{Start: at - controlTimeout, End: at}, map[string]bool{}
	for _, failure := range c.timeline.Failures {
		if failure.Component == history.ComponentRelay && failure.Overlaps(interval) {
			failedRelays[failure.ID] = true
		}
	}
	return c.timeline.HasQuorum(interval) && (len(failedRelays) <= 1 || 2*len(failedRelays) < len(c.Topology.Relays))
}

// checkListing removes each id that it reports from requestsByID.
func (c *checker) checkListing(snapshot history.Snapshot, requestsByID map[string][]history.Request) {
	listedStates := map[string]string{}
	for _, stream := range snapshot.Streams {
		listedStates[stream.ID] = describeState(stream.RateMbps, stream.Receivers)
	}
	for id, requests := range requestsByID {
		listed := cmp.Or(listedStates[id], absentState)
		if expected, isKnown := predictState(requests, snapshot.Interval); isKnown && listed != expected {
			delete(requestsByID, id)
			c.addViolation(Violation{Promise: "P1", Kind: WrongState, Stream: id}, snapshot.End,
				"the managers list %s, but their responses imply %s", listed, expected)
		}
	}
}

// predictState returns what a linearizable read in interval must show after the
// requests for one id. It is not known if one of them may have been in progress.
func predictState(requests []history.Request, interval history.Interval) (state string, isKnown bool) {
	state = absentState
	var endAt time.Duration
	for _, request := range requests {
		switch {
		case request.Start > interval.End || request.Outcome == history.Refused:
		case request.End >= interval.Start || request.Outcome == history.Unanswered:
			return "", false
		case request.Op == workload.OpDelete:
			state = absentState
		default:
			state, endAt = describeState(request.RateMbps, request.Receivers), request.EndAt
		}
	}
	if endAt > 0 && interval.End >= endAt {
		return absentState, interval.Start > endAt+endListingTime
	}
	return state, true
}

func describeState(rateMbps float64, receivers []string) string {
	return fmt.Sprintf("%v Mbit/s to %s", rateMbps, strings.Join(slices.Sorted(slices.Values(receivers)), ","))
}
