package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
)

// NewServerTLSConfig returns a configuration that accepts only clients with a
// certificate of the cluster's authority for one of clientRoles.
func (c *Credentials) NewServerTLSConfig(clientRoles ...Role) *tls.Config {
	config := c.NewOptionalClientTLSConfig()
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.VerifyConnection = func(state tls.ConnectionState) error {
		client, err := GetPeerIdentity(&state)
		if err != nil {
			return err
		}
		if !slices.Contains(clientRoles, client.Role) {
			return fmt.Errorf("client %s has role %s, must have one of %v", client.ID, client.Role, clientRoles)
		}
		return nil
	}
	return config
}

// NewOptionalClientTLSConfig returns a server configuration that also accepts clients
// without a certificate. Each handler must authorize by GetPeerIdentity or by a token.
func (c *Credentials) NewOptionalClientTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.certificate.Load(), nil },
		ClientCAs:      c.roots,
		ClientAuth:     tls.VerifyClientCertIfGiven,
	}
}

// NewClientTLSConfig returns a configuration that presents the node's certificate and
// accepts only serverName, which is AnyManager or a result of FormatServerName.
func (c *Credentials) NewClientTLSConfig(serverName string) *tls.Config {
	config := NewAnonymousTLSConfig(c.roots, serverName)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.certificate.Load(), nil }
	return config
}

// NewAnonymousTLSConfig is Credentials.NewClientTLSConfig for a client that is not a node.
func NewAnonymousTLSConfig(roots *x509.CertPool, serverName string) *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots, ServerName: serverName}
}
