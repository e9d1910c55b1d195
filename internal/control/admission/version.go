package admission

import (
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/grant"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// RaiseClusterVersion enables the behaviour of a newer build, once every manager, relay and gateway supports it.
type RaiseClusterVersion struct {
	Version uint32
	// ManagerBuilds has an entry for each manager, which is zero if its build is not known.
	ManagerBuilds map[string]api.Build
	// RequestedAt is when the request arrived. A node may have been rolled back since any earlier report.
	RequestedAt time.Time
}

func (r RaiseClusterVersion) decide(in Input) (Decision, error) {
	switch current := in.State.ClusterVersion(); {
	case r.Version == current:
		return Decision{}, nil
	case r.Version < current:
		return Decision{}, newInvalidProblem("cluster_version is %d, must not be below the current version %d", r.Version, current)
	}
	builds := in.Health.CollectBuilds(in.State, r.RequestedAt)
	maps.Copy(builds, r.ManagerBuilds)
	maps.DeleteFunc(builds, func(_ string, build api.Build) bool { return build.MaxClusterVersion >= r.Version })
	if len(builds) > 0 {
		return Decision{}, api.NewProblem(api.ProblemRefused, "cluster version %d is not supported by, or no report has come from: %s; upgrade, start or remove each first",
			r.Version, formatIDs(slices.Sorted(maps.Keys(builds))))
	}
	command := state.Command{ClusterVersion: r.Version}
	if r.Version >= nodeapi.ClusterVersion4 {
		command.GrantKey = grant.GenerateKey()
	}
	return commitWithEvent(command, in.newEvent(api.EventClusterVersionRaised, "", "cluster version %d", r.Version)), nil
}

// RequireClusterVersion refuses a request that uses feature while the cluster version is below version.
func (in Input) RequireClusterVersion(version uint32, feature string) error {
	if in.State.HasClusterVersion(version) {
		return nil
	}
	return api.NewProblem(api.ProblemRefused, "%s needs cluster version %d, but the cluster has version %d; complete the upgrade with `treecast cluster raise-version`",
		feature, version, in.State.ClusterVersion())
}

// CollectBuilds returns the build of each relay and gateway that is not revoked, by id. It is zero for a node without a report since reportedSince.
func (h *Health) CollectBuilds(current *state.State, reportedSince time.Time) map[string]api.Build {
	builds := map[string]api.Build{}
	for node := range topology.NodeIndex(h.graph.NodeCount()) {
		report, receivedAt := h.GetReport(node)
		if receivedAt.Before(reportedSince) {
			report.Build = api.Build{}
		}
		if !current.IsRevoked(h.graph.NodeID(node)) {
			builds[h.graph.NodeID(node)] = report.Build
		}
	}
	return builds
}
