package instrument

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const ms = monotime.Time(time.Millisecond)

func TestEventLogHasEachStallOnce(t *testing.T) {
	log := newEventLog("r1", probe.Clock{})
	first, second := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	log.recordLateness(0, 4*ms)
	log.recordLateness(10*ms, 30*ms)
	for sentAt := 100 * ms; sentAt <= 200*ms; sentAt += ms {
		log.recordTransit(first, sentAt, 200*ms)
		log.recordTransit(second, sentAt+ms, 201*ms)
	}
	log.recordTransit(first, 190*ms, 300*ms)
	newStall := func(fromHost string, start, end monotime.Time) history.Stall {
		return history.Stall{Node: "r1", FromHost: fromHost, Interval: history.Interval{Start: start.Sub(0), End: end.Sub(0)}}
	}
	expected := []history.Stall{
		newStall("", 10*ms, 30*ms), newStall("192.0.2.1", 100*ms, 200*ms),
		newStall("192.0.2.2", 101*ms, 201*ms), newStall("192.0.2.1", 190*ms, 300*ms),
	}
	if actual := log.takeObservations().Stalls; !slices.Equal(actual, expected) {
		t.Errorf("stalls are %+v, expected %+v", actual, expected)
	}
}

func TestDetoursAroundOneLinkAtOneTimeAreOneEvent(t *testing.T) {
	log := newEventLog("r1", probe.Clock{})
	for stream := range uint32(100) {
		log.recordEvent(forwarding.Event{Time: ms, Kind: forwarding.DetourStarted, Peer: []string{"r2", "r3"}[stream%2], Stream: stream})
	}
	if events := log.takeObservations().LinkEvents; len(events) != 2 || events[1].Peer != "r3" || events[1].State != history.LinkBypassed {
		t.Errorf("events are %+v, expected one bypass of each link", events)
	}
}
