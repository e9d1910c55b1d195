package tablediff

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/must"
)

type effectList []string

func (e *effectList) addIf(applies bool, format string, arguments ...any) {
	if applies {
		*e = append(*e, fmt.Sprintf(format, arguments...))
	}
}

// compareEntries describes every difference between two entries of one stream, except those of compareEndpoints.
func compareEntries(now time.Time, before, after *nodeapi.Stream) (effects effectList) {
	if before.Number != after.Number {
		effects = append(effects, "is replaced by another stream with its id")
	} else {
		effects.addIf(before.Routes != nil && !slices.Equal(listGenerations(before), listGenerations(after)), "changes its path, which may cause a gap")
		effects.addIf(isReopened(before.Input, after.Input), "reopens its input")
		effects.addIf(isReopened(before.BackupInput, after.BackupInput), "reopens its backup input")
	}
	effects.addIf(isSuspended(before) && !isSuspended(after), "is no longer suspended")
	effects.addIf(!isSuspended(before) && isSuspended(after), "is suspended")
	effects.addIf(after.StartAt.After(now) && !before.StartAt.Equal(after.StartAt), "changes its start from %s to %s", formatTime(before.StartAt), formatTime(after.StartAt))
	effects.addIf(!before.EndAt.Equal(after.EndAt), "changes its end from %s to %s", formatTime(before.EndAt), formatTime(after.EndAt))
	effects.addIf(before.RateBps != after.RateBps, "changes its rate from %v to %v Mbit/s", float64(before.RateBps)/1e6, float64(after.RateBps)/1e6)
	if before.Output != nil && after.Output != nil {
		effects.addIf(before.Output.Latency != after.Output.Latency, "changes its latency from %v to %v", before.Output.Latency, after.Output.Latency)
	}
	if previous, next := before.Selection, after.Selection; previous != nil && next != nil {
		effects.addIf(previous.Revision != next.Revision || previous.SelectsBackup != next.SelectsBackup, "selects its %s input", getSelectedRole(next))
	}
	for _, field := range listChangedFields(omitDescribedFields(*before), omitDescribedFields(*after)) {
		effects = append(effects, "changes its "+field)
	}
	return effects
}

func listGenerations(entry *nodeapi.Stream) (numbers []uint32) {
	for _, route := range slices.Concat(entry.Routes, entry.ContributionRoutes) {
		numbers = append(numbers, route.Generation)
	}
	return numbers
}

func isReopened(before, after *nodeapi.Input) bool {
	return before != nil && after != nil && before.URL == after.URL && before.Revision != after.Revision
}

func getSelectedRole(selection *nodeapi.SourceSelection) api.InputName {
	if selection != nil && selection.SelectsBackup {
		return api.InputBackup
	}
	return api.InputPrimary
}

// omitDescribedFields clears the fields that have an effect of their own, and the marks, which concern only messages
// that have been sent. Any other field, including one that is added later, is compared by listChangedFields.
func omitDescribedFields(entry nodeapi.Stream) nodeapi.Stream {
	entry.Number, entry.RateBps, entry.StartAt, entry.EndAt, entry.LatestStart = 0, 0, time.Time{}, time.Time{}, 0
	entry.Routes, entry.ContributionRoutes = nil, nil // A generation's number identifies its route.
	for _, input := range []**nodeapi.Input{&entry.Input, &entry.BackupInput} {
		var rest nodeapi.Input
		if *input != nil {
			rest = **input
		}
		rest.URL, rest.Revision, *input = "", 0, &rest
	}
	if entry.Selection != nil {
		entry.Selection = new(*entry.Selection)
		entry.Selection.Revision, entry.Selection.SelectsBackup = 0, false
	}
	if entry.Output != nil {
		output := *entry.Output
		output.URLs, output.SiteURLs, output.Latency, output.IsSuspended, output.Start = nil, nil, 0, false, 0
		output.Intervals = map[string]nodeapi.OutputInterval{}
		for url, interval := range entry.Output.Intervals {
			if interval.Start, interval.TakeRank = 0, 0; interval != (nodeapi.OutputInterval{}) {
				output.Intervals[url] = interval
			}
		}
		entry.Output = &output
	}
	return entry
}

// listChangedFields returns the JSON names of the fields that differ between two structs, such as "output.mode".
// A name has at most two parts, because a deeper one may be a URL with a passphrase.
func listChangedFields[T any](before, after T) (names []string) {
	if reflect.DeepEqual(before, after) {
		return nil
	}
	previous, next := convertToObject(before), convertToObject(after)
	for _, name := range listChangedKeys(previous, next) {
		previousObject, wasObject := previous[name].(map[string]any)
		nextObject, isObject := next[name].(map[string]any)
		if !wasObject || !isObject {
			names = append(names, name)
			continue
		}
		for _, nested := range listChangedKeys(previousObject, nextObject) {
			names = append(names, name+"."+nested)
		}
	}
	return names
}

func convertToObject(value any) (object map[string]any) {
	_ = json.Unmarshal(must.Get(json.Marshal(value)), &object) // The encoding of a struct is an object.
	return object
}

func listChangedKeys[V any](before, after map[string]V) []string {
	keys := listDistinct(slices.Collect(maps.Keys(before)), slices.Collect(maps.Keys(after)))
	return slices.DeleteFunc(keys, func(key string) bool { return reflect.DeepEqual(before[key], after[key]) })
}
