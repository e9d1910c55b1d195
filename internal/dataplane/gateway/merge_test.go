package gateway

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

func TestMergeIgnoresTheBacklogOfAPausedBackupSource(t *testing.T) {
	n := newNetwork(t, api.SourceModeMerge, atPartner)
	n.advance(time.Second)
	backup, pausedAt := n.getNode("t"), n.getNode("t").readClock()
	backup.isStopped = true
	n.advance(12 * time.Second)
	// The socket has kept the first second, and the hold queue the end of that.
	const firstIndex, endIndex = 100, 250
	backlog := backup.inputs[backupURL].messages
	backup.inputs[backupURL].messages, backup.isStopped, n.encoders[1].isStopped = nil, false, true
	n.advance(time.Second)
	packetCount := n.finish()
	input := backup.gateway.sources[0]
	for index := firstIndex; index < endIndex; index++ {
		input.Offer(pausedAt+monotime.Time(index)*monotime.Time(packetInterval), backlog[index])
	}
	n.advance(2 * time.Second)
	n.expectReception(siteURL, packetCount, reception{ssrcs: "1"}, smoothGap)
	n.expectEvents("a")
}

func TestMergeDeliversPaddingThatBothInputsReceived(t *testing.T) {
	const paddingCount = packetsPerSecond / 5
	n := newNetwork(t, api.SourceModeMerge, atSameGateway)
	n.encoders[1].lagCount = paddingCount / 2
	for side := range n.encoders {
		n.encoders[side].replacePacket = newTransportEncoder(func(index int) int {
			if index < paddingCount {
				return nullPID
			}
			return videoPID
		})
	}
	n.advance(4 * time.Second)
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, 120*time.Millisecond)
	n.expectEvents("a")
}
