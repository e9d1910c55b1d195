package srtio

import (
	"sync"

	"github.com/datarhei/gosrt/circular"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/handoff"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/srtio/proxy"
)

// maxTrackedCount bounds a sendTracker whose peer has closed its window.
const maxTrackedCount = proxy.MaxBufferedPacketCount

// sendTracker follows the messages for one peer from its subscriber's queue to the public socket.
type sendTracker struct {
	socket     *proxy.Conn
	subscriber *handoff.Subscriber

	mutex sync.Mutex
	// writeEnds holds the result of GetWriteEnd for each message that has been written after the first sentCount.
	writeEnds []circular.Number
	sentCount uint64
}

// recordWrite follows each message of the subscriber, even one that the socket has refused.
func (t *sendTracker) recordWrite(writeEnd circular.Number) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.writeEnds = append(t.writeEnds, writeEnd)
	t.discardSent()
}

func (t *sendTracker) countUnsent() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.discardSent()
	return int(t.subscriber.CountMessages() - t.sentCount)
}

func (t *sendTracker) discardSent() {
	for sentEnd := t.socket.GetSentEnd(); len(t.writeEnds) > maxTrackedCount || (len(t.writeEnds) > 0 && t.writeEnds[0].Lte(sentEnd)); {
		t.writeEnds, t.sentCount = t.writeEnds[1:], t.sentCount+1
	}
}
