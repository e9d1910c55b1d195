package link

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
)

var otherAddress = netip.MustParseAddrPort("198.51.100.1:61000")

func getDatagramType(datagram []byte) wire.DatagramType { return wire.DatagramType(datagram[1]) }

// ageKeys makes both ends' keys older by age, which is faster than running the link.
func (l *testLink) ageKeys(age time.Duration) {
	for _, end := range l.ends {
		end.rekeyAt = end.rekeyAt.Add(-age)
		for _, key := range append(end.keys.previous[:], end.keys.current, end.keys.pending) {
			if key != nil {
				key.createdAt = key.createdAt.Add(-age)
			}
		}
	}
}

// expectNoLoss runs a link that is up, and fails unless every packet arrives.
func (l *testLink) expectNoLoss(duration time.Duration) {
	l.t.Helper()
	l.run(testDelay)
	l.frameCounts, l.downReasons = [2]int{}, [2][]Reason{}
	l.run(duration)
	if expected := int(duration.Milliseconds()); l.frameCounts != [2]int{expected, expected} {
		l.t.Fatalf("%v packets arrived, expected %d each; down for %v", l.frameCounts, expected, l.downReasons)
	}
}

func TestEitherEndStartsAndRenewsTheSession(t *testing.T) {
	for passiveIndex := range 2 {
		l := newIdleLink(t)
		l.ends[passiveIndex].SetAddress(Path{})
		l.waitForHealth(Up, 200*time.Millisecond)
		l.ageKeys(keyLifetime - time.Second)
		l.expectNoLoss(2 * time.Second)
	}
}

func TestSimultaneousRekeysWithNewStaticKeysLoseNothing(t *testing.T) {
	l := newTestLink(t)
	for offset := time.Duration(0); offset < 4*testDelay; offset += time.Millisecond {
		startedAt := l.now
		for index, end := range l.ends {
			end.endpoint.config.Identity, end.rekeyAt = newTestIdentity(byte(offset.Milliseconds()), testIDs[index]), l.now.Add(testDelay)
		}
		l.ends[1].rekeyAt = l.ends[1].rekeyAt.Add(offset)
		if l.expectNoLoss(100 * time.Millisecond); min(l.ends[0].keys.current.createdAt, l.ends[1].keys.current.createdAt) < startedAt {
			t.Fatalf("an end kept its key when the handshakes started %v apart", offset)
		}
	}
}

func TestHandshakeSurvivesTheLossOfEachMessage(t *testing.T) {
	for _, lostType := range []wire.DatagramType{wire.HandshakeRequest, wire.HandshakeResponse, wire.HandshakeConfirm} {
		l, lostCount := newIdleLink(t), 0
		l.ends[1].SetAddress(Path{})
		l.onArrival = func(_ int, datagram []byte) {
			if getDatagramType(datagram) == lostType && lostCount < 2 {
				datagram[1] = 0
				lostCount++
			}
		}
		l.waitForHealth(Up, 300*time.Millisecond)
	}
}

func TestLinkGoesDownWhenItsPeerNoLongerVerifies(t *testing.T) {
	for index := range 2 {
		l := newTestLink(t)
		identity := &l.ends[index].endpoint.config.Identity
		verifyPeer := identity.VerifyPeer
		identity.VerifyPeer = func(string, []byte, []byte) error { return errors.New("certificate has expired") }
		l.ageKeys(keyLifetime - 2*time.Second)
		l.expectNoLoss(time.Second)
		l.waitForHealth(Down, 2*time.Second)
		l.run(time.Second)
		l.expectDiagnosis(0, ReasonCertificate, "has expired")
		l.expectDiagnosis(1, ReasonCertificate, "has expired")
		identity.VerifyPeer = verifyPeer
		l.waitForHealth(Up, time.Second)
	}
}

func TestLinkComesUpWhenTheSourceAddressDiffers(t *testing.T) {
	for name, route := range map[string]func(int, Path) (Path, bool){
		"NAT that rewrites the port and forwards no other": func(index int, path Path) (Path, bool) {
			return Path{Remote: [...]netip.AddrPort{otherAddress, testAddresses[1]}[index]}, index == 0 || path.Remote == otherAddress
		},
		"default source addresses that the peer cannot reach": func(index int, path Path) (Path, bool) {
			from := Path{Local: path.Remote.Addr(), Remote: otherAddress}
			if path.Local.IsValid() {
				from.Remote = netip.AddrPortFrom(path.Local, testAddresses[index].Port())
			}
			return from, path.Remote == testAddresses[1-index]
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newIdleLink(t)
			l.route = route
			l.waitForHealth(Up, 200*time.Millisecond)
			l.ageKeys(keyLifetime - time.Second)
			l.expectNoLoss(2 * time.Second)
		})
	}
}

func TestUnauthenticatedDatagramsDoNotAffectAHandshake(t *testing.T) {
	undisturbedTime := newIdleLink(t).waitForHealth(Up, time.Second)
	for name, forge := range map[string]func(datagram []byte) []byte{
		"zeros":        func(datagram []byte) []byte { clear(datagram[wire.HeaderSize:]); return datagram },
		"truncated":    func(datagram []byte) []byte { return datagram[:len(datagram)-1] },
		"altered key":  func(datagram []byte) []byte { datagram[wire.HeaderSize+20]++; return datagram },
		"altered end":  func(datagram []byte) []byte { datagram[len(datagram)-1]++; return datagram },
		"other key id": func(datagram []byte) []byte { datagram[4]++; return datagram },
		"refusal":      func(datagram []byte) []byte { datagram[1] = byte(wire.HandshakeRefusal); return datagram },
	} {
		t.Run(name, func(t *testing.T) {
			l := newIdleLink(t)
			// Each forgery arrives from the peer's address, just ahead of the datagram that it copies.
			l.onArrival = func(index int, datagram []byte) {
				if !getDatagramType(datagram).IsSealed() {
					_ = l.receive(index, forge(bytes.Clone(datagram)))
				}
			}
			l.waitForHealth(Up, undisturbedTime)
		})
	}
}

func TestFloodOfSpoofedRequestsNeitherBlocksAHandshakeNorExhaustsTheResponder(t *testing.T) {
	l := newIdleLink(t)
	l.ends[1].SetAddress(Path{})
	l.run(time.Millisecond)
	recorded := l.inFlight[1][0].datagram
	l.inFlight[1] = nil
	l.startEnd(0, "a")
	const stepCount = 200
	for range stepCount {
		for range 50 {
			_ = l.receive(1, recorded)
		}
		l.run(time.Millisecond)
	}
	l.waitForHealth(Up, 0)
	if count, limit := l.ends[1].endpoint.cookieSerial, uint64(2*workBurst+sharedWorkRate*stepCount/1000); count > limit {
		t.Errorf("the responder answered %d requests, expected at most %d", count, limit)
	}
}

func TestReplayedHandshakeDoesNotDisturbTheLink(t *testing.T) {
	for name, restart := range map[string]func(*testLink){
		"after a restart of the peer": func(l *testLink) { l.startEnd(0, "a") },
		"after the link was removed and added": func(l *testLink) {
			l.ends[1].Close()
			l.openSession(1, l.ends[1].name, l.ends[1].endpoint)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l, recorded := newIdleLink(t), [][]byte{}
			l.filter = func(datagram []byte) []byte { recorded = append(recorded, datagram); return datagram }
			l.waitForHealth(Up, time.Second)
			l.filter = nil
			restart(l)
			for range 2 {
				key := l.ends[1].keys.current
				for _, datagram := range recorded {
					_ = l.receiveFrom(1, Path{Remote: otherAddress}, datagram)
				}
				if l.ends[1].keys.current != key {
					t.Fatal("a replayed handshake installed its key")
				}
				l.waitForHealth(Up, time.Second)
				l.expectNoLoss(time.Second)
			}
		})
	}
}

func TestVersionsAreNegotiated(t *testing.T) {
	for expected, ranges := range map[uint8][2]wire.VersionRange{3: {{Min: 3, Max: 3}, {Min: 3, Max: 4}}, 4: {{Min: 3, Max: 5}, {Min: 3, Max: 4}}} {
		l := newIdleLink(t)
		l.ends[0].endpoint.config.Versions, l.ends[1].endpoint.config.Versions = ranges[0], ranges[1]
		if l.waitForHealth(Up, time.Second); l.ends[0].GetVersion() != expected || l.ends[1].GetVersion() != expected {
			t.Errorf("ranges %v gave versions %d and %d, expected %d", ranges, l.ends[0].GetVersion(), l.ends[1].GetVersion(), expected)
		}
	}
}

func TestLinkComesUpWhileOneEndHasAnOldMTU(t *testing.T) {
	l := newIdleLink(t)
	l.ends[1].SetPath(1300, 1e9)
	l.filter = dropIf(func(datagram []byte) bool { return len(datagram) > 1300 })
	l.waitForHealth(Up, time.Second)
}

func TestLargestHandshakeFitsTheSmallestMTU(t *testing.T) {
	const maxIDLength, ipv6UDPOverhead = 64, 48
	l := newIdleLink(t)
	for index, id := range testIDs {
		l.startEnd(index, strings.Repeat(id, MaxCredentialSize))
		endpoint := l.ends[index].endpoint
		endpoint.config.LocalID = strings.Repeat(id, maxIDLength)
		l.openSession(index, Name{PeerID: strings.Repeat(testIDs[1-index], maxIDLength), LinkID: strings.Repeat("x", maxIDLength)}, endpoint)
	}
	l.onArrival = func(_ int, datagram []byte) {
		if !getDatagramType(datagram).IsSealed() && len(datagram)+ipv6UDPOverhead > wire.MinMTU {
			t.Errorf("a datagram of type %d has %d bytes", datagram[1], len(datagram))
		}
	}
	l.waitForHealth(Up, time.Second)
}

func TestSegmentationIsUsedOnlyWhereItWorks(t *testing.T) {
	l, segmentedCounts := newIdleLink(t), [2]int{}
	l.route = func(index int, path Path) (Path, bool) {
		if path.MaySegment {
			segmentedCounts[index]++
		}
		// The driver of end 0 corrupts what it segments.
		return Path{Remote: testAddresses[index]}, index == 1 || !path.MaySegment
	}
	l.waitForHealth(Up, time.Second)
	l.expectNoLoss((segmentProbeCount + 1) * segmentProbeInterval)
	failures := []bool{l.ends[0].HasFailedSegmentation(l.now), l.ends[1].HasFailedSegmentation(l.now)}
	if !slices.Equal(failures, []bool{true, false}) || segmentedCounts[0] != 2*segmentProbeCount || segmentedCounts[1] < l.frameCounts[0] {
		t.Errorf("failures are %v after %v segmented datagrams, expected only the probes from end 0", failures, segmentedCounts)
	}
}
