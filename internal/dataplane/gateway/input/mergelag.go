package input

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/rtp"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// inputLag backdates the packets of a backup source whose input lags behind the stream that it takes over. The
// receivers' latency then hides the skew, which their playout would otherwise reproduce as a pause.
type inputLag struct {
	// claimed is the latest packet that the partner has claimed, and claimedIngest its time in the stream, on this gateway's clock.
	claimed       rtp.ID
	claimedIngest monotime.Time
	// remaining is the lag as of lastArrival.
	remaining   time.Duration
	lastArrival monotime.Time
}

// observePacket measures the lag if origin is this gateway's copy of the claimed packet.
func (l *inputLag) observePacket(origin rtp.Origin) {
	if origin.Kind != rtp.KindMedia || origin.ID != l.claimed {
		return
	}
	if l.remaining, l.lastArrival = origin.Arrival.Sub(l.claimedIngest), origin.Arrival; l.remaining > highestMaxSkew+plan.MaxLateness {
		l.remaining = 0 // the encoder has restarted
	}
}

// backdateArrival returns the time in the stream of the next packet that this gateway publishes.
func (l *inputLag) backdateArrival(arrival monotime.Time) monotime.Time {
	l.remaining = max(l.remaining-max(arrival.Sub(l.lastArrival), 0)/rtp.LagSlewDivisor, 0)
	l.claimed, l.lastArrival = rtp.ID{}, arrival
	return arrival.Add(-l.remaining)
}
