package gateway

import "github.com/palomar-broadcast/treecast/internal/monotime"

// SetHeld tells the gateway whether its table may be out of date, as after a pause or
// while the node is cut off. The table may then name inputs and outputs that already
// belong to another stream, so no message crosses the gateway while it is held (I11):
//
//   - No input or output opens.
//   - The messages of open inputs wait. If an update changes the input, they are discarded.
//   - Packets from the network wait ahead of every output.
//
// Call SetHeld before each Apply and Step with the same now, and end the hold only
// after the Apply that makes the table current.
func (g *Gateway) SetHeld(now monotime.Time, isHeld bool) {
	wasHeld := g.env.IsHeld
	if g.env.IsHeld = isHeld; !isHeld {
		g.env.UnheldAt = now
	} else if !wasHeld && g.env.UnheldAt != 0 { // The table was current while the loop slept.
		g.env.UnheldAt = max(g.env.UnheldAt, now.Add(-g.env.Engine.GetPause(now)))
	}
	if wasHeld && !isHeld {
		g.env.HoldEndedAt = now
		g.receivers.Pool.Update(now, true)
		g.env.Partners.Update(now, g.env.Engine.GetLag()) // no Step may have run since the pause
		if g.restoreReleasedStreams(now) {
			g.receivers.Reconcile()
			g.collectDrainingStreams(now)
		}
		for _, s := range g.streams {
			s.inputs.Activate()
			if s.receiver != nil {
				s.receiver.ReleaseHeld(now)
			}
		}
	}
}
