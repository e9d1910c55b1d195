package nodeapi

import (
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
)

// Revocations lists every credential that a cluster has revoked. A list only grows, so any
// two are merged by their union, in any order. A list is immutable once built.
type Revocations struct {
	// Nodes has the sorted ids of the managers, relays and gateways that are revoked permanently.
	Nodes []string `json:"nodes,omitempty"`
	// Tokens has the sorted fingerprints of API tokens.
	Tokens []string `json:"tokens,omitempty"`
	// MembershipChanges counts how often each manager was removed or added again. It is revoked while its count is odd.
	MembershipChanges map[string]uint64 `json:"membership_changes,omitempty"`
	// Readmissions has, for each manager that was added again, a list with only its count, signed by the leader that added it. Managers
	// that were restored to the time of its removal need that to trust its signature. It is empty below cluster version 3.
	Readmissions map[string]Revocations `json:"readmissions,omitempty"`
	// Signature covers the fields above, and Signer is the DER certificate of the manager that made it.
	// With them, a node can return the list to managers that have lost it, and cannot add to it.
	Signature []byte `json:"signature,omitempty"`
	Signer    []byte `json:"signer,omitempty"`
}

// RejectsNode reports whether the manager, relay or gateway id is revoked, permanently or by its removal.
func (r Revocations) RejectsNode(id string) bool {
	return r.HasNode(id) || r.MembershipChanges[id]%2 == 1
}

// HasNode reports whether the manager, relay or gateway id is revoked permanently.
func (r Revocations) HasNode(id string) bool {
	_, found := slices.BinarySearch(r.Nodes, id)
	return found
}

// HasToken reports whether the token with the given fingerprint is revoked.
func (r Revocations) HasToken(fingerprint string) bool {
	_, found := slices.BinarySearch(r.Tokens, fingerprint)
	return found
}

// IsEmpty reports whether r has no entry.
func (r Revocations) IsEmpty() bool { return len(r.Nodes)+len(r.Tokens)+len(r.MembershipChanges) == 0 }

// Includes reports whether r has every entry of other.
func (r Revocations) Includes(other Revocations) bool { return other.Subtract(r).IsEmpty() }

// Subtract returns an unsigned list of the entries of r that other lacks.
func (r Revocations) Subtract(other Revocations) Revocations {
	counts := maps.Clone(r.MembershipChanges)
	maps.DeleteFunc(counts, func(id string, count uint64) bool { return count <= other.MembershipChanges[id] })
	return Revocations{
		Nodes:             slices.DeleteFunc(slices.Clone(r.Nodes), other.HasNode),
		Tokens:            slices.DeleteFunc(slices.Clone(r.Tokens), other.HasToken),
		MembershipChanges: counts,
	}
}

// Union returns an unsigned list of the entries of r and other. Neither needs to be sorted.
func (r Revocations) Union(other Revocations) Revocations {
	mergeIDs := func(a, b []string) []string { return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b)))) }
	counts := map[string]uint64{}
	maps.Copy(counts, r.MembershipChanges)
	for id, count := range other.MembershipChanges {
		counts[id] = max(counts[id], count)
	}
	return Revocations{Nodes: mergeIDs(r.Nodes, other.Nodes), Tokens: mergeIDs(r.Tokens, other.Tokens), MembershipChanges: counts}
}

// CredentialsPath is the endpoint of every manager, relay and gateway that answers
// a manager's GET request with a CredentialReport that has all of the node's lists.
const CredentialsPath = "/node/v1/credentials"

// CredentialReport is what a node tells the managers about credentials.
type CredentialReport struct {
	api.CertificateStatus
	// Revocations, in a Report, has the lists with entries that the node's current table lacks.
	// That happens only after the managers were restored from an earlier state.
	Revocations []Revocations `json:"revocations,omitempty"`
	// OpenTickets, in a Report, has the distinct origins of a gateway's native connections.
	OpenTickets []TicketOrigin `json:"open_tickets,omitempty"`
}

// TicketOrigin names the API token that asked for a ticket, and the manager that signed it.
type TicketOrigin struct {
	Fingerprint string `json:"fingerprint"`
	TokenName   string `json:"token_name"`
	SignerID    string `json:"signer"`
}
