package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/recording"
)

// restartReceiverOnAir keeps the receiver down for downTime while the source sends, and gives its next process the checkpoint and streams.
func (p *pair) restartReceiverOnAir(downTime time.Duration, streams ...nodeapi.Stream) {
	var checkpoint pipeline.Checkpoint
	p.receiver.gateway.env.Options.SaveCheckpoint = func(saved pipeline.Checkpoint) { checkpoint = saved }
	p.receiver.gateway.Close()
	previous := p.endpoints[timedURL]
	p.isCut = true
	p.send(rateBps/4, downTime, 1316)
	p.startSite(p.receiver)
	p.applyTable(p.receiver)
	p.isCut, p.receiver.gateway.env.Options.Checkpoint = false, checkpoint
	p.applyTable(p.receiver, streams...)
	if next := p.endpoints[timedURL]; next != previous {
		next.messages = slices.Concat(previous.messages, next.messages)
	}
}

func TestOrderlyRestartKeepsTheStartOfABooking(t *testing.T) {
	for name, onAirTime := range map[string]time.Duration{
		"starts during the restart":              0,
		"waits behind its predecessor's playout": 700 * time.Millisecond,
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t, 1500*time.Millisecond)
			listBookings := func(s *site, hasChanged bool) []nodeapi.Stream {
				earlier, later := s.entry, s.entry
				earlier.EndAt, earlier.IsDeleted, earlier.IsBookedEnd = handoverTime, hasChanged, hasChanged
				later.Number, later.ID, later.StartAt, later.IsScheduled = 2, "later", handoverTime, !hasChanged
				editOutput(&later, func(output *nodeapi.Output) { output.Latency = 200 * time.Millisecond })
				return []nodeapi.Stream{earlier, later}
			}
			p.applyTable(p.source, listBookings(p.source, false)...)
			p.applyTable(p.receiver, listBookings(p.receiver, false)...)
			p.send(rateBps/4, 2*time.Second, 1316)
			p.advance(tick)
			p.applyTable(p.source, listBookings(p.source, true)...)
			p.applyTable(p.receiver, listBookings(p.receiver, true)...)
			p.send(rateBps/4, onAirTime, 1316)
			p.restartReceiverOnAir(700*time.Millisecond, listBookings(p.receiver, true)...)
			p.send(rateBps/4, 2*time.Second, 1316)
			p.advance(4 * time.Second)
			p.expectAllDelivered(timedURL)
		})
	}
}

// The managers release an ended stream at once if its only gateway is down, so the next process gets a table without it.
func TestOrderlyRestartKeepsTheEndOfAReleasedStream(t *testing.T) {
	const latency = time.Second
	for _, firstTable := range []string{"current", "held", "held with the stream"} {
		t.Run(firstTable, func(t *testing.T) {
			p := newPair(t, latency)
			p.send(rateBps/4, 2*latency, 1316)
			p.changeStream(func(entry *nodeapi.Stream) { entry.IsDeleted = true })
			var checkpoint pipeline.Checkpoint
			p.receiver.gateway.env.Options.SaveCheckpoint = func(saved pipeline.Checkpoint) { checkpoint = saved }
			p.receiver.gateway.Close()
			previous := p.endpoints[timedURL]
			p.startSite(p.receiver)
			p.applyTable(p.receiver)
			p.receiver.gateway.env.Options.Checkpoint = checkpoint
			p.receiver.gateway.SetHeld(p.now, firstTable != "current")
			if firstTable == "held with the stream" {
				p.applyTable(p.receiver, p.receiver.entry)
			}
			p.applyTable(p.receiver)
			p.receiver.gateway.SetHeld(p.now, false)
			p.advance(latency + 100*time.Millisecond)
			next := p.endpoints[timedURL]
			next.messages = slices.Concat(previous.messages, next.messages)
			p.expectAllDelivered(timedURL)
			if draining := p.receiver.gateway.ListDrainingStreams(); !next.isClosed || len(draining) > 0 {
				t.Errorf("isClosed is %t and the streams %v are draining after the last message", next.isClosed, draining)
			}
		})
	}
}

func TestBookingThatStartsDuringAnOrderlyRestartIsRecordedAsResumed(t *testing.T) {
	p := newPair(t, 200*time.Millisecond)
	for _, isScheduled := range []bool{true, false} {
		p.advance(time.Second)
		p.changeStream(func(entry *nodeapi.Stream) {
			entry.Number, entry.ID, entry.StartAt, entry.IsScheduled = 2, "booking", handoverTime, isScheduled
		})
	}
	p.restartReceiverOnAir(700 * time.Millisecond)
	history := recording.NewLog(p.now, 1)
	p.receiver.gateway.env.Options.History = history
	p.applyTable(p.receiver, p.receiver.entry)
	p.send(rateBps/4, 2*time.Second, 1316)
	p.advance(4 * time.Second)
	p.expectAllDelivered(timedURL)
	records := history.TakeRecords(p.now, time.Now())
	index := slices.IndexFunc(records, func(record nodeapi.HistoryRecord) bool { return record.Kind == nodeapi.RecordReceiverSpan })
	if index < 0 {
		t.Fatalf("the records are %+v, expected a receiver span", records)
	}
	if !records[index].IsResumed {
		t.Error("the span lacks IsResumed, so a report estimates a lost_count although every message was delivered")
	}
}
