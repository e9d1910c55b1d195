package linkmeter

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// A link is congested if each of the last delaySampleCount queries has queued for maxQueueDelay beyond the link's jitter,
	delaySampleCount = 2
	maxQueueDelay    = 10 * time.Millisecond
	// if it has lost maxLossScore datagrams beyond lossToleranceFactor times its usual loss,
	maxLossScore        = 4
	lossToleranceFactor = 3
	// or if maxUnansweredCount queries have left since the last response.
	maxUnansweredCount = 4

	// baseRiseDivisor lets the lowest known delay rise faster than two clocks drift apart.
	baseRiseDivisor = 4000
)

// congestionDetector decides from the responses whether a link gets more than it delivers.
type congestionDetector struct {
	latest          wire.MeterResponse
	unansweredCount int
	// roundTrip is the shortest so far, and jitter the highest queue delay without added load.
	roundTrip, jitter time.Duration
	// baseOffset is the peer's minus the local timestamp on an empty link.
	baseOffset  time.Duration
	queueDelays [delaySampleCount]time.Duration
	// peakQueueDelay is the highest of any one query. A queue behind a single packet ends before the next query.
	peakQueueDelay time.Duration
	// lossScore is a CUSUM test: the number of datagrams lost in excess of the tolerance.
	lossScore float64
}

// computeLossTolerance returns the loss ratio that is no sign of congestion. It is high while few datagrams have been counted.
func computeLossTolerance(counted nodeapi.LinkTestResult) float64 {
	return lossToleranceFactor * float64(counted.LostCount+1) / float64(max(counted.DatagramCount, 1))
}

func (d *congestionDetector) observe(now monotime.Time, response wire.MeterResponse, lossTolerance float64) {
	roundTrip, offset := now.Sub(monotime.Time(response.SentAt)), time.Duration(response.ArrivedAt-response.SentAt)
	if d.latest.SentAt == 0 {
		d.latest, d.roundTrip, d.baseOffset = response, roundTrip, offset
	}
	elapsed := period{first: d.latest, last: response}
	d.latest, d.unansweredCount, d.roundTrip = response, 0, min(d.roundTrip, roundTrip)
	d.baseOffset = min(d.baseOffset+elapsed.getDuration()/baseRiseDivisor, offset)
	copy(d.queueDelays[:], d.queueDelays[1:])
	d.queueDelays[delaySampleCount-1] = offset - d.baseOffset
	d.peakQueueDelay = max(d.peakQueueDelay, offset-d.baseOffset)
	d.lossScore = max(0, d.lossScore+float64(elapsed.countLost())-lossTolerance*float64(elapsed.countSent()))
}

func (d *congestionDetector) getQueueDelay() time.Duration { return slices.Min(d.queueDelays[:]) }

// isCongested ignores a delay below packetTime, which a query can have behind one packet on an idle link.
func (d *congestionDetector) isCongested(packetTime time.Duration, stopsAtFirstLoss bool) bool {
	if d.lossScore > 0 && stopsAtFirstLoss {
		return true
	}
	return d.getQueueDelay() > d.jitter+max(maxQueueDelay, packetTime) || d.lossScore > maxLossScore || d.unansweredCount > maxUnansweredCount
}
