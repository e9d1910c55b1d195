package restoration

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const startTime = monotime.Time(time.Hour)

func getTime(milliseconds int) monotime.Time {
	return startTime.Add(time.Duration(milliseconds) * time.Millisecond)
}

func TestMonitorAsksAndHoldsOffByLevel(t *testing.T) {
	notice := func(holdEnd int) Notice { return Notice{IsSet: true, HoldEnd: getTime(holdEnd)} }
	newDetour := Feed{StartedAt: getTime(10)}
	for name, test := range map[string]struct {
		feeds           []Feed
		queryAt, holdTo int
	}{
		"silent parent":       {[]Feed{{IsPrimary: true}}, 100, 70},
		"second level":        {[]Feed{{IsPrimary: true, Notice: notice(0)}}, 100, 300},
		"third level":         {[]Feed{{IsPrimary: true, Notice: notice(300)}}, 300, 500},
		"deep level":          {[]Feed{{IsPrimary: true, Notice: notice(600)}}, 600, 600},
		"no link":             {nil, 100, 70},
		"detour that starts":  {[]Feed{newDetour}, 260, 300},
		"detour that is dead": {[]Feed{{StartedAt: getTime(10), Notice: notice(0)}}, 100, 300},
		"mutual detours":      {[]Feed{{Notice: notice(600)}}, 250, 300},
	} {
		monitor, now := Monitor{Since: startTime}, getTime(70)
		actions := monitor.Step(now, Situation{Feeds: test.feeds})
		if holdEnd := max(actions.Notice.HoldEnd, now); actions.Deadline != getTime(test.queryAt) || holdEnd != getTime(test.holdTo) {
			t.Errorf("%s: asks after %v and holds off until %v, expected %d and %d ms",
				name, actions.Deadline.Sub(startTime), holdEnd.Sub(startTime), test.queryAt, test.holdTo)
		}
		if actions.QueryNumber != 0 || monitor.Step(actions.Deadline, Situation{Feeds: test.feeds}).QueryNumber != 1 {
			t.Errorf("%s: the first query is not at its deadline", name)
		}
	}
}

func TestMonitorBacksOffAndNeverAsksBehindALateNode(t *testing.T) {
	countQueries := func(situation Situation) (count int) {
		monitor := Monitor{Since: startTime}
		for now := getTime(70); now < getTime(10_000); {
			actions := monitor.Step(now, situation)
			count = max(count, actions.QueryNumber)
			now = actions.Deadline
		}
		return count
	}
	if count := countQueries(Situation{}); count < 20 || count > 32 {
		t.Errorf("%d queries in 10 s, expected 20 to 32", count)
	}
	lateParent := Feed{IsPrimary: true, Notice: Notice{IsSet: true, IsLate: true, HoldEnd: getTime(10_000)}}
	for _, situation := range []Situation{{IsLate: true}, {IsPassive: true}, {Feeds: []Feed{lateParent}}} {
		if count := countQueries(situation); count > 0 {
			t.Errorf("%d queries in situation %+v, expected none", count, situation)
		}
	}
}

func TestLedgerGivesWholeRatesByPriority(t *testing.T) {
	var ledger Ledger
	claims := []Claim{{1, 0, 40}, {2, 0, 40}, {3, 0, 40}, {4, 0, 10}}
	check := func(expected ...uint32) {
		t.Helper()
		var admitted []uint32
		for _, claim := range claims {
			hasRoom := ledger.HasRoom(claim, 100)
			if ledger.Admit(claim, 100) != hasRoom {
				t.Errorf("HasRoom is %v for %+v, and Admit is not", hasRoom, claim)
			}
			if hasRoom {
				admitted = append(admitted, claim.Stream)
			}
		}
		if !slices.Equal(admitted, expected) {
			t.Errorf("streams %v are admitted, expected %v", admitted, expected)
		}
	}
	check(1, 2, 4)
	claims = slices.Insert(claims, 0, Claim{5, 1, 50})
	check(5, 1, 4)
	ledger.AddPlanned(40)
	check(5, 4)
	ledger.Release(5)
	claims = claims[1:]
	check(1, 4)
}

func TestSearchPassesOnOneQueryAndOnlyShorterOffers(t *testing.T) {
	var search Search[string]
	query := wire.Query{Position: wire.PacketID{Epoch: 1, Sequence: 5}, Generation: 3, HopLimit: 2, MaxAge: 30 * time.Millisecond}
	stale, wide := query, query
	stale.Generation, wide.HopLimit = 2, 3
	if !search.ClaimQuery(startTime, query) || search.ClaimQuery(getTime(10), query) || !search.ClaimQuery(getTime(10), wide) {
		t.Error("expected that only the first query and the wider one are passed on")
	}
	for neighbor, query := range map[string]wire.Query{"asker": query, "stale": stale, "full": query} {
		search.AddAsker(startTime, neighbor, query)
	}
	for _, step := range []struct {
		neighbor        string
		next            uint64
		distance, count int
	}{{"level", 5, 0, 0}, {"asker", 9, 0, 0}, {"far", 9, 3, 1}, {"as far", 9, 3, 0}, {"near", 9, 1, 1}} {
		offer := wire.Offer{Next: wire.PacketID{Epoch: 1, Sequence: step.next}, Distance: uint8(step.distance), Terms: wire.Terms{MinGeneration: 3}}
		search.AddOffer(getTime(20), step.neighbor, offer)
		answers := search.TakeAnswers(getTime(20), func(neighbor string, _ wire.Terms) bool { return neighbor != "full" })
		if len(answers) != step.count || (step.count > 0 && (answers[0].Neighbor != "asker" || answers[0].Offer.Distance != offer.Distance+1)) {
			t.Errorf("the offer of %q gives the answers %+v, expected %d", step.neighbor, answers, step.count)
		}
	}
	need := Need[string]{Generation: 3, Child: "asker", DistanceLimit: MaxHopLimit}
	search.RemoveOffer("level")
	search.RecordFailure(getTime(30), "near")
	search.AddOffer(getTime(40), "near", wire.Offer{Next: wire.PacketID{Epoch: 1, Sequence: 9}})
	if parent, _ := search.SelectParent(getTime(40), need); parent.Neighbor != "far" {
		t.Errorf("the parent is %q, expected far, because near has failed", parent.Neighbor)
	}
	need.DistanceLimit = 3
	if parent, isFound := search.SelectParent(getTime(40), need); isFound {
		t.Errorf("the parent is %+v, expected none within the child's distance", parent)
	}
}

func TestQueriesOfBothKindsAreEachSentOnce(t *testing.T) {
	var search Search[string]
	sentCount := 0
	for range 10 {
		for _, query := range []wire.Query{{HopLimit: 7}, {HopLimit: 2, FollowsFailure: true}} {
			if search.ClaimQuery(getTime(20), query) {
				sentCount++
			}
		}
	}
	if sentCount != 2 {
		t.Errorf("%d queries were sent, expected 2", sentCount)
	}
}
