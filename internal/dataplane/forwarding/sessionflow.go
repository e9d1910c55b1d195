package forwarding

import (
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// sessionFlow passes the session's handshake messages and probes through the pacer. Their timers limit their rate.
type sessionFlow struct {
	scheduler.Flow
	peer *peer
}

// activateIfDue precedes each run of the scheduler.
func (f *sessionFlow) activateIfDue(now monotime.Time) {
	if f.peer.session.HasPacedDatagram(now) {
		f.peer.scheduler.Activate(now, &f.Flow)
	}
}

func (f *sessionFlow) configure(p *peer) {
	f.peer = p
	f.Sender = f
	p.scheduler.Configure(&f.Flow, scheduler.Control, p.entry.CapacityBps)
}

// SendNext implements scheduler.Sender.
func (f *sessionFlow) SendNext(now monotime.Time) (size int, hasBacklog bool) {
	size = f.peer.session.SendPaced(now)
	return size, f.peer.session.HasPacedDatagram(now)
}

// Prefetch implements scheduler.Sender.
func (*sessionFlow) Prefetch(int) {}
