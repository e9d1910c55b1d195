package pki

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/golang-jwt/jwt/v5"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// revocationsPurpose starts the signed text of a list, so that no other signature of a manager is valid for one.
const revocationsPurpose = "treecast-revocations/1 "

// AddRevocations makes c reject what list names, even if a later list omits it. The
// list must be authentic: the one in a manager's own state, or in a node's table.
func (c *Credentials) AddRevocations(list nodeapi.Revocations) {
	c.updateVersion(func(next *version) {
		next.revocations = append(slices.DeleteFunc(slices.Clone(next.revocations), list.Includes), list)
		next.revoked = next.revoked.Union(list)
	})
}

// EnforceRevocations is AddRevocations for a list that may arrive out of order, such as another manager's. It changes no report.
func (c *Credentials) EnforceRevocations(list nodeapi.Revocations) {
	c.updateVersion(func(next *version) { next.revoked = next.revoked.Union(list) })
}

// BuildReport returns the node's status, and the lists with entries that the last list given to AddRevocations lacks.
func (c *Credentials) BuildReport() nodeapi.CredentialReport {
	lists := c.current.Load().revocations
	return nodeapi.CredentialReport{CertificateStatus: c.GetStatus(), Revocations: lists[:max(0, len(lists)-1)], OpenTickets: c.listOpenTickets()}
}

// IsRevoked reports whether the manager, relay or gateway id is revoked.
func (c *Credentials) IsRevoked(id string) bool { return c.current.Load().revoked.RejectsNode(id) }

// IsTokenRevoked reports whether the API token with the given fingerprint is revoked.
func (c *Credentials) IsTokenRevoked(fingerprint string) bool {
	return c.current.Load().revoked.HasToken(fingerprint)
}

// SignRevocations returns list with the signature of this manager.
func (c *Credentials) SignRevocations(list nodeapi.Revocations) (nodeapi.Revocations, error) {
	certificate := c.current.Load().certificate
	signature, err := jwt.SigningMethodES256.Sign(formatSignedText(list), certificate.PrivateKey)
	if err != nil {
		return list, fmt.Errorf("sign revocations: %w", err)
	}
	list.Signature, list.Signer = signature, certificate.Leaf.Raw
	return list, nil
}

// VerifyRevocations returns an error unless a manager that VerifyManager accepts has signed list.
func (c *Credentials) VerifyRevocations(list nodeapi.Revocations) error {
	signer, err := c.parseManagerCertificate(list.Signer)
	if err == nil {
		err = jwt.SigningMethodES256.Verify(formatSignedText(list), list.Signature, signer.PublicKey)
	}
	if err != nil {
		return fmt.Errorf("signature of revocations: %w", err)
	}
	return nil
}

// formatSignedText gives nil and empty fields the same text.
func formatSignedText(list nodeapi.Revocations) string {
	list.Signature, list.Signer = nil, nil
	encoded, _ := json.Marshal(list) // Strings and integers always have an encoding.
	return revocationsPurpose + string(encoded)
}
