package wan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// serveInOrder is the oracle of a backlog. It returns when the last arrival is done, and the longest time that any took.
func serveInOrder(arrivals []arrival) (idleAt monotime.Time, maxTime time.Duration) {
	for _, next := range slices.SortedStableFunc(slices.Values(arrivals), func(a, b arrival) int { return cmp.Compare(a.at, b.at) }) {
		idleAt = max(idleAt, next.at).Add(next.work)
		maxTime = max(maxTime, idleAt.Sub(next.at))
	}
	return idleAt, maxTime
}

func TestBacklogJudgesLateArrivalsInTheOrderOfTheirTimes(t *testing.T) {
	const limit, historySpan = 40, 200
	random := rand.New(rand.NewPCG(1, 2))
	tested := backlog{historySpan: historySpan}
	var accepted []arrival
	for step := range 2000 {
		next := arrival{at: monotime.Time(historySpan + 8*step - random.IntN(historySpan)), work: time.Duration(1 + random.IntN(16))}
		idleAt, maxTime := serveInOrder(append(accepted, next))
		_, fits := tested.predictArrival(next.at, next.work, limit)
		if fits != (maxTime <= limit) {
			t.Fatalf("step %d: fits is %v, but the longest time is %d with a limit of %d", step, fits, maxTime, limit)
		}
		if !fits {
			continue
		}
		accepted = append(accepted, next)
		tested.addArrival(next.at, next.work)
		if tested.getIdleAt() != idleAt {
			t.Fatalf("step %d: the backlog is idle at %d, expected %d", step, tested.getIdleAt(), idleAt)
		}
	}
	if len(accepted) < 1000 || len(accepted) > 1900 || len(tested.arrivals) > 100 {
		t.Errorf("%d arrivals fit and %d are kept, expected 1000 to 1900 and at most 100", len(accepted), len(tested.arrivals))
	}
}

func TestSiblingsShareTheCapacityOfALinkAlthoughOneReadsLate(t *testing.T) {
	const datagramCount, datagramSize = 1000, 972 // 1 ms on the link
	for _, test := range []struct {
		burstBytes                 int
		spacing                    time.Duration
		minDropCount, maxDropCount uint64
	}{
		{0, 2 * time.Millisecond, 0, 0},
		{0, 1500 * time.Microsecond, 430, 440},
		{2000, 2 * time.Millisecond, 0, 0},
		{1500, 2 * time.Millisecond, datagramCount, datagramCount},
	} {
		properties := nodeapi.Link{Peer: "a", CapacityBps: 8e6, MTU: 1500, BurstBytes: test.burstBytes}
		network := NewNetwork(1)
		for _, link := range []*Link{network.openLink(0, "a"), network.openLink(1, "a")} {
			link.Configure(properties)
			for index := range datagramCount {
				link.Enqueue(startTime.Add(time.Duration(index)*test.spacing), make([]byte, datagramSize))
			}
		}
		if count := network.Counters().QueueDropCount; count < test.minDropCount || count > test.maxDropCount {
			t.Errorf("%+v: %d drops", test, count)
		}
	}
}
