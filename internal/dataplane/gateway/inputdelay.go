package gateway

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// inputDelay tracks how long the messages of one input wait to be read.
type inputDelay struct {
	// latest is zero unless the latest Poll left messages unread. lowest is its minimum since measureInputDelay.
	latest, lowest time.Duration
}

func (d *inputDelay) record(delay time.Duration) { d.latest, d.lowest = delay, min(d.lowest, delay) }

// measureInputDelay tells the engine whether the gateway keeps up with its inputs. It takes the median
// over the compliant senders, because one that floods its own input must not cause others to be shed (I8).
func (g *Gateway) measureInputDelay(now monotime.Time) time.Duration {
	g.inputDelays = g.inputDelays[:0]
	for _, source := range g.sources {
		isCompliant := source.dropCount == 0 || now.Sub(source.droppedAt) >= dropWarningTime
		if isCompliant && (source.delay.latest > 0 || now.Sub(source.offered.lastMessageAt) < time.Second) {
			g.inputDelays = append(g.inputDelays, source.delay.lowest)
		}
		source.delay.lowest = source.delay.latest
	}
	if len(g.inputDelays) < 2 {
		return 0
	}
	slices.Sort(g.inputDelays)
	return g.inputDelays[(len(g.inputDelays)-1)/2]
}
