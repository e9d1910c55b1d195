package simulation

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

// activationTime is how long after its acknowledgement a change must carry its
// stream, whether or not a manager is left to confirm that.
const activationTime = time.Second

// Request is Submit followed by the leader's wait for the nodes. If it returns nil, the request
// is acknowledged, and the checks from then on require its effect without any manager (I10).
func (n *Network) Request(request admission.Request) error {
	err := n.Submit(request)
	if err != nil {
		return err
	}
	installation := admission.NewInstallation(n.readWallClock(), n.state.Clone(), request)
	for isDone := false; !isDone; {
		n.Run(Period)
		isDone, err = installation.Check(n.readWallClock(), n.state.Clone(), &n.manager.monitor)
	}
	if err != nil {
		return err
	}
	switch request := request.(type) {
	case admission.CreateStream:
		n.getStream(request.ID).acknowledgeChange()
	case admission.UpdateStream:
		n.getStream(request.ID).acknowledgeChange()
	}
	return nil
}

// acknowledgeChange does what a client may do once it has its answer: it uses the
// new input and the new rate at once, and relies on the removal of outputs.
func (s *stream) acknowledgeChange() {
	s.acknowledgedBps, s.activateAt = s.committed.Newest().RateBps, s.network.now.Add(activationTime)
	s.isSending = s.sentCount > 0 || s.isSending
	for _, receiver := range s.receivers {
		if !receiver.isListed {
			receiver.removedAt = min(receiver.removedAt, s.network.now)
		}
	}
}
