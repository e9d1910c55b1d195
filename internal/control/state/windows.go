package state

import (
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// iterateWindowOutages yields each maintenance window in which stream runs and that its base plan cannot avoid, with what may be powered off then.
func (s *State) iterateWindowOutages(stream *Stream) iter.Seq2[Drain, *coverage.Outage] {
	return func(yield func(Drain, *coverage.Outage) bool) {
		windows := s.selectDrains(func(drain Drain) bool {
			return drain.getInterval() != ledger.AllTime && drain.AppliesTo(stream) && stream.Period.GetReserved().Overlaps(drain.getInterval())
		})
		for _, window := range windows {
			if failure, _ := s.graph.FindFailure(window.Target); !coverage.UsesFailure(s.graph, stream.Base().Plan, failure) {
				continue
			}
			var targets []string
			for _, other := range windows {
				if other.getInterval().Overlaps(window.getInterval()) {
					targets = append(targets, other.Target)
				}
			}
			if !yield(window, coverage.NewOutage(s.graph, targets...)) {
				return
			}
		}
	}
}

func (d Drain) getInterval() ledger.Interval { return ledger.NewInterval(d.StartAt, d.EndAt) }

func (s *State) listOutageExposures(stream *Stream, outage *coverage.Outage) []topology.FailureIndex {
	return outage.ListExposedFailures(ListPlans(stream.Generations), stream.Base().Plan.ListReceivers(s.graph), stream.UncoveredArcs)
}

// listWindowWarnings describes the receivers that maintenance windows cut off, and the failures that they leave uncovered.
func (s *State) listWindowWarnings(stream *Stream) (warnings []string) {
	for window, poweredOff := range s.iterateWindowOutages(stream) {
		subject := "the maintenance window of " + window.Target
		if !window.StartAt.IsZero() {
			subject += " from " + window.StartAt.Format(time.RFC3339)
		}
		if unreached := slices.DeleteFunc(s.ListUnreachedReceivers(stream, poweredOff), func(id string) bool { return id == window.Target }); len(unreached) > 0 {
			warnings = append(warnings, subject+" cuts off "+strings.Join(unreached, ", "))
		}
		var exposed []string
		for _, failure := range s.listOutageExposures(stream, poweredOff) {
			exposed = append(exposed, s.graph.FailureID(failure))
		}
		if len(exposed) > 0 && !stream.WaivesProtection() {
			warnings = append(warnings, subject+" leaves no protection against a failure of "+strings.Join(exposed, ", "))
		}
	}
	return warnings
}
