package admission

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var placeholderPattern = regexp.MustCompile(`\{[^{}]*\}`)

func isSelector(id string) bool { return strings.Contains(id, "=") }

// expandSelectors replaces each element "KEY=VALUE" of ids, the value of field, by the sites
// with that label. A selector omits sourceID's site, revoked sites, and sites that ids has already.
func expandSelectors(current *state.State, field string, ids []string, sourceID string) ([]string, error) {
	if len(ids) > MaxReceiverCount {
		return nil, newInvalidProblem("%s has %d sites, must have at most %d", field, len(ids), MaxReceiverCount)
	}
	if !slices.ContainsFunc(ids, isSelector) {
		return ids, nil
	}
	var selected []string
	for _, selector := range ids {
		key, expected, found := strings.Cut(selector, "=")
		if !found {
			continue
		}
		previousCount := len(selected)
		for _, site := range current.Graph().Topology().Sites {
			if value, hasLabel := site.Labels[key]; hasLabel && value == expected && !current.IsRevoked(site.ID) {
				selected = append(selected, site.ID)
			}
		}
		if len(selected) == previousCount {
			return nil, newInvalidProblem("%s: no site has the label %.140q", field, selector)
		}
	}
	named := slices.DeleteFunc(slices.Clone(ids), isSelector)
	return slices.Concat(named, subtractIDs(selected, append(named, findSiteID(current.Graph(), sourceID)))), nil
}

// findSiteOf returns the site that has id, or has a gateway with it. The result is zero for any other id.
func findSiteOf(graph *topology.Graph, id string) api.TopologyNode {
	if site, found := graph.FindSite(findSiteID(graph, id)); found {
		return graph.Site(site)
	}
	return api.TopologyNode{}
}

// hasSiteOutputs reports whether outputs has a URL under the key of site or of one of its gateways.
func hasSiteOutputs(site api.TopologyNode, outputs map[string]api.URLList) bool {
	hasURL := func(node api.TopologyNode) bool { return len(outputs[node.ID]) > 0 }
	return hasURL(site) || slices.ContainsFunc(site.Gateways, hasURL)
}

// expandTemplate returns outputs with a URL from template for each of receivers that it lacks.
func expandTemplate(graph *topology.Graph, template string, receivers []string, outputs map[string]api.URLList) (expanded map[string]api.URLList, err error) {
	if template == "" || len(receivers) > MaxReceiverCount {
		return outputs, nil
	}
	if len(template) > maxTemplateSize {
		return nil, newInvalidProblem("output_template has %d bytes, must have at most %d", len(template), maxTemplateSize)
	}
	expanded = map[string]api.URLList{}
	maps.Copy(expanded, outputs)
	for _, id := range receivers {
		site := findSiteOf(graph, id)
		if _, isNamed := outputs[id]; isNamed || site.ID == "" || hasSiteOutputs(site, outputs) {
			continue
		}
		values := map[string]string{"{site}": site.ID}
		for key, value := range site.Labels {
			values["{label."+key+"}"] = value
		}
		expanded[id] = api.URLList{placeholderPattern.ReplaceAllStringFunc(template, func(placeholder string) string {
			value, found := values[placeholder]
			if !found && strings.HasPrefix(placeholder, "{label.") {
				err = newInvalidProblem("output_template: site %s has no label for %.80s", site.ID, placeholder)
			} else if !found { // The text may be part of a passphrase.
				err = newInvalidProblem("output_template: each placeholder must be {site} or {label.KEY}; write a literal brace as %%7B or %%7D")
			}
			return value
		})}
	}
	return expanded, err
}

// maxTemplateSize bounds the memory that one request can expand to.
const maxTemplateSize = 2048

// expandSpec resolves the selectors and the template of spec on the current topology.
func expandSpec(current *state.State, spec api.StreamSpec) (_ api.StreamSpec, err error) {
	if spec.Receivers, err = expandSelectors(current, "receivers", spec.Receivers, spec.Source); err != nil {
		return spec, err
	}
	spec.Outputs, err = expandTemplate(current.Graph(), spec.OutputTemplate, spec.Receivers, spec.Outputs)
	spec.OutputTemplate = ""
	return spec, err
}

// expandPatch is expandSpec for a patch of stream. A new receiver gets its output from the stream's template unless the patch has one.
func expandPatch(current *state.State, stream *state.Definition, patch api.StreamPatch) (_ api.StreamPatch, err error) {
	spec := stream.Spec
	// A selector may match sites that do not receive the stream, but a site that is named must.
	members := slices.Concat(stream.ListAllReceivers(), patch.AddReceivers)
	for _, id := range subtractIDs(slices.Concat(patch.SuspendReceivers, patch.ResumeReceivers), members) {
		if !strings.Contains(id, "=") {
			return patch, newInvalidProblem("suspend_receivers or resume_receivers names %.80q, which is not a receiver", id)
		}
	}
	patch.ResumeReceivers = omitUnusedSelectors(current, stream, patch.ResumeReceivers)
	fields := [...]string{"add_receivers", "remove_receivers", "suspend_receivers", "resume_receivers"}
	for index, ids := range [...]*[]string{&patch.AddReceivers, &patch.RemoveReceivers, &patch.SuspendReceivers, &patch.ResumeReceivers} {
		if *ids, err = expandSelectors(current, fields[index], *ids, spec.Source); err != nil {
			return patch, err
		}
	}
	if both := intersectIDs(patch.SuspendReceivers, patch.ResumeReceivers); len(both) > 0 {
		return patch, newInvalidProblem("receiver %.80q is in both suspend_receivers and resume_receivers", both[0])
	}
	members = slices.Concat(stream.ListAllReceivers(), patch.AddReceivers) // with the sites that selectors add
	patch.SuspendReceivers, patch.ResumeReceivers = intersectIDs(patch.SuspendReceivers, members), intersectIDs(patch.ResumeReceivers, members)
	template, receivers := patch.OutputTemplate, subtractIDs(patch.AddReceivers, spec.Receivers)
	switch {
	case template == "":
		template = stream.OutputTemplate
	case len(patch.AddReceivers) == 0:
		receivers = subtractIDs(spec.Receivers, patch.RemoveReceivers)
	default:
		receivers = slices.DeleteFunc(slices.Clone(patch.AddReceivers), func(id string) bool { return hasSiteOutputs(findSiteOf(current.Graph(), id), spec.Outputs) })
		receivers = subtractIDs(receivers, intersectIDs(spec.Receivers, patch.RemoveReceivers))
	}
	patch.Outputs, err = expandTemplate(current.Graph(), template, receivers, patch.Outputs)
	return patch, err
}

// storeTemplate keeps template, unless that is empty, for the receivers that stream gets later.
func (in Input) storeTemplate(stream *state.Stream, template string) {
	if template != "" && len(template) <= maxTemplateSize && in.State.HasClusterVersion(nodeapi.ClusterVersion2) {
		stream.OutputTemplate = template
	}
}

func intersectIDs(a, b []string) []string { return subtractIDs(a, subtractIDs(a, b)) }
