package scope

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

func (s *Scope) newProblem(format string, arguments ...any) error {
	problem := api.NewProblem(api.ProblemForbidden, format, arguments...)
	problem.Detail += "; token " + s.token.Name + " has the scope: " + s.limits.String()
	return problem
}

// CheckSites refuses the first of ids, the value of field, that is outside the scope, whether or not it exists.
func (s *Scope) CheckSites(field string, ids ...string) error {
	for _, id := range ids {
		if id != "" && !s.HasSite(id) {
			return s.newProblem("%s names %.80q, which is not one of the token's sites", field, id)
		}
	}
	return nil
}

// ResolveSites replaces each label selector of ids, the value of field, by the scope's sites that it
// selects, other than that of sourceID. It refuses an id outside the scope.
func (s *Scope) ResolveSites(field string, ids []string, sourceID string) ([]string, error) {
	if s.HasAllSites() || len(ids) == 0 {
		return ids, nil
	}
	resolved := slices.DeleteFunc(slices.Clone(ids), isLabelSelector)
	if err := s.CheckSites(field, resolved...); err != nil {
		return nil, err
	}
	isListed := map[string]bool{}
	for _, id := range resolved {
		isListed[id] = true
	}
	for _, gateway := range s.graph.FindGateways(sourceID) {
		isListed[s.graph.Site(s.graph.NodeSite(gateway)).ID] = true
	}
	for _, selector := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		hasMatch := false
		for _, site := range selectSites(s.graph, selector) {
			id := s.graph.Site(site).ID
			hasMatch = hasMatch || s.HasSite(id)
			if s.HasSite(id) && !isListed[id] {
				isListed[id] = true
				resolved = append(resolved, id)
			}
		}
		if isLabelSelector(selector) && !hasMatch {
			return nil, s.newProblem("%s: none of the token's sites has the label %.140q", field, selector)
		}
	}
	return resolved, nil
}

// RestrictSpec refuses a stream that the token would not control. It returns spec with its selectors limited to the scope.
func (s *Scope) RestrictSpec(id string, spec api.StreamSpec) (_ api.StreamSpec, err error) {
	if s == nil {
		return spec, nil
	}
	spec.Receivers, err = s.ResolveSites("receivers", spec.Receivers, spec.Source)
	return spec, cmp.Or(s.CheckSites("source", spec.Source), s.CheckSites("backup_source", spec.BackupSource), err,
		s.CheckSites("outputs", slices.Sorted(maps.Keys(spec.Outputs))...), s.checkAttributes(id, &spec))
}

// checkAttributes refuses an id, labels or a priority with which a stream would be outside the scope.
func (s *Scope) checkAttributes(id string, spec *api.StreamSpec) error {
	if s.limits.Streams != nil && !s.SeesStream(id, spec) {
		return s.newProblem("the id and the labels of stream %.140q would match none of the token's streams", id)
	}
	if !s.allowsPriority(spec.Priority) {
		return s.newProblem("priority is %d, must be at most %d", spec.Priority, *s.limits.MaxPriority)
	}
	return nil
}

// CheckControl refuses action, such as "delete", unless the token controls stream, which it must see.
func (s *Scope) CheckControl(stream *state.Stream, action string) error {
	switch spec := &stream.Spec; {
	case !s.HasAllEndpoints(&stream.Definition):
		return s.newProblem("cannot %s stream %s, which other sites send or receive", action, stream.ID)
	case !s.allowsPriority(spec.Priority):
		return s.newProblem("cannot %s stream %s, whose priority is %d", action, stream.ID, spec.Priority)
	}
	return nil
}

// RestrictPatch refuses a patch that reaches outside the scope. It returns patch with its selectors limited to the scope.
// The token must see stream.
func (s *Scope) RestrictPatch(stream *state.Stream, patch api.StreamPatch) (_ api.StreamPatch, err error) {
	if s == nil {
		return patch, nil
	}
	added, addErr := s.ResolveSites("add_receivers", patch.AddReceivers, stream.Spec.Source)
	removed, removeErr := s.ResolveSites("remove_receivers", patch.RemoveReceivers, stream.Spec.Source)
	patch.AddReceivers, patch.RemoveReceivers = added, removed
	// The selectors of a suspension stay, because they need control of the stream and so reach only the token's sites.
	suspended := slices.DeleteFunc(slices.Concat(patch.SuspendReceivers, patch.ResumeReceivers), isLabelSelector)
	err = cmp.Or(addErr, removeErr, s.CheckSites("suspend_receivers or resume_receivers", suspended...),
		s.CheckSites("outputs", slices.Sorted(maps.Keys(patch.Outputs))...), s.CheckSites("backup_source", *cmp.Or(patch.BackupSource, new(""))))
	if err != nil || s.ControlsStream(stream.ID, &stream.Definition) {
		return patch, err
	}
	return patch, s.checkSharedPatch(stream, patch)
}

// checkSharedPatch permits only the fields that it names, so a new field of a patch needs control of the stream.
func (s *Scope) checkSharedPatch(stream *state.Stream, patch api.StreamPatch) error {
	permitted := api.StreamPatch{
		AddReceivers: patch.AddReceivers, RemoveReceivers: patch.RemoveReceivers, Outputs: patch.Outputs, OutputTemplate: patch.OutputTemplate,
	}
	if s.HasSite(stream.Spec.Source) {
		permitted.Input = patch.Input
	}
	if !s.MayEditSites(stream.ID, &stream.Spec) {
		return s.CheckControl(stream, "change")
	}
	if !reflect.DeepEqual(patch, permitted) {
		return s.CheckControl(stream, "change more than the token's own receivers, outputs and input of")
	}
	for _, site := range patch.RemoveReceivers {
		if slices.Contains(stream.SuspendedReceivers, site) { // Adding the site again would end its suspension.
			return s.CheckControl(stream, "remove the suspended receiver "+site+" from")
		}
	}
	return nil
}

// CheckUpdate refuses spec as the next specification of previous, if the token would lose its control of the stream.
func (s *Scope) CheckUpdate(previous *state.Stream, spec *api.StreamSpec) error {
	if s == nil || !s.ControlsStream(previous.ID, &previous.Definition) {
		return nil // RestrictPatch has limited the change to the token's sites.
	}
	return s.checkAttributes(previous.ID, spec)
}

// CheckTicket refuses a ticket for a site outside the scope, and one to send a stream that the token may not change.
func (s *Scope) CheckTicket(stream *state.Stream, request api.TicketRequest) error {
	if request.Direction == api.DirectionSend && (!s.HasSite(stream.Spec.Source) || !s.MayEditSites(stream.ID, &stream.Spec)) {
		return s.CheckControl(stream, "send")
	}
	return s.CheckSites("site", request.Site)
}

// CheckPreemption refuses a request that would displace other streams with the priority of spec.
func (s *Scope) CheckPreemption(spec *api.StreamSpec) error {
	if s.allowsPriority(spec.Priority) {
		return nil
	}
	return s.newProblem("cannot pre-empt with the stream's priority %d", spec.Priority)
}

// CheckTake refuses a take or a release unless the token may edit its own sites of stream, which is the taker or has the outputs.
func (s *Scope) CheckTake(stream *state.Stream) error {
	if s.MayEditSites(stream.ID, &stream.Spec) {
		return nil
	}
	return s.CheckControl(stream, "switch outputs to or from")
}
