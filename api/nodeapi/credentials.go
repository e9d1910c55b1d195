package nodeapi

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api"
)

// Revocations lists every credential that a cluster has revoked. A revocation is
// permanent, so two lists are merged by their union. A list is immutable once built.
type Revocations struct {
	// Nodes has the sorted ids of managers, relays and gateways.
	Nodes []string `json:"nodes,omitempty"`
	// Tokens has the sorted fingerprints of API tokens.
	Tokens []string `json:"tokens,omitempty"`
	// Signature covers Nodes and Tokens, and Signer is the DER certificate of the manager that made it.
	// With them, a node can return the list to managers that have lost it, and cannot add to it.
	Signature []byte `json:"signature,omitempty"`
	Signer    []byte `json:"signer,omitempty"`
}

// HasNode reports whether the manager, relay or gateway id is revoked.
func (r Revocations) HasNode(id string) bool {
	_, found := slices.BinarySearch(r.Nodes, id)
	return found
}

// HasToken reports whether the token with the given fingerprint is revoked.
func (r Revocations) HasToken(fingerprint string) bool {
	_, found := slices.BinarySearch(r.Tokens, fingerprint)
	return found
}

// IsEmpty reports whether r revokes nothing.
func (r Revocations) IsEmpty() bool { return len(r.Nodes)+len(r.Tokens) == 0 }

// Includes reports whether r revokes everything that other revokes.
func (r Revocations) Includes(other Revocations) bool { return other.Subtract(r).IsEmpty() }

// Subtract returns an unsigned list of what r revokes and other does not.
func (r Revocations) Subtract(other Revocations) Revocations {
	return Revocations{
		Nodes:  slices.DeleteFunc(slices.Clone(r.Nodes), other.HasNode),
		Tokens: slices.DeleteFunc(slices.Clone(r.Tokens), other.HasToken),
	}
}

// Union returns an unsigned list of what r or other revokes. Neither needs to be sorted.
func (r Revocations) Union(other Revocations) Revocations {
	mergeIDs := func(a, b []string) []string { return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b)))) }
	return Revocations{Nodes: mergeIDs(r.Nodes, other.Nodes), Tokens: mergeIDs(r.Tokens, other.Tokens)}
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
}
