package link

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
)

func TestHelloIntervalFollowsTheUseOfTheLink(t *testing.T) {
	for _, test := range []struct {
		name             string
		prepare          func(*testLink)
		expectedInterval time.Duration
	}{
		{"sending", func(l *testLink) { l.isSilent[0] = false }, activeHelloInterval},
		{"sending on a thin link", func(l *testLink) { l.isSilent[0] = false; l.ends[0].SetPath(1500, 10e6) }, 6 * time.Millisecond},
		{"receiving", func(l *testLink) { l.isSilent[1] = false }, HelloInterval},
		{"overloaded peer", func(l *testLink) { l.ends[1].SetLoad(wire.Load{}, true, false) }, HelloInterval},
		{"recent loss", func(l *testLink) { l.ends[0].sendCounter++ }, HelloInterval},
		{"idle", func(*testLink) {}, IdleHelloInterval},
	} {
		t.Run(test.name, func(t *testing.T) {
			l := newTestLink(t)
			l.isSilent = [2]bool{true, true}
			test.prepare(l)
			l.run(10 * activeTime)

			l.isSilent = [2]bool{true, true}
			var longestSilence time.Duration
			for range activeTime / 2 / time.Millisecond {
				longestSilence = max(longestSilence, l.ends[1].GetSilence(l.now))
				if l.run(time.Millisecond); l.ends[1].Health() != Up {
					t.Fatalf("health is %d without a fault", l.ends[1].Health())
				}
			}
			if longestSilence != test.expectedInterval {
				t.Errorf("longest silence is %v, expected %v", longestSilence, test.expectedInterval)
			}
			l.filter = dropRandomly(1)
			if l.run(detectMultiplier * test.expectedInterval); l.ends[1].Health() != Suspected {
				t.Errorf("health is %d after two intervals of silence, expected a suspicion", l.ends[1].Health())
			}
		})
	}
}
