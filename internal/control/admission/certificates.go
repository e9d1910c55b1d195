package admission

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// maxCertificateTextSize bounds the names that one node's report can put into the replicated state.
const maxCertificateTextSize = 1 << 10

// ListCertificates returns the recorded certificates of the managers memberIDs, and of each relay and gateway that is not revoked.
func ListCertificates(current *state.State, memberIDs []string) []api.Certificate {
	var certificates []api.Certificate
	addNode := func(id, role string) {
		certificate := api.Certificate{ID: id, Role: role}
		if record := current.GetCertificates()[id]; record != nil {
			certificate.CertificateStatus = record.CertificateStatus
		}
		if !current.IsRevoked(id) {
			certificates = append(certificates, certificate)
		}
	}
	for _, id := range memberIDs {
		addNode(id, "manager")
	}
	graph := current.Graph()
	for node := range topology.NodeIndex(graph.NodeCount()) {
		if graph.IsRelay(node) {
			addNode(graph.NodeID(node), "relay")
		} else {
			addNode(graph.NodeID(node), "gateway")
		}
	}
	return certificates
}

// ListExpiryWarnings describes the certificates that have expired or soon will. Those
// of one day share a warning, because a cluster's certificates are usually issued together.
func ListExpiryWarnings(certificates []api.Certificate, now time.Time) []string {
	idsByPredicate := map[string][]string{}
	for _, certificate := range certificates {
		if kind, verb := classifyExpiry(certificate.ExpiresAt, now); kind != "" {
			predicate := verb + " on " + certificate.ExpiresAt.Format(time.DateOnly)
			idsByPredicate[predicate] = append(idsByPredicate[predicate], certificate.ID)
		}
	}
	var warnings []string
	for _, predicate := range slices.Sorted(maps.Keys(idsByPredicate)) {
		warnings = append(warnings, fmt.Sprintf("%s: the certificate %s; run 'treecast renew'", formatIDs(idsByPredicate[predicate]), predicate))
	}
	return warnings
}

// classifyExpiry returns an empty kind if expiresAt is unknown or needs no warning yet.
func classifyExpiry(expiresAt, now time.Time) (kind api.EventKind, verb string) {
	switch {
	case expiresAt.IsZero() || expiresAt.Sub(now) > api.CertificateWarningPeriod:
		return "", ""
	case now.After(expiresAt):
		return api.EventCertificateExpired, "expired"
	}
	return api.EventCertificateExpiring, "expires"
}

// ReviewCredentials is the leader's periodic request. It records the nodes' certificates and warns
// of their expiry, adopts the revocations that a restore has missed, revokes the managers
// whose removal was interrupted, and signs the revocations again if their signer is no longer trusted.
type ReviewCredentials struct {
	MemberIDs []string
	// Reports is keyed by the id of a manager, relay or gateway.
	Reports map[string]nodeapi.CredentialReport
	Signer  RevocationSigner
}

func (r ReviewCredentials) decide(in Input) (Decision, error) {
	added, events := in.findLostRevocations(r.Signer, r.Reports)
	for _, removal := range in.State.ListPendingRemovals() {
		if !slices.Contains(r.MemberIDs, removal.ID) && !in.Now.Before(removal.NotBefore) {
			entry, event := in.describeRemoval(removal)
			added, events = added.Union(entry), append(events, event)
		}
	}
	if current := in.State.GetRevocations(); !added.IsEmpty() || (!current.IsEmpty() && r.Signer.VerifyRevocations(current) != nil) {
		return in.commitRevocations(r.Signer, added, events...)
	}
	return r.reviewCertificates(in), nil
}

func (r ReviewCredentials) reviewCertificates(in Input) Decision {
	// Each record is deleted unless the second loop finds its node.
	changed := map[string]*state.CertificateRecord{}
	for id := range in.State.GetCertificates() {
		changed[id] = nil
	}
	var events []api.Event
	for _, certificate := range ListCertificates(in.State, r.MemberIDs) {
		delete(changed, certificate.ID)
		if record, nodeEvents := in.reviewCertificate(certificate.ID, r.Reports[certificate.ID].CertificateStatus); record != nil {
			changed[certificate.ID], events = record, append(events, nodeEvents...)
		}
	}
	if len(changed) == 0 {
		return Decision{}
	}
	return Decision{Command: &state.Command{Credentials: &state.CredentialChange{Certificates: changed}, Events: events}}
}

// reviewCertificate returns the new record of node id, or nil if it stays. reported is zero without a report.
func (in Input) reviewCertificate(id string, reported api.CertificateStatus) (*state.CertificateRecord, []api.Event) {
	var previous state.CertificateRecord
	if stored := in.State.GetCertificates()[id]; stored != nil {
		previous = *stored
	}
	next := previous
	if reported.Issuer != "" && len(reported.Issuer+strings.Join(reported.TrustedAuthorities, ",")) <= maxCertificateTextSize {
		next.CertificateStatus = reported
	}
	var events []api.Event
	expiry := next.ExpiresAt.Format(time.RFC3339)
	isReplaced := next.Issuer != previous.Issuer || !next.ExpiresAt.Equal(previous.ExpiresAt)
	if isReplaced && previous.Issuer != "" {
		events = append(events, in.newEvent(api.EventCertificateRenewed, id, "valid until %s, issued by %s", expiry, next.Issuer))
	}
	kind, verb := classifyExpiry(next.ExpiresAt, in.Now)
	if next.ExpiryEvent = kind; kind != "" && (isReplaced || kind != previous.ExpiryEvent) {
		events = append(events, in.newEvent(kind, id, "the certificate %s at %s; run 'treecast renew'", verb, expiry))
	}
	if !isReplaced && kind == previous.ExpiryEvent && slices.Equal(next.TrustedAuthorities, previous.TrustedAuthorities) {
		return nil, nil
	}
	return &next, events
}
