package pki

import (
	"bytes"
	"crypto/ecdh"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"
)

// Credentials holds one node's keys, its certificate and the authority that it
// trusts. It is safe for concurrent use.
type Credentials struct {
	Identity
	certificate atomic.Pointer[tls.Certificate]
	linkKey     *ecdh.PrivateKey
	roots       *x509.CertPool
}

// LoadRoots reads the CA certificates in a PEM file.
func LoadRoots(caFile string) (*x509.CertPool, error) {
	data, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("read CA certificate: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s holds no PEM certificate", caFile)
	}
	return roots, nil
}

// LoadCredentials reads a node's PEM files and verifies that they belong together
// and that the certificate has not expired.
func LoadCredentials(caFile, certificateFile, keyFile string) (*Credentials, error) {
	roots, err := LoadRoots(caFile)
	if err != nil {
		return nil, err
	}
	var pair KeyPair
	if pair.Certificate, err = os.ReadFile(certificateFile); err != nil {
		return nil, fmt.Errorf("read node certificate: %w", err)
	}
	if pair.PrivateKey, err = os.ReadFile(keyFile); err != nil {
		return nil, fmt.Errorf("read node key: %w", err)
	}
	credentials, err := ParseCredentials(roots, pair)
	if err != nil {
		return nil, fmt.Errorf("%s with %s: %w", certificateFile, keyFile, err)
	}
	return credentials, nil
}

// ParseCredentials decodes a result of Authority.IssueKeyPair and verifies it against roots.
func ParseCredentials(roots *x509.CertPool, pair KeyPair) (*Credentials, error) {
	certificate, err := tls.X509KeyPair(pair.Certificate, pair.PrivateKey)
	if err != nil {
		return nil, err
	}
	linkKey, err := findPrivateKey[*ecdh.PrivateKey](pair.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("link key: %w", err)
	}
	identity, err := verifyCertificate(roots, certificate.Leaf, linkKey.PublicKey().Bytes())
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{Identity: identity, linkKey: linkKey, roots: roots}
	credentials.certificate.Store(&certificate)
	return credentials, nil
}

// ReloadCertificate makes later TLS and link handshakes use the certificate in certificateFile,
// which must be valid for the same identity and keys. After an error the old one stays in use.
func (c *Credentials) ReloadCertificate(certificateFile string) error {
	leaf, err := LoadCertificate(certificateFile)
	if err != nil {
		return err
	}
	identity, err := verifyCertificate(c.roots, leaf, c.linkKey.PublicKey().Bytes())
	if err != nil {
		return fmt.Errorf("%s: %w", certificateFile, err)
	}
	current := c.certificate.Load()
	if identity != c.Identity || !bytes.Equal(leaf.RawSubjectPublicKeyInfo, current.Leaf.RawSubjectPublicKeyInfo) {
		return fmt.Errorf("%s is not a renewal of the certificate of %s %s", certificateFile, c.Role, c.ID)
	}
	c.certificate.Store(&tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: current.PrivateKey, Leaf: leaf})
	return nil
}

// Expiry returns the time at which the node's certificate expires.
func (c *Credentials) Expiry() time.Time { return c.certificate.Load().Leaf.NotAfter }

// LinkPrivateKey returns the node's static X25519 key for link sessions.
func (c *Credentials) LinkPrivateKey() []byte { return c.linkKey.Bytes() }

// LinkCredential returns the node's certificate in DER. The caller must not modify it.
func (c *Credentials) LinkCredential() []byte { return c.certificate.Load().Leaf.Raw }

// VerifyLinkPeer returns an error unless credential is a valid certificate that binds
// the relay or gateway peerID to the X25519 key publicKey.
func (c *Credentials) VerifyLinkPeer(peerID string, publicKey, credential []byte) error {
	certificate, err := x509.ParseCertificate(credential)
	if err != nil {
		return fmt.Errorf("certificate of peer %s: %w", peerID, err)
	}
	identity, err := verifyCertificate(c.roots, certificate, publicKey)
	if err != nil {
		return fmt.Errorf("certificate of peer %s: %w", peerID, err)
	}
	if identity.ID != peerID || identity.Role == RoleManager {
		return fmt.Errorf("peer %s sent the certificate of %s %s", peerID, identity.Role, identity.ID)
	}
	return nil
}

func verifyCertificate(roots *x509.CertPool, certificate *x509.Certificate, linkPublicKey []byte) (Identity, error) {
	if !hasLinkKey(certificate, linkPublicKey) {
		return Identity{}, errors.New("the link key does not match the certificate")
	}
	options := x509.VerifyOptions{Roots: roots, CurrentTime: time.Now()}
	// A wall clock that steps backward must not take links down at their next handshake.
	if options.CurrentTime.Before(certificate.NotBefore) {
		options.CurrentTime = certificate.NotBefore
	}
	if _, err := certificate.Verify(options); err != nil {
		return Identity{}, err
	}
	return parseIdentity(certificate)
}
