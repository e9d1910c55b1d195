package scheduler

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	datagramSize = 1400
	capacityMbps = 100
	// deepBucketBytes is more than the pacer ever uses.
	deepBucketBytes = 1 << 20
	// defaultBucketBytes is 5 ms of the capacity, as on a link without burst_bytes.
	defaultBucketBytes = capacityMbps * 1_000_000 / 8 / 200
)

var openWindow = Window{GuaranteedBytes: math.MaxInt, IdleBytes: math.MaxInt}

type flowSpec struct {
	class                                   Class
	reservedMbps, offeredMbps, expectedMbps float64
}

type testSender struct {
	flow                    Flow
	backlogBytes, sentBytes float64
}

func (*testSender) Prefetch(int) {}

func (s *testSender) SendNext(monotime.Time) (int, bool) {
	if s.backlogBytes < datagramSize {
		return 0, false
	}
	s.backlogBytes -= datagramSize
	s.sentBytes += datagramSize
	return datagramSize, s.backlogBytes >= datagramSize
}

func measureRates(specs []flowSpec, period time.Duration, depthBytes int) []float64 {
	const duration = 5 * time.Second
	var scheduler Scheduler
	scheduler.SetCapacity(capacityMbps*1e6, depthBytes)
	senders := make([]testSender, len(specs))
	for index, spec := range specs {
		senders[index].flow.Sender, senders[index].flow.Rank = &senders[index], uint8(index)
		scheduler.Configure(&senders[index].flow, spec.class, int64(spec.reservedMbps*1e6))
	}
	for now := monotime.Time(period); now <= monotime.Time(duration); now = now.Add(period) {
		for index, spec := range specs {
			senders[index].backlogBytes += spec.offeredMbps * 1e6 / 8 * period.Seconds()
			scheduler.Activate(now, &senders[index].flow)
		}
		scheduler.Run(now, openWindow)
	}
	rates := make([]float64, len(specs))
	for index := range senders {
		rates[index] = senders[index].sentBytes * 8 / 1e6 / duration.Seconds()
	}
	return rates
}

func TestShares(t *testing.T) {
	for name, specs := range map[string][]flowSpec{
		"full link with overloads":                          {{Primary, 2, 2, 2}, {Primary, 48, 48, 48}, {Primary, 25, 250, 25}, {Primary, 25, 2500, 25}},
		"idle capacity in proportion":                       {{Primary, 10, 500, 24.5}, {Backup, 30, 500, 73.5}},
		"overbooked backups throttle no primary":            {{Primary, 70, 70, 70}, {Backup, 30, 30, 15}, {Backup, 30, 30, 15}},
		"opportunistic flows take no guarantee":             {{Primary, 50, 50, 50}, {Backup, 40, 40, 40}, {Opportunistic, 500, 500, 8}},
		"a signal fail outranks a degrade":                  {{Primary, 50, 500, 50}, {Backup, 40, 40, 40}, {Degraded, 40, 40, 10}},
		"a degrade outranks uncovered detours":              {{Primary, 50, 500, 50}, {Degraded, 40, 40, 40}, {Uncovered, 40, 40, 10}},
		"standby feeds yield to all, the lowest rank first": {{Standby, 30, 30, 18}, {Standby, 30, 30, 30}, {Opportunistic, 1, 50, 50}},
		"control is first but capped":                       {{Control, 2, 500, 2}, {Primary, 98, 98, 98}},
	} {
		// A loop can use a link's capacity only if the bucket outlasts its period.
		for period, depthBytes := range map[time.Duration]int{
			250 * time.Microsecond: defaultBucketBytes, 4 * time.Millisecond: defaultBucketBytes, 20 * time.Millisecond: deepBucketBytes,
		} {
			for index, actual := range measureRates(specs, period, depthBytes) {
				if expected := specs[index].expectedMbps; math.Abs(actual-expected) > 0.01*expected {
					t.Errorf("%s, period %v: flow %d got %.2f Mbit/s, expected %.2f", name, period, index, actual, expected)
				}
			}
		}
	}
}

func TestDeadlinesPaceABacklog(t *testing.T) {
	var scheduler Scheduler
	scheduler.SetCapacity(capacityMbps*1e6, deepBucketBytes)
	sender := &testSender{backlogBytes: capacityMbps * 1e6 / 8}
	sender.flow.Sender = sender
	scheduler.Configure(&sender.flow, Uncovered, 1e6)
	scheduler.Activate(0, &sender.flow)
	scheduler.Configure(&sender.flow, Backup, 1e6)
	var finishedAt monotime.Time
	for now, runCount := finishedAt, 0; now != monotime.Never && runCount < 1e6; now, runCount = scheduler.Run(now, openWindow), runCount+1 {
		finishedAt = now
	}
	if actual := finishedAt.Sub(0).Seconds(); math.Abs(actual-1/idleShareLimit) > 0.001 {
		t.Fatalf("one second of capacity took %.4f s, expected %.4f s", actual, 1/idleShareLimit)
	}
}

// measureBurst runs a greedy flow in a loop that stalls both before a Run and between it and
// the send. It returns the smallest bucket with which a policer at the link's capacity drops nothing.
func measureBurst(depthBytes int, recordsSendTime bool) (burstBytes float64) {
	var scheduler Scheduler
	scheduler.SetCapacity(capacityMbps*1e6, depthBytes)
	sender := &testSender{backlogBytes: math.Inf(1)}
	sender.flow.Sender = sender
	scheduler.Configure(&sender.flow, Primary, capacityMbps*1e6/2)
	scheduler.Activate(0, &sender.flow)
	random := rand.New(rand.NewPCG(1, 0))
	drawStall := func() time.Duration {
		return time.Duration(math.Pow(random.Float64(), 8) * float64(30*time.Millisecond))
	}
	policer := Bucket{Rate: capacityMbps * 1e6 / 8}
	for now := monotime.Time(0); now < monotime.Time(20*time.Second); now = now.Add(drawStall()) {
		sender.sentBytes = 0
		scheduler.Run(now, openWindow)
		if now = now.Add(drawStall()); recordsSendTime {
			scheduler.RecordSendTime(now)
		}
		policer.Refill(now, 0)
		policer.Tokens -= sender.sentBytes
		burstBytes = max(burstBytes, -policer.Tokens)
	}
	return burstBytes
}

func TestAStalledLoopStaysWithinThePacersDepth(t *testing.T) {
	for _, depthBytes := range []int{12_000, 59_500} {
		limit := float64(depthBytes + datagramSize)
		actual, uncorrected := measureBurst(depthBytes, true), measureBurst(depthBytes, false)
		if t.Logf("depth %d: bursts of %.0f bytes, and of %.0f without RecordSendTime", depthBytes, actual, uncorrected); actual > limit || uncorrected <= limit {
			t.Errorf("expected only the first to be at most %.0f", limit)
		}
	}
}

func TestPacingDeadlinesKeepTheCapacityOfAShallowPacer(t *testing.T) {
	const batchInterval = 4 * time.Millisecond
	var scheduler Scheduler
	scheduler.SetCapacity(capacityMbps*1e6, 12_000)
	sender := &testSender{backlogBytes: math.Inf(1)}
	sender.flow.Sender = sender
	scheduler.Configure(&sender.flow, Primary, capacityMbps*1e6)
	scheduler.Activate(0, &sender.flow)
	for now := monotime.Time(batchInterval); now < monotime.Time(time.Second); now = min(now.Add(batchInterval), scheduler.GetPacingDeadline()) {
		scheduler.Run(now, openWindow)
	}
	if actual := sender.sentBytes * 8 / 1e6; actual < 0.99*capacityMbps {
		t.Errorf("the flow got %.1f of %d Mbit/s", actual, capacityMbps)
	}
}
