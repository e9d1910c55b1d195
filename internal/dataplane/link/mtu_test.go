package link

import (
	"slices"
	"testing"
	"time"
)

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
