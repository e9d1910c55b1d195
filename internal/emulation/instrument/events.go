package instrument

import (
	"net/netip"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// maxEventCount bounds each list of a node whose launcher never measures it.
const maxEventCount = 10_000

var linkStatesByEvent = map[forwarding.EventKind]history.LinkState{
	forwarding.LinkUp:        history.LinkUp,
	forwarding.LinkSuspected: history.LinkSuspected,
	forwarding.LinkDown:      history.LinkDown,
	forwarding.DetourStarted: history.LinkBypassed,
}

// eventLog collects the link events and the stalls of one node. It is safe for concurrent use.
type eventLog struct {
	nodeID string
	clock  probe.Clock

	mutex        sync.Mutex
	observations history.Observations
	// bypassTimes holds the time of the latest history.LinkBypassed by link key. All detours of one time share that event.
	bypassTimes map[string]time.Duration
}

func newEventLog(nodeID string, clock probe.Clock) *eventLog {
	return &eventLog{nodeID: nodeID, clock: clock, bypassTimes: map[string]time.Duration{}}
}

// recordEvent is node.Options.OnEvent.
func (l *eventLog) recordEvent(event forwarding.Event) {
	state, isLinkEvent := linkStatesByEvent[event.Kind]
	if !isLinkEvent || event.Reason == string(link.ReasonPeerDown) {
		return
	}
	peer := nodeapi.FormatLinkKey(event.Peer, event.LinkID)
	at := l.clock.ConvertTime(event.Time)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if state == history.LinkBypassed {
		if l.bypassTimes[peer] == at {
			return
		}
		l.bypassTimes[peer] = at
	}
	if len(l.observations.LinkEvents) < maxEventCount {
		recorded := history.LinkEvent{At: at, Node: l.nodeID, Peer: peer, State: state, Reason: event.Reason}
		l.observations.LinkEvents = append(l.observations.LinkEvents, recorded)
	}
}

// recordLateness is node.Options.OnLateness.
func (l *eventLog) recordLateness(deadline, now monotime.Time) {
	if now.Sub(deadline) >= history.MinStall {
		l.recordStall("", deadline, now)
	}
}

// recordTransit is a bundle.TransitFunc.
func (l *eventLog) recordTransit(host netip.Addr, sentAt, arrivedAt monotime.Time) {
	if arrivedAt.Sub(sentAt) >= history.MinStall {
		l.recordStall(host.String(), sentAt, arrivedAt)
	}
}

func (l *eventLog) recordStall(fromHost string, start, end monotime.Time) {
	interval := history.Interval{Start: l.clock.ConvertTime(start), End: l.clock.ConvertTime(end)}
	stall := history.Stall{Node: l.nodeID, FromHost: fromHost, Interval: interval}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stalls := l.observations.Stalls
	// The bundles that waited for the same reason arrive together. The oldest stands for those that arrive within MinStall of it.
	for index := len(stalls) - 1; fromHost != "" && index >= 0 && stall.End-stalls[index].End < history.MinStall; index-- {
		if stalls[index].FromHost == fromHost && stalls[index].Start <= stall.Start {
			return
		}
	}
	if len(stalls) < maxEventCount {
		l.observations.Stalls = append(l.observations.Stalls, stall)
	}
}

// takeObservations returns what was recorded since the previous call.
func (l *eventLog) takeObservations() history.Observations {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	observations := l.observations
	l.observations = history.Observations{}
	return observations
}
