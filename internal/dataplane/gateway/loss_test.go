package gateway

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/recording"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

func TestLowerRateDeliversWhatWasAccepted(t *testing.T) {
	for name, send := range map[string]func(*pair){
		"in the playout buffer": func(p *pair) { p.send(80e6, 1200*time.Millisecond, 1316) },
		"in the socket buffer":  func(p *pair) { p.queueInput(500, 1316) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t, 1300*time.Millisecond)
			p.setRate(80e6)
			send(p)
			p.setRate(2e6)
			p.send(1e6, time.Second, 1316)
			p.advance(2 * time.Second)
			p.expectAllDelivered(timedURL, directURL)
		})
	}
}

func TestEachDropIsACountedDiscontinuity(t *testing.T) {
	countOutputDrops := func(p *pair) uint64 { return p.receiverStatus.Outputs[0].DropCount }
	for name, test := range map[string]struct {
		latency    time.Duration
		causeDrops func(*pair)
		countDrops func(*pair) uint64
	}{
		"policer": {0, func(p *pair) { p.queueInput(1000, 1316) }, func(p *pair) uint64 { return p.inputStatus.PolicerDropCount }},
		"full playout buffer": {6 * time.Second, func(p *pair) {
			p.applyTable(p.receiver)
			p.receiver.entry.RateBps = 1000 // the receiver has missed a higher rate
			p.applyTable(p.receiver, p.receiver.entry)
			p.advance(time.Second)
			p.send(rateBps, 5*time.Second, 1316)
		}, countOutputDrops},
		"output that cannot open": {0, func(p *pair) {
			p.receiver.entry.Output.URLs = nil
			p.applyTable(p.receiver, p.receiver.entry)
			p.endpoints[timedURL], p.receiver.entry.Output.URLs = &memoryEndpoint{}, []string{timedURL}
			p.applyTable(p.receiver, p.receiver.entry)
			p.send(rateBps, 2*time.Second, 1316)
		}, countOutputDrops},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t, test.latency)
			test.causeDrops(p)
			p.advance(test.latency + 3*time.Second)
			missingCount := uint64(len(p.sent) - len(p.endpoints[timedURL].messages))
			if dropCount := test.countDrops(p); missingCount == 0 || dropCount != missingCount || p.receiverStatus.DiscontinuityCount != 1 {
				t.Errorf("%d messages are missing; got %d drops and %d discontinuities, expected one",
					missingCount, dropCount, p.receiverStatus.DiscontinuityCount)
			}
		})
	}
}

func TestDropsOfAFullPlayoutBufferAreLossInTheHistory(t *testing.T) {
	p := newPair(t, 6*time.Second)
	history := recording.NewLog(p.now, 1)
	p.applyTable(p.receiver)
	p.receiver.gateway.env.Options.History = history
	p.receiver.entry.RateBps = 1000 // the receiver has missed a higher rate
	p.applyTable(p.receiver, p.receiver.entry)
	p.advance(time.Second)
	p.send(rateBps, 5*time.Second, 1316)
	p.advance(9 * time.Second)
	p.receiver.gateway.SampleStreams(p.now)
	var lostCount uint64
	for _, record := range history.TakeRecords(p.now, time.Now()) {
		if record.Cause == api.CauseOutputFailed {
			lostCount += record.LostCount
		}
	}
	if missingCount := uint64(len(p.sent) - len(p.endpoints[timedURL].messages)); missingCount == 0 || lostCount != missingCount {
		t.Errorf("%d messages are missing, and the history has %d as lost", missingCount, lostCount)
	}
}

func TestTinyMessagesTakeABoundedShareOfEachStep(t *testing.T) {
	const outputCount, maxWriteCount = 16, 1024
	p, urls := newPair(t, time.Second), []string{}
	for index := range outputCount {
		urls = append(urls, fmt.Sprintf("udp://127.0.0.1:%d", 7000+index))
	}
	p.receiver.entry.Output.URLs = urls
	p.applyTable(p.receiver, p.receiver.entry)
	p.queueInput(5000, 1)
	p.advance(100 * time.Millisecond)
	p.now = p.now.Add(time.Second) // the event loop is late, so many messages are due at once
	p.advance(time.Second)
	p.expectAllDelivered(urls...)
	writeCounts := map[monotime.Time]int{}
	for _, writtenAt := range p.endpoints[urls[0]].times {
		writeCounts[writtenAt] += outputCount
	}
	if writeCount := slices.Max(slices.Collect(maps.Values(writeCounts))); writeCount > maxWriteCount {
		t.Errorf("one step had %d writes, expected at most %d", writeCount, maxWriteCount)
	}
}

// The burst waits behind the reserved rate, and the backlog then shrinks for about ten seconds.
func TestPlayoutClockIgnoresABacklogAtTheSource(t *testing.T) {
	const latency = 1050 * time.Millisecond // the burst part and the slack of the automatic latency
	for _, size := range []int{188, 1316, 1472} {
		p := newPair(t, latency)
		p.queueInput(rateBps/8/size-10, size)
		p.send(rateBps, 12*time.Second, size)
		lastSentAt := p.now
		p.advance(2 * time.Second)
		p.expectAllDelivered(timedURL)
		lastLatency := slices.Max(p.endpoints[timedURL].times).Sub(lastSentAt)
		if (lastLatency-latency).Abs() > 5*tick || p.receiverStatus.LateCount > 0 {
			t.Errorf("size %d: the last latency is %v and LateCount is %d, expected %v and 0", size, lastLatency, p.receiverStatus.LateCount, latency)
		}
	}
}

func TestAbsenceOfOutputsIncludesTheMessagesBeforeTheFirstSample(t *testing.T) {
	p := newPair(t, time.Second)
	history := recording.NewLog(p.now, 1)
	p.applyTable(p.receiver)
	p.receiver.gateway.env.Options.History = history
	p.receiver.entry.Output.URLs = nil
	p.applyTable(p.receiver, p.receiver.entry)
	p.send(rateBps, 80*time.Millisecond, 1316)
	p.receiver.gateway.SampleStreams(p.now)
	var span, absence nodeapi.HistoryRecord
	for _, record := range history.TakeRecords(p.now, time.Now()) {
		if record.Kind == nodeapi.RecordReceiverSpan {
			span = record
		} else if record.Cause == api.CauseNoOutput {
			absence = record
		}
	}
	if span.OnAirAt == 0 || absence.StartAt > span.OnAirAt || absence.EndAt != span.EndAt {
		t.Errorf("the incident %+v does not cover the time on air of the span %+v", absence, span)
	}
}
