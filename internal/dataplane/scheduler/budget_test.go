package scheduler

import (
	"math"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	sharedCapacityBps = 100_000_000
	sharedDepthBytes  = 60_000
	sharedPacketBytes = 1400
)

// greedyLane is a member of a Budget with one flow that always has a backlog.
type greedyLane struct {
	scheduler              Scheduler
	flow                   Flow
	sentBytes, unsentBytes int
	claim                  Claim
}

func (l *greedyLane) SendNext(monotime.Time) (int, bool) {
	l.unsentBytes += sharedPacketBytes
	return sharedPacketBytes, true
}

func (*greedyLane) Prefetch(int) {}

type laneSpec struct {
	class   Class
	rateBps int64
}

// runLanes runs each lane once in each millisecond, always in the same order, and checks a policer. While
// isStalled holds for a lane, it neither runs nor sends what it has claimed. It returns each lane's rate.
func runLanes(t *testing.T, specs []laneSpec, isStalled func(index int, elapsed time.Duration) bool) (ratesMbps []float64) {
	const duration, start = 4 * time.Second, monotime.Time(time.Hour)
	budget, lanes := &Budget{}, make([]greedyLane, len(specs))
	budget.SetCapacity(start, sharedCapacityBps, 0)
	for index, spec := range specs {
		lane := &lanes[index]
		lane.flow.Sender = lane
		lane.scheduler.SetCapacity(sharedCapacityBps, sharedDepthBytes)
		lane.scheduler.JoinBudget(budget)
		lane.scheduler.Configure(&lane.flow, spec.class, spec.rateBps)
		lane.scheduler.Activate(start, &lane.flow)
	}
	policer := Bucket{Rate: sharedCapacityBps / 8}
	for now := start; now < start.Add(duration); now = now.Add(time.Millisecond) {
		for index := range lanes {
			lane := &lanes[index]
			if lane.unsentBytes == 0 {
				lane.scheduler.Run(now, Window{GuaranteedBytes: math.MaxInt, IdleBytes: math.MaxInt})
				lane.claim = lane.scheduler.TakeClaim()
			}
			if isStalled != nil && isStalled(index, now.Sub(start)) {
				continue
			}
			policer.Refill(now, sharedDepthBytes+sharedPacketBytes)
			policer.Tokens -= float64(lane.unsentBytes)
			if policer.Tokens < 0 {
				t.Fatalf("at %v, lane %d exceeds the policer's bucket by %.0f bytes", now.Sub(start), index, -policer.Tokens)
			}
			lane.claim.Release(now)
			lane.sentBytes += lane.unsentBytes
			lane.unsentBytes = 0
		}
	}
	for index := range lanes {
		ratesMbps = append(ratesMbps, float64(lanes[index].sentBytes)*8/1e6/duration.Seconds())
	}
	return ratesMbps
}

func TestBudgetDividesALinkAmongSchedulers(t *testing.T) {
	for name, test := range map[string]struct {
		lanes        []laneSpec
		expectedMbps []float64
	}{
		"one lane gets the whole link":       {[]laneSpec{{Primary, 1e6}}, []float64{98}},
		"guarantees precede idle capacity":   {[]laneSpec{{Opportunistic, 1e6}, {Primary, 5e6}, {Backup, 94e6}}, []float64{0, 5, 94}},
		"idle capacity has equal shares":     {[]laneSpec{{Primary, 10e6}, {Primary, 40e6}, {Opportunistic, 1e6}}, []float64{26, 56, 16}},
		"a better class goes first":          {[]laneSpec{{Uncovered, 70e6}, {Degraded, 30e6}, {Primary, 60e6}}, []float64{10, 30, 60}},
		"one class shares a shortage":        {[]laneSpec{{Uncovered, 90e6}, {Uncovered, 90e6}, {Uncovered, 90e6}}, []float64{33.3, 33.3, 33.3}},
		"standby gets what the others leave": {[]laneSpec{{Standby, 50e6}, {Opportunistic, 1e6}}, []float64{0, 98}},
	} {
		for index, rateMbps := range runLanes(t, test.lanes, nil) {
			if math.Abs(rateMbps-test.expectedMbps[index]) > 1 {
				t.Errorf("%s: lane %d has %.1f Mbit/s, expected %g", name, index, rateMbps, test.expectedMbps[index])
			}
		}
	}
}

func TestAStalledClaimTakesNoCapacityAndPassesThePolicer(t *testing.T) {
	ratesMbps := runLanes(t, []laneSpec{{Primary, 90e6}, {Backup, 5e6}}, func(index int, elapsed time.Duration) bool {
		return index == 0 && elapsed%time.Second < 999*time.Millisecond
	})
	if ratesMbps[1] < 96 {
		t.Errorf("the running lane has %.1f Mbit/s, expected the link's idle capacity", ratesMbps[1])
	}
}
