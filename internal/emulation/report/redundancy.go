package report

import "github.com/palomar-broadcast/treecast/internal/emulation/history"

// Redundancy holds the payload rates that protection adds to the links in one period.
type Redundancy struct {
	// FeedGbps and DuplicateGbps are parts of the links' rate, and RepairGbps adds to it. A repair can also be a duplicate.
	FeedGbps      float64 `json:"feed_gbps"`
	DuplicateGbps float64 `json:"duplicate_gbps"`
	RepairGbps    float64 `json:"repair_gbps"`
	// PlannedFeedCount and FlowingFeedCount describe the end of the period.
	PlannedFeedCount int `json:"planned_feed_count"`
	FlowingFeedCount int `json:"flowing_feed_count"`
}

// RedundancyShares summarizes the Redundancy of all periods.
type RedundancyShares struct {
	// MaxDuplicateShare and MaxRepairShare are the highest shares of a period's link traffic, with repairs and without feeds.
	MaxDuplicateShare float64 `json:"max_duplicate_share"`
	MaxRepairShare    float64 `json:"max_repair_share"`
	// FlowingFeedShare is the share of the planned standby feeds that flowed, over the whole run.
	FlowingFeedShare float64 `json:"flowing_feed_share"`
}

func measureRedundancy(before, after history.Sample) (r Redundancy) {
	for _, node := range listNodeIntervals(before, after) {
		r.FeedGbps += node.computeRate(float64(node.after.SentFeedBytes-node.before.SentFeedBytes) / bytesPerGigabit)
		r.DuplicateGbps += node.computeRate(float64(node.after.DuplicateBytes-node.before.DuplicateBytes) / bytesPerGigabit)
		r.RepairGbps += node.computeRate(float64(node.after.ResentBytes-node.before.ResentBytes) / bytesPerGigabit)
		r.PlannedFeedCount += node.after.PlannedFeedCount
		r.FlowingFeedCount += node.after.FlowingFeedCount
	}
	for _, rate := range []*float64{&r.FeedGbps, &r.DuplicateGbps, &r.RepairGbps} {
		*rate = roundToDecimals(*rate, rateDecimalCount)
	}
	return r
}

func summarizeRedundancy(periods []Period) (shares RedundancyShares) {
	var plannedCount, flowingCount int
	for _, period := range periods {
		trafficGbps := period.LinkGbps - period.FeedGbps + period.RepairGbps
		shares.MaxDuplicateShare = max(shares.MaxDuplicateShare, computeShare(period.DuplicateGbps, trafficGbps))
		shares.MaxRepairShare = max(shares.MaxRepairShare, computeShare(period.RepairGbps, trafficGbps))
		plannedCount, flowingCount = plannedCount+period.PlannedFeedCount, flowingCount+period.FlowingFeedCount
	}
	shares.FlowingFeedShare = computeShare(float64(flowingCount), float64(plannedCount))
	return shares
}

// computeShare returns 0 for an empty total.
func computeShare(part, total float64) float64 {
	if total <= 0 {
		return 0
	}
	return roundToDecimals(part/total, 4)
}
