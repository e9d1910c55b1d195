package state

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// addTakes gives the output of a gateway at siteID the stream's part in the takes there.
func (s *Stream) addTakes(output *nodeapi.Output, gateway topology.NodeIndex, siteID string) {
	for _, take := range s.ListSiteTakes(siteID) {
		if take.Phase != TakeEnded {
			output.Takes = append(output.Takes, nodeapi.Take{
				Stream: take.TakerNumber, StartAt: take.StartAt, EndAt: take.EndAt, HasStarted: take.Phase == TakeStarted,
			})
		}
	}
	output.IsOnDemand = s.Base().Plan.IsOnDemand(gateway)
	if _, isTaker := s.TakenSites[siteID]; isTaker {
		output.TakeLatency = ConvertMsToDuration(s.LatencyMs())
	}
}

// hasOtherTakes reports whether the stream's part in any take differs from that of previous.
func (s *Stream) hasOtherTakes(previous *Stream) bool {
	return !AreTakesEqual(s.Takes, previous.Takes) || !maps.EqualFunc(s.TakenSites, previous.TakenSites, slices.Equal) ||
		!slices.Equal(s.TakeStarts, previous.TakeStarts)
}

// ComputeBufferTime returns the longest time for which a gateway of the site holds a message of stream before its playout.
func (s *State) ComputeBufferTime(stream *Stream, siteID string) (bufferTime time.Duration) {
	for _, gateway := range s.graph.FindGateways(siteID) {
		if stream.Base().Plan.IncludesNode(gateway) {
			bufferTime = max(bufferTime, ConvertMsToDuration(stream.LatencyMs())-s.computePathDelay(stream, gateway))
		}
	}
	return bufferTime
}

// checkTakenLinks refuses a topology in which a site with one of takes has lost a reserved link, or has a gateway without one.
func checkTakenLinks(from, to *topology.Graph, takes []Take) error {
	for _, take := range takes {
		if len(ListInboundArcs(to, take.Site, take.Links)) != len(ListInboundArcs(from, take.Site, take.Links)) ||
			len(to.FindGateways(take.Site)) > len(from.FindGateways(take.Site)) {
			return fmt.Errorf("the links or gateways of site %s would change, where stream %s takes its outputs; release that first", take.Site, take.TakerID)
		}
	}
	return nil
}
