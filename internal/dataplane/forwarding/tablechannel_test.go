package forwarding

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// tableRecorder is a TableHandler that records its calls.
type tableRecorder struct {
	changes   []string
	byteCount int
	revokedID string
}

func (r *tableRecorder) HandleTableChannel(_ monotime.Time, peerID string, isOpen bool) {
	r.changes = append(r.changes, fmt.Sprint(peerID, " ", isOpen))
}

func (*tableRecorder) HandleUnknownDetour() {}

func (r *tableRecorder) ReceiveTable(_ monotime.Time, _ string, body []byte) {
	r.byteCount += len(body)
}
func (r *tableRecorder) IsRevoked(peerID string) bool { return peerID == r.revokedID }

// fillTableQueue sends Table frames from the source to the relay until it meets backpressure.
func (c *chain) fillTableQueue() {
	for c.engines[sourceIndex].SendTable(c.now, "relay", testPayload) {
		continue
	}
}

func TestTableFramesUseIdleCapacityAndProgressOnAFullLink(t *testing.T) {
	// The stream's reservation and the control share fill this capacity.
	const capacityBps, stepCount, reservedPacketsPerStep = 479_600_000, 200, 42
	for name, test := range map[string]struct {
		packetsPerStep int
		minBps         float64
	}{
		"idle link": {0, capacityBps * 0.8},
		"full link": {2 * reservedPacketsPerStep, float64(plan.ComputeControlBps(capacityBps)) * tableShare * 0.9},
	} {
		c, recorder := newChain(api.ModeReliable), &tableRecorder{}
		c.engines[relayIndex].SetTableHandler(recorder)
		c.engines[sourceIndex].Apply(c.now, &nodeapi.Update{Links: []nodeapi.Link{newChainLink(relayIndex, capacityBps)}})
		for range stepCount {
			c.fillTableQueue()
			c.publish(test.packetsPerStep)
		}
		if bps := float64(recorder.byteCount) * 8 * 1000 / stepCount; bps < test.minBps {
			t.Errorf("%s: Table frames got %.0f bit/s, expected at least %.0f", name, bps, test.minBps)
		}
		if expected := min(test.packetsPerStep, reservedPacketsPerStep-2) * stepCount; c.deliveredCount < expected {
			t.Errorf("%s: %d packets were delivered, expected at least %d", name, c.deliveredCount, expected)
		}
	}
}

func TestTableFramesWaitForOtherControlFrames(t *testing.T) {
	c, recorder := newChain(api.ModeReliable), &tableRecorder{}
	c.engines[relayIndex].SetTableHandler(recorder)
	c.engines[sourceIndex].Apply(c.now, &nodeapi.Update{Links: []nodeapi.Link{newChainLink(relayIndex, 2e6)}})
	control := &c.engines[sourceIndex].peers[0].control
	c.fillTableQueue()
	for range 1000 {
		control.enqueue(c.now, wire.SubscribeAck{}.Append(nil))
	}
	for ; control.hasBacklog(); c.run(time.Millisecond) {
		if recorder.byteCount > 0 {
			t.Fatal("a Table frame overtook a subscription")
		}
	}
	if c.run(20 * time.Millisecond); recorder.byteCount == 0 {
		t.Error("no Table frame followed the subscriptions")
	}
}

func TestTableChannelFollowsTheLink(t *testing.T) {
	c, recorder := newChain(api.ModeReliable), &tableRecorder{}
	source := c.engines[sourceIndex]
	source.SetTableHandler(recorder)
	c.onDatagram = func(int, []byte) bool { return false }
	if c.run(2 * plan.DetectionTime); source.SendTable(c.now, "relay", testPayload) {
		t.Error("SendTable took a frame for a link that is down")
	}
	c.onDatagram = nil
	c.run(time.Second)
	if size := source.GetTableFrameSize("relay"); size != wire.MaxTableSize(1500) || !slices.Equal(recorder.changes, []string{"relay false", "relay true"}) {
		t.Errorf("frame size %d after changes %q, expected the channel to close and open", size, recorder.changes)
	}
}
