package pki

import (
	"crypto/ecdh"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// Credentials holds one node's keys and certificate, the authorities that it trusts and the
// revocations that it knows. All of these can change while the node runs, and every method
// and TLS configuration uses the current values. It is safe for concurrent use.
type Credentials struct {
	Identity
	current atomic.Pointer[version]
	// updateMutex orders the replacements of current.
	updateMutex sync.Mutex
	// openTickets has a *nodeapi.TicketOrigin as the key for each open native connection.
	openTickets sync.Map
}

// version is the immutable content of Credentials between two changes.
type version struct {
	bundle
	// revocations ends with the list that was added last. Each earlier list has entries that it lacks.
	revocations []nodeapi.Revocations
	// revoked is the union of revocations.
	revoked  nodeapi.Revocations
	replaced chan struct{}
}

// bundle is the decoded content of a node's three PEM files.
type bundle struct {
	certificate *tls.Certificate
	linkKey     *ecdh.PrivateKey
	authorities []*x509.Certificate
	// roots holds the same certificates as authorities.
	roots *x509.CertPool
}

// LoadCredentials reads a node's PEM files and verifies that they belong together
// and that the certificate has not expired.
func LoadCredentials(caFile, certificateFile, keyFile string) (*Credentials, error) {
	authorities, err := LoadCertificates(caFile)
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
	credentials, err := ParseCredentials(authorities, pair)
	if err != nil {
		return nil, fmt.Errorf("%s with %s: %w", certificateFile, keyFile, err)
	}
	return credentials, nil
}

// ParseCredentials decodes a result of Authority.IssueKeyPair, which one of authorities must have signed.
func ParseCredentials(authorities []*x509.Certificate, pair KeyPair) (*Credentials, error) {
	certificate, err := tls.X509KeyPair(pair.Certificate, pair.PrivateKey)
	if err != nil {
		return nil, err
	}
	linkKey, err := findPrivateKey[*ecdh.PrivateKey](pair.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("link key: %w", err)
	}
	loaded := bundle{certificate: &certificate, linkKey: linkKey, authorities: authorities, roots: newPool(authorities)}
	identity, err := loaded.verifyLinkCertificate(certificate.Leaf, linkKey.PublicKey().Bytes())
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{Identity: identity}
	credentials.current.Store(&version{bundle: loaded, replaced: make(chan struct{})})
	return credentials, nil
}

// Replace adopts the keys, the certificate and the authorities of next, which must have the
// same identity. It keeps the revocations.
func (c *Credentials) Replace(next *Credentials) error {
	if next.Identity != c.Identity {
		return fmt.Errorf("the new certificate is that of %s %s, expected %s %s", next.Role, next.ID, c.Role, c.ID)
	}
	c.updateVersion(func(changed *version) { changed.bundle = next.current.Load().bundle })
	return nil
}

func (c *Credentials) updateVersion(modify func(*version)) {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	next := new(*c.current.Load())
	next.replaced = make(chan struct{})
	modify(next)
	close(c.current.Swap(next).replaced)
}

// Changed returns a channel that is closed when c next gets new files or revocations.
func (c *Credentials) Changed() <-chan struct{} { return c.current.Load().replaced }

// Expiry returns the time at which the node's certificate expires.
func (c *Credentials) Expiry() time.Time { return c.current.Load().certificate.Leaf.NotAfter }

// GetStatus describes the node's certificate and the authorities that it trusts.
func (c *Credentials) GetStatus() api.CertificateStatus {
	current := c.current.Load()
	leaf := current.certificate.Leaf
	return api.CertificateStatus{Issuer: leaf.Issuer.CommonName, ExpiresAt: leaf.NotAfter, TrustedAuthorities: ListNames(current.authorities)}
}

// GetLinkIdentity returns the node's static X25519 key and the DER certificate that
// names it. The caller must not modify them.
func (c *Credentials) GetLinkIdentity() (privateKey, credential []byte) {
	current := c.current.Load()
	return current.linkKey.Bytes(), current.certificate.Leaf.Raw
}
