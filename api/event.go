package api

import "time"

// EventKind classifies an Event.
type EventKind string

// Event kinds.
const (
	EventStreamCreated        EventKind = "stream-created"
	EventStreamUpdated        EventKind = "stream-updated"
	EventStreamDeleted        EventKind = "stream-deleted"
	EventStreamRefused        EventKind = "stream-refused"
	EventStreamReplanned      EventKind = "stream-replanned"
	EventChangeAbandoned      EventKind = "change-abandoned"
	EventNodeDown             EventKind = "node-down"
	EventNodeUp               EventKind = "node-up"
	EventLinkDown             EventKind = "link-down"
	EventLinkUp               EventKind = "link-up"
	EventLinkDegraded         EventKind = "link-degraded"
	EventLinkDegradeEnded     EventKind = "link-degrade-ended"
	EventSheddingStarted      EventKind = "shedding-started"
	EventSheddingEnded        EventKind = "shedding-ended"
	EventFailover             EventKind = "failover"
	EventReversion            EventKind = "reversion"
	EventDrained              EventKind = "drained"
	EventUndrained            EventKind = "undrained"
	EventNodeRevoked          EventKind = "node-revoked"
	EventTopologyChanged      EventKind = "topology-changed"
	EventClusterVersionRaised EventKind = "cluster-version-raised"
	EventTokenCreated         EventKind = "token-created"
	EventTokenRevoked         EventKind = "token-revoked"
	EventLeaderElected        EventKind = "leader-elected"
	EventManagerAdded         EventKind = "manager-added"
	EventManagerRemoved       EventKind = "manager-removed"
	// EventClusterRestored is the first event of an epoch that a restore has started.
	EventClusterRestored EventKind = "cluster-restored"

	EventLinkTested        EventKind = "link-tested"
	EventLinkDerated       EventKind = "link-derated"
	EventLinkDeratingEnded EventKind = "link-derating-ended"
	// EventLinkOverbooked means that streams that cannot move exceed the capacity of a derated link.
	EventLinkOverbooked         EventKind = "link-overbooked"
	EventLinkOverbookingEnded   EventKind = "link-overbooking-ended"
	EventLinkDelayMismatch      EventKind = "link-delay-mismatch"
	EventLinkDelayMismatchEnded EventKind = "link-delay-mismatch-ended"

	EventCertificateExpiring EventKind = "certificate-expiring"
	EventCertificateExpired  EventKind = "certificate-expired"
	EventCertificateRenewed  EventKind = "certificate-renewed"
)

// Event is one entry of the replicated event log.
type Event struct {
	// Sequence starts at 1 and has no gaps, so a reader can detect dropped events. The exception
	// is an EventClusterRestored, which skips the numbers of all the events that the restore has undone.
	Sequence uint64    `json:"sequence"`
	Time     time.Time `json:"time"`
	Kind     EventKind `json:"kind"`
	// Actor is the name of the token that made the request. It is empty for the cluster's own actions.
	Actor string `json:"actor,omitempty"`
	// Subject is the id of the stream, node, link or token.
	Subject string `json:"subject,omitempty"`
	Message string `json:"message"`
	// IsFiltered is set for a token that sees only some events, so a gap before Sequence does not mean that any was dropped.
	IsFiltered bool `json:"filtered,omitempty"`
	// Audience is stored by the managers for the tokens with a scope, from cluster version 4 on. No response has it.
	Audience string `json:"audience,omitempty" hidden:"true"`
}

// EventList is the response that lists events, oldest first.
type EventList struct {
	Events []Event `json:"events"`
}
