package linkmeter

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
)

// period is the time between two responses, as the peer has measured it.
type period struct {
	first, last   wire.MeterResponse
	responseCount int
}

// extend ends the period at response. A restart of the peer, which resets its counters, starts it there too.
func (p *period) extend(response wire.MeterResponse) {
	if p.responseCount == 0 || response.ReceivedBytes < p.first.ReceivedBytes {
		p.first = response
	}
	p.last = response
	p.responseCount++
}

func (p *period) getDuration() time.Duration {
	return time.Duration(p.last.ArrivedAt - p.first.ArrivedAt)
}
func (p *period) countSent() int64     { return p.last.SentCount - p.first.SentCount }
func (p *period) countReceived() int64 { return p.last.ReceivedCount - p.first.ReceivedCount }

// countLost is negative if datagrams of an earlier period have arrived late.
func (p *period) countLost() int64 { return p.countSent() - p.countReceived() }

// computeBps returns the delivered rate. A stall of the peer can shorten the time between two
// arrivals, so the time between the two queries applies if that is longer.
func (p *period) computeBps(overheadBytes int) int64 {
	duration := max(p.getDuration(), time.Duration(p.last.SentAt-p.first.SentAt), 1)
	byteCount := p.last.ReceivedBytes - p.first.ReceivedBytes + p.countReceived()*int64(overheadBytes)
	return int64(float64(8*byteCount) / duration.Seconds())
}
