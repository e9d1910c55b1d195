package admission

import (
	"cmp"
	"maps"
	"reflect"
	"regexp"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/label"
	"github.com/palomar-broadcast/treecast/internal/suggest"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Limits on streams.
const (
	MaxStreamCount    = 20_000
	MaxReceiverCount  = 2_000
	MaxOutputsPerSite = 16
	MinRateMbps       = 0.001
	MaxRateMbps       = 100_000_000
	MaxBurstMs        = 10_000
	MaxLatencyMs      = 30_000
	MaxDelayMs        = 60_000
	DefaultBurstMs    = 1_000

	minDelayMs = 0.001
)

// namePattern keeps a stream id or a token name safe in a URL path, a log line and a shell.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

func validateName(field, name string) error {
	if !namePattern.MatchString(name) {
		return newInvalidProblem("%s is %.140q, must be 1 to 128 letters, digits, '.', '_' or '-', starting with a letter or digit", field, name)
	}
	return nil
}

// normalizeSpec returns a copy of spec with defaults filled in and without empty maps and lists.
func normalizeSpec(spec api.StreamSpec) api.StreamSpec {
	spec.Mode = cmp.Or(spec.Mode, api.ModeReliable)
	spec.Protection = cmp.Or(spec.Protection, api.ProtectionShared)
	if spec.BackupSource != "" {
		spec.SourceMode = cmp.Or(spec.SourceMode, api.SourceModeSwitch)
	}
	if spec.MaxSkewMs != nil && *spec.MaxSkewMs == api.DefaultMaxSkewMs {
		spec.MaxSkewMs = nil // Cluster version 1 cannot store the field.
	}
	spec.BurstMs = cmp.Or(spec.BurstMs, new(float64(DefaultBurstMs)))
	spec.StartAt, spec.EndAt = normalizeTime(spec.StartAt), normalizeTime(spec.EndAt)
	spec.Outputs, spec.Labels = maps.Clone(spec.Outputs), maps.Clone(spec.Labels)
	maps.DeleteFunc(spec.Outputs, func(_ string, urls api.URLList) bool { return len(urls) == 0 })
	if len(spec.Outputs) == 0 {
		spec.Outputs = nil
	}
	if len(spec.Labels) == 0 {
		spec.Labels = nil
	}
	return spec
}

// matchesStream reports whether the normalized spec repeats the request for stream, or the answer to it.
func matchesStream(spec api.StreamSpec, stream *state.Stream) bool {
	existing := stream.Spec
	if spec.LatencyMs != nil {
		existing.LatencyMs = new(stream.LatencyMs())
	}
	if spec.Protection == api.ProtectionHitless && stream.Base().Plan.Hitless {
		existing.Protection = api.ProtectionHitless
	}
	spec.Receivers = slices.Sorted(slices.Values(spec.Receivers))
	existing.Receivers = slices.Sorted(slices.Values(existing.Receivers))
	return reflect.DeepEqual(spec, existing)
}

// validateSpec checks a normalized spec.
func validateSpec(current *state.State, spec api.StreamSpec) error {
	return cmp.Or(
		ValidateSite(current, "source", spec.Source),
		validateReceivers(current, spec),
		validateRange("rate_mbps", &spec.RateMbps, MinRateMbps, MaxRateMbps),
		validateChoice("mode", spec.Mode, api.ModeReliable, api.ModeBestEffort),
		validateProtection(spec),
		validateRange("priority", new(float64(spec.Priority)), -MaxPriority, MaxPriority),
		validateRange("burst_ms", spec.BurstMs, 0, MaxBurstMs),
		validateRange("max_delay_ms", spec.MaxDelayMs, minDelayMs, MaxDelayMs),
		validateLatency(spec),
		validateURLs(current.Graph(), spec),
		validateBackupSource(current, spec),
		validateLabels(spec.Labels),
	)
}

func validateRange(field string, value *float64, lowest, highest float64) error {
	if value == nil || (*value >= lowest && *value <= highest) {
		return nil
	}
	return newInvalidProblem("%s is %v, must be from %v to %.0f", field, *value, lowest, highest)
}

func validateChoice[T ~string](field string, value, first, second T) error {
	if value != first && value != second {
		return newInvalidProblem("%s is %.80q, must be %q or %q", field, value, first, second)
	}
	return nil
}

// ValidateSite returns a problem unless id, the value of field, is a site or a gateway.
func ValidateSite(current *state.State, field, id string) error {
	switch _, found := current.Graph().FindNode(id); {
	case id == "":
		return newInvalidProblem("%s is empty, must be the id of a site", field)
	case current.Graph().FindGateways(id) != nil:
		return nil
	case !found:
		return newInvalidProblem("%s %.80q is not in the topology; the nearest site is %q", field, id, findNearestSite(current.Graph(), id))
	}
	return newInvalidProblem("%s %q is a relay, must be a site; the nearest site is %q", field, id, findNearestSite(current.Graph(), id))
}

// findSiteID returns the id of the site of a gateway, and any other id unchanged.
func findSiteID(graph *topology.Graph, id string) string {
	if gateways := graph.FindGateways(id); gateways != nil {
		return graph.Site(graph.NodeSite(gateways[0])).ID
	}
	return id
}

func findNearestSite(graph *topology.Graph, id string) string {
	var siteIDs []string
	for _, site := range graph.Topology().Sites {
		siteIDs = append(siteIDs, site.ID)
	}
	return suggest.FindNearest(id, siteIDs)
}

// validateRemovedSites checks the sites of patch that the patched spec no longer names.
// The removal of a site that is no receiver changes nothing, so that a request can be repeated.
func validateRemovedSites(current *state.State, patch api.StreamPatch) error {
	for _, id := range patch.RemoveReceivers {
		if siteID := findSiteID(current.Graph(), id); siteID != id {
			return newInvalidProblem("remove_receivers: %q is a gateway, must be its site %q", id, siteID)
		}
	}
	return cmp.Or(
		validateSites(current, "remove_receivers:", patch.RemoveReceivers),
		validateSites(current, "outputs:", slices.Sorted(maps.Keys(patch.Outputs))),
	)
}

func validateSites(current *state.State, field string, ids []string) error {
	for _, id := range ids {
		if err := ValidateSite(current, field, id); err != nil {
			return err
		}
	}
	return nil
}

func validateReceivers(current *state.State, spec api.StreamSpec) error {
	if count := len(spec.Receivers); count == 0 || count > MaxReceiverCount {
		return newInvalidProblem("receivers has %d sites, must have 1 to %d", count, MaxReceiverCount)
	}
	isListed := make(map[string]bool, len(spec.Receivers))
	for _, id := range spec.Receivers {
		if err := ValidateSite(current, "receivers:", id); err != nil {
			return err
		}
		if siteID := findSiteID(current.Graph(), id); siteID != id {
			return newInvalidProblem("receivers: %q is a gateway, must be its site %q", id, siteID)
		}
		if id == findSiteID(current.Graph(), spec.Source) && (len(spec.Receivers) == 1 || spec.BackupSource != "" || len(current.Graph().FindGateways(id)) > 1) {
			return newInvalidProblem("receivers: %q is also the source, which requires another receiver, a site with one gateway, and no backup_source", id)
		}
		if isListed[id] {
			return newInvalidProblem("receivers: %q is listed twice", id)
		}
		isListed[id] = true
	}
	return nil
}

func validateNotRevoked(current *state.State, sites ...string) error {
	isRevoked := func(id string) bool {
		return !slices.ContainsFunc(current.Graph().FindGateways(id), func(gateway topology.NodeIndex) bool { return !current.IsRevoked(current.Graph().NodeID(gateway)) })
	}
	if offset := slices.IndexFunc(sites, isRevoked); offset >= 0 {
		return newInvalidProblem("site %q is revoked", sites[offset])
	}
	return nil
}

// listNamedSites returns the ids of the sites and gateways that spec names, other than its source.
func listNamedSites(spec api.StreamSpec) []string {
	ids := slices.Concat(spec.Receivers, slices.Sorted(maps.Keys(spec.Outputs)))
	if spec.BackupSource != "" {
		ids = append(ids, spec.BackupSource)
	}
	return ids
}

func validateURLs(graph *topology.Graph, spec api.StreamSpec) error {
	if _, err := endpoint.ParseInput(spec.Input); err != nil {
		return newInvalidProblem("input: %v", err)
	}
	receivers := slices.Sorted(slices.Values(spec.Receivers))
	for _, site := range slices.Sorted(maps.Keys(spec.Outputs)) {
		if _, isReceiver := slices.BinarySearch(receivers, findSiteID(graph, site)); !isReceiver {
			return newInvalidProblem("outputs names %.80q, which is not a receiver", site)
		}
		if err := validateOutputs(site, spec.Outputs[site]); err != nil {
			return err
		}
	}
	return nil
}

func validateOutputs(site string, urls api.URLList) error {
	if len(urls) > MaxOutputsPerSite {
		return newInvalidProblem("outputs of %s has %d URLs, must have at most %d", site, len(urls), MaxOutputsPerSite)
	}
	for offset, url := range urls {
		if _, err := endpoint.ParseOutput(url); err != nil {
			return newInvalidProblem("outputs of %s: %v", site, err)
		}
		if slices.Contains(urls[:offset], url) {
			return newInvalidProblem("outputs of %s lists %s twice", site, endpoint.Redact(url))
		}
	}
	return nil
}

func validateLabels(labels map[string]string) error {
	if err := label.Validate(labels); err != nil {
		return newInvalidProblem("%v", err)
	}
	return nil
}
