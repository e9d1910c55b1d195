package gateway

import (
	"bytes"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// queueingOutput sends its messages on a timer, as the SRT library does. A stall of its gateway makes them expire.
type queueingOutput struct {
	networkOutput
	queue  [][]byte
	sendAt monotime.Time
}

const queueingInterval = 10 * time.Millisecond

func (o *queueingOutput) Write(_ monotime.Time, message []byte) {
	o.queue = append(o.queue, bytes.Clone(message))
}

func (o *queueingOutput) Flush(now monotime.Time) {
	if now < o.sendAt {
		return
	}
	if o.sendAt == 0 || now.Sub(o.sendAt) < plan.DetectionTime {
		for _, message := range o.queue {
			o.networkOutput.Write(now, message)
		}
	}
	o.queue, o.sendAt = nil, now.Truncate(queueingInterval).Add(queueingInterval)
}

func (o *queueingOutput) CountUnsent() int { return len(o.queue) }

func TestQueueingOutputLosesNothingAtATakeover(t *testing.T) {
	for name, injectFault := range gatewayFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, api.SourceModeSwitch, atSameGateway)
			n.hasQueueingOutput = true
			gatewayFaults["kill"](n, "a", 0)
			gatewayFaults["kill"](n, "b", 0)
			n.advance(3 * time.Second)
			before := n.summarizeReception(siteURL, 0)
			// The faults fall on each phase of the output's timer, the packets and the heartbeats.
			for phase := range 10 {
				holderID := map[bool]string{true: "a", false: "b"}[len(n.getNode("a").measure().LeasedStreams) > 0]
				injectFault(n, holderID, 200*time.Millisecond)
				n.advance(time.Second + 2*time.Millisecond)
				after := n.summarizeReception(siteURL, 0)
				if repeatCount := after.repeatCount - before.repeatCount; repeatCount > maxRepeatCount {
					t.Errorf("phase %d: %d packets repeat, expected at most %d", phase, repeatCount, maxRepeatCount)
				}
				before = after
			}
			firstIndex := getPacketIndex(n.decoders[siteURL].messages[0])
			n.expectReception(siteURL, n.finish(), reception{ssrcs: "1", lostCount: firstIndex, repeatCount: before.repeatCount}, plan.DetectionTime)
		})
	}
}

func TestDrainWaitsUntilThePartnerHasCaughtUp(t *testing.T) {
	n := newNetwork(t, api.SourceModeSwitch, atSameGateway)
	n.advance(time.Second)
	n.getNode("a").table.IsDrained = true
	n.getNode("b").isStopped = true
	n.getNode("a").applyTable()
	gatewayFaults["pause"](n, "b", 1500*time.Millisecond)
	n.advance(3 * time.Second)
	if leased := n.getNode("a").measure().LeasedStreams; len(leased) > 0 {
		t.Errorf("the drained gateway still has the leases %v", leased)
	}
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, maxProgressSkew)
}

func TestRestartedStandbyFollowsTheLatencyOfTheHolder(t *testing.T) {
	for _, latencies := range [][2]time.Duration{{networkLatency, 2 * time.Second}, {4 * time.Second, networkLatency}} {
		t.Run(latencies[0].String()+" to "+latencies[1].String(), func(t *testing.T) {
			n := newTakeNetwork(t)
			for _, latency := range latencies {
				n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
					editOutput(&streams[0], func(output *nodeapi.Output) { output.Latency = latency })
					return streams
				}, "a", "b")
				n.advance(latencies[0] / 2)
			}
			n.getNode("b").start()
			n.advance(latencies[0] + time.Second)
			n.getNode("a").isStopped = true
			n.advance(time.Second)
			packetCount := n.finish()
			n.advance(latencies[0] + latencies[1])
			n.expectReception(siteURL, packetCount, reception{ssrcs: "1", repeatCount: int(maxRepeatTime / packetInterval)}, plan.DetectionTime)
		})
	}
}

func TestIncompleteStandbyWaitsForAStalledHolder(t *testing.T) {
	n := newTakeNetwork(t)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		editOutput(&streams[0], func(output *nodeapi.Output) { output.Latency = 3 * time.Second })
		return streams
	}, "a", "b")
	n.advance(3500 * time.Millisecond)
	n.getNode("b").start()
	n.advance(1200 * time.Millisecond)
	gatewayFaults["pause"](n, "a", 150*time.Millisecond)
	packetCount := n.finish()
	n.advance(3 * time.Second)
	n.expectReception(siteURL, packetCount, reception{ssrcs: "1"}, plan.MaxGap)
}
