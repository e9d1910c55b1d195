package admission

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

func validateProtection(spec api.StreamSpec) error {
	switch {
	case spec.Protection == api.ProtectionShared, spec.Protection == api.ProtectionHitless:
		return nil
	case spec.Protection != api.ProtectionNone:
		return newInvalidProblem("protection is %.80q, must be %q, %q or %q", spec.Protection, api.ProtectionShared, api.ProtectionHitless, api.ProtectionNone)
	case spec.MaxLatencyMs != nil:
		return newInvalidProblem("protection %q excludes max_latency_ms, which holds through a failure; set latency_ms instead", spec.Protection)
	case spec.BackupSource != "":
		return newInvalidProblem("protection %q excludes backup_source, because two sources need two paths to agree on which one sends", spec.Protection)
	}
	return nil
}

func (in Input) checkProtectionVersion(spec api.StreamSpec) error {
	if spec.Protection != api.ProtectionNone {
		return nil
	}
	return in.RequireClusterVersion(nodeapi.ClusterVersion4, "protection none")
}

func (in Input) checkBackupOnlyVersion(network api.Topology) error {
	if !slices.ContainsFunc(network.Links, func(link api.TopologyLink) bool { return link.BackupOnly }) {
		return nil
	}
	return in.RequireClusterVersion(nodeapi.ClusterVersion4, "backup_only")
}

// getUnusable returns what no bypass of stream may use.
func getUnusable(current *state.State, stream *state.Stream) *coverage.Outage {
	links := current.Graph().ListBackupOnlyLinks()
	if !stream.WaivesProtection() || len(links) == 0 {
		return current.Unavailable()
	}
	return current.Unavailable().Union(coverage.NewOutage(current.Graph(), links...))
}

func hasBackupOnlyPrimary(current *state.State, generation state.Generation) bool {
	_, found := generation.Plan.FindBackupOnlyLink(current.Graph())
	return found
}

// planBackupOnlyMove returns a base generation that takes the primary tree of stream off the backup_only links, or nil.
func (in Input) planBackupOnlyMove(stream *state.Stream) []state.Generation {
	if !hasBackupOnlyPrimary(in.State, stream.Base()) {
		return nil
	}
	moved, refused := in.planBase(stream)
	// The backup_only link may be all that is up.
	if refused != nil || hasBackupOnlyPrimary(in.State, moved) || in.State.Outage().Intersects(moved.Plan) {
		return nil
	}
	moved.Kind = state.Moved
	return []state.Generation{moved}
}
