package playout

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	startTime = monotime.Time(time.Hour)
	pathDelay = 30 * time.Millisecond
	latency   = 400 * time.Millisecond
	// interval is the spacing of 1,316-byte messages at 8 Mbit/s.
	interval = 1316 * time.Microsecond
)

// scenario sends evenly spaced messages through a Buffer in virtual time. Its
// functions take a message's ingest time on the receiver's clock, counted from the start.
type scenario struct {
	latency, interval, duration time.Duration
	// getExtraDelay adds to pathDelay. Later messages wait behind a delayed one.
	getExtraDelay func(time.Duration) time.Duration
	// getClockError is the source clock's error. That clock wraps one second after the start.
	getClockError func(time.Duration) time.Duration
}

// run returns each message's time from ingest to release.
func (s scenario) run(buffer *Buffer) (latencies []time.Duration) {
	buffer.Configure(Config{Latency: s.latency, PathDelay: pathDelay, RateBps: 8e6, Burst: time.Second})
	now, message := startTime, make([]byte, 1316)
	releaseUntil := func(end monotime.Time) {
		for now < end {
			batch, dueAt := buffer.Release(now, nil)
			for range batch {
				latencies = append(latencies, now.Sub(startTime)-time.Duration(len(latencies))*s.interval)
			}
			now = min(dueAt, end)
		}
	}
	for ingest := time.Duration(0); ingest < s.duration; ingest += s.interval {
		arrival, sourceTime := startTime.Add(ingest+pathDelay), ingest+math.MaxUint32*time.Microsecond-time.Second
		if s.getExtraDelay != nil {
			arrival = arrival.Add(s.getExtraDelay(ingest))
		}
		if s.getClockError != nil {
			sourceTime += s.getClockError(ingest)
		}
		releaseUntil(arrival)
		buffer.Push(now, framing.NewTimestamp(monotime.Time(sourceTime)), Header{}, message)
	}
	releaseUntil(monotime.Never)
	return latencies
}

func newDelayBetween(start, end, delay time.Duration) func(time.Duration) time.Duration {
	return func(ingest time.Duration) time.Duration {
		if ingest >= start && ingest < end {
			return delay
		}
		return 0
	}
}

func computeMaxSpacingError(latencies []time.Duration) (maxError time.Duration) {
	for index := 1; index < len(latencies); index++ {
		maxError = max(maxError, (latencies[index] - latencies[index-1]).Abs())
	}
	return maxError
}

func TestOutputSpacingMatchesInputSpacing(t *testing.T) {
	for name, test := range map[string]struct {
		scenario
		tolerance time.Duration
	}{
		"filled hole": {scenario{latency, interval, 4 * time.Second, newDelayBetween(time.Second, time.Second+interval, 300*time.Millisecond), nil}, 0},
		"late start":  {scenario{latency, interval, 4 * time.Second, newDelayBetween(0, interval, 200*time.Millisecond), nil}, 0},
		"long detour": {
			scenario{latency, interval, time.Minute, newDelayBetween(time.Second, 40*time.Second, 80*time.Millisecond), nil}, 20 * time.Millisecond,
		},
		"fast source clock": {
			scenario{latency, 40 * time.Millisecond, 3 * time.Hour, nil, func(d time.Duration) time.Duration { return d / 10000 }}, time.Millisecond,
		},
		"slow source clock": {
			scenario{latency, 40 * time.Millisecond, 3 * time.Hour, nil, func(d time.Duration) time.Duration { return -d / 10000 }}, time.Millisecond,
		},
		"drift across hours of silence": {
			scenario{latency, 5 * time.Hour, 100 * time.Hour, nil, func(d time.Duration) time.Duration { return d / 10000 }}, 0,
		},
	} {
		var buffer Buffer
		latencies := test.run(&buffer)
		tolerance := test.tolerance + 10*time.Microsecond
		if lowest, highest := slices.Min(latencies), slices.Max(latencies); lowest < latency-tolerance || highest > latency+tolerance {
			t.Errorf("%s: latency is %v to %v, expected %v within %v", name, lowest, highest, latency, tolerance)
		}
		if spacingError := computeMaxSpacingError(latencies); spacingError > 50*time.Microsecond || buffer.Counters().LateCount+buffer.Counters().DropCount > 0 {
			t.Errorf("%s: spacing error is %v, counters are %+v", name, spacingError, buffer.Counters())
		}
	}
}

func TestBacklogIsReleasedAtCatchUpSpeed(t *testing.T) {
	const gap = 300 * time.Millisecond
	for _, configured := range []time.Duration{0, 100 * time.Millisecond} {
		var buffer Buffer
		latencies := scenario{configured, interval, 2 * time.Second, newDelayBetween(time.Second, time.Second+interval, gap), nil}.run(&buffer)
		for index := 1; index < len(latencies)-20; index++ {
			if elapsed := latencies[index+20] - latencies[index] + 20*interval; elapsed < 20*interval/catchUpSpeed-pacerCredit {
				t.Fatalf("latency %v: 20 messages from index %d left within %v", configured, index, elapsed)
			}
		}
		normal := max(configured, pathDelay)
		if first, worst, last := latencies[0], slices.Max(latencies), latencies[len(latencies)-1]; first != normal || last != normal || worst != pathDelay+gap {
			t.Errorf("latency %v: first, worst and last latencies are %v, %v and %v", configured, first, worst, last)
		}
		if lateCount := buffer.Counters().LateCount; (lateCount > 0) != (configured > 0) {
			t.Errorf("latency %v: LateCount is %d", configured, lateCount)
		}
	}
}

func TestLatencyRecoversFromABacklogAtTheStart(t *testing.T) {
	var buffer Buffer
	// The first 2 s of messages arrive 2 s late, and the next 2 s of them at once.
	latencies := scenario{latency, interval, 10 * time.Second, newDelayBetween(0, 2*time.Second, 2*time.Second), nil}.run(&buffer)
	if last := latencies[len(latencies)-1]; last > latency+backlogThreshold {
		t.Errorf("the last latency is %v, expected at most %v", last, latency+backlogThreshold)
	}
}

func TestStoredMessagesKeepTheirTimesAcrossSourceRestart(t *testing.T) {
	var buffer Buffer
	buffer.Configure(Config{Latency: latency, RateBps: 8e6})
	buffer.Push(startTime, 5_000_000, Header{}, []byte("old"))
	buffer.ResetClock()
	buffer.Push(startTime.Add(100*time.Millisecond), 900_000_000, Header{}, []byte("new"))
	for _, expected := range []monotime.Time{startTime.Add(latency), startTime.Add(100*time.Millisecond + latency)} {
		_, dueAt := buffer.Release(expected-1, nil)
		if batch, _ := buffer.Release(expected, nil); dueAt != expected || len(batch) != 1 {
			t.Errorf("got %v at %d, expected one message at %d", batch, dueAt, expected)
		}
	}
}

func TestBufferIsBounded(t *testing.T) {
	var buffer Buffer
	buffer.Configure(Config{Latency: latency, RateBps: 1e5})
	for range 100 {
		buffer.Push(startTime, 0, Header{}, make([]byte, 60000))
	}
	if size := buffer.queue.Size(); size > 5e6 || buffer.Counters().DropCount != uint64(100-buffer.queue.Len()) {
		t.Errorf("the buffer holds %d bytes, counters are %+v", size, buffer.Counters())
	}
}

func TestAnInitialBacklogLeavesNoExtraLatency(t *testing.T) {
	for _, backlog := range []time.Duration{40 * time.Millisecond, 800 * time.Millisecond} {
		getBacklog := func(ingest time.Duration) time.Duration { return max(0, backlog-ingest/20) }
		latencies := scenario{latency, interval, 20*backlog + time.Second, getBacklog, nil}.run(new(Buffer))
		if last := latencies[len(latencies)-1]; (last - latency).Abs() > 3*time.Millisecond {
			t.Errorf("1 s after a backlog of %v has drained, the latency is %v, expected %v", backlog, last, latency)
		}
	}
}

func TestASlowEventLoopReleasesAtTheStreamsRate(t *testing.T) {
	const iterationTime = 30 * time.Millisecond
	var buffer Buffer
	buffer.Configure(Config{RateBps: 8e6, Burst: time.Second})
	for now, ingestAt := startTime, startTime; now < startTime.Add(2*time.Second); now = now.Add(iterationTime) {
		for ; ingestAt <= now; ingestAt = ingestAt.Add(interval) {
			buffer.Push(now, framing.NewTimestamp(ingestAt), Header{}, make([]byte, 1316))
		}
		buffer.Release(now, nil)
	}
	if backlog := time.Duration(buffer.Len()) * interval; backlog > iterationTime {
		t.Errorf("the backlog is %v, expected at most %v", backlog, iterationTime)
	}
}
