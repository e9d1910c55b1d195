// Package pki issues and verifies the credentials of a cluster's nodes.
//
// One certificate authority signs one ECDSA P-256 certificate for each node. The
// certificate carries the node's id (common name), its role (organizational unit)
// and its X25519 link key (a URI name), so it authenticates both TLS connections
// and link sessions. While the authority is being replaced, a node trusts two. A revocation
// names an id, and so applies to every certificate that was or will be issued for it.
package pki

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"strings"
)

// Role is the kind of process that a certificate authenticates.
type Role string

// Roles.
const (
	RoleManager Role = "manager"
	RoleRelay   Role = "relay"
	RoleGateway Role = "gateway"
)

// Validate returns an error if r is not a known role.
func (r Role) Validate() error {
	if r != RoleManager && r != RoleRelay && r != RoleGateway {
		return fmt.Errorf("role is %q, must be %s, %s or %s", r, RoleManager, RoleRelay, RoleGateway)
	}
	return nil
}

// Identity is what a certificate states about its holder.
type Identity struct {
	ID   string
	Role Role
}

// TLS server names.
const (
	// AnyManager is the name that every manager's certificate has, and no other.
	AnyManager = "manager.treecast.internal"
	// AnyNode makes a configuration of Credentials accept every certificate of the cluster.
	AnyNode = ""
)

const (
	linkKeyURIPrefix = "treecast:link-key:"
	linkKeySize      = 32
)

// FormatServerName returns the TLS server name that only the certificate of node id
// has. The id is hashed because DNS names ignore case and allow fewer characters.
func FormatServerName(id string) string {
	digest := sha256.Sum256([]byte(id))
	return fmt.Sprintf("%x.node.treecast.internal", digest[:16])
}

// GetPeerIdentity returns the identity that a connection's peer proved in the handshake. It
// returns an error if state is nil or the peer sent no certificate. Use Credentials.AuthenticatePeer to authorize.
func GetPeerIdentity(state *tls.ConnectionState) (Identity, error) {
	if state == nil || len(state.PeerCertificates) == 0 {
		return Identity{}, errors.New("the peer sent no node certificate")
	}
	return parseIdentity(state.PeerCertificates[0])
}

func parseIdentity(certificate *x509.Certificate) (Identity, error) {
	subject := certificate.Subject
	identity := Identity{ID: subject.CommonName, Role: Role(strings.Join(subject.OrganizationalUnit, ","))}
	if err := identity.Role.Validate(); err != nil {
		return Identity{}, fmt.Errorf("certificate of %q: %w", identity.ID, err)
	}
	return identity, nil
}

func formatLinkKeyURI(publicKey []byte) *url.URL {
	return &url.URL{Scheme: "urn", Opaque: linkKeyURIPrefix + base64.RawURLEncoding.EncodeToString(publicKey)}
}

// ParseLinkKey returns the X25519 public key that certificate names. It does not verify the certificate.
func ParseLinkKey(certificate *x509.Certificate) ([]byte, error) {
	if len(certificate.URIs) == 1 {
		encoded, hasPrefix := strings.CutPrefix(certificate.URIs[0].String(), "urn:"+linkKeyURIPrefix)
		if publicKey, err := base64.RawURLEncoding.DecodeString(encoded); hasPrefix && err == nil && len(publicKey) == linkKeySize {
			return publicKey, nil
		}
	}
	return nil, fmt.Errorf("certificate of %q names no link key", certificate.Subject.CommonName)
}
