package link

import (
	"slices"
	"testing"
	"time"
)

func TestFullSizeDatagramsTestOnlyALinkWithoutStreamPackets(t *testing.T) {
	for _, test := range []struct {
		name            string
		isSilent        [2]bool
		expectedReasons []Reason
	}{
		{"idle", [2]bool{true, true}, []Reason{ReasonMTU}},
		{"packets in the faulty direction", [2]bool{false, true}, nil},
		{"packets in the other direction", [2]bool{true, false}, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			l := newTestLink(t)
			l.isSilent, l.filter = test.isSilent, dropIf(func(datagram []byte) bool { return len(datagram) > 1450 })
			if l.run(5 * time.Second); !slices.Equal(l.downReasons[1], test.expectedReasons) {
				t.Errorf("down reasons are %v, expected %v", l.downReasons[1], test.expectedReasons)
			}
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
