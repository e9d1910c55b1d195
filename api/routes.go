package api

import (
	"net/url"
	"strings"
)

// Route is one operation of the HTTP API.
type Route struct {
	Method string
	// Path may contain the parameter {id}.
	Path string
	// Role is the lowest role that may call the operation.
	Role Role
}

// FormatPath returns the route's path with {id} replaced by the escaped id.
func (r Route) FormatPath(id string) string {
	return strings.Replace(r.Path, "{id}", url.PathEscape(id), 1)
}

// The operations of the API. Each comment gives the request body, if any, and the response body.
var (
	RouteListStreams  = Route{"GET", "/v1/streams", RoleViewer}           // StreamList
	RouteGetStream    = Route{"GET", "/v1/streams/{id}", RoleViewer}      // Stream
	RouteCreateStream = Route{"PUT", "/v1/streams/{id}", RoleOperator}    // StreamSpec -> Stream
	RouteUpdateStream = Route{"PATCH", "/v1/streams/{id}", RoleOperator}  // StreamPatch -> Stream
	RouteDeleteStream = Route{"DELETE", "/v1/streams/{id}", RoleOperator} // Stream

	RouteDeleteStreams = Route{"DELETE", "/v1/streams", RoleOperator} // StreamList

	RouteCreateTicket = Route{"POST", "/v1/streams/{id}/tickets", RoleOperator} // TicketRequest -> Ticket

	RouteListLinks    = Route{"GET", "/v1/links", RoleViewer}                 // LinkList
	RouteGetLinkDrain = Route{"GET", "/v1/links/{id}/drain", RoleViewer}      // Drain
	RouteDrainLink    = Route{"PUT", "/v1/links/{id}/drain", RoleOperator}    // Drain
	RouteUndrainLink  = Route{"DELETE", "/v1/links/{id}/drain", RoleOperator} // Drain

	RouteTestLink        = Route{"POST", "/v1/links/{id}/test", RoleOperator}       // LinkTest
	RouteGetLinkDerating = Route{"GET", "/v1/links/{id}/derating", RoleViewer}      // Derating
	RouteDerateLink      = Route{"PUT", "/v1/links/{id}/derating", RoleOperator}    // DeratingSpec -> Derating
	RouteEndLinkDerating = Route{"DELETE", "/v1/links/{id}/derating", RoleOperator} // Derating

	RouteListNodes    = Route{"GET", "/v1/nodes", RoleViewer}                 // NodeList
	RouteGetNodeDrain = Route{"GET", "/v1/nodes/{id}/drain", RoleViewer}      // Drain
	RouteDrainNode    = Route{"PUT", "/v1/nodes/{id}/drain", RoleOperator}    // Drain
	RouteUndrainNode  = Route{"DELETE", "/v1/nodes/{id}/drain", RoleOperator} // Drain
	RouteRevokeNode   = Route{"PUT", "/v1/nodes/{id}/revocation", RoleAdmin}  // Node

	RouteGetTopology   = Route{"GET", "/v1/topology", RoleViewer}     // Topology
	RouteApplyTopology = Route{"PUT", "/v1/topology", RoleAdmin}      // Topology -> TopologyDiff
	RouteGetWhatIf     = Route{"GET", "/v1/what-if/{id}", RoleViewer} // WhatIf

	RouteListTokens  = Route{"GET", "/v1/tokens", RoleAdmin}         // TokenList
	RouteCreateToken = Route{"POST", "/v1/tokens", RoleAdmin}        // TokenSpec -> Token
	RouteRevokeToken = Route{"DELETE", "/v1/tokens/{id}", RoleAdmin} // Token

	RouteListCertificates = Route{"GET", "/v1/certificates", RoleViewer} // CertificateList

	RouteListEvents = Route{"GET", "/v1/events", RoleViewer} // EventList
	RouteGetStatus  = Route{"GET", "/v1/status", RoleViewer} // Status

	RouteRaiseClusterVersion = Route{"PUT", "/v1/cluster-version", RoleAdmin} // ClusterVersion -> ClusterVersion

	RouteGetBackup     = Route{"GET", "/v1/backup", RoleAdmin}                   // application/octet-stream
	RouteAddManager    = Route{"PUT", "/v1/managers/{id}", RoleAdmin}            // TopologyManager -> Status
	RouteRevokeManager = Route{"PUT", "/v1/managers/{id}/revocation", RoleAdmin} // Status
	RouteRemoveManager = Route{"DELETE", "/v1/managers/{id}", RoleAdmin}         // Status
)

// Query parameters.
const (
	// QueryDryRun, when "true", makes a change report its result and commit nothing.
	QueryDryRun = "dry_run"
	// QueryAllowExposed, when "true", makes a drain also move the streams that lose protection without its target.
	QueryAllowExposed = "allow_exposed"
	// QueryAllowUnknown, when "true", permits revoking a manager of which the cluster has no record.
	QueryAllowUnknown = "allow_unknown"
	// QueryStale, when "true", makes a replica answer a read from its own state, without a quorum.
	QueryStale = "stale"
	// QueryLabel selects streams by "key" or "key=value". It may be repeated.
	QueryLabel = "label"
	// QuerySite selects the streams that a site sends or receives.
	QuerySite = "site"
	// QueryState selects streams by StreamState, or by the EndpointState of their input.
	QueryState = "state"
	// QuerySummary, when "true", omits plans and the status of each receiver from a stream list.
	QuerySummary = "summary"
	// QueryAfter selects the events with a higher sequence number. Without it the newest are listed.
	QueryAfter = "after"
	// QueryLimit is the maximum number of events or streams to list.
	QueryLimit = "limit"
	// QueryWaitSeconds is how long to wait for an event when none is selected.
	QueryWaitSeconds = "wait_s"
)

// HeaderIdempotencyKey holds a unique value that all attempts of one change share, so that only one of them takes effect.
const HeaderIdempotencyKey = "Idempotency-Key"

// HeaderStale is "true" in a report from a replica without a leader, which may lack recent streams and tokens.
const HeaderStale = "Treecast-Stale"

// Paths that each replica serves by itself.
const (
	HealthPath    = "/healthz"
	ReadinessPath = "/readyz"
	MetricsPath   = "/metrics"
	OpenAPIPath   = "/openapi.json"
)
