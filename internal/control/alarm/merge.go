package alarm

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/idlist"
)

// MaxTargetCount is the number of targets up to which one stream has a separate alarm of one kind for each.
const MaxTargetCount = 8

// MergeTargets returns alarms with one alarm in place of each stream's alarms of one kind that exceed MaxTargetCount.
// That has their targets in Sites, so the number of alarms does not grow with the receivers.
func MergeTargets(alarms []api.Alarm) []api.Alarm {
	if len(alarms) <= MaxTargetCount {
		return alarms
	}
	groups := map[ID][]api.Alarm{}
	for _, alarm := range alarms {
		key := ID{Kind: alarm.Kind, Stream: alarm.Stream}
		groups[key] = append(groups[key], alarm)
	}
	var merged []api.Alarm
	for _, alarm := range alarms {
		key := ID{Kind: alarm.Kind, Stream: alarm.Stream}
		if group, isPending := groups[key]; alarm.Stream == "" || (isPending && len(group) <= MaxTargetCount) {
			merged = append(merged, alarm)
		} else if isPending {
			merged = append(merged, mergeGroup(group))
			delete(groups, key)
		}
	}
	return merged
}

// mergeGroup takes the severity, the cause and the start from the first of the most severe alarms.
func mergeGroup(group []api.Alarm) api.Alarm {
	merged := slices.MinFunc(group, func(a, b api.Alarm) int {
		return cmp.Compare(cmp.Or(a.Severity, api.SeverityWarning), cmp.Or(b.Severity, api.SeverityWarning))
	})
	merged.Sites = nil
	for _, alarm := range group {
		merged.Sites = append(merged.Sites, alarm.Target)
	}
	merged.Message = fmt.Sprintf("at %d sites: %s; at %s, %s", len(group), idlist.Format(merged.Sites), merged.Target, merged.Message)
	merged.Target = ""
	return merged
}
