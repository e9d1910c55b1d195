package link

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const testDelay = 5 * time.Millisecond

var (
	errWrongCredential = errors.New("credential names another node")
	testPayload        = make([]byte, 1316)
	testIDs            = [...]string{"a", "b"}
	testAddresses      = [...]netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7000"), netip.MustParseAddrPort("192.0.2.2:7000")}
)

type flight struct {
	arrival  monotime.Time
	from     Path
	datagram []byte
}

// testLink joins two sessions in virtual time. An end without isSilent sends one stream packet a millisecond.
type testLink struct {
	t        testing.TB
	now      monotime.Time
	random   *rand.ChaCha8
	ends     [2]*Session
	inFlight [2][]flight
	// route returns the path on which the other end receives what end index sends on path, and whether it does.
	route func(index int, path Path) (Path, bool)
	// filter can replace or, with nil, drop a datagram that arrives at end 1.
	filter func(datagram []byte) []byte
	// onArrival, if set, runs before end index receives a datagram.
	onArrival    func(index int, datagram []byte)
	isSilent     [2]bool
	frameCounts  [2]int
	downReasons  [2][]Reason
	receiveError error
}

func routeDirectly(index int, path Path) (Path, bool) {
	return Path{Remote: testAddresses[index]}, path.Remote == testAddresses[1-index]
}

// newIdleLink returns a link whose ends have not run yet.
func newIdleLink(t testing.TB) *testLink {
	// The microsecond timestamps of hellos wrap one second after this start.
	l := &testLink{t: t, now: monotime.Time(math.MaxUint32*time.Microsecond - time.Second), random: rand.NewChaCha8([32]byte{}), route: routeDirectly}
	l.startEnd(0, "a")
	l.startEnd(1, "b")
	return l
}

func newTestLink(t testing.TB) *testLink {
	l := newIdleLink(t)
	l.waitForHealth(Up, 200*time.Millisecond)
	return l
}

func newTestIdentity(keyByte byte, credential string) Identity {
	return Identity{
		GetKey: func() ([]byte, []byte) { return bytes.Repeat([]byte{keyByte}, 32), []byte(credential) },
		VerifyPeer: func(peerID string, _, credential []byte) error {
			if !bytes.HasPrefix(credential, []byte(peerID)) {
				return errWrongCredential
			}
			return nil
		},
	}
}

func (l *testLink) startEnd(index int, credential string) {
	l.openSession(index, Name{PeerID: testIDs[1-index]}, NewEndpoint(EndpointConfig{
		LocalID: testIDs[index], Identity: newTestIdentity(byte(index), credential), Random: l.random,
		Versions: wire.GetSupportedVersions(), AllowsUnlisted: func(Name) bool { return false },
	}))
}

func (l *testLink) openSession(index int, name Name, endpoint *Endpoint) {
	l.ends[index] = endpoint.OpenSession(name, Config{
		Allocate:      func(path Path, size int) []byte { return l.allocate(index, path, size) },
		ChargeFraming: func() {},
		OnHealthChange: func(monotime.Time, Health) {
			if l.ends[index].Health() == Down {
				l.downReasons[index] = append(l.downReasons[index], l.ends[index].Reason())
			}
		},
	})
	l.ends[index].SetAddress(Path{Remote: testAddresses[1-index]})
	l.ends[index].SetPath(1500, 1e9)
}

func (l *testLink) allocate(index int, path Path, size int) []byte {
	datagram := make([]byte, size)
	if from, isDelivered := l.route(index, path); isDelivered {
		l.inFlight[1-index] = append(l.inFlight[1-index], flight{l.now.Add(testDelay), from, datagram})
	}
	return datagram
}

// receive passes end index a datagram from its peer's address.
func (l *testLink) receive(index int, datagram []byte) error {
	return l.receiveFrom(index, Path{Remote: testAddresses[1-index]}, datagram)
}

func (l *testLink) receiveFrom(index int, from Path, datagram []byte) error {
	session := l.ends[index]
	if sessionIndex, isSealed := wire.ParseSessionIndex(datagram); !isSealed || sessionIndex != session.Index() {
		return session.endpoint.Receive(l.now, from, datagram)
	}
	_, payload, err := session.Receive(l.now, datagram, make([]byte, wire.MaxFramesSize))
	if bytes.Equal(payload, testPayload) {
		l.frameCounts[index]++
	}
	return err
}

func (l *testLink) deliverDatagrams(index int) {
	for ; len(l.inFlight[index]) > 0 && l.inFlight[index][0].arrival <= l.now; l.inFlight[index] = l.inFlight[index][1:] {
		datagram := l.inFlight[index][0].datagram
		if l.onArrival != nil {
			l.onArrival(index, datagram)
		}
		if index == 1 && l.filter != nil {
			datagram = l.filter(datagram)
		}
		if datagram != nil {
			l.receiveError = l.receiveFrom(index, l.inFlight[index][0].from, datagram)
		}
	}
}

func (l *testLink) run(duration time.Duration) {
	for end := l.now.Add(duration); l.now < end; l.now = l.now.Add(time.Millisecond) {
		for index, session := range l.ends {
			l.deliverDatagrams(index)
			session.UpdateHealth(l.now)
			session.endpoint.SendReplies(func(path Path, size int) []byte { return l.allocate(index, path, size) })
			for session.HasPacedDatagram(l.now) {
				session.SendPaced(l.now)
			}
			if session.Poll(l.now); session.Health() != Down && !l.isSilent[index] {
				session.SendPacket(l.now, &wire.PacketHeader{}, testPayload)
			}
			session.Flush(ampleIdleBytes)
		}
	}
}

func (l *testLink) waitForHealth(expected Health, timeout time.Duration) time.Duration {
	l.t.Helper()
	start := l.now
	for l.ends[0].Health() != expected || l.ends[1].Health() != expected {
		if l.run(time.Millisecond); l.now.Sub(start) > timeout {
			l.t.Fatalf("health is %d and %d after %v, expected %d", l.ends[0].Health(), l.ends[1].Health(), timeout, expected)
		}
	}
	return l.now.Sub(start)
}

func dropIf(condition func(datagram []byte) bool) func([]byte) []byte {
	return func(datagram []byte) []byte {
		if condition(datagram) {
			return nil
		}
		return datagram
	}
}

func dropRandomly(ratio float64) func([]byte) []byte {
	random := rand.New(rand.NewPCG(1, 2))
	return dropIf(func([]byte) bool { return random.Float64() < ratio })
}
