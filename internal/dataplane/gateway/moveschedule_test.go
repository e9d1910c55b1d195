package gateway

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

var moveScheduleCount = flag.Uint64("move-schedules", 24, "number of schedules in which an output changes its key repeatedly")

// tableArrival gives the node id the table after the move with the index moveIndex.
type tableArrival struct {
	at        time.Duration
	id        string
	moveIndex int
}

// drawMoves returns the keys of an output, beginning with its first, and when each node learns of each change.
func drawMoves(random *rand.Rand) (keys []string, arrivals []tableArrival) {
	drawDuration := func(limits ...time.Duration) time.Duration {
		return time.Duration(random.Int64N(int64(limits[random.IntN(len(limits))]))).Truncate(tick)
	}
	allKeys := []string{"site", "a", "b"}
	keyIndex := random.IntN(len(allKeys))
	keys = []string{allKeys[keyIndex]}
	var movedAt time.Duration
	arrivedAt := map[string]time.Duration{}
	for moveIndex := range 1 + random.IntN(4) {
		keyIndex = (keyIndex + 1 + random.IntN(2)) % len(allKeys)
		keys = append(keys, allKeys[keyIndex])
		for _, id := range []string{"s", "a", "b"} {
			arrivedAt[id] = max(arrivedAt[id], movedAt+drawDuration(20*time.Millisecond, 300*time.Millisecond, 1500*time.Millisecond))
			arrivals = append(arrivals, tableArrival{at: arrivedAt[id], id: id, moveIndex: moveIndex})
		}
		movedAt += drawDuration(100*time.Millisecond, 2*time.Second)
	}
	slices.SortStableFunc(arrivals, func(a, b tableArrival) int { return cmp.Compare(a.at, b.at) })
	return keys, arrivals
}

func TestMovesLoseAndRepeatNothingWheneverTheirTablesArrive(t *testing.T) {
	for seed := range *moveScheduleCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			keys, arrivals := drawMoves(random)
			otherSiteURLs := []string{"udp://127.0.0.1:6012"}[:random.IntN(2)]
			drainedID := []string{"", "", "a", "b"}[random.IntN(4)]
			t.Logf("the keys are %v, the other outputs %v, %q is drained, and the tables arrive at %v", keys, otherSiteURLs, drainedID, arrivals)
			n, originals := newKeyNetwork(t, keys[0], otherSiteURLs)
			for _, node := range n.nodes {
				node.table.ManagerClockOrigin = handoverTime.Add(-time.Duration(node.readClock()))
				node.table.IsDrained = node.id == drainedID
				node.applyTable()
			}
			startedAt := n.now
			for _, arrival := range arrivals {
				n.advance(startedAt.Add(arrival.at).Sub(n.now))
				if arrival.id == "s" {
					n.setSourceStart(moveTime + nodeapi.Mark(arrival.moveIndex))
				} else {
					n.setOutputKey(arrival.id, originals[arrival.id], keys[arrival.moveIndex+1], otherSiteURLs)
				}
			}
			n.advance(3 * networkLatency)
			if key, senderIDs := keys[len(keys)-1], n.listSenderIDs(siteURL); len(senderIDs) != 1 || (key != "site" && senderIDs != key) {
				t.Errorf("the senders are %q under the key %s", senderIDs, key)
			}
			n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, 20*time.Millisecond)
		})
	}
}
