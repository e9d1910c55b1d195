package srtio

import (
	"fmt"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/srtio/proxy"
)

// stallTimeout is how long, beyond the latency, a peer may get packets and deliver none.
const stallTimeout = time.Second

// stallDetector finds a peer of an output that stays connected but no longer delivers; see proxy.Conn.CanStall.
// Only a new connection cures that.
type stallDetector struct {
	previous proxy.Statistics
	// stalledTime counts the monitor's intervals with packets under way since the peer last delivered one.
	stalledTime time.Duration
	// acknowledgedCount counts the packets that the peer had acknowledged by then.
	acknowledgedCount uint64
	// keyWaitTime counts the monitor's intervals for which packets have waited for a key without a break.
	keyWaitTime time.Duration
}

// checkProgress runs in each monitorInterval. For a stalled peer, it returns an error and the
// number of packets that the peer has acknowledged in vain. A peer that is cut off would miss
// the shutdown, so it is stalled only once it is heard again.
func (d *stallDetector) checkProgress(statistics *proxy.Statistics) (lostCount uint64, err error) {
	previous := d.previous
	d.previous = *statistics
	switch {
	case statistics.WindowEnd != previous.WindowEnd:
		d.stalledTime, d.acknowledgedCount = 0, countAcknowledged(statistics)
	case statistics.Accumulated.PktSentUnique > previous.Accumulated.PktSentUnique || statistics.Instantaneous.PktSendBuf > 0:
		d.stalledTime += monitorInterval
	}
	if d.stalledTime < getSendLatency(statistics)+stallTimeout || statistics.DatagramCount == previous.DatagramCount {
		return 0, nil
	}
	return max(countAcknowledged(statistics), d.acknowledgedCount) - d.acknowledgedCount,
		fmt.Errorf("the peer has delivered nothing for %v: with tlpktdrop=0 or a small mss, libsrt stops at a packet that it cannot recover", d.stalledTime)
}

// checkKey runs in each monitorInterval. It allows for as long an outage as a connection survives.
func (d *stallDetector) checkKey(isWaiting bool) error {
	if d.keyWaitTime += monitorInterval; !isWaiting {
		d.keyWaitTime = 0
	}
	if d.keyWaitTime < listenerIdleTimeout {
		return nil
	}
	return fmt.Errorf("packets have waited %v for the peer to confirm a new key: the path loses the announcements, or kmrefreshrate is below the packets of a round trip", d.keyWaitTime)
}

func countAcknowledged(statistics *proxy.Statistics) uint64 {
	sentCount := statistics.Accumulated.PktSentUnique
	return sentCount - min(statistics.Accumulated.PktSendDrop+statistics.Instantaneous.PktSendBuf, sentCount)
}

func getSendLatency(statistics *proxy.Statistics) time.Duration {
	return time.Duration(statistics.Instantaneous.MsSendTsbPdDelay) * time.Millisecond
}
