package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"time"
)

// A tls.Config holds a fixed pool of authorities, and the authorities of a node change while
// it runs. The configurations of Credentials therefore turn the built-in verification off,
// and verify the peer in VerifyConnection, which also runs when a session is resumed.

// NewServerTLSConfig returns a configuration that accepts only clients that
// AuthenticatePeer accepts and that have one of clientRoles.
func (c *Credentials) NewServerTLSConfig(clientRoles ...Role) *tls.Config {
	config := c.NewOptionalClientTLSConfig()
	config.ClientAuth = tls.RequireAnyClientCert
	config.VerifyConnection = func(state tls.ConnectionState) error {
		client, err := c.authenticateHandshake(state, AnyNode)
		if err == nil && !slices.Contains(clientRoles, client.Role) {
			return fmt.Errorf("client %s has role %s, must have one of %v", client.ID, client.Role, clientRoles)
		}
		return err
	}
	return config
}

// NewOptionalClientTLSConfig returns a server configuration that also accepts clients without a
// certificate, and revoked ones, so that a response can tell them why they are refused. Each
// handler must authorize by AuthenticatePeer or by a token.
func (c *Credentials) NewOptionalClientTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.current.Load().certificate, nil },
		ClientAuth:     tls.RequestClientCert,
		// The names in this pool keep a browser from offering its user's unrelated certificates. Nodes ignore them.
		ClientCAs: c.current.Load().roots,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 {
				return nil
			}
			return c.current.Load().verifyHandshake(state, AnyNode)
		},
	}
}

// NewClientTLSConfig returns a configuration that presents the node's certificate and
// accepts only serverName, which is AnyManager, AnyNode or a result of FormatServerName.
func (c *Credentials) NewClientTLSConfig(serverName string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: serverName, InsecureSkipVerify: true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.current.Load().certificate, nil },
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := c.authenticateHandshake(state, serverName)
			return err
		},
	}
}

// NewAnonymousTLSConfig is Credentials.NewClientTLSConfig for a client that is not a node.
func NewAnonymousTLSConfig(roots *x509.CertPool, serverName string) *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots, ServerName: serverName}
}

// NewReloadingTLSConfig is NewAnonymousTLSConfig for a client that may run through a rotation of the
// authority. It reads caFile for each handshake, and uses fallbackRoots while that fails.
func NewReloadingTLSConfig(caFile string, fallbackRoots *x509.CertPool, serverName string) *tls.Config {
	config := NewAnonymousTLSConfig(fallbackRoots, serverName)
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		roots, err := LoadRoots(caFile)
		if err != nil {
			roots = fallbackRoots
		}
		return bundle{roots: roots}.verifyHandshake(state, serverName)
	}
	return config
}

func (c *Credentials) authenticateHandshake(state tls.ConnectionState, serverName string) (Identity, error) {
	if err := c.current.Load().verifyHandshake(state, serverName); err != nil {
		return Identity{}, err
	}
	return c.AuthenticatePeer(&state)
}

// verifyHandshake replaces the verification of package tls, and returns the same type of error. The peer must have sent a certificate.
func (b bundle) verifyHandshake(state tls.ConnectionState, serverName string) error {
	if _, err := b.verifyChain(state.PeerCertificates[0], serverName, time.Now()); err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
	}
	return nil
}
