package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
)

// setKeyAtVersion3 is setOutputKey without a nodeapi.OutputMove, as a leader of dbaeebd commits it. start is that of the output under its new key.
func (n *network) setKeyAtVersion3(id string, original nodeapi.Stream, key string, otherSiteURLs []string, start nodeapi.Mark) {
	editOutput(&original, func(output *nodeapi.Output) {
		output.URLs, output.SiteURLs = nil, otherSiteURLs
		output.Intervals = map[string]nodeapi.OutputInterval{}
		switch key {
		case "site":
			output.SiteURLs = append([]string{siteURL}, otherSiteURLs...)
		case id:
			output.URLs = []string{siteURL}
			output.Intervals[siteURL] = nodeapi.OutputInterval{Start: start}
		}
		if len(output.URLs)+len(output.SiteURLs) == 0 {
			output.Latency = 0
		}
	})
	if len(original.Output.SiteURLs) == 0 {
		original.Partner = nil
	}
	n.editTables(func([]nodeapi.Stream) []nodeapi.Stream { return []nodeapi.Stream{original} }, id)
}

// moveAtVersion3 gives the nodes their tables in the order of ids, 20 ms apart. It returns the network, and the number of packets sent.
func moveAtVersion3(t *testing.T, keys [2]string, otherSiteURLs []string, ids ...string) (*network, int) {
	n, originals := newKeyNetwork(t, keys[0], otherSiteURLs)
	for _, node := range n.nodes {
		node.table.ManagerClockOrigin = handoverTime.Add(-time.Duration(node.readClock()))
		node.applyTable()
	}
	var start nodeapi.Mark
	if keys[0] != "site" {
		start = moveTime
	}
	for _, id := range ids {
		if id == "s" {
			n.setSourceStart(start)
		} else {
			n.setKeyAtVersion3(id, originals[id], keys[1], otherSiteURLs, start)
		}
		n.advance(20 * time.Millisecond)
	}
	n.advance(2 * networkLatency)
	if senderIDs := n.listSenderIDs(siteURL); senderIDs != keys[1] {
		t.Errorf("the senders are %q, expected %s", senderIDs, keys[1])
	}
	return n, n.finish()
}

func TestMoveThatAnEarlierLeaderAcceptsIsExact(t *testing.T) {
	// The last table follows the first by 40 ms. A gateway that loses its own output also drops its playout buffer.
	for from, maxLostCount := range map[string]int{"site": 10, "a": 10 + int(networkLatency/packetInterval)} {
		t.Run(from, func(t *testing.T) {
			t.Parallel()
			n, packetCount := moveAtVersion3(t, [2]string{from, "b"}, nil, "s", "a", "b")
			var symptom error
			switch actual := n.summarizeReception(siteURL, packetCount); {
			case actual.lostCount > maxLostCount || actual.repeatCount > 0:
				t.Errorf("the decoder got %+v, expected no repetition and at most %d lost packets", actual, maxLostCount)
			case actual.lostCount > 0:
				symptom = fmt.Errorf("the decoder got %+v", actual)
			}
			knownbug.ExpectFailure(t, "output-ownership", symptom)
		})
	}
}

func TestMoveToTheSiteOrItsHolderBelowClusterVersion4IsExact(t *testing.T) {
	for _, keys := range [][2]string{{"a", "site"}, {"b", "site"}, {"site", "a"}} {
		for _, ids := range [][2]string{{"a", "b"}, {"b", "a"}} {
			t.Run(fmt.Sprintf("keys %v, order of the tables %v", keys, ids), func(t *testing.T) {
				t.Parallel()
				n, originals := newKeyNetwork(t, keys[0], nil)
				for _, id := range ids {
					n.setKeyAtVersion3(id, originals[id], keys[1], nil, 0)
					n.advance(200 * time.Millisecond)
				}
				n.advance(time.Second)
				n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, 20*time.Millisecond)
			})
		}
	}
}
