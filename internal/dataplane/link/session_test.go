package link

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

func TestOneWayFaultsTakeBothEndsDown(t *testing.T) {
	var recorded []byte
	for name, test := range map[string]struct {
		filter   func([]byte) []byte
		timeout  time.Duration
		expected Reason
	}{
		"cut":            {dropRandomly(1), 110 * time.Millisecond, ReasonTimeout},
		"MTU black hole": {dropIf(func(datagram []byte) bool { return len(datagram) > 1200 }), 180 * time.Millisecond, ReasonMTU},
		"truncation":     {func(datagram []byte) []byte { return datagram[:len(datagram)-1] }, 110 * time.Millisecond, ReasonTimeout},
		"forged counter": {func(datagram []byte) []byte { datagram[5]++; return datagram }, 110 * time.Millisecond, ReasonTimeout},
		"replay": {func(datagram []byte) []byte {
			if recorded == nil {
				recorded = datagram
			}
			return recorded
		}, 110 * time.Millisecond, ReasonTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTestLink(t)
			l.filter = test.filter
			l.waitForHealth(Down, test.timeout)
			l.run(5 * time.Second)
			l.waitForHealth(Down, 0)
			if !slices.Equal(l.downReasons[0], []Reason{ReasonPeerDown}) || !slices.Equal(l.downReasons[1], []Reason{test.expected}) {
				t.Fatalf("down reasons are %v, expected one peer-down and one %s", l.downReasons, test.expected)
			}
			l.filter = nil
			l.waitForHealth(Up, 2*time.Second)
		})
	}
}

func TestHeavyLossDegradesALinkAndLeavesItUp(t *testing.T) {
	datagramCount := 0
	for name, filter := range map[string]func([]byte) []byte{
		"20%": dropRandomly(0.2),
		"runs of 6 in 40": dropIf(func([]byte) bool {
			datagramCount++
			return datagramCount%40 < 6
		}),
	} {
		t.Run(name, func(t *testing.T) {
			l := newTestLink(t)
			l.filter = filter
			for range 12 {
				l.run(500 * time.Millisecond)
				if end := l.ends[1]; end.Health() != Degraded || end.Reason() != ReasonLoss || len(l.downReasons[1]) > 0 {
					t.Fatalf("health is %d with the reason %q, and down reasons are %v, expected only a degrade for loss", end.Health(), end.Reason(), l.downReasons)
				}
			}
			l.filter = nil
			l.waitForHealth(Up, 2*time.Second)
		})
	}
}

func TestRekeyUnderLossCostsNoDatagram(t *testing.T) {
	l := newTestLink(t)
	l.run(time.Second)
	firstKey, arrivedCount, drop := l.ends[1].keys.current, l.frameCounts[1], dropRandomly(0.02)
	handshakeDropCount := 3
	l.filter = func(datagram []byte) []byte {
		if wire.DatagramType(datagram[1]) == wire.HandshakeRequest && handshakeDropCount > 0 {
			handshakeDropCount--
			return nil
		}
		if datagram = drop(datagram); len(datagram) == wire.Packet.GetPayloadOffset()+len(testPayload) {
			arrivedCount++
		}
		return datagram
	}
	l.run(rekeyInterval + time.Second)
	if l.ends[1].keys.current == firstKey || l.frameCounts[1] != arrivedCount || len(l.downReasons[1]) > 0 {
		t.Fatalf("key id %d to %d: %d of %d frames opened, down for %v", firstKey.id, l.ends[1].keys.current.id, l.frameCounts[1], arrivedCount, l.downReasons)
	}
	if actual := l.ends[0].RoundTrip(); (actual - 2*testDelay).Abs() > time.Millisecond {
		t.Fatalf("round trip is %v, expected %v", actual, 2*testDelay)
	}
}

func TestRestartIsNoticed(t *testing.T) {
	for index, id := range []string{"a", "b"} {
		l := newTestLink(t)
		l.startEnd(index, id)
		l.waitForHealth(Up, 300*time.Millisecond)
		if len(l.downReasons[1-index]) != 1 {
			t.Errorf("restart of %s: peer went down for %v, expected once", id, l.downReasons[1-index])
		}
	}
}

func TestFlappingLinkIsDamped(t *testing.T) {
	l := newTestLink(t)
	var recoveryTimes []time.Duration
	for range 6 {
		l.filter = dropRandomly(1)
		l.waitForHealth(Down, time.Second)
		l.filter = nil
		recoveryTimes = append(recoveryTimes, l.waitForHealth(Up, 10*time.Second))
	}
	if recoveryTimes[1] > 200*time.Millisecond || recoveryTimes[5] < 3*time.Second {
		t.Fatalf("recovery times are %v, expected two fast ones and then a growing hold-down", recoveryTimes)
	}
}

func TestStallsAtMostDoubleTheSuspicionTimeout(t *testing.T) {
	l := newTestLink(t)
	for range 50 {
		l.inFlight[1][0].arrival = l.now.Add(33 * time.Millisecond) // The later datagrams wait behind it.
		l.run(232 * time.Millisecond)
	}
	if len(l.downReasons[1]) > 0 {
		t.Fatalf("down reasons are %v, expected none", l.downReasons[1])
	}
	for _, test := range []struct{ quietTime, timeout time.Duration }{{0, 12 * time.Millisecond}, {30 * time.Second, 6 * time.Millisecond}} {
		l.filter = nil
		l.run(test.quietTime)
		l.filter = dropRandomly(1)
		if l.run(test.timeout - time.Millisecond); l.ends[1].Health() != Up {
			t.Errorf("after %v without a silence, one of less than %v caused a suspicion", test.quietTime, test.timeout)
		}
		if l.run(time.Millisecond); l.ends[1].Health() != Suspected {
			t.Errorf("after %v without a silence, one of %v caused no suspicion", test.quietTime, test.timeout)
		}
	}
}

func TestANodeThatLagsAllowsForLongerStalls(t *testing.T) {
	const stallTime = 20 * time.Millisecond
	for _, test := range []struct {
		meanLag  time.Duration
		expected Health
	}{{0, Suspected}, {2 * time.Millisecond, Up}} {
		l := newTestLink(t)
		l.ends[1].SetMeanLag(test.meanLag)
		l.inFlight[1][0].arrival = l.now.Add(stallTime + activeHelloInterval)
		l.run(200 * time.Millisecond)
		l.filter = dropRandomly(1)
		if l.run(stallTime); l.ends[1].Health() != test.expected {
			t.Errorf("health is %d with a mean lag of %v, expected %d", l.ends[1].Health(), test.meanLag, test.expected)
		}
	}
}

func TestShortCutDoesNotCountAsAStall(t *testing.T) {
	l := newTestLink(t)
	l.filter = dropRandomly(1)
	l.run(60 * time.Millisecond)
	l.filter = nil
	l.run(150 * time.Millisecond)
	l.filter = dropRandomly(1)
	if l.run(plan.MaxSuspicionTime); l.ends[1].Health() != Suspected {
		t.Errorf("health is %d after a second cut of %v, expected a suspicion", l.ends[1].Health(), plan.MaxSuspicionTime)
	}
}

func TestAdvertisedLagLengthensTheSuspicionTimeout(t *testing.T) {
	for _, test := range []struct {
		lagMs    uint16
		expected Health
	}{{0, Suspected}, {20, Up}} {
		l := newTestLink(t)
		l.ends[0].SetLoad(wire.Load{LagMs: test.lagMs}, false, false)
		l.run(time.Second)
		l.filter = dropRandomly(1)
		if l.run(28 * time.Millisecond); l.ends[1].Health() != test.expected {
			t.Errorf("health is %d with a lag of %d ms, expected %d", l.ends[1].Health(), test.lagMs, test.expected)
		}
	}
}

func TestLocalStallIsNotSilence(t *testing.T) {
	l := newTestLink(t)
	l.now = l.now.Add(3 * plan.DetectionTime)
	l.ends[0].DiscountStall(l.now, 3*plan.DetectionTime)
	for index, expected := range []Health{Up, Down} {
		if l.ends[index].UpdateHealth(l.now); l.ends[index].Health() != expected {
			t.Errorf("end %d has health %d, expected %d", index, l.ends[index].Health(), expected)
		}
	}
}

func TestReplayFilterAgreesWithSet(t *testing.T) {
	var filter replayFilter
	seen, random := map[uint64]bool{}, rand.New(rand.NewPCG(3, 4))
	for range 200_000 {
		spread := uint64(1) << random.IntN(17)
		counter := max(filter.highest, spread) - spread + random.Uint64N(spread+spread/4+2)
		expected := !seen[counter] && counter+replayWindowSize >= filter.highest
		if actual := filter.accept(counter); actual != expected {
			t.Fatalf("accept(%d) = %v at highest %d", counter, actual, filter.highest)
		}
		seen[counter] = true
	}
}

func FuzzReceive(f *testing.F) {
	l := newIdleLink(f)
	l.onArrival = func(_ int, datagram []byte) { f.Add(datagram) }
	l.waitForHealth(Up, 200*time.Millisecond)
	l.onArrival = nil
	f.Fuzz(func(t *testing.T, datagram []byte) {
		frameCounts := l.frameCounts
		_, _ = l.receive(0, datagram), l.receive(1, datagram)
		if l.frameCounts != frameCounts {
			t.Fatal("an unauthenticated datagram yielded frames")
		}
		if l.run(20 * time.Millisecond); len(l.downReasons[0])+len(l.downReasons[1]) > 0 {
			t.Fatalf("link went down for %v", l.downReasons)
		}
	})
}
