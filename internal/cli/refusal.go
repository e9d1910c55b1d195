package cli

import (
	"fmt"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
)

// maxListedIDCount bounds a list of ids in text output. JSON output has all of them.
const maxListedIDCount = 12

// formatRefusal returns the lines that follow the error message of a refusal, each with
// a leading newline. It returns an empty string if refusal is nil.
func formatRefusal(refusal *api.Refusal) string {
	if refusal == nil {
		return ""
	}
	var text strings.Builder
	addLine := func(isSet bool, name, value string) {
		if isSet {
			fmt.Fprintf(&text, "\n  %-24s%s", name+":", escapeText(value))
		}
	}
	addLine(refusal.Link != "", "link", fmt.Sprintf("%s, from %s to %s", refusal.Link, refusal.From, refusal.To))
	addLine(refusal.Node != "", "node", refusal.Node)
	addLine(refusal.Failure != "", "under the failure of", refusal.Failure)
	addLine(refusal.ShortfallBps > 0, "shortfall", formatMbps(refusal.ShortfallBps)+" Mbit/s")
	addLine(len(refusal.BlockingStreams) > 0 && refusal.Link+refusal.Node != "", "capacity held by", formatIDList(refusal.BlockingStreams))
	addLine(len(refusal.Receivers) > 0, "receivers affected", formatIDList(refusal.Receivers))
	addLine(refusal.MaxRateMbps > 0, "highest rate that fits", fmt.Sprintf("%g Mbit/s", refusal.MaxRateMbps))
	addLine(!refusal.ConflictAt.IsZero(), "conflict at", formatLocalTime(refusal.ConflictAt, timeLayout))
	addLine(!refusal.NearestStartAt.IsZero(), "start that fits", formatLocalTime(refusal.NearestStartAt, timeLayout))
	addLine(!refusal.LatestEndAt.IsZero(), "latest end that fits", formatLocalTime(refusal.LatestEndAt, timeLayout))
	addLine(refusal.MarginOnly, "conflicts only with", "the margins that are reserved before and after each booking")
	addLine(refusal.MinLatencyMs > 0, "lowest latency limit", fmt.Sprintf("--max-latency-ms %v", refusal.MinLatencyMs))
	addLine(len(refusal.PreemptibleStreams) > 0, "fits by pre-emption", fmt.Sprintf("--preempt --priority %d displaces %s", refusal.PreemptPriority, formatIDList(refusal.PreemptibleStreams)))
	return text.String()
}

// formatIDList joins the first maxListedIDCount ids and counts the rest.
func formatIDList(ids []string) string {
	if len(ids) <= maxListedIDCount {
		return strings.Join(ids, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(ids[:maxListedIDCount], ", "), len(ids)-maxListedIDCount)
}
