package lease

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/plan"
)

const maxRepeat = 20 * time.Millisecond

// faults each start or end a fault of the first holder.
var faults = map[string]func(n *network, isSet bool){
	"pause":      func(n *network, isSet bool) { n.a.isPaused = isSet },
	"isolation":  func(n *network, isSet bool) { n.setCut("a>b a>ra b>a ra>a", isSet) },
	"no send":    func(n *network, isSet bool) { n.setCut("a>b a>ra", isSet) },
	"no receive": func(n *network, isSet bool) { n.setCut("b>a ra>a", isSet) },
	"restart": func(n *network, isSet bool) {
		if n.a.isPaused = isSet; !isSet {
			n.a.restart()
		}
	},
}

// runWithEachAccessDelay also varies the phase of the heartbeats.
func runWithEachAccessDelay(t *testing.T, name string, run func(n *network)) {
	for _, delaysMs := range [][2]int{{1, 1}, {8, 2}, {1, 60}, {60, 1}, {40, 40}} {
		for phase := time.Duration(0); phase < heartbeatInterval; phase += 3 * tick {
			t.Run(fmt.Sprint(name, delaysMs, phase), func(t *testing.T) {
				n := newNetwork(t, time.Duration(delaysMs[0])*time.Millisecond, time.Duration(delaysMs[1])*time.Millisecond)
				n.advance(phase)
				run(n)
			})
		}
	}
}

func TestFaultOfAnyDurationMovesTheLeaseAtMostOnce(t *testing.T) {
	for name, setFault := range faults {
		for duration := 5 * time.Millisecond; duration < 2*time.Second; duration += duration / 3 {
			runWithEachAccessDelay(t, fmt.Sprint(name, "/", duration), func(n *network) {
				setFault(n, true)
				n.advance(duration)
				setFault(n, false)
				n.advance(500 * time.Millisecond)
				expectedTerm := min(n.a.lease.GetTerm(), 2)
				if name == "restart" || duration > plan.MaxGap {
					expectedTerm = 2
				} else if duration <= 60*time.Millisecond {
					expectedTerm = 1
				}
				n.expectOutcome(expectedTerm, plan.MaxGap, maxRepeat)
			})
		}
	}
}

func TestFaultOfThePairsLinkMovesNoLease(t *testing.T) {
	for _, arcIDs := range []string{"a>b", "b>a", "a>b b>a"} {
		runWithEachAccessDelay(t, arcIDs, func(n *network) {
			for _, isCut := range []bool{true, false} {
				n.setCut(arcIDs, isCut)
				n.advance(2 * time.Second)
			}
			n.expectOutcome(1, 2*n.arcs[0].delay+2*tick, 0)
		})
	}
	for _, jitter := range []time.Duration{20 * time.Millisecond, 90 * time.Millisecond, 150 * time.Millisecond} {
		runWithEachAccessDelay(t, fmt.Sprint("jitter ", jitter), func(n *network) {
			n.arcs[6].jitter, n.arcs[7].jitter = jitter, jitter
			n.advance(5 * time.Second)
			n.expectOutcome(1, plan.MaxGap, 0)
		})
	}
}

func TestHigherRankGetsTheLeaseWithoutARepeat(t *testing.T) {
	n := newNetwork(t, tick, tick)
	for _, n.a.rank = range []Rank{1, 2} {
		n.advance(20 * time.Millisecond)
	}
	n.expectOutcome(2, 2*tick, 0)
}

func TestLaggingHolderHandsOverToAHealthyPartnerOnly(t *testing.T) {
	for _, test := range []struct {
		stopMs, runMs int
		areBothSlow   bool
		expectedTerm  uint32
	}{{60, 10, false, 2}, {60, 1, false, 2}, {20, 20, false, 2}, {30, 60, false, 2}, {60, 1000, false, 1}, {60, 10, true, 1}, {30, 1, true, 1}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			n := newNetwork(t, tick, tick)
			for range 30 {
				n.a.isPaused, n.b.isPaused = true, test.areBothSlow
				n.advance(time.Duration(test.stopMs) * time.Millisecond)
				n.a.isPaused, n.b.isPaused = false, false
				n.advance(time.Duration(test.runMs) * time.Millisecond)
			}
			n.advance(3 * time.Second)
			n.expectOutcome(test.expectedTerm, plan.MaxGap, 0)
		})
	}
	n := newNetwork(t, tick, tick)
	n.a.lag = 2 * plan.MaxLateness
	n.advance(plan.MaxGap)
	n.expectOutcome(2, 2*tick, 0)
}

func TestRemovedPathLastsUntilThePartnerHasItsTable(t *testing.T) {
	n := newNetwork(t, tick, tick)
	n.setCut("a>b b>a", true)
	n.a.partner.Paths = n.a.partner.Paths[:1]
	n.a.applyPaths()
	n.advance(lingerTime - tick)
	n.setCut("a>b b>a", false)
	if n.advance(time.Second); len(n.a.lease.session.paths.entries) != 1 {
		t.Errorf("paths are %+v, expected only the pair's link", n.a.lease.session.paths.entries)
	}
	n.expectOutcome(1, 2*tick, 0)
}
