package admission

import (
	"cmp"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// validateBackupSource checks the fields of a normalized spec that describe its second input.
func validateBackupSource(current *state.State, spec api.StreamSpec) error {
	switch {
	case spec.MaxSkewMs != nil && spec.SourceMode != api.SourceModeMerge:
		return newInvalidProblem("max_skew_ms needs a stream with a backup input and the source_mode %q", api.SourceModeMerge)
	case spec.BackupSource == "" && spec.BackupInput == "" && spec.SourceMode == "":
		return nil
	case spec.BackupSource == "" || spec.BackupInput == "" || spec.Input == "":
		return newInvalidProblem("a stream with backup_source, backup_input or source_mode needs all of input, backup_source and backup_input")
	}
	if _, err := endpoint.ParseInput(spec.BackupInput); err != nil {
		return newInvalidProblem("backup_input: %v", err)
	}
	if siteID := findSiteID(current.Graph(), spec.BackupSource); slices.Contains(spec.Receivers, siteID) {
		return newInvalidProblem("receivers: %q is also the backup_source", siteID)
	}
	return cmp.Or(
		ValidateSite(current, "backup_source", spec.BackupSource),
		validateChoice("source_mode", spec.SourceMode, api.SourceModeSwitch, api.SourceModeMerge),
		validateRange("max_skew_ms", spec.MaxSkewMs, 0, api.HighestMaxSkewMs),
	)
}

// checkMaxSkewVersion refuses a max_skew_ms that an earlier build could not store or apply.
func (in Input) checkMaxSkewVersion(spec api.StreamSpec) error {
	if spec.MaxSkewMs == nil {
		return nil
	}
	return in.RequireClusterVersion(nodeapi.ClusterVersion2, "max_skew_ms")
}

// applySourcePatch removes the backup input altogether if patch empties backup_source or backup_input.
func applySourcePatch(spec api.StreamSpec, patch api.StreamPatch) api.StreamSpec {
	for _, field := range [...]*string{patch.BackupSource, patch.BackupInput} {
		if field != nil && *field == "" {
			spec.BackupSource, spec.BackupInput, spec.SourceMode = "", "", ""
		}
	}
	spec.BackupSource = *cmp.Or(patch.BackupSource, &spec.BackupSource)
	spec.BackupInput = *cmp.Or(patch.BackupInput, &spec.BackupInput)
	spec.SourceMode = *cmp.Or(patch.SourceMode, &spec.SourceMode)
	if spec.SourceMode != api.SourceModeMerge {
		spec.MaxSkewMs = nil
	}
	spec.MaxSkewMs = cmp.Or(patch.MaxSkewMs, spec.MaxSkewMs)
	return spec
}

// selectInput records an operator's selection in stream, and describes it. A stream that is no longer switched loses its selection.
func selectInput(stream *state.Stream, selected api.InputName) (changes []string, err error) {
	if stream.Spec.SourceMode != api.SourceModeSwitch {
		stream.SelectionRevision, stream.SelectsBackup = 0, false
	}
	switch {
	case selected == "":
		return nil, nil
	case stream.Spec.SourceMode != api.SourceModeSwitch:
		return nil, newInvalidProblem("select_input needs a stream with a backup input and the source_mode %q", api.SourceModeSwitch)
	}
	stream.SelectionRevision = max(stream.SelectionRevision, stream.UpdateCount) + 1 // above each one that it has lost
	stream.SelectsBackup = selected == api.InputBackup
	return []string{"selected the " + string(selected) + " input"}, validateChoice("select_input", selected, api.InputPrimary, api.InputBackup)
}
