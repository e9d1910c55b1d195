package scope

import (
	"regexp"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
)

// wordPattern matches each id of a node, also within the default id of a link, and omits a final full stop.
var wordPattern = regexp.MustCompile(`[A-Za-z0-9._-]*[A-Za-z0-9_-]`)

// silentTakerPattern matches the only text of networkTextKinds that names another stream.
var silentTakerPattern = regexp.MustCompile(api.DescribeSilentTaker(`\S+`))

// A text is of a cause, an alarm, an event or a condition of the dashboard. One of any other kind
// than these may name another stream, so a selective scope omits it.
var (
	// networkTextKinds describe the stream's schedule, its path or a receiver.
	networkTextKinds = []string{
		string(api.CauseOutputFailed), string(api.CauseNetworkLoss), string(api.CauseLate), string(api.CauseGatewayDown), string(api.CauseFailover),
		string(api.AlarmReceiversDown), string(api.AlarmExposed), string(api.AlarmNodeDown), string(api.AlarmNodeUnreachable), string(api.AlarmNoReport),
		string(api.AlarmNodeBusy), string(api.AlarmLinkDown), string(api.AlarmLinkDegraded), string(api.AlarmLinkDerated),
		string(api.EventStreamStarted), string(api.EventStreamEnding), string(api.EventStreamEnded),
		string(api.EventNodeUp), string(api.EventLinkUp),
		"one-gateway", "not-connected", "scheduled", "waiting", "backup-input", "switch-pending",
	}
	// sourceTextKinds may hold the URL of the stream's input or the address of its sender.
	sourceTextKinds = []string{
		string(api.CauseInputLost), string(api.CauseInputErrors), string(api.CauseInputReplaced), string(api.CauseOverRate), string(api.CauseSourceSwitch),
		string(api.CauseInputDefect), string(api.AlarmStandbyLost), string(api.AlarmInputSkew),
		string(api.EventInputRestored), string(api.EventInputOverRate), string(api.EventInputOverRateEnded), string(api.EventInputErrorsEnded),
		string(api.EventInputReplacedEnded), string(api.EventInputDefectEnded), string(api.EventInputSwitched),
		"input-failed", "lost", "unreachable", "unknown", warningKind,
	}
)

// warningKind is the kind of a stream's warnings.
const warningKind = "warning"

// RedactText returns what the token may read of a text of the given kind, which may be "".
// hasSources tells whether the sources of the text's stream are within the scope.
func (s *Scope) RedactText(kind, text string, hasSources bool) string {
	if !s.IsSelective() {
		return text
	}
	if slices.Contains(networkTextKinds, kind) || (hasSources && slices.Contains(sourceTextKinds, kind)) {
		return s.RedactSites(silentTakerPattern.ReplaceAllLiteralString(text, api.DescribeSilentTaker(api.HiddenID)))
	}
	return ""
}

// RedactSites replaces the id of each site and gateway outside the scope by api.HiddenID.
func (s *Scope) RedactSites(text string) string {
	if s.HasAllSites() || text == "" {
		return text
	}
	return wordPattern.ReplaceAllStringFunc(text, func(word string) string {
		if s.isHiddenSite(word) {
			return api.HiddenID
		}
		return word
	})
}

func (s *Scope) isHiddenSite(id string) bool {
	return !s.HasSite(id) && s.graph.FindGateways(id) != nil
}

// hidesElement reports whether id is a site outside the scope, or a gateway or an access link of one.
// An id that has left the topology may have been one of those.
func (s *Scope) hidesElement(id string) bool {
	if id == "" || s.HasSite(id) {
		return false
	}
	if index, isLink := s.graph.FindLink(id); isLink {
		link := s.graph.Link(index)
		return s.isHiddenSite(link.A) || s.isHiddenSite(link.B)
	}
	_, isInTopology := s.graph.FindFailure(id)
	return !isInTopology || s.isHiddenSite(id)
}

// RedactElement returns id, which is of a node, a site or a link, or api.HiddenID if it belongs to a site outside the scope.
func (s *Scope) RedactElement(id string) string {
	if s.hidesElement(id) {
		return api.HiddenID
	}
	return id
}

// hasElement reports whether id is a site that the scope names, or a gateway or an access link of one.
func (s *Scope) hasElement(id string) bool {
	index, isLink := s.graph.FindLink(id)
	return s.ownIDs[id] || (isLink && s.HasLink(s.graph.Link(index)))
}
