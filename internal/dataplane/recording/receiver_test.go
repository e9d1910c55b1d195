package recording

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

const (
	messageInterval = 4 * time.Millisecond
	playoutLatency  = 500 * time.Millisecond
)

// testStream feeds a Receiver one message in each packet, at a constant rate.
type testStream struct {
	Receiver
	ingestedAt, now monotime.Time
	count           uint64
	isUnbuffered    bool
	takeoverCount   uint32
}

func newTestStream() *testStream {
	s := &testStream{ingestedAt: monotime.Time(time.Hour), now: monotime.Time(time.Hour)}
	s.Configure(s.now, NewLog(s.now, 1), &nodeapi.Stream{Output: &nodeapi.Output{}}, Restart{})
	return s
}

func (s *testStream) skip(count int) {
	s.count, s.ingestedAt = s.count+uint64(count), s.ingestedAt.Add(time.Duration(count)*messageInterval)
}

func (s *testStream) deliver(count int) {
	for range count {
		s.skip(1)
		message := Message{Position: streampos.New(1+s.takeoverCount, s.count), Ingest: uint32(s.ingestedAt / 1000), Number: uint16(s.count)}
		if s.now = max(s.now, s.ingestedAt); !s.isUnbuffered {
			message.PlayoutAt = s.ingestedAt.Add(playoutLatency)
		}
		s.RecordMessage(s.now, message)
	}
}

func (s *testStream) pauseEncoder(duration time.Duration) {
	s.ingestedAt = s.ingestedAt.Add(duration - messageInterval)
}
func (s *testStream) stallNetwork(duration time.Duration) {
	s.now = s.now.Add(duration + messageInterval)
}

func (s *testStream) describeIncidents() (incidents []string) {
	for _, record := range s.log.TakeRecords(s.now, time.Unix(0, 0)) {
		if record.Kind == nodeapi.RecordReceiverIncident {
			incidents = append(incidents, fmt.Sprintf("%s %v %d", record.Cause, time.Duration(record.EndAt-record.StartAt), record.LostCount))
		}
	}
	return incidents
}

func TestReceiverClassifiesEachInterruption(t *testing.T) {
	for name, test := range map[string]struct {
		apply    func(*testStream)
		expected string
	}{
		"short pause":                 {func(s *testStream) { s.pauseEncoder(250 * time.Millisecond) }, ""},
		"stall":                       {func(s *testStream) { s.pauseEncoder(400 * time.Millisecond) }, "input-lost 400ms 0"},
		"stall beyond the timestamps": {func(s *testStream) { s.pauseEncoder(3 * time.Hour) }, "input-lost 3h0m0s 0"},
		"hidden failover":             {func(s *testStream) { s.stallNetwork(450 * time.Millisecond) }, ""},
		"late":                        {func(s *testStream) { s.stallNetwork(2 * time.Second) }, "late 1.5s 0"},
		"late without a buffer":       {func(s *testStream) { s.isUnbuffered = true; s.stallNetwork(time.Second) }, "late 1s 0"},
		"one lost message":            {func(s *testStream) { s.skip(1) }, "network-loss 8ms 1"},
		"loss beyond the numbers":     {func(s *testStream) { s.skip(199_999) }, "network-loss 13m20s 199999"},
		"finished sender":             {func(s *testStream) { s.Finish(s.now); s.pauseEncoder(time.Minute) }, ""},
		"loss before a takeover": {
			func(s *testStream) {
				s.takeoverCount++
				s.RecordDiscontinuity(api.CauseNetworkLoss)
				s.skip(99)
			}, "network-loss 400ms 99",
		},
		"switch": {
			func(s *testStream) {
				s.RecordDiscontinuity(api.CauseSourceSwitch)
				s.pauseEncoder(120 * time.Millisecond)
			}, "source-switch 120ms 0",
		},
	} {
		s := newTestStream()
		s.deliver(1000)
		test.apply(s)
		s.deliver(1000)
		if actual := strings.Join(s.describeIncidents(), ", "); actual != test.expected {
			t.Errorf("%s: got %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestRegularBurstsAreNoIncidents(t *testing.T) {
	s := newTestStream()
	for range 100 {
		s.deliver(10)
		s.pauseEncoder(800 * time.Millisecond)
	}
	if incidents := s.describeIncidents(); len(incidents) > 0 {
		t.Errorf("got incidents %q", incidents)
	}
}

func TestFlappingStreamHasBoundedRecordsAndItsWholeLoss(t *testing.T) {
	s := newTestStream()
	for range 600 {
		s.deliver(249)
		s.skip(1)
	}
	s.deliver(1)
	if count := len(s.describeIncidents()); count > incidentBurst+10 || s.GetTotals().LostCount != 600 {
		t.Errorf("got %d incidents and totals %+v after 600 losses in 10 minutes", count, s.GetTotals())
	}
}

func BenchmarkRecordMessage(b *testing.B) {
	s := newTestStream()
	for b.Loop() {
		s.deliver(1)
	}
}

func TestBacklogDoesNotRaiseTheMessageRate(t *testing.T) {
	s := newTestStream()
	s.stallNetwork(3 * time.Second)
	s.deliver(1250)
	if rate, expected := s.computeMessageRate(), float32(time.Second/messageInterval); rate < 0.99*expected || rate > 1.01*expected {
		t.Errorf("the message rate is %v, expected %v", rate, expected)
	}
}

func TestAbsenceOfOutputsLastsThroughTheFinalPlayout(t *testing.T) {
	const sampleInterval = 25 * messageInterval
	for laterSampleCount, expected := range []string{"no-output 700ms 0", "no-output 100ms 0"} {
		s := newTestStream()
		s.deliver(250)
		s.RecordNoOutput(s.now.Add(-sampleInterval), s.now, "")
		s.deliver(25)
		for range laterSampleCount {
			s.Sample(s.now)
			s.deliver(25)
		}
		s.Drain(s.now)
		if actual := strings.Join(s.describeIncidents(), ", "); actual != expected {
			t.Errorf("after %d samples with an output, the incidents are %q, expected %q", laterSampleCount, actual, expected)
		}
	}
}

func TestAbsenceOfOutputsLastsUntilTheSpanStops(t *testing.T) {
	for name, stop := range map[string]func(*testStream){
		"removal": func(s *testStream) { s.Stop(s.now) },
		"end":     func(s *testStream) { s.Finish(s.now) },
		"suspension": func(s *testStream) {
			s.Configure(s.now, s.log, &nodeapi.Stream{Output: &nodeapi.Output{IsSuspended: true}}, Restart{})
		},
	} {
		s := newTestStream()
		s.isUnbuffered = true
		start := s.now
		s.deliver(25)
		s.RecordNoOutput(start, s.now, "")
		s.deliver(10)
		stop(s)
		if actual, expected := strings.Join(s.describeIncidents(), ", "), "no-output 140ms 0"; actual != expected {
			t.Errorf("after the %s, the incidents are %q, expected %q", name, actual, expected)
		}
	}
}
