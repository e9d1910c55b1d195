// Package sealedtabletest provides credentials without a certificate authority, for tests and the simulation.
package sealedtabletest

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/palomar-broadcast/treecast/internal/sealedtable"
)

// Credentials derives its key from ID, and uses ID as its certificate.
type Credentials struct {
	ID string
	// RevokedID is a manager that VerifyManager rejects.
	RevokedID string
}

// GetLinkIdentity implements sealedtable.Identity.
func (c Credentials) GetLinkIdentity() (privateKey, certificate []byte) {
	key := sha256.Sum256([]byte(c.ID))
	return key[:], []byte(c.ID)
}

// VerifyManager implements sealedtable.Credentials. It accepts the ids that start with "manager".
func (c Credentials) VerifyManager(certificate []byte) ([]byte, error) {
	id := string(certificate)
	if !strings.HasPrefix(id, "manager") || id == c.RevokedID {
		return nil, fmt.Errorf("%.80q is not a trusted manager", id)
	}
	return sealedtable.ComputePublicKey(Credentials{ID: id})
}
