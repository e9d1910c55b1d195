package admission

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// listSiteKeys returns the keys of outputs at the site of key: that of the site, and then those of its gateways.
func (in Input) listSiteKeys(key string) []string {
	graph := in.State.Graph()
	siteID := findSiteID(graph, key)
	return append([]string{siteID}, subtractIDs(listNodeIDs(graph, graph.FindGateways(siteID)), []string{siteID})...)
}

// listKeysWithURL returns the keys at the site of key under which stream has url.
func (in Input) listKeysWithURL(stream *state.Stream, key, url string) []string {
	return slices.DeleteFunc(in.listSiteKeys(key), func(other string) bool { return !slices.Contains(stream.Spec.Outputs[other], url) })
}

// checkMoveVersion refuses a move of an output that is on air between the keys of a pair, if the tables cannot have a nodeapi.OutputMove.
// Each gateway would cut when its own table arrives, so the time between the two tables would be lost or repeated.
func (in Input) checkMoveVersion(previous, stream *state.Stream) error {
	if in.State.HasClusterVersion(nodeapi.ClusterVersion4) || !in.mayBeOnAir(previous) {
		return nil
	}
	servedSites := intersectIDs(listServedSites(previous), listServedSites(stream))
	for _, key := range slices.Sorted(maps.Keys(stream.Spec.Outputs)) {
		if !slices.Contains(servedSites, findSiteID(in.State.Graph(), key)) {
			continue
		}
		for _, url := range subtractIDs(stream.Spec.Outputs[key], previous.Spec.Outputs[key]) {
			if leftKeys := subtractIDs(in.listKeysWithURL(previous, key, url), in.listKeysWithURL(stream, key, url)); len(leftKeys) > 0 {
				feature := fmt.Sprintf("moving the output %s from the key %s to %s on air", endpoint.Redact(url), leftKeys[0], key)
				return in.RequireClusterVersion(nodeapi.ClusterVersion4, feature)
			}
		}
	}
	return nil
}

// recordMoves sets the nodeapi.OutputMove of each output of stream, the next version of previous. now is the time of the update.
func (in Input) recordMoves(previous, stream *state.Stream, now nodeapi.Mark) {
	if !in.State.HasClusterVersion(nodeapi.ClusterVersion4) {
		return
	}
	for key, urls := range stream.Spec.Outputs {
		replaced := in.listReplacedMoves(previous, stream, key)
		for _, url := range urls {
			interval := stream.OutputIntervals[key][url]
			previousKey, isContinued := in.findPreviousKey(previous, stream, key, url)
			switch {
			case len(in.listKeysWithURL(stream, key, url)) > 1: // Each gateway has an output of its own, such as an SRT listener.
				interval.Move = nodeapi.OutputMove{}
			case !isContinued:
				interval.Move = takeReplacedMove(replaced, url)
			case previousKey != key && (previous.IsInTables() || interval.Move.LeaseID != 0):
				interval.Move = in.newMove(interval.Move, previousKey, url, now)
				stream.LatestStart = now
			}
			delete(stream.OutputIntervals[key], url)
			stream.OutputIntervals.Set(key, url, interval)
		}
		if len(stream.OutputIntervals[key]) == 0 {
			delete(stream.OutputIntervals, key)
		}
	}
}

// newMove returns the move of url from previousKey. It follows earlier, which is zero for the first one.
func (in Input) newMove(earlier nodeapi.OutputMove, previousKey, url string, now nodeapi.Mark) nodeapi.OutputMove {
	move := nodeapi.OutputMove{LeaseID: earlier.LeaseID, At: now, FirstGateway: earlier.FirstGateway}
	if previousKey != findSiteID(in.State.Graph(), previousKey) {
		move.FromGateway = previousKey
	}
	if earlier.LeaseID == 0 {
		move.LeaseID = max(crc32.ChecksumIEEE([]byte(url))^uint32(now), 1)
		move.FirstGateway = move.FromGateway
	}
	return move
}

// listReplacedMoves returns, by URL, the moves of the outputs under key that stream removes from their site.
func (in Input) listReplacedMoves(previous, stream *state.Stream, key string) map[string]nodeapi.OutputMove {
	moves := map[string]nodeapi.OutputMove{}
	for url, interval := range previous.OutputIntervals[key] {
		if interval.Move.LeaseID != 0 && len(in.listKeysWithURL(stream, key, url)) == 0 {
			moves[url] = interval.Move
		}
	}
	return moves
}

// takeReplacedMove removes the move that url continues from moves. It prefers that of an output with the same address.
func takeReplacedMove(moves map[string]nodeapi.OutputMove, url string) nodeapi.OutputMove {
	removedURLs := slices.Sorted(maps.Keys(moves))
	if len(removedURLs) == 0 {
		return nodeapi.OutputMove{}
	}
	added, _ := endpoint.ParseOutput(url)
	index := slices.IndexFunc(removedURLs, func(removedURL string) bool {
		removed, _ := endpoint.ParseOutput(removedURL)
		return removed.SharesAddress(added)
	})
	removedURL := removedURLs[max(index, 0)]
	move := moves[removedURL]
	delete(moves, removedURL)
	return move
}
