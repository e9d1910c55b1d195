package forwarding

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
)

// TestALinkPassesItsCarriersPolicer sends bursts over IPv6, from a source whose loop is often 20 ms late.
func TestALinkPassesItsCarriersPolicer(t *testing.T) {
	const capacityBps, ipv6HeaderSize = 100e6, 48
	for name, test := range map[string]struct {
		burstBytes, overheadBytes  int
		reservedBps                int64
		policerBytes, framingBytes float64
		// Without burst_bytes, the first burst that exceeds the bucket, by a quarter, finds the policer.
		maxDropCount int
		// A peer without a window reports no loss, so no burst may exceed the assumed bucket.
		lacksWindow bool
	}{
		"default of 5 ms":          {reservedBps: 98e6, policerBytes: 62_500, maxDropCount: 11},
		"burst_bytes":              {burstBytes: 15_000, reservedBps: 94e6, policerBytes: 15_000},
		"overhead_bytes":           {burstBytes: 15_000, overheadBytes: 100, reservedBps: 98e6, policerBytes: 15_000, framingBytes: 100},
		"lending at a port's rate": {reservedBps: 20e6, policerBytes: 62_500 * 1.03, framingBytes: 38, maxDropCount: 11},
		"default without a window": {reservedBps: 98e6, policerBytes: 62_500, lacksWindow: true},
		"lending without a window": {reservedBps: 20e6, policerBytes: 62_500 * 1.03, framingBytes: 38, lacksWindow: true},
	} {
		c := newChain(api.ModeReliable)
		if test.lacksWindow {
			c.removeWindow(relayIndex)
		}
		source, circuit := c.engines[sourceIndex], newChainLink(relayIndex, capacityBps)
		circuit.BurstBytes, circuit.OverheadBytes = test.burstBytes, test.overheadBytes
		stream := source.FindStream(testStream).entry
		stream.Routes = []nodeapi.Route{{Generation: 1, ReservedBps: test.reservedBps, PrimaryChildren: []string{"relay"}}}
		source.Apply(c.now, &nodeapi.Update{Links: []nodeapi.Link{circuit}, Streams: []nodeapi.Stream{stream}})
		policer, dropCount := scheduler.Bucket{Rate: capacityBps / 8}, 0
		c.onDatagram = func(_ int, datagram []byte) bool {
			if policer.Refill(c.now, test.policerBytes); c.from == sourceIndex {
				if size := float64(len(datagram)+ipv6HeaderSize) + test.framingBytes; size <= policer.Tokens {
					policer.Tokens -= size
				} else {
					dropCount++
					return false
				}
			}
			return true
		}
		const packetCount = 8000
		c.publish(packetCount)
		for range 10 {
			c.now = c.now.Add(20 * time.Millisecond)
			c.run(30 * time.Millisecond)
		}
		if c.run(time.Second); dropCount > test.maxDropCount || c.deliveredCount != packetCount {
			t.Errorf("%s: the policer dropped %d datagrams, and %d of %d packets were delivered", name, dropCount, c.deliveredCount, packetCount)
		}
		if test.maxDropCount > 0 {
			var symptom error
			if dropCount > 0 {
				symptom = fmt.Errorf("%s: the policer dropped %d datagrams, expected 0", name, dropCount)
			}
			knownbug.ExpectFailure(t, "link-window", symptom)
		}
	}
}

// Each round has an iteration that has a full pacer, a backlog, a probe and a handshake request.
func TestHandshakesAndProbesStayWithinADeclaredBurst(t *testing.T) {
	const capacityBps, ipv6HeaderSize, largeSize = 100e6, 48, 1000
	for burstBytes := 15_000; burstBytes < 16_500; burstBytes += 100 {
		c := newChain(api.ModeReliable)
		source, circuit := c.engines[sourceIndex], newChainLink(relayIndex, capacityBps)
		circuit.BurstBytes = burstBytes
		source.Apply(c.now, &nodeapi.Update{Links: []nodeapi.Link{circuit}})
		policer := scheduler.Bucket{Rate: capacityBps / 8}
		dropsLargeDatagrams := false
		c.onDatagram = func(_ int, datagram []byte) bool {
			if c.from != sourceIndex {
				return true
			}
			policer.Refill(c.now, float64(burstBytes))
			policer.Tokens -= float64(len(datagram) + ipv6HeaderSize)
			if policer.Tokens < 0 {
				t.Fatalf("the source has exceeded burst_bytes %d by %.0f bytes", burstBytes, -policer.Tokens)
			}
			return !dropsLargeDatagrams || len(datagram) < largeSize
		}
		c.publish(2000)
		dropsLargeDatagrams = true
		c.run(50 * time.Millisecond)
		dropsLargeDatagrams = false

		// A new code point starts a handshake.
		circuit.DSCP = 46
		source.Apply(c.now, &nodeapi.Update{Links: []nodeapi.Link{circuit}})
		c.now = c.now.Add(20 * time.Millisecond)
		c.run(2 * time.Second)
		if c.deliveredCount != 2000 {
			t.Fatalf("%d of 2000 packets were delivered", c.deliveredCount)
		}
	}
}

func TestALinkAddressThatTheSocketLacksIsNamed(t *testing.T) {
	c := newChain(api.ModeReliable)
	source, circuit := c.engines[sourceIndex], newChainLink(relayIndex, 1e9)
	source.config.Address, circuit.LocalAddress = getChainAddress(7402), "[2001:db8::1]:7402"
	source.Apply(c.now, &nodeapi.Update{Links: []nodeapi.Link{circuit}})
	c.onDatagram = func(to int, _ []byte) bool { return to != sourceIndex }
	c.run(time.Second)
	if status := source.ListLinks()[0]; status.DownReason != "address" || !strings.Contains(status.DownDetail, "listen_address is [::1]:7402") {
		t.Errorf("the link has the status %+v", status)
	}
}
