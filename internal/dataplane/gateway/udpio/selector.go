package udpio

import (
	"net/netip"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/messagequeue"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

type origin struct {
	sender  netip.AddrPort
	arrival monotime.Time
}

// senderSelector lets one sender at a time into a stream.
//
// The first datagram of a restarted encoder looks like that of a second sender. Only
// the current sender's next datagram, or its absence, tells them apart. So the
// datagrams of other senders are held until then, and a restart loses none.
type senderSelector struct {
	// latest is the origin of the latest datagram that entered the stream.
	latest   origin
	activity driver.SenderActivity

	held          messagequeue.Queue[origin]
	heldCounts    map[netip.AddrPort]int
	maxHeldSize   int
	rejectedCount uint64
}

func (s *senderSelector) receive(from origin, datagram []byte, ingress driver.Ingress) {
	if from.sender != s.latest.sender {
		s.hold(from, datagram)
		s.switchIfSilent(from.arrival, ingress)
		return
	}
	for s.held.Len() > 0 {
		s.popHeld()
		s.rejectedCount++
	}
	s.accept(from, datagram, ingress)
}

// switchIfSilent gives the stream to the first waiting sender if the current one
// has timed out by now. It returns when to check again.
func (s *senderSelector) switchIfSilent(now monotime.Time, ingress driver.Ingress) monotime.Time {
	for s.held.Len() > 0 {
		if timeoutAt := s.activity.GetDeadline(); timeoutAt > now {
			return timeoutAt
		}
		successor, _ := s.held.Peek()
		s.activity = driver.SenderActivity{}
		for s.heldCounts[successor.sender] > 0 {
			if from, datagram := s.popHeld(); from.sender == successor.sender {
				s.accept(from, datagram, ingress)
			} else {
				s.rejectedCount++
			}
		}
	}
	return monotime.Never
}

func (s *senderSelector) accept(from origin, datagram []byte, ingress driver.Ingress) {
	s.latest = from
	s.activity.Record(from.arrival)
	ingress.Offer(from.arrival, datagram)
}

func (s *senderSelector) hold(from origin, datagram []byte) {
	if s.held.Size() >= s.maxHeldSize {
		s.rejectedCount++
		return
	}
	if s.heldCounts == nil {
		s.heldCounts = map[netip.AddrPort]int{}
	}
	s.heldCounts[from.sender]++
	s.held.Push(from, datagram)
}

func (s *senderSelector) popHeld() (origin, []byte) {
	from, datagram := s.held.Pop()
	if s.heldCounts[from.sender]--; s.heldCounts[from.sender] == 0 {
		delete(s.heldCounts, from.sender)
	}
	return from, datagram
}
