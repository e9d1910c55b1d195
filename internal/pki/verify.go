package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

// ErrRevoked is wrapped by each error that a revocation causes.
var ErrRevoked = errors.New("revoked")

// AuthenticatePeer returns the identity of the peer of a connection that uses one of the TLS
// configurations of c. A connection outlives its handshake, so this also checks that the
// certificate is acceptable now: not expired, not revoked, and from an authority that is still
// trusted. It verifies no signature, and is cheap enough for every message.
func (c *Credentials) AuthenticatePeer(state *tls.ConnectionState) (Identity, error) {
	identity, err := GetPeerIdentity(state)
	if err != nil {
		return Identity{}, err
	}
	leaf := state.PeerCertificates[0]
	isIssuer := func(authority *x509.Certificate) bool { return bytes.Equal(authority.RawSubject, leaf.RawIssuer) }
	switch {
	case time.Now().After(leaf.NotAfter):
		err = fmt.Errorf("the certificate of %s %s expired at %s", identity.Role, identity.ID, leaf.NotAfter.Format(time.RFC3339))
	case !slices.ContainsFunc(c.current.Load().authorities, isIssuer):
		err = fmt.Errorf("the certificate of %s %s is from %q, which is no longer trusted", identity.Role, identity.ID, leaf.Issuer.CommonName)
	default:
		err = c.checkRevocation(identity)
	}
	if err != nil {
		return Identity{}, err
	}
	return identity, nil
}

// VerifyPeer returns the error of AuthenticatePeer.
func (c *Credentials) VerifyPeer(state tls.ConnectionState) error {
	_, err := c.AuthenticatePeer(&state)
	return err
}

// VerifyLinkPeer returns an error unless credential is a valid certificate that binds
// the relay or gateway peerID to the X25519 key publicKey, and peerID is not revoked.
func (c *Credentials) VerifyLinkPeer(peerID string, publicKey, credential []byte) error {
	certificate, err := x509.ParseCertificate(credential)
	if err != nil {
		return fmt.Errorf("certificate of peer %s: %w", peerID, err)
	}
	identity, err := c.current.Load().verifyLinkCertificate(certificate, publicKey)
	if err != nil {
		return fmt.Errorf("certificate of peer %s: %w", peerID, err)
	}
	if identity.ID != peerID || identity.Role == RoleManager {
		return fmt.Errorf("peer %s sent the certificate of %s %s", peerID, identity.Role, identity.ID)
	}
	return c.checkRevocation(identity)
}

// VerifyManager returns the X25519 key in the DER certificate of a manager that is not revoked. It
// accepts an expired certificate, because what a manager has issued must stay usable without one (P4).
func (c *Credentials) VerifyManager(der []byte) (linkPublicKey []byte, err error) {
	certificate, err := c.parseManagerCertificate(der)
	if err != nil {
		return nil, err
	}
	return ParseLinkKey(certificate)
}

// parseManagerCertificate applies the checks of VerifyManager.
func (c *Credentials) parseManagerCertificate(der []byte) (*x509.Certificate, error) {
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, fmt.Errorf("manager certificate: %w", err)
	}
	identity, err := c.current.Load().verifyChain(certificate, AnyManager, certificate.NotAfter)
	if err != nil {
		return nil, fmt.Errorf("manager certificate: %w", err)
	}
	return certificate, c.checkRevocation(identity)
}

func (c *Credentials) checkRevocation(identity Identity) error {
	if c.IsRevoked(identity.ID) {
		return fmt.Errorf("the credentials of %s %s are %w", identity.Role, identity.ID, ErrRevoked)
	}
	return nil
}

func (b bundle) verifyLinkCertificate(certificate *x509.Certificate, linkPublicKey []byte) (Identity, error) {
	if certifiedKey, err := ParseLinkKey(certificate); err != nil || !bytes.Equal(certifiedKey, linkPublicKey) {
		return Identity{}, errors.New("the link key does not match the certificate")
	}
	return b.verifyChain(certificate, AnyNode, time.Now())
}

// verifyChain checks that a trusted authority has signed certificate for serverName, and that it has not expired at now.
func (b bundle) verifyChain(certificate *x509.Certificate, serverName string, now time.Time) (Identity, error) {
	// A wall clock that steps backward must not take links down at their next handshake.
	if now.Before(certificate.NotBefore) {
		now = certificate.NotBefore
	}
	if _, err := certificate.Verify(x509.VerifyOptions{Roots: b.roots, DNSName: serverName, CurrentTime: now}); err != nil {
		return Identity{}, err
	}
	return parseIdentity(certificate)
}
