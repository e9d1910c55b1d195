package admission

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// maxGenerationCount bounds the generations that unfinished changes accumulate on one stream.
const maxGenerationCount = 8

// UpdateStream changes an admitted stream. New receivers, a new rate or a new
// protection need a new generation; URLs and labels do not.
type UpdateStream struct {
	ID    string
	Patch api.StreamPatch
	// Preempt and TakeOutputs are as in CreateStream.
	Preempt, TakeOutputs bool
	// IfMatch, unless empty, is the value of an If-Match header.
	IfMatch string

	// isComplete is set if Patch has no selectors, and has the outputs of its template already.
	isComplete bool
}

func (r UpdateStream) decide(in Input) (Decision, error) {
	previous, requested, err := in.restrictUpdate(r)
	if err != nil {
		return Decision{}, err
	}
	r.Patch = requested
	if !r.isComplete {
		if r.Patch, err = expandPatch(in.State, &previous.Definition, r.Patch); err != nil {
			return Decision{}, err
		}
	}
	stream := new(*previous)
	if len(r.Patch.AddReceivers) == 0 || previous.OutputTemplate == "" || r.isComplete {
		in.storeTemplate(stream, r.Patch.OutputTemplate)
	}
	if stream.Spec, err = r.buildSpec(in.State, previous.Spec); err != nil {
		return Decision{}, err
	}
	if err := cmp.Or(in.Scope.CheckUpdate(previous, &stream.Spec), in.chargeStream(&previous.Definition, stream)); err != nil {
		return Decision{}, err
	}
	if err := cmp.Or(in.updateSchedule(previous, stream), in.checkMaxSkewVersion(stream.Spec), in.checkProtectionVersion(stream.Spec),
		in.checkAddedEndpoints(r.ID, previous.Spec, stream.Spec)); err != nil {
		return Decision{}, err
	}
	if err := in.updateTakes(stream, r.Patch); err != nil {
		return Decision{}, err
	}
	selection, err := selectInput(stream, r.Patch.SelectInput)
	if err != nil {
		return Decision{}, err
	}
	planChanges := append(describePlanChanges(previous.Spec, stream.Spec), describeRemovedTakes(previous, stream)...)
	changes := slices.Concat(planChanges, describeLatencyChanges(previous.Spec, stream.Spec), describeOtherChanges(previous.Spec, stream.Spec), selection)
	changes = slices.Concat(changes, describeScheduleChanges(previous.Spec, stream.Spec), in.updateSuspensions(previous, stream, requested, r.Patch))
	if stream.OutputTemplate != previous.OutputTemplate {
		changes = append(changes, "changed the output template")
	}
	if err := in.checkMoveVersion(previous, stream); err != nil {
		return Decision{}, err
	}
	in.startIntervals(previous, stream)
	displacedIDs, draining, err := in.claimAddresses(stream, r.TakeOutputs, r.Patch)
	if err != nil {
		return Decision{}, err
	}
	if changes = append(changes, describeTakes(displacedIDs)...); len(changes) == 0 {
		return Decision{}, nil // This includes the repetition of a request whose If-Match its first attempt has outdated.
	}
	if err := cmp.Or(checkIfMatch(r.IfMatch, previous), in.checkDrainedGateways(previous, stream), in.checkHandoversOfUpdate(previous, stream)); err != nil {
		return Decision{}, err
	}
	stream.UpdateCount++
	r.Patch = requested // A retry expands the patch again.
	if len(draining) > 0 {
		return in.awaitDeletions(r, draining)
	}
	if stream.Spec.Input != previous.Spec.Input {
		stream.InputRevision++
	}
	if hasOtherBackupInput(previous.Spec, stream.Spec) {
		stream.BackupInputRevision++
	}
	change := state.StreamChange{ID: r.ID, Expected: stream.Version, Definition: &stream.Definition}
	if stream.Schedule != previous.Schedule {
		change.Schedule = &stream.Schedule
	}
	needsPlan := len(planChanges) > 0 || stream.GetLatencyBudget() != previous.GetLatencyBudget()
	in.mayPreempt, in.mustFitDeratings = r.Preempt, !previous.Period.GetReserved().Covers(stream.Period.GetReserved())
	return r.planChange(in.selectConditions(stream), change, needsPlan, changes)
}

func checkIfMatch(header string, stream *state.Stream) error {
	if header == "" || header == "*" || slices.Contains(strings.Fields(strings.ReplaceAll(header, ",", " ")), stream.FormatETag()) {
		return nil
	}
	return api.NewProblem(api.ProblemPrecondition, "If-Match is %.80s, but stream %s has the ETag %s; read it again", header, stream.ID, stream.FormatETag())
}

// planChange completes the change of the stream that selectConditions has selected. A pre-empted stream is planned only when it is restored.
func (r UpdateStream) planChange(in Input, change state.StreamChange, needsPlan bool, changes []string) (Decision, error) {
	previous, stream := in.allTime.FindStream(r.ID), in.subject
	if fits := in.fitsWithoutReplanning(); (needsPlan || !fits) && !stream.IsPreempted() {
		in = in.selectStream(stream)
		var limitsRateFrom ledger.Instant
		switch {
		case !canAddGenerations(stream):
			return r.awaitEarlierChanges(in)
		case !fits && in.mayBeOnAir(previous):
			if !in.fitsWhenReduced(previous) {
				return r.moveBeforeExtension(in, previous)
			}
			limitsRateFrom = previous.Period.Reserved.End
		case !fits:
			change.Retire = listGenerationNumbers(previous)
		}
		var refused *refusedPlan
		if change.Add, refused = in.planRequested(stream); refused != nil {
			return in.defragmentOrRefuse(r, refused)
		}
		change.Add[0].LimitsRateFrom = limitsRateFrom
		if exposed := change.Add[0].Plan.ListExposedFailures(in.State.Graph()); previous.Spec.AllowExposed && !stream.Spec.AllowExposed && len(exposed) > 0 {
			return Decision{}, in.explainRefusal(&refusedPlan{streamID: r.ID}, &planner.Refusal{
				Reason: planner.ReasonExposed, Failures: exposed, Message: "allow_exposed must stay set, because no plan covers the failure of " + in.State.Graph().FailureID(exposed[0]),
			})
		}
	}
	if changesLatencyParts(previous.Spec, stream.Spec) {
		stream.LatencyParts = computeLatencyParts(in.State.Graph(), append(slices.Clip(change.Add), previous.Base())[0], stream.Spec)
		if err := in.checkHandovers(stream); err != nil {
			return Decision{}, err
		}
	}
	in.keepDrainTimeout(previous, stream)
	ownerChanges, err := in.followTaker(stream)
	if err != nil {
		return Decision{}, err
	}
	return commitWithEvent(
		state.Command{Streams: append([]state.StreamChange{change}, ownerChanges...), Events: in.describeStart(previous, stream)},
		in.newEvent(api.EventStreamUpdated, r.ID, "%s", strings.Join(changes, "; ")),
	), nil
}

func changesLatencyParts(before, after api.StreamSpec) bool {
	return *before.BurstMs != *after.BurstMs || !arePointeesEqual(before.MaxLatencyMs, after.MaxLatencyMs) || !arePointeesEqual(before.MaxSkewMs, after.MaxSkewMs)
}

// canAddGenerations reports whether stream has room for a base generation and a bypass.
func canAddGenerations(stream *state.Stream) bool {
	return len(stream.Generations)+2 <= maxGenerationCount
}

func (r UpdateStream) awaitEarlierChanges(in Input) (Decision, error) {
	if in.retryCount > 0 {
		return Decision{}, api.NewProblem(api.ProblemOverloaded, "stream %s has too many changes that nodes are still installing; retry later", r.ID)
	}
	return Decision{Retry: in.newRetry(r, nil), Await: []string{r.ID}}, nil
}

func (r UpdateStream) buildSpec(current *state.State, spec api.StreamSpec) (api.StreamSpec, error) {
	if ambiguous := intersectIDs(r.Patch.AddReceivers, r.Patch.RemoveReceivers); len(ambiguous) > 0 {
		return spec, newInvalidProblem("receiver %.80q is in both add_receivers and remove_receivers", ambiguous[0])
	}
	if r.Patch.OpenEnded && !r.Patch.EndAt.IsZero() {
		return spec, newInvalidProblem("end_at and open_ended exclude each other")
	}
	if r.Patch.AutomaticLatency && r.Patch.LatencyMs != nil {
		return spec, newInvalidProblem("latency_ms and automatic_latency exclude each other")
	}
	graph := current.Graph()
	patched := normalizeSpec(applyPatch(graph, applySourcePatch(omitUnknownSites(graph, spec), r.Patch), r.Patch))
	source, _ := graph.ResolveSources(spec.Source, spec.BackupSource)
	if moved, _ := graph.ResolveSources(patched.Source, patched.BackupSource); moved != source {
		patched.Source = graph.NodeID(source) // another backup source must not move the input
	}
	return patched, cmp.Or(validateRemovedSites(current, r.Patch), validateSpec(current, patched),
		validateNotRevoked(current, subtractIDs(listNamedSites(patched), listNamedSites(spec))...))
}

// omitUnknownSites returns spec without the receivers and outputs that an earlier release has let leave the topology.
func omitUnknownSites(graph *topology.Graph, spec api.StreamSpec) api.StreamSpec {
	isUnknown := func(id string) bool { return graph.FindGateways(id) == nil }
	spec.Receivers, spec.Outputs = slices.DeleteFunc(slices.Clone(spec.Receivers), isUnknown), maps.Clone(spec.Outputs)
	maps.DeleteFunc(spec.Outputs, func(id string, _ api.URLList) bool { return isUnknown(id) })
	return spec
}

// applyPatch merges outputs by site and labels by key. An empty list or a nil value removes that entry.
func applyPatch(graph *topology.Graph, spec api.StreamSpec, patch api.StreamPatch) api.StreamSpec {
	spec.Receivers = subtractIDs(slices.Concat(spec.Receivers, patch.AddReceivers), patch.RemoveReceivers)
	spec.RateMbps = *cmp.Or(patch.RateMbps, &spec.RateMbps)
	spec.Input = *cmp.Or(patch.Input, &spec.Input)
	spec.Protection = *cmp.Or(patch.Protection, &spec.Protection)
	spec.AllowExposed = *cmp.Or(patch.AllowExposed, &spec.AllowExposed)
	spec.BurstMs = cmp.Or(patch.BurstMs, spec.BurstMs)
	spec.Priority, spec.Preemptible = *cmp.Or(patch.Priority, &spec.Priority), *cmp.Or(patch.Preemptible, &spec.Preemptible)
	if spec.StartAt, spec.EndAt = cmp.Or(patch.StartAt, spec.StartAt), cmp.Or(patch.EndAt, spec.EndAt); patch.OpenEnded {
		spec.EndAt = time.Time{}
	}
	if spec.LatencyMs = cmp.Or(patch.LatencyMs, spec.LatencyMs); patch.AutomaticLatency {
		spec.LatencyMs = nil
	}
	if spec.MaxLatencyMs = cmp.Or(patch.MaxLatencyMs, spec.MaxLatencyMs); spec.MaxLatencyMs != nil && *spec.MaxLatencyMs == 0 {
		spec.MaxLatencyMs = nil
	}

	outputs, labels := map[string]api.URLList{}, map[string]string{}
	maps.Copy(outputs, spec.Outputs)
	for _, site := range patch.RemoveReceivers {
		delete(outputs, site)
		if index, found := graph.FindSite(site); found {
			for _, gateway := range graph.Gateways(index) {
				delete(outputs, graph.NodeID(gateway))
			}
		}
	}
	maps.Copy(outputs, patch.Outputs)
	maps.Copy(labels, spec.Labels)
	for key, value := range patch.Labels {
		if value == nil {
			delete(labels, key)
		} else {
			labels[key] = *value
		}
	}
	spec.Outputs, spec.Labels = outputs, labels
	return spec
}

// describePlanChanges lists the differences that need a new generation.
func describePlanChanges(before, after api.StreamSpec) []string {
	var changes []string
	if added := subtractIDs(after.Receivers, before.Receivers); len(added) > 0 {
		changes = append(changes, "added "+formatIDs(added))
	}
	if removed := subtractIDs(before.Receivers, after.Receivers); len(removed) > 0 {
		changes = append(changes, "removed "+formatIDs(removed))
	}
	if before.BackupSource != after.BackupSource {
		changes = append(changes, fmt.Sprintf("changed the backup source to %q", after.BackupSource))
	}
	if before.SourceMode != after.SourceMode && after.SourceMode != "" {
		changes = append(changes, fmt.Sprintf("changed the source mode to %s", after.SourceMode))
	}
	if before.RateMbps != after.RateMbps {
		changes = append(changes, fmt.Sprintf("changed the rate from %v to %v Mbit/s", before.RateMbps, after.RateMbps))
	}
	if before.Protection != after.Protection {
		changes = append(changes, fmt.Sprintf("changed the protection to %s", after.Protection))
	}
	if before.AllowExposed != after.AllowExposed {
		changes = append(changes, fmt.Sprintf("changed allow_exposed to %v", after.AllowExposed))
	}
	return changes
}

func hasOtherBackupInput(before, after api.StreamSpec) bool {
	return before.BackupInput != after.BackupInput || before.SourceMode != after.SourceMode
}

func describeOtherChanges(before, after api.StreamSpec) []string {
	var changes []string
	if before.Input != after.Input {
		changes = append(changes, "changed the input")
	}
	if hasOtherBackupInput(before, after) {
		changes = append(changes, "changed the backup input")
	}
	if !maps.EqualFunc(before.Outputs, after.Outputs, slices.Equal) {
		changes = append(changes, "changed the outputs")
	}
	if !maps.Equal(before.Labels, after.Labels) {
		changes = append(changes, "changed the labels")
	}
	return changes
}
