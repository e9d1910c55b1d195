// Package certificate records the certificate that each node reports, and warns of its expiry. It does no I/O and reads no clock.
package certificate

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/idlist"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// maxCertificateTextSize bounds the names that one node's report can put into the replicated state.
const maxCertificateTextSize = 1 << 10

// List returns the recorded certificates of the managers memberIDs, and of each relay and gateway that is not revoked.
func List(current *state.State, memberIDs []string) []api.Certificate {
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
		warnings = append(warnings, fmt.Sprintf("%s: the certificate %s; run 'treecast renew'", idlist.Format(idsByPredicate[predicate]), predicate))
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

// Review returns the command that records the changed certificates and their events, or nil.
// reports is keyed by the id of a manager, relay or gateway.
func Review(now time.Time, current *state.State, memberIDs []string, reports map[string]nodeapi.CredentialReport) *state.Command {
	// Each record is deleted unless the second loop finds its node.
	changed := map[string]*state.CertificateRecord{}
	for id := range current.GetCertificates() {
		changed[id] = nil
	}
	var events []api.Event
	for _, certificate := range List(current, memberIDs) {
		delete(changed, certificate.ID)
		if record, nodeEvents := reviewNode(now, current, certificate.ID, reports[certificate.ID].CertificateStatus); record != nil {
			changed[certificate.ID], events = record, append(events, nodeEvents...)
		}
	}
	if len(changed) == 0 {
		return nil
	}
	return &state.Command{Credentials: &state.CredentialChange{Certificates: changed}, Events: events}
}

// reviewNode returns the new record of node id, or nil if it stays. reported is zero without a report.
func reviewNode(now time.Time, current *state.State, id string, reported api.CertificateStatus) (*state.CertificateRecord, []api.Event) {
	var previous state.CertificateRecord
	if stored := current.GetCertificates()[id]; stored != nil {
		previous = *stored
	}
	next := previous
	if reported.Issuer != "" && len(reported.Issuer+strings.Join(reported.TrustedAuthorities, ",")) <= maxCertificateTextSize {
		next.CertificateStatus = reported
	}
	var events []api.Event
	addEvent := func(kind api.EventKind, format string, arguments ...any) {
		events = append(events, api.Event{Time: now.UTC(), Kind: kind, Subject: id, Message: fmt.Sprintf(format, arguments...)})
	}
	expiry := next.ExpiresAt.Format(time.RFC3339)
	isReplaced := next.Issuer != previous.Issuer || !next.ExpiresAt.Equal(previous.ExpiresAt)
	if isReplaced && previous.Issuer != "" {
		addEvent(api.EventCertificateRenewed, "valid until %s, issued by %s", expiry, next.Issuer)
	}
	kind, verb := classifyExpiry(next.ExpiresAt, now)
	if next.ExpiryEvent = kind; kind != "" && (isReplaced || kind != previous.ExpiryEvent) {
		addEvent(kind, "the certificate %s at %s; run 'treecast renew'", verb, expiry)
	}
	if !isReplaced && kind == previous.ExpiryEvent && slices.Equal(next.TrustedAuthorities, previous.TrustedAuthorities) {
		return nil, nil
	}
	return &next, events
}
