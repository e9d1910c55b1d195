package admission

import (
	"cmp"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/scope"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/label"
)

// maxSelectorCount bounds each list of a token's scope.
const maxSelectorCount = 256

func (in Input) validateScope(spec api.TokenSpec) error {
	limits := spec.Scope
	switch {
	case limits == nil:
		return nil
	case spec.Role.Includes(api.RoleAdmin):
		return newInvalidProblem("role is %q, must be %q or %q for a token with a scope", spec.Role, api.RoleViewer, api.RoleOperator)
	case limits.String() == "":
		return newInvalidProblem("scope is empty, must have sites, streams, max_mbps or max_priority")
	case spec.Role == api.RoleViewer && !limits.IsSelective():
		return newInvalidProblem("role is %q, must be %q for a scope with only max_mbps or max_priority", spec.Role, api.RoleOperator)
	}
	return cmp.Or(
		in.RequireClusterVersion(nodeapi.ClusterVersion4, "a token with a scope"),
		validateSelectors("scope.sites", limits.Sites, in.validateSiteSelector),
		validateSelectors("scope.streams", limits.Streams, validateStreamSelector),
		validateRange("scope.max_mbps", limits.MaxMbps, MinRateMbps, MaxRateMbps),
		validateRange("scope.max_priority", new(float64(*cmp.Or(limits.MaxPriority, new(0)))), -MaxPriority, MaxPriority),
	)
}

func validateSelectors(field string, selectors []string, validate func(field, selector string) error) error {
	if selectors != nil && (len(selectors) == 0 || len(selectors) > maxSelectorCount) {
		return newInvalidProblem("%s has %d selectors, must have 1 to %d", field, len(selectors), maxSelectorCount)
	}
	for _, selector := range selectors {
		if err := validate(field+":", selector); err != nil {
			return err
		}
	}
	return nil
}

func (in Input) validateSiteSelector(field, selector string) error {
	if strings.Contains(selector, "=") {
		_, err := expandSelectors(in.State, strings.TrimSuffix(field, ":"), []string{selector}, "")
		return err
	}
	if siteID := findSiteID(in.State.Graph(), selector); siteID != selector {
		return newInvalidProblem("%s %q is a gateway, must be its site %q", field, selector, siteID)
	}
	return ValidateSite(in.State, field, selector)
}

func validateStreamSelector(field, selector string) error {
	key, value, isLabel := strings.Cut(selector, "=")
	if selector == "*" || namePattern.MatchString(strings.TrimSuffix(selector, "*")) ||
		(isLabel && !strings.HasSuffix(key, "!") && label.Validate(map[string]string{key: value}) == nil) {
		return nil
	}
	return newInvalidProblem("%s %.140q must be the id of a stream, PREFIX* or KEY=VALUE", field, selector)
}

// FindVisibleStream is FindStream, for which a stream outside limits does not exist.
func FindVisibleStream(current *state.State, limits *scope.Scope, id string) (*state.Stream, error) {
	if stream := current.FindStream(id); stream != nil && limits.SeesStream(id, &stream.Spec) {
		return stream, nil
	}
	return nil, api.NewProblem(api.ProblemNotFound, "stream %.140q does not exist", id)
}

// completeScopedSpec is CompleteSpec for a request with in.Scope.
func (in Input) completeScopedSpec(id string, spec api.StreamSpec) (api.StreamSpec, error) {
	spec, err := in.Scope.RestrictSpec(id, spec)
	if err != nil {
		return spec, err
	}
	// A comparison of the specifications would confirm a guess of the other stream's.
	if existing := in.State.FindStream(id); existing != nil && !in.Scope.ControlsStream(id, &existing.Definition) {
		return spec, api.NewProblem(api.ProblemConflict, "the id %s is in use outside the token's scope; choose another", id)
	}
	return CompleteSpec(in.State, id, spec)
}

// restrictUpdate returns the stream that r names, and r's patch within in.Scope.
func (in Input) restrictUpdate(r UpdateStream) (*state.Stream, api.StreamPatch, error) {
	stream, err := FindVisibleStream(in.State, in.Scope, r.ID)
	if err != nil {
		return nil, r.Patch, err
	}
	patch, err := in.Scope.RestrictPatch(stream, r.Patch)
	if err != nil || in.Scope.ControlsStream(r.ID, &stream.Definition) {
		return stream, patch, err
	}
	if patch.OutputTemplate != "" { // It applies to the token's sites only, and the stream does not keep it.
		patch, err = expandPatch(in.State, &in.Scope.NarrowStream(in.State, stream).Definition, patch)
		patch.OutputTemplate = ""
	}
	if r.Preempt {
		err = cmp.Or(err, in.Scope.CheckPreemption(&stream.Spec))
	}
	return stream, patch, err
}

// chargeStream refuses stream, before it is planned, if it exceeds the max_mbps of in.Scope. previous is zero for a new stream.
func (in Input) chargeStream(previous *state.Definition, stream *state.Stream) error {
	in.Scope.AddCharge(previous, &stream.Definition)
	return in.Scope.NewRateCheck(in.Now, in.State).CheckChanges(in.State, []state.StreamChange{{ID: stream.ID, Definition: &stream.Definition}})
}

// addRatePrecondition keeps concurrent commands of one token from exceeding its max_mbps together.
func (in Input) addRatePrecondition(command *state.Command) {
	changes, checkOthers := command.Streams, command.Precondition
	if in.Scope == nil || !slices.ContainsFunc(changes, func(change state.StreamChange) bool { return change.Definition != nil }) {
		return
	}
	check := in.Scope.NewRateCheck(in.Now, in.State)
	command.Precondition = func(current *state.State) error {
		return cmp.Or(checkOthers(current), check.CheckChanges(current, changes))
	}
}

// checkTakenStreams refuses a take of an output that the token could not remove from the stream that has it.
func (in Input) checkTakenStreams(stream *state.Stream, patch api.StreamPatch) error {
	if in.Scope == nil {
		return nil
	}
	for _, c := range in.listRequestedCollisions(stream, patch) {
		isPermitted := in.Scope.HasSite(c.Address.OutputKey) && in.Scope.HasSite(c.OtherAddress.OutputKey) && in.Scope.MayEditSites(c.Other.ID, &c.Other.Spec)
		if !isPermitted && c.IsTakeable() && !c.Other.IsDeleted && c.IsConcurrent(in.Now) {
			return api.NewProblem(api.ProblemForbidden, "take_outputs would take an output of stream %s from a stream or a site outside the token's scope", stream.ID)
		}
	}
	return nil
}

// checkDeletions refuses the deletion of streams unless the token controls all of them.
func (in Input) checkDeletions(streams ...*state.Stream) error {
	for _, stream := range streams {
		if err := in.Scope.CheckControl(stream, "delete"); err != nil {
			return err
		}
	}
	return nil
}

// hideLoop replaces an error of checkNewLoop, which names every stream and site of the loop.
func (in Input) hideLoop(err error) error {
	if err != nil && in.Scope.IsSelective() {
		return newInvalidProblem("messages would loop: an output leads back to the stream's own input")
	}
	return err
}
