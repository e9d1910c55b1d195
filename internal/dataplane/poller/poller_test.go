package poller

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	shortTimeout = 20 * time.Millisecond
	longTimeout  = 30 * time.Second
)

// newTestPoller returns a poller with two connected sockets, and a function that makes the link socket or the other one readable.
func newTestPoller(t *testing.T) (*Poller, func(isLinkSocket bool)) {
	t.Helper()
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	poller, err := New(pair[1])
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _, _ = poller.Close(), unix.Close(pair[0]), unix.Close(pair[1]) })
	if err := poller.AddSocket(pair[0]); err != nil {
		t.Fatal(err)
	}
	return poller, func(isLinkSocket bool) {
		sender := pair[1]
		if isLinkSocket {
			sender = pair[0]
		}
		_, _ = unix.Write(sender, []byte{1})
	}
}

func reachesDeadline(t *testing.T, block func(monotime.Time) error, timeout time.Duration) bool {
	t.Helper()
	deadline := monotime.Now().Add(timeout)
	if err := block(deadline); err != nil {
		t.Fatal(err)
	}
	return monotime.Now() >= deadline
}

func TestEventEndsWaitButNotSleep(t *testing.T) {
	for _, kind := range []string{"datagram", "link datagram", "wake"} {
		start := func(t *testing.T) *Poller {
			t.Helper()
			poller, sendDatagram := newTestPoller(t)
			raiseEvent := func() { sendDatagram(kind == "link datagram") }
			if kind == "wake" {
				raiseEvent = poller.Wake
			}
			if !reachesDeadline(t, poller.Wait, shortTimeout) {
				t.Error("Wait returned before its deadline without an event")
			}
			time.AfterFunc(shortTimeout/4, raiseEvent)
			return poller
		}
		t.Run(kind+" during Wait", func(t *testing.T) {
			if reachesDeadline(t, start(t).Wait, longTimeout) {
				t.Error("Wait missed the event")
			}
		})
		t.Run(kind+" during Sleep", func(t *testing.T) {
			poller := start(t)
			if !reachesDeadline(t, poller.Sleep, shortTimeout) {
				t.Error("Sleep returned before its deadline")
			}
			if reachesDeadline(t, poller.Wait, longTimeout) {
				t.Error("the next Wait missed the event")
			}
		})
	}
}

func TestNoWakeIsLost(t *testing.T) {
	poller, _ := newTestPoller(t)
	for range 2000 {
		go poller.Wake()
		if reachesDeadline(t, poller.Wait, longTimeout) {
			t.Fatal("Wait missed a Wake")
		}
	}
	if !reachesDeadline(t, poller.Wait, shortTimeout) {
		t.Error("one Wake ended two calls of Wait")
	}
}

func TestAppendReadableSocketsListsOnlyAddedSocketsWithData(t *testing.T) {
	poller, sendDatagram := newTestPoller(t)
	sendDatagram(true)
	if descriptors := poller.AppendReadableSockets(nil); len(descriptors) != 0 {
		t.Errorf("descriptors are %v while only the link socket is readable, expected none", descriptors)
	}
	sendDatagram(false)
	descriptors := poller.AppendReadableSockets(nil)
	if len(descriptors) != 1 || descriptors[0] == poller.linkSocket {
		t.Fatalf("descriptors are %v, expected only the added socket", descriptors)
	}
	if _, _, err := unix.Recvfrom(descriptors[0], make([]byte, 1), unix.MSG_DONTWAIT); err != nil {
		t.Errorf("read descriptor %d: %v", descriptors[0], err)
	}
}
