package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// DescribeResult implements TakeRequest.
func (r TakeStream) DescribeResult(in Input, _, after *state.State) api.TakeResult {
	in.State = after
	result := api.TakeResult{Takes: []api.Take{}}
	if taker := after.FindStream(r.ID); taker != nil {
		sites, _ := in.resolveTakeSites(taker, r.Spec.Receivers) // The request has succeeded.
		result.Takes = in.describeTakesOf(taker, sites)
		_, result.SkippedSites, _ = r.findOwners(in, taker)
	}
	return result
}

// DescribeResult implements TakeRequest.
func (r ReleaseStream) DescribeResult(in Input, before, _ *state.State) api.TakeResult {
	in.State = before
	result := api.TakeResult{Takes: []api.Take{}}
	if taker := before.FindStream(r.ID); taker != nil {
		sites, _ := r.listSites(in, taker)
		result.Takes = in.describeTakesOf(taker, sites)
	}
	return result
}

// describeTakesOf returns the live takes of taker at sites.
func (in Input) describeTakesOf(taker *state.Stream, sites []string) []api.Take {
	takes := []api.Take{}
	for _, owner := range listOwnersOf(in.State, taker) {
		for _, take := range owner.Takes {
			if take.TakerNumber != taker.Number || !isLive(take, in.Now) || !slices.Contains(sites, take.Site) {
				continue
			}
			previous := in.findNeighbor(owner, take.Site, func(other state.Take) bool { return other.EndAt.Equal(take.StartAt) })
			next := in.findNeighbor(owner, take.Site, func(other state.Take) bool { return other.StartAt.Equal(take.EndAt) })
			takes = append(takes, api.Take{
				Site: take.Site, Stream: taker.ID, From: in.Scope.RedactStreamID(in.State, owner.ID), StartAt: take.StartAt, EndAt: take.EndAt,
				StartPauseMs: in.computePauseMs(previous, taker, take.Site), ReturnPauseMs: in.computePauseMs(taker, next, take.Site),
			})
		}
	}
	slices.SortStableFunc(takes, func(a, b api.Take) int { return cmp.Compare(a.Site, b.Site) })
	return takes
}

// findNeighbor returns the taker of a take at the site that isAdjacent accepts, or else owner.
func (in Input) findNeighbor(owner *state.Stream, siteID string, isAdjacent func(state.Take) bool) *state.Stream {
	for _, take := range owner.ListSiteTakes(siteID) {
		if taker := in.State.FindTaker(take); taker != nil && !take.StartAt.Equal(take.EndAt) && isAdjacent(take) {
			return taker
		}
	}
	return owner
}

// computePauseMs returns by how much the first message of to leaves the site's playout buffer after the last of from.
func (in Input) computePauseMs(from, to *state.Stream, siteID string) float64 {
	pause := in.State.ComputeBufferTime(to, siteID) - in.State.ComputeBufferTime(from, siteID)
	return float64(max(pause, 0).Round(time.Millisecond).Milliseconds())
}
