package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// startIntervals starts an interval at each receiver and each output that stream, the next version of previous, adds, resumes or restores.
func (in Input) startIntervals(previous, stream *state.Stream) {
	if !in.State.HasClusterVersion(nodeapi.ClusterVersion2) {
		return
	}
	start := max(nodeapi.Mark(in.Now.UnixNano()), previous.LatestStart+1) // it rises even if the managers' time steps back
	stream.ReceiverStarts, stream.OutputIntervals = map[string]nodeapi.Mark{}, nil
	for _, site := range stream.ListAllReceivers() {
		if earlier, found := previous.ReceiverStarts[site]; found {
			stream.ReceiverStarts[site] = earlier
		}
	}
	for _, site := range subtractIDs(listServedSites(stream), listServedSites(previous)) {
		stream.ReceiverStarts[site], stream.LatestStart = start, start
	}
	for key, urls := range stream.Spec.Outputs {
		removed := subtractIDs(previous.Spec.Outputs[key], urls)
		for _, url := range urls {
			previousKey, isContinued := in.findPreviousKey(previous, stream, key, url)
			interval := previous.OutputIntervals[previousKey][url]
			switch {
			case isContinued:
			case len(removed) == 0:
				interval.Start, stream.LatestStart = start, start
			default:
				interval = continueIntervals(url, removed, previous.OutputIntervals[key])
			}
			stream.OutputIntervals.Set(key, url, interval)
		}
	}
	in.recordMoves(previous, stream, start)
}

// findPreviousKey returns the key under which previous has url: key, one that shares a gateway with it, or one of its site that stream takes it from.
func (in Input) findPreviousKey(previous, stream *state.Stream, key, url string) (previousKey string, isFound bool) {
	graph := in.State.Graph()
	siteID := findSiteID(graph, key)
	for _, candidate := range append([]string{key}, in.listSiteKeys(key)...) {
		sharesGateway := candidate == key || candidate == siteID || key == siteID
		isMoved := in.State.HasClusterVersion(nodeapi.ClusterVersion4) && !slices.Contains(stream.Spec.Outputs[candidate], url)
		if slices.Contains(previous.Spec.Outputs[candidate], url) && (sharesGateway || isMoved) {
			return candidate, true
		}
	}
	return key, false
}

func listServedSites(stream *state.Stream) []string {
	if stream.IsPreempted() {
		return nil
	}
	return subtractIDs(stream.ListAllReceivers(), stream.SuspendedReceivers)
}

// continueIntervals returns the interval of an output that replaces removedURLs. It starts where they stop, so the change loses nothing (I4).
func continueIntervals(url string, removedURLs []string, intervals map[string]nodeapi.OutputInterval) (continued nodeapi.OutputInterval) {
	added, _ := endpoint.ParseOutput(url)
	for _, removedURL := range removedURLs {
		continued.Start = max(continued.Start, intervals[removedURL].Start)
		if removed, _ := endpoint.ParseOutput(removedURL); removed.SharesAddress(added) {
			continued.TakeRank = intervals[removedURL].TakeRank
			continued.TakenAt = intervals[removedURL].TakenAt
		}
	}
	return continued
}

// claimAddresses refuses stream if it would share an address with another stream (I15), unless mayTake lets it take that
// output. It returns the ids of the streams that lose an address by this request, and the deleted streams that must drain first.
// patch is the request's change, which is empty for a create.
func (in Input) claimAddresses(
	stream *state.Stream, mayTake bool, patch api.StreamPatch,
) (displacedIDs []string, draining []*state.Stream, err error) {
	in.keepTakeRanks(stream)
	if mayTake {
		if err := cmp.Or(in.RequireClusterVersion(nodeapi.ClusterVersion2, api.QueryTakeOutputs), in.checkTakenStreams(stream, patch)); err != nil {
			return nil, nil, err
		}
		displacedIDs = in.takeOutputs(stream, patch)
	}
	in.followEndedTakers(stream)
	for _, c := range in.State.ListNewCollisions(in.Now, stream) {
		remedy := ""
		switch {
		case c.IsTake() && mayTake:
			continue
		case c.Other.IsDeleted:
			draining = append(draining, c.Other)
			continue
		case c.IsTakeable():
			remedy = "; take_outputs takes it from that stream"
		case mayTake && c.Stream != c.Other && c.Address.OutputKey != "" && c.OtherAddress.OutputKey != "":
			remedy = "; take_outputs needs the output under the same key in outputs, which is " + c.OtherAddress.OutputKey
		}
		return nil, nil, in.newAddressProblem(c.Stream, c.Other, c.Describe(), remedy)
	}
	return displacedIDs, slices.Compact(draining), nil
}

// keepTakeRanks gives a new URL of stream the rank that its stored version has against the same output of another stream.
// Two URLs can each share an address with that output and none with each other, such as those of two interfaces.
func (in Input) keepTakeRanks(stream *state.Stream) {
	stored := in.State.FindStream(stream.ID)
	if stored == nil || len(stored.OutputIntervals) == 0 {
		return
	}
	storedCollisions := in.State.ListCollisions(stored)
	for _, c := range in.State.ListCollisions(stream) {
		key, url := c.Address.OutputKey, c.Address.URL
		if !c.IsTakeable() || !c.IsConcurrent(in.Now) || slices.Contains(stored.Spec.Outputs[key], url) {
			continue
		}
		for _, earlier := range storedCollisions {
			rank, _ := earlier.GetTakeRanks()
			if interval := stream.OutputIntervals[key][url]; earlier.IsTake() && earlier.Other == c.Other && earlier.OtherAddress.PlacedURL == c.OtherAddress.PlacedURL && rank > interval.TakeRank {
				interval.TakeRank = rank
				stream.OutputIntervals.Set(key, url, interval)
			}
		}
	}
}

// listRequestedCollisions returns the collisions that a take with patch resolves. A patch
// that names outputs or receivers leaves the stream's other outputs with the streams that have taken them.
func (in Input) listRequestedCollisions(stream *state.Stream, patch api.StreamPatch) []state.Collision {
	collisions := in.State.ListCollisions(stream)
	if len(patch.Outputs)+len(patch.AddReceivers) == 0 {
		return collisions
	}
	added := in.State.ListNewCollisions(in.Now, stream)
	return slices.DeleteFunc(collisions, func(c state.Collision) bool {
		key, url := c.Address.OutputKey, c.Address.URL
		return len(patch.Outputs[key]) == 0 && !slices.ContainsFunc(added, func(other state.Collision) bool {
			return other.Other == c.Other && other.Address.OutputKey == key && other.Address.URL == url
		})
	})
}

// takeOutputs ranks stream above each stream that has one of the requested output addresses while it is on air.
func (in Input) takeOutputs(stream *state.Stream, patch api.StreamPatch) (displacedIDs []string) {
	for _, c := range in.listRequestedCollisions(stream, patch) {
		own, other := c.GetTakeRanks()
		isDraining := (c.Other.IsDeleted || in.isOutrankedByEndedTaker(c)) && state.AreConcurrent(&stream.Spec, &c.Other.Spec)
		if own <= other && c.IsTakeable() && (c.IsConcurrent(in.Now) || isDraining) {
			interval := stream.OutputIntervals[c.Address.OutputKey][c.Address.URL]
			interval.TakeRank = max(interval.TakeRank, other+1)
			if in.State.HasClusterVersion(nodeapi.ClusterVersion4) {
				interval.TakenAt = nodeapi.Mark(in.Now.UnixNano())
			}
			stream.OutputIntervals.Set(c.Address.OutputKey, c.Address.URL, interval)
			displacedIDs = append(displacedIDs, c.Other.ID)
		}
	}
	return slices.Compact(displacedIDs)
}

// isOutrankedByEndedTaker reports whether c.Other is a booking that has ended, and displaces c.Stream while it plays out.
func (in Input) isOutrankedByEndedTaker(c state.Collision) bool {
	own, other := c.GetTakeRanks()
	return c.IsTakeable() && own < other && !c.Other.Spec.EndAt.IsZero() && !c.Other.Spec.EndAt.After(in.Now)
}

// followEndedTakers gives a new output of stream the rank of such a booking. Its messages then wait, as at any handover.
func (in Input) followEndedTakers(stream *state.Stream) {
	stored, collisions := in.State.FindStream(stream.ID), in.State.ListCollisions(stream)
	for _, c := range collisions {
		key, url := c.Address.OutputKey, c.Address.URL
		if !in.isOutrankedByEndedTaker(c) || (stored != nil && slices.Contains(stored.Spec.Outputs[key], url)) {
			continue
		}
		// The rank must not displace a stream on air.
		if !slices.ContainsFunc(collisions, func(other state.Collision) bool { return other.Address.URL == url && other.IsConcurrent(in.Now) }) {
			interval := stream.OutputIntervals[key][url]
			_, interval.TakeRank = c.GetTakeRanks()
			stream.OutputIntervals.Set(key, url, interval)
		}
	}
}

func describeTakes(displacedIDs []string) []string {
	if len(displacedIDs) == 0 {
		return nil
	}
	return []string{"took outputs from " + formatIDs(displacedIDs)}
}

// ListDisplacedIDs returns the ids of the streams from which the stream takerID takes an output address.
func ListDisplacedIDs(current *state.State, takerID string) (ids []string) {
	for _, c := range current.ListCollisions(current.FindStream(takerID)) {
		if c.IsTake() && c.IsConcurrent(time.Time{}) {
			ids = append(ids, c.Other.ID)
		}
	}
	return slices.Compact(ids)
}
