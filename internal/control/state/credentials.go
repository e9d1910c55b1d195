package state

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// CredentialChange is the part of a Command that concerns revocations and certificates.
type CredentialChange struct {
	// Revocations replaces the cluster's list, which it must include. The tokens that it names are deleted.
	Revocations *nodeapi.Revocations `json:"revocations,omitempty"`
	// Certificates replaces records, by node id. A nil record is deleted.
	Certificates map[string]*CertificateRecord `json:"certificates,omitempty"`
	// BeginRemoval is added to the pending removals, until its manager is revoked.
	BeginRemoval *ManagerRemoval `json:"begin_removal,omitempty"`
	// CancelRemovals deletes all pending removals.
	CancelRemovals bool `json:"cancel_removals,omitempty"`
}

// CertificateRecord is the last status that a node has reported. It is replicated, so
// that each leader also warns of the certificate of a node that is down or already rejected.
type CertificateRecord struct {
	api.CertificateStatus
	// ExpiryEvent is the kind of the last event about the expiry of this certificate, or empty.
	ExpiryEvent api.EventKind `json:"expiry_event,omitempty"`
}

// ManagerRemoval records that a manager must be revoked if it is not a member. A
// change of membership is a log entry of its own, and its leader may be gone before the next one.
type ManagerRemoval struct {
	ID string `json:"id"`
	// Actor is the name of the token that asked for the removal.
	Actor string `json:"actor"`
	// IsPermanent forbids adding the manager again.
	IsPermanent bool `json:"permanent,omitempty"`
	// NotBefore gives a manager that is being added again the time to become a member.
	NotBefore time.Time `json:"not_before,omitzero"`
}

// credentialMetadata is the part of metadata that only a CredentialChange modifies.
type credentialMetadata struct {
	// These are the fields of nodeapi.Revocations that go with metadata.RevokedNodes.
	RevokedTokens     []string                       `json:"revoked_tokens,omitempty"`
	MembershipChanges map[string]uint64              `json:"membership_changes,omitempty"`
	Readmissions      map[string]nodeapi.Revocations `json:"readmissions,omitempty"`
	Signature         []byte                         `json:"signature,omitempty"`
	Signer            []byte                         `json:"signer,omitempty"`

	Certificates    map[string]*CertificateRecord `json:"certificates,omitempty"`
	PendingRemovals []ManagerRemoval              `json:"pending_removals,omitempty"`
}

// IsZero makes a snapshot omit m whether its collections are nil or empty, because a restore cannot tell which.
func (m credentialMetadata) IsZero() bool {
	return len(m.RevokedTokens)+len(m.MembershipChanges)+len(m.Signature)+len(m.Signer)+len(m.Certificates)+len(m.PendingRemovals) == 0
}

// GetRevocations returns the list that every node's table holds.
func (s *State) GetRevocations() nodeapi.Revocations {
	stored := s.metadata.Credentials
	return nodeapi.Revocations{
		Nodes: slices.Sorted(slices.Values(s.metadata.RevokedNodes)), Tokens: stored.RevokedTokens,
		MembershipChanges: stored.MembershipChanges, Readmissions: stored.Readmissions, Signature: stored.Signature, Signer: stored.Signer,
	}
}

// HasOtherRevocations reports whether GetRevocations differs between s and previous. It
// compares no entries: each list has its own signature, except in logs from before lists were signed.
func (s *State) HasOtherRevocations(previous *State) bool {
	return len(s.metadata.RevokedNodes) != len(previous.metadata.RevokedNodes) ||
		!bytes.Equal(s.metadata.Credentials.Signature, previous.metadata.Credentials.Signature)
}

// GetCertificates returns the records by node id.
func (s *State) GetCertificates() map[string]*CertificateRecord {
	return s.metadata.Credentials.Certificates
}

// ListPendingRemovals returns the removals that have begun and whose manager is not revoked.
func (s *State) ListPendingRemovals() []ManagerRemoval { return s.metadata.Credentials.PendingRemovals }

// HasPendingRemoval reports whether ListPendingRemovals includes manager id.
func (s *State) HasPendingRemoval(id string) bool {
	return slices.ContainsFunc(s.ListPendingRemovals(), func(removal ManagerRemoval) bool { return removal.ID == id })
}

func (s *State) applyCredentials(command *Command) error {
	change, stored := command.Credentials, &s.metadata.Credentials
	if change == nil {
		return nil
	}
	if len(change.Certificates) > 0 {
		records := map[string]*CertificateRecord{}
		maps.Copy(records, stored.Certificates)
		maps.Copy(records, change.Certificates)
		maps.DeleteFunc(records, func(_ string, record *CertificateRecord) bool { return record == nil })
		stored.Certificates = records
	}
	if change.CancelRemovals {
		stored.PendingRemovals = nil
	}
	if removal := change.BeginRemoval; removal != nil {
		stored.deletePendingRemovals(func(id string) bool { return id == removal.ID })
		stored.PendingRemovals = append(stored.PendingRemovals, *removal)
	}
	if change.Revocations == nil {
		return nil
	}
	return s.applyRevocations(*change.Revocations)
}

func (s *State) applyRevocations(list nodeapi.Revocations) error {
	if !list.Includes(s.GetRevocations()) {
		return fmt.Errorf("%w: another credential was revoked", ErrConflict)
	}
	stored := &s.metadata.Credentials
	stored.RevokedTokens, stored.MembershipChanges, stored.Readmissions = list.Tokens, list.MembershipChanges, list.Readmissions
	stored.Signature, stored.Signer = list.Signature, list.Signer
	stored.deletePendingRemovals(list.RejectsNode)
	s.metadata.Tokens = slices.DeleteFunc(slices.Clone(s.metadata.Tokens), func(token Token) bool { return list.HasToken(token.Fingerprint()) })
	if len(list.Nodes) != len(s.metadata.RevokedNodes) {
		s.metadata.RevokedNodes = list.Nodes
		s.indexOutages()
	}
	return nil
}

func (m *credentialMetadata) deletePendingRemovals(matches func(id string) bool) {
	m.PendingRemovals = slices.DeleteFunc(slices.Clone(m.PendingRemovals), func(removal ManagerRemoval) bool { return matches(removal.ID) })
}
