package admission

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// ExportStream returns the entry of stream in a lineup, with redact applied to each URL. Applying the entry changes nothing.
func ExportStream(current *state.State, stream *state.Stream, redact func(url string) string) api.LineupStream {
	entry := api.LineupStream{ID: stream.ID, StreamSpec: stream.Spec}
	entry.Input = redact(entry.Input)
	entry.BackupInput = redact(entry.BackupInput)
	entry.OutputTemplate = redact(stream.OutputTemplate)
	entry.Outputs = map[string]api.URLList{}
	for key, urls := range stream.Spec.Outputs {
		for _, url := range urls {
			entry.Outputs[key] = append(entry.Outputs[key], redact(url))
		}
	}
	for _, id := range entry.Receivers {
		if stream.OutputTemplate != "" && !hasSiteOutputs(findSiteOf(current.Graph(), id), stream.Spec.Outputs) {
			entry.Outputs[id] = api.URLList{} // The template must not give it one.
		}
	}
	return entry
}

// DiffLineup describes what request has changed between two states.
func DiffLineup(before, after *state.State, request LineupRequest) api.LineupDiff {
	diff := api.LineupDiff{Changes: []api.LineupChange{}, Selection: FormatLineupSelection(before, request)}
	for _, id := range request.ListIDs(before.ListStreams()) {
		switch previous, stream := before.FindStream(id), after.FindStream(id); {
		case previous == nil:
			diff.Changes = append(diff.Changes, api.LineupChange{ID: id, Action: api.LineupCreate})
		case stream == nil:
			diff.Changes = append(diff.Changes, api.LineupChange{ID: id, Action: api.LineupDelete})
		case previous.UpdateCount != stream.UpdateCount:
			diff.Changes = append(diff.Changes, api.LineupChange{ID: id, Action: api.LineupUpdate, Fields: diffFields(previous, stream)})
		default:
			diff.UnchangedCount++
		}
	}
	return diff
}

// DescribeRecordedLineup returns the result of the earlier attempt of request that has left record in current.
func DescribeRecordedLineup(current *state.State, record state.RequestRecord, request LineupRequest) api.LineupDiff {
	var changedIDs []string
	for _, change := range record.LineupChanges {
		changedIDs = append(changedIDs, change.ID)
	}
	return api.LineupDiff{
		Changes:        append([]api.LineupChange{}, record.LineupChanges...),
		UnchangedCount: len(subtractIDs(request.ListIDs(current.ListStreams()), changedIDs)),
		Selection:      request.getSelection(),
	}
}

// ListLineupChanges returns the streams that the command of a LineupRequest changes, without their fields.
func ListLineupChanges(command *state.Command) []api.LineupChange {
	var changes []api.LineupChange
	for _, change := range command.Streams {
		action := api.LineupUpdate
		if change.Delete || change.MarkDeleted {
			action = api.LineupDelete
		} else if change.Expected == (state.Version{}) {
			action = api.LineupCreate
		}
		changes = append(changes, api.LineupChange{ID: change.ID, Action: action})
	}
	slices.SortFunc(changes, func(a, b api.LineupChange) int { return cmp.Compare(a.ID, b.ID) })
	return slices.CompactFunc(changes, func(a, b api.LineupChange) bool { return a.ID == b.ID })
}

func diffFields(previous, stream *state.Stream) (changes []api.FieldChange) {
	addSites := func(name string, before, after []string) {
		if removed, added := subtractIDs(before, after), subtractIDs(after, before); len(removed)+len(added) > 0 {
			changes = append(changes, api.FieldChange{Name: name, Added: added, Removed: removed})
		}
	}
	addSites("receivers", previous.Spec.Receivers, stream.Spec.Receivers)
	addSites("suspended_receivers", previous.SuspendedReceivers, stream.SuspendedReceivers)
	addSites("suspended_selectors", previous.SuspendedSelectors, stream.SuspendedSelectors)
	before, after := flattenFields(previous), flattenFields(stream)
	for _, name := range subtractIDs(slices.Concat(slices.Sorted(maps.Keys(before)), slices.Sorted(maps.Keys(after))), nil) {
		if !slices.Equal(before[name], after[name]) {
			changes = append(changes, api.FieldChange{Name: name, Before: formatField(name, before[name]), After: formatField(name, after[name])})
		}
	}
	return changes
}

// flattenFields returns the values of each field of stream's specification as text, except for its receivers.
func flattenFields(stream *state.Stream) map[string][]string {
	scalars := stream.Spec
	scalars.Receivers, scalars.Outputs, scalars.Labels = nil, nil, nil
	scalars.OutputTemplate = stream.OutputTemplate
	encoded, _ := json.Marshal(scalars) // The log has stored the same value.
	var values map[string]json.RawMessage
	_ = json.Unmarshal(encoded, &values)
	fields := map[string][]string{}
	for name, value := range values {
		text := string(value)
		_ = json.Unmarshal(value, &text) // Any value but a string stays as it is.
		fields[name] = []string{text}
	}
	for key, urls := range stream.Spec.Outputs {
		fields["outputs."+key] = urls
	}
	for key, value := range stream.Spec.Labels {
		fields["labels."+key] = []string{value}
	}
	return fields
}

func formatField(name string, values []string) string {
	texts := slices.Clone(values)
	for index, text := range texts {
		if !strings.HasPrefix(name, "labels.") {
			texts[index] = endpoint.Redact(text)
		}
	}
	return strings.Join(texts, " ")
}
