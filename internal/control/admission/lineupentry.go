package admission

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// buildEntryRequest returns the request that gives a stream the specification of entry, or nil if it has that already.
func (in Input) buildEntryRequest(entry api.LineupStream) (Request, error) {
	stored := in.State.FindStream(entry.ID)
	if stored == nil || !in.Scope.ControlsStream(stored.ID, &stored.Definition) { // The create is refused, and reveals nothing of stored.
		return CreateStream{ID: entry.ID, Spec: entry.StreamSpec}, nil
	}
	restricted, err := in.Scope.RestrictSpec(entry.ID, entry.StreamSpec)
	if err != nil {
		return nil, err
	}
	entry.StreamSpec = restricted
	template, err := restoreSecret("output_template", entry.OutputTemplate, stored.OutputTemplate)
	if err != nil {
		return nil, err
	}
	entry.OutputTemplate = template
	spec, err := expandSpec(in.State, entry.StreamSpec)
	if err != nil {
		return nil, err
	}
	spec = normalizeSpec(spec)
	if err := cmp.Or(ValidateSite(in.State, "source", spec.Source), restoreSecrets(&spec, stored.Spec), checkFixedFields(in.State, spec, stored.Spec)); err != nil {
		return nil, err
	}
	patch := diffSpecs(stored.Spec, spec)
	in.diffStart(stored, spec, &patch)
	if template != stored.OutputTemplate {
		patch.OutputTemplate = template
	}
	if reflect.ValueOf(patch).IsZero() && len(spec.Receivers) == len(stored.Spec.Receivers) {
		return nil, nil
	}
	// A patch hides some faults of a specification, such as a receiver that is listed twice.
	return UpdateStream{ID: entry.ID, Patch: patch, isComplete: true}, validateSpec(in.State, spec)
}

func restoreSecret(field, requested, stored string) (string, error) {
	if requested == "" {
		return "", nil
	}
	restored, err := endpoint.RestoreSecrets([]string{requested}, []string{stored})
	if err != nil {
		return "", newInvalidProblem("%s: %v", field, err)
	}
	return restored[0], nil
}

// restoreSecrets gives the URLs of the normalized spec the secrets that they have in stored.
func restoreSecrets(spec *api.StreamSpec, stored api.StreamSpec) (err error) {
	if spec.Input, err = restoreSecret("input", spec.Input, stored.Input); err != nil {
		return err
	}
	if spec.BackupInput, err = restoreSecret("backup_input", spec.BackupInput, stored.BackupInput); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(spec.Outputs)) {
		if len(spec.Outputs[key]) > MaxOutputsPerSite {
			return validateOutputs(key, spec.Outputs[key])
		}
		if spec.Outputs[key], err = endpoint.RestoreSecrets(spec.Outputs[key], stored.Outputs[key]); err != nil {
			return newInvalidProblem("outputs of %.80s: %v", key, err)
		}
	}
	return nil
}

// checkFixedFields refuses a change of what no update can change.
func checkFixedFields(current *state.State, spec, stored api.StreamSpec) error {
	const remedy = "; delete the stream first, or give the entry another id"
	graph := current.Graph()
	gateway, _ := graph.ResolveSources(stored.Source, stored.BackupSource)
	switch {
	case !slices.Contains([]string{stored.Source, graph.NodeID(gateway), findSiteID(graph, stored.Source)}, spec.Source):
		return newInvalidProblem("source is %.80q, but cannot change from %q%s", spec.Source, stored.Source, remedy)
	case spec.Mode != stored.Mode:
		return newInvalidProblem("mode is %.80q, but cannot change from %q%s", spec.Mode, stored.Mode, remedy)
	case !arePointeesEqual(spec.MaxDelayMs, stored.MaxDelayMs):
		return newInvalidProblem("max_delay_ms cannot change%s", remedy)
	}
	return nil
}

// diffSpecs returns the patch from before to after, which are normalized, without the start and the template.
func diffSpecs(before, after api.StreamSpec) api.StreamPatch {
	patch := api.StreamPatch{
		AddReceivers:    subtractIDs(after.Receivers, before.Receivers),
		RemoveReceivers: subtractIDs(before.Receivers, after.Receivers),
		RateMbps:        getIfChanged(before.RateMbps, after.RateMbps),
		Input:           getIfChanged(before.Input, after.Input),
		Outputs:         diffMaps(before.Outputs, after.Outputs, slices.Equal, func(urls api.URLList) api.URLList { return urls }),
		Protection:      getIfChanged(before.Protection, after.Protection),
		Labels:          diffMaps(before.Labels, after.Labels, func(a, b string) bool { return a == b }, func(value string) *string { return &value }),
		AllowExposed:    getIfChanged(before.AllowExposed, after.AllowExposed),
		BurstMs:         getIfChanged(*before.BurstMs, *after.BurstMs),
		BackupSource:    getIfChanged(before.BackupSource, after.BackupSource),
		BackupInput:     getIfChanged(before.BackupInput, after.BackupInput),
		SourceMode:      getIfChanged(before.SourceMode, after.SourceMode),
		Priority:        getIfChanged(before.Priority, after.Priority),
		Preemptible:     getIfChanged(before.Preemptible, after.Preemptible),
	}
	if !arePointeesEqual(before.MaxSkewMs, after.MaxSkewMs) {
		patch.MaxSkewMs = cmp.Or(after.MaxSkewMs, new(float64(api.DefaultMaxSkewMs)))
	}
	if !arePointeesEqual(before.MaxLatencyMs, after.MaxLatencyMs) {
		patch.MaxLatencyMs = cmp.Or(after.MaxLatencyMs, new(0.0))
	}
	if !arePointeesEqual(before.LatencyMs, after.LatencyMs) {
		patch.LatencyMs = after.LatencyMs
		patch.AutomaticLatency = after.LatencyMs == nil
	}
	if !before.EndAt.Equal(after.EndAt) {
		patch.EndAt = after.EndAt
		patch.OpenEnded = after.EndAt.IsZero()
	}
	return patch
}

// diffStart adds the start of spec to patch. An absent or a past start means at once, which a started stream fulfils.
func (in Input) diffStart(stored *state.Stream, spec api.StreamSpec, patch *api.StreamPatch) {
	areBothDue := !spec.StartAt.After(in.Now) && !stored.Spec.StartAt.After(in.Now)
	if !areBothDue && !spec.StartAt.Equal(stored.Spec.StartAt) {
		patch.StartAt = cmp.Or(spec.StartAt, normalizeTime(in.Now))
	}
}

func getIfChanged[Value comparable](before, after Value) *Value {
	if before == after {
		return nil
	}
	return &after
}

// diffMaps returns the converted values of after that differ from before, and the zero Entry for each removed key. It is nil for equal maps.
func diffMaps[Value, Entry any](before, after map[string]Value, isEqual func(a, b Value) bool, convert func(Value) Entry) map[string]Entry {
	if maps.EqualFunc(before, after, isEqual) {
		return nil
	}
	diff := map[string]Entry{}
	for key := range before {
		if _, isKept := after[key]; !isKept {
			diff[key] = *new(Entry)
		}
	}
	for key, value := range after {
		if previous, found := before[key]; !found || !isEqual(previous, value) {
			diff[key] = convert(value)
		}
	}
	return diff
}
