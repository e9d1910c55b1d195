package link

import (
	"slices"
	"testing"
	"time"
)

func TestFullSizeDatagramsTestEachLinkAndCloseNoneWhoseStreamsPass(t *testing.T) {
	for _, test := range []struct {
		name            string
		isSilent        [2]bool
		expectedHealth  Health
		expectedReasons []Reason
	}{
		{"idle", [2]bool{true, true}, Down, []Reason{ReasonMTU}},
		{"packets in the faulty direction", [2]bool{false, true}, Degraded, nil},
		{"packets in the other direction", [2]bool{true, false}, Degraded, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			l := newTestLink(t)
			l.isSilent, l.filter = test.isSilent, dropIf(func(datagram []byte) bool { return len(datagram) > 1450 })
			l.run(5 * time.Second)
			for range 20 {
				if end := l.ends[1]; end.Health() != test.expectedHealth || end.Reason() != ReasonMTU {
					t.Fatalf("health is %d with the reason %q, expected %d with %s", end.Health(), end.Reason(), test.expectedHealth, ReasonMTU)
				}
				l.run(time.Second)
			}
			if !slices.Equal(l.downReasons[1], test.expectedReasons) {
				t.Errorf("down reasons are %v, expected %v", l.downReasons[1], test.expectedReasons)
			}
			l.filter = nil
			l.waitForHealth(Up, 2*time.Second)
		})
	}
}

func TestMTUBlackHoleIsNotATimeoutWhenOnlyOneDirectionIsBusy(t *testing.T) {
	l := newTestLink(t)
	l.filter = dropIf(func(datagram []byte) bool { return len(datagram) > 1200 })
	for range 200 * time.Millisecond / HelloInterval {
		l.ends[1].helloSentAt = 0 // An idle end requests a probe in each HelloInterval.
		l.run(HelloInterval)
	}
	if !slices.Equal(l.downReasons[1], []Reason{ReasonMTU}) {
		t.Errorf("down reasons are %v, expected %s", l.downReasons[1], ReasonMTU)
	}
}
