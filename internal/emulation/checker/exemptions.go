package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
)

const (
	// transitTime bounds the time from sender to receiver. A failure can hit what was sent that much earlier.
	transitTime = time.Second
	// reprotectionTime is when a second failure must be covered. It is 100 ms less
	// than the promised 10 s, so that faults that a workload puts 10 s apart count.
	reprotectionTime = 9900 * time.Millisecond
	// drainTimePerBurst is how many times its own length a burst needs to drain on the repair headroom alone.
	drainTimePerBurst = 20
	// cpuLossDrainTime is how long after a CPU loss its backlog may remain on a full link.
	cpuLossDrainTime = 20 * time.Second
)

// exemption holds the times in which no promise applies to a receiver, for one reason.
type exemption struct {
	reason string
	times  intervalSet
	// mayHavePath is set if the failures exceed the promises, but the stream may still have a path to the receiver.
	mayHavePath bool
}

// listExemptions returns the exemptions of all receivers of stream.
func (c *checker) listExemptions(stream *history.Stream, failures []history.Failure, listings []history.Listing) []exemption {
	exposed, overlapping := c.listUncoveredTimes(stream, failures, listings)
	exemptions := []exemption{
		{"the source's gateway had failed", c.listGatewayOutages(stream.Spec.Source), false},
		{"the stream was pre-empted", c.checkPreemptions(stream, listings), false},
		{"the stream was admitted as exposed to the failure", exposed, true},
		{"two failures on the stream's paths overlapped", overlapping, true},
	}
	if c.IsPolicerDisabled {
		exemptions = append(exemptions, exemption{"the sender exceeded its rate without a policer", listBacklogTimes(stream, stream.Overloads), false})
	}
	return exemptions
}

// listCPULossEffects returns the times in which a CPU loss affects messages, if its effect outlasts it by duration.
func (c *checker) listCPULossEffects(duration time.Duration) (effects intervalSet) {
	for _, loss := range c.timeline.CPULosses {
		effects = append(effects, loss.Extend(transitTime, duration))
	}
	return effects
}

// intervalSet is a union of intervals.
type intervalSet []history.Interval

// covers reports whether every time of interval is in the set.
func (s intervalSet) covers(interval history.Interval) bool {
	slices.SortFunc(s, func(a, b history.Interval) int { return cmp.Compare(a.Start, b.Start) })
	for _, member := range s {
		if member.Covers(interval) {
			return true
		}
		if member.Contains(interval.Start) {
			interval.Start = member.End
		}
	}
	return false
}

// addTransit returns the times at which the set affects messages.
func (s intervalSet) addTransit() (extended intervalSet) {
	for _, member := range s {
		extended = append(extended, member.Extend(transitTime, transitTime))
	}
	return extended
}

func (s intervalSet) contains(at time.Duration) bool {
	return s.covers(history.Interval{Start: at, End: at})
}

// groupListings returns the entries of each stream id in order of time.
func (c *checker) groupListings() map[string][]history.Listing {
	listings := map[string][]history.Listing{}
	for _, snapshot := range slices.SortedFunc(slices.Values(c.Snapshots), func(a, b history.Snapshot) int { return cmp.Compare(a.End, b.End) }) {
		for index, stream := range snapshot.Streams {
			listings[stream.ID] = append(listings[stream.ID], history.Listing{At: snapshot.End, Stream: &snapshot.Streams[index]})
		}
	}
	return listings
}

// listGatewayOutages returns the times in which a site's own failure suspends the promises for it.
func (c *checker) listGatewayOutages(site string) intervalSet {
	var outages intervalSet
	for _, failure := range c.timeline.Failures {
		if slices.Contains(failure.NodeIDs, site) {
			outages = append(outages, failure.Extent().Extend(transitTime, transitTime))
		}
	}
	return outages
}

// listPlanFailures returns the failures of relays, paired gateways, links and risk groups that any plan of stream uses.
func (c *checker) listPlanFailures(stream *history.Stream, listings []history.Listing) []history.Failure {
	var plans []api.Plan
	for _, entry := range slices.Concat(stream.Answers, listings) {
		plans = append(plans, entry.Stream.Plan)
	}
	return slices.DeleteFunc(slices.Clone(c.timeline.Failures), func(failure history.Failure) bool {
		return (failure.Component == history.ComponentGateway && !c.hasPartner(failure.ID)) ||
			!slices.ContainsFunc(plans, func(trees api.Plan) bool {
				return failure.IsOnTree(trees.Primary, trees.PrimaryLinks) || failure.IsOnTree(trees.Backup, trees.BackupLinks)
			})
	})
}

func (c *checker) hasPartner(gatewayID string) bool {
	return slices.ContainsFunc(c.Topology.Sites, func(site api.TopologyNode) bool {
		return len(site.Gateways) > 1 && slices.ContainsFunc(site.Gateways, func(gateway api.TopologyNode) bool { return gateway.ID == gatewayID })
	})
}

// listUncoveredTimes returns the times in which a stream's failures exceed what
// P3 covers: one that it was admitted as exposed to, or two at once without re-protection.
func (c *checker) listUncoveredTimes(stream *history.Stream, failures []history.Failure, listings []history.Listing) (exposed, overlapping intervalSet) {
	for index, failure := range failures {
		isCovered := wasListedAsCovered(listings, failure)
		if (stream.Spec.AllowExposed || stream.Spec.Protection == api.ProtectionNone) && !isCovered {
			exposed = append(exposed, failure.Extent().Extend(transitTime, transitTime))
		}
		for _, earlier := range failures[:index] {
			between := history.Interval{Start: earlier.Start, End: failure.Start}
			isReprotected := isCovered && between.Duration() >= reprotectionTime && c.timeline.HasQuorum(between)
			if earlier.ID != failure.ID && earlier.RecoveredAt >= failure.Start && !isReprotected {
				overlap := history.Interval{Start: failure.Start, End: min(earlier.RecoveredAt, failure.RecoveredAt)}
				overlapping = append(overlapping, overlap.Extend(transitTime, transitTime))
			}
		}
	}
	return exposed, overlapping
}

// wasListedAsCovered reports whether the last listing before failure shows the stream without it in exposed_failures.
func wasListedAsCovered(listings []history.Listing, failure history.Failure) bool {
	listed := findListing(listings, failure.Start)
	return listed != nil && !slices.Contains(listed.ExposedFailures, failure.ID)
}

// findListing returns the stream as it was last listed before at, or nil.
func findListing(listings []history.Listing, at time.Duration) *api.Stream {
	for _, entry := range slices.Backward(listings) {
		if entry.At <= at {
			return entry.Stream
		}
	}
	return nil
}

// listSwitchovers returns the times in which failures may delay messages.
// A relay or link that is only degraded can cause its switchover at any time, or never.
func listSwitchovers(failures []history.Failure) intervalSet {
	var switchovers intervalSet
	for _, failure := range failures {
		if !failure.Cause.IsDegradation() {
			failure.End = failure.Start
		}
		switchovers = append(switchovers, failure.Extend(transitTime, transitTime))
	}
	return switchovers
}

// listLossySwitchovers returns the send times of the best-effort messages that a receiver may
// lose. A degradation has one switchover, which starts with the first loss that it causes.
func listLossySwitchovers(failures []history.Failure, receptions []history.Reception) intervalSet {
	var switchovers intervalSet
	for _, failure := range failures {
		startedAt := failure.Start
		if failure.Cause.IsDegradation() {
			startedAt = max(startedAt, findFirstLoss(receptions, failure.Interval))
		}
		switchovers = append(switchovers, history.Interval{Start: startedAt - transitTime, End: startedAt + transitTime})
	}
	return switchovers
}

// findFirstLoss returns when the first loss within interval began, or else the end of interval.
func findFirstLoss(receptions []history.Reception, interval history.Interval) time.Duration {
	for _, reception := range receptions {
		if index := slices.IndexFunc(reception.Losses, func(loss history.Loss) bool { return loss.Sent.Overlaps(interval) }); index >= 0 {
			return reception.Losses[index].Sent.Start
		}
	}
	return interval.End
}

// listBacklogTimes extends the times in which a stream's sender emptied its token bucket until its backlog from that has drained.
func listBacklogTimes(stream *history.Stream, times []history.Interval) intervalSet {
	var backlogs intervalSet
	for _, interval := range times {
		backlogs = append(backlogs, interval.Extend(transitTime, drainTimePerBurst*max(stream.GetBurst(), history.DefaultBurst)))
	}
	return backlogs
}
