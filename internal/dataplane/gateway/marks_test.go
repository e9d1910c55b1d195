package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// setManagerClock gives s the managers' time, with an error. At p.now that time is handoverTime.
func (p *pair) setManagerClock(s *site, clockError time.Duration) {
	s.gateway.Apply(p.now, &nodeapi.Update{ManagerClockOrigin: handoverTime.Add(clockError - time.Duration(p.now))})
}

func TestResumedReceiverGetsExactlyTheLaterMessages(t *testing.T) {
	hold := func(p *pair) { p.receiver.gateway.SetHeld(p.now, true) }
	for name, test := range map[string]struct {
		missesSuspension bool
		startFault       func(*pair)
	}{
		"held":                      {false, hold},
		"held for the whole time":   {true, hold},
		"cut off":                   {false, func(p *pair) { hold(p); p.isCut = true }},
		"behind a burst":            {false, func(p *pair) { p.queueInput(700, 1316) }},
		"restarted with its buffer": {true, (*pair).restartReceiver},
	} {
		for _, clockError := range []time.Duration{0, nodeapi.MaxClockError, -nodeapi.MaxClockError} {
			t.Run(name+", clock error "+clockError.String(), func(t *testing.T) {
				const faultTime = 600 * time.Millisecond
				p := newPair(t, 500*time.Millisecond)
				p.receiver.entry.Output.IsSuspended = !test.missesSuspension
				p.applyTable(p.receiver, p.receiver.entry)
				p.send(rateBps/2, 100*time.Millisecond, 1316)
				if p.advance(time.Second); test.missesSuspension {
					p.endpoints[timedURL].messages = nil // They precede the suspension.
				}
				test.startFault(p)
				p.send(rateBps/2, faultTime, 1316)

				start := nodeapi.Mark(handoverTime.UnixNano())
				p.setManagerClock(p.source, clockError)
				p.setManagerClock(p.receiver, -clockError)
				p.sent, p.source.entry.LatestStart = nil, start
				p.applyTable(p.source, p.source.entry)
				p.send(rateBps/2, 200*time.Millisecond, 1316, 9000)

				p.isCut, p.receiver.entry.Output.IsSuspended, p.receiver.entry.Output.Start = false, false, start
				p.applyTable(p.receiver, p.receiver.entry)
				p.receiver.gateway.SetHeld(p.now, false)
				observed := p.receiver.gateway.streams[0]
				sink := &markSink{Sink: observed.receiver}
				observed.Forwarder.SetSink(sink)
				p.send(rateBps/20, 12*time.Second, 1316) // The source stops marking meanwhile.
				p.advance(2 * time.Second)
				p.expectAllDelivered(timedURL)
				if mark := sink.unpacker.GetMark(); mark != 0 {
					t.Errorf("the last packet has the mark %d, expected none", mark)
				}
			})
		}
	}
}

// restartReceiver leaves the new process held and cut off, with the checkpoint of the old one.
func (p *pair) restartReceiver() {
	var checkpoint pipeline.Checkpoint
	p.receiver.gateway.env.Options.SaveCheckpoint = func(saved pipeline.Checkpoint) { checkpoint = saved }
	p.receiver.gateway.Close()
	p.startSite(p.receiver)
	p.applyTable(p.receiver)
	p.isCut, p.receiver.gateway.env.Options.Checkpoint = true, checkpoint
	p.now = p.now.Add(200 * time.Millisecond)
	p.receiver.gateway.SetHeld(p.now, true)
	p.applyTable(p.receiver, p.receiver.entry)
}

func TestAddedOutputGetsNoEarlierMessage(t *testing.T) {
	const addedURL = "udp://127.0.0.1:6001"
	p, start := newPair(t, 500*time.Millisecond), nodeapi.Mark(handoverTime.UnixNano())
	p.send(rateBps, time.Second, 1316)
	earlierCount := len(p.sent)
	p.setManagerClock(p.source, 0)
	p.setManagerClock(p.receiver, 0)
	p.changeStream(func(entry *nodeapi.Stream) {
		entry.LatestStart = start
		editOutput(entry, func(output *nodeapi.Output) {
			output.URLs, output.Intervals = []string{timedURL, addedURL}, map[string]nodeapi.OutputInterval{addedURL: {Start: start}}
		})
	})
	var before, after nodeapi.Measurements
	p.receiver.gateway.Measure(p.now, &before)
	p.send(rateBps, time.Second, 1316)
	if p.receiver.gateway.Measure(p.now, &after); len(before.BufferingStreams) != 1 || len(after.BufferingStreams) != 0 {
		t.Errorf("BufferingStreams is %v before the output's first message and %v after it, expected [1] and []", before.BufferingStreams, after.BufferingStreams)
	}
	p.advance(time.Second)
	p.expectAllDelivered(timedURL)
	p.sent = p.sent[earlierCount:]
	p.expectAllDelivered(addedURL)
}

func TestHeldSourceAssignsMessagesToBookingsByArrival(t *testing.T) {
	const laterURL, gap = "udp://127.0.0.1:6001", 200 * time.Millisecond
	p := newPair(t, 1500*time.Millisecond)
	applyBookings := func(s *site, hasChanged bool) {
		earlier, later := s.entry, s.entry
		earlier.EndAt, earlier.IsDeleted, earlier.IsBookedEnd = handoverTime.Add(tick/2), hasChanged, hasChanged
		later.Number, later.ID, later.StartAt, later.IsScheduled = 2, "later", earlier.EndAt.Add(gap), !hasChanged
		editOutput(&later, func(output *nodeapi.Output) { output.URLs = []string{laterURL} })
		p.applyTable(s, earlier, later)
	}
	applyBookings(p.source, false)
	applyBookings(p.receiver, false)
	p.send(rateBps, 500*time.Millisecond, 1316)
	p.source.gateway.SetHeld(p.now, true)
	p.send(rateBps, 300*time.Millisecond, 1316)
	p.setManagerClock(p.source, 0)
	earlierMessages := p.sent
	p.send(rateBps, gap, 1316)
	p.sent = nil
	p.send(rateBps, 300*time.Millisecond, 1316)
	applyBookings(p.source, true)
	applyBookings(p.receiver, true)
	p.source.gateway.SetHeld(p.now, false)
	p.send(rateBps, 300*time.Millisecond, 1316)
	p.advance(3 * time.Second)
	p.expectAllDelivered(laterURL)
	p.sent = earlierMessages
	p.expectAllDelivered(timedURL)
}

func TestReceiverRemovedAfterTheBookedEndStopsAtOnce(t *testing.T) {
	p := newPair(t, time.Second)
	p.send(rateBps, 200*time.Millisecond, 1316)
	p.changeStream(func(entry *nodeapi.Stream) {
		entry.EndAt, entry.IsDeleted, entry.IsBookedEnd = handoverTime, true, true
	})
	p.advance(100 * time.Millisecond)
	p.applyTable(p.receiver)
	p.advance(2 * time.Second)
	p.sent = nil
	p.expectAllDelivered(timedURL)
}

func TestAddedReceiverOmitsABacklogThatIsOlderThanAnyMark(t *testing.T) {
	p, start := newPair(t, 0), nodeapi.Mark(handoverTime.UnixNano())
	p.source.gateway.SetHeld(p.now, true)
	p.send(rateBps/20, time.Second, 1316)
	p.advance(2 * nodeapi.MaxClockError)
	p.setManagerClock(p.source, 0)
	p.setManagerClock(p.receiver, 0)
	p.sent, p.source.entry.LatestStart, p.receiver.entry.Output.Start = nil, start, start
	p.applyTable(p.receiver, p.receiver.entry)
	p.advance(10 * time.Second)
	p.applyTable(p.source, p.source.entry)
	p.source.gateway.SetHeld(p.now, false)
	p.send(rateBps/20, 2*time.Second, 1316)
	p.advance(time.Second)
	if p.expectAllDelivered(timedURL); !slices.Contains(p.endpoints[directURL].events, driver.EventInputLoss) {
		t.Errorf("the events are %v, expected an input loss", p.endpoints[directURL].events)
	}
}

// markSink unpacks a copy of each packet for its mark.
type markSink struct {
	forwarding.Sink
	unpacker framing.Unpacker
}

func (s *markSink) Deliver(now monotime.Time, payload []byte) {
	_ = s.unpacker.Unpack(now, payload, s) // the receiver reports an error as a loss
	s.Sink.Deliver(now, payload)
}

func (*markSink) HandleMessage(monotime.Time, framing.Timestamp, []byte) {}
func (*markSink) HandleSignal(monotime.Time, framing.Signal)             {}
