package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/must"
)

type testAuthority struct {
	*Authority
	roots *x509.CertPool
}

func newTestAuthority() testAuthority {
	authority := must.Get(ParseAuthority(must.Get(GenerateAuthority(time.Now().Add(-5 * DefaultValidity)))))
	roots := x509.NewCertPool()
	roots.AddCert(authority.certificate)
	return testAuthority{authority, roots}
}

func (a testAuthority) issueCredentials(id string, role Role) *Credentials {
	return must.Get(ParseCredentials(a.roots, must.Get(a.IssueKeyPair(Identity{id, role}, nil, time.Now(), DefaultValidity))))
}

// renewAt returns the certificate of credentials, valid for one year from offset after now.
func (a testAuthority) renewAt(credentials *Credentials, offset time.Duration) *x509.Certificate {
	return must.Get(parseCertificate(must.Get(a.RenewCertificate(credentials.certificate.Load().Leaf, time.Now().Add(offset), DefaultValidity))))
}

func getLinkPublicKey(credentials *Credentials) []byte {
	return credentials.linkKey.PublicKey().Bytes()
}

// checkError requires no error if expected is empty, and otherwise one that contains expected.
func checkError(t *testing.T, name string, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || (err != nil && !strings.Contains(err.Error(), expected)) {
		t.Errorf("%s: error is %v, expected %q", name, err, expected)
	}
}

func TestVerifyLinkPeer(t *testing.T) {
	authority := newTestAuthority()
	local, peer := authority.issueCredentials("nyc", RoleRelay), authority.issueCredentials("chi", RoleRelay)
	manager, foreign := authority.issueCredentials("chi", RoleManager), newTestAuthority().issueCredentials("chi", RoleRelay)
	tests := []struct {
		name          string
		keyOwner      *Credentials
		credential    []byte
		expectedError string
	}{
		{"valid", peer, peer.LinkCredential(), ""},
		{"clock before the validity period", peer, authority.renewAt(peer, DefaultValidity).Raw, ""},
		{"expired", peer, authority.renewAt(peer, -2*DefaultValidity).Raw, "expired"},
		{"copied certificate", local, peer.LinkCredential(), "link key does not match"},
		{"another id", local, local.LinkCredential(), "certificate of relay nyc"},
		{"manager", manager, manager.LinkCredential(), "certificate of manager chi"},
		{"another authority", foreign, foreign.LinkCredential(), "unknown authority"},
		{"truncated", peer, peer.LinkCredential()[:100], "malformed"},
	}
	for _, test := range tests {
		checkError(t, test.name, local.VerifyLinkPeer("chi", getLinkPublicKey(test.keyOwner), test.credential), test.expectedError)
	}
}

func TestLinkCredentialFitsHandshake(t *testing.T) {
	if size := len(newTestAuthority().issueCredentials(strings.Repeat("x", 64), RoleGateway).LinkCredential()); size >= 900 {
		t.Errorf("credential has %d bytes, expected fewer than 900", size)
	}
}

// runHandshake returns the connection states of the server and of the client.
func runHandshake(serverConfig, clientConfig *tls.Config) (serverState, clientState tls.ConnectionState, err error) {
	serverPipe, clientPipe := net.Pipe()
	server, client := tls.Server(serverPipe, serverConfig), tls.Client(clientPipe, clientConfig)
	clientErrors := make(chan error)
	go func() {
		_, err := io.ReadAll(client)
		clientPipe.Close()
		clientErrors <- err
	}()
	err = server.Handshake()
	server.Close()
	err = errors.Join(err, <-clientErrors)
	return server.ConnectionState(), client.ConnectionState(), err
}

func TestTLSAuthentication(t *testing.T) {
	authority := newTestAuthority()
	manager, relay := authority.issueCredentials("manager-1", RoleManager), authority.issueCredentials("nyc", RoleRelay)
	foreignConfig := newTestAuthority().issueCredentials("nyc", RoleRelay).NewClientTLSConfig(AnyManager)
	foreignConfig.RootCAs = authority.roots
	anonymousConfig := NewAnonymousTLSConfig(authority.roots, AnyManager)
	tests := []struct {
		name           string
		server, client *tls.Config
		expectedClient Identity
		expectedError  string
	}{
		{"node to any manager", manager.NewServerTLSConfig(RoleRelay), relay.NewClientTLSConfig(AnyManager), relay.Identity, ""},
		{"manager to one node", relay.NewServerTLSConfig(RoleManager), manager.NewClientTLSConfig(FormatServerName("nyc")), manager.Identity, ""},
		{"optional certificate", manager.NewOptionalClientTLSConfig(), anonymousConfig, Identity{}, ""},
		{"required certificate", manager.NewServerTLSConfig(RoleRelay), anonymousConfig, Identity{}, "certificate required"},
		{"wrong client role", manager.NewServerTLSConfig(RoleManager), relay.NewClientTLSConfig(AnyManager), Identity{}, "has role relay"},
		{"relay as manager", relay.NewOptionalClientTLSConfig(), anonymousConfig, Identity{}, "not " + AnyManager},
		{"id in another case", relay.NewOptionalClientTLSConfig(), manager.NewClientTLSConfig(FormatServerName("NYC")), Identity{}, "is valid for"},
		{"another authority", manager.NewOptionalClientTLSConfig(), foreignConfig, Identity{}, "unknown authority"},
	}
	for _, test := range tests {
		state, _, err := runHandshake(test.server, test.client)
		checkError(t, test.name, err, test.expectedError)
		if identity, _ := GetPeerIdentity(&state); err == nil && identity != test.expectedClient {
			t.Errorf("%s: client is %v, expected %v", test.name, identity, test.expectedClient)
		}
	}
}

func TestReloadCertificate(t *testing.T) {
	authority := newTestAuthority()
	relay := authority.issueCredentials("nyc", RoleRelay)
	serverConfig, clientConfig := relay.NewServerTLSConfig(RoleRelay), relay.NewClientTLSConfig(FormatServerName("nyc"))
	renewed := authority.renewAt(relay, time.Hour).Raw
	steps := []struct {
		name          string
		der           []byte
		expectedError string
	}{
		{"renewed", renewed, ""},
		{"expired", authority.renewAt(relay, -2*DefaultValidity).Raw, "expired"},
		{"other keys", authority.issueCredentials("nyc", RoleRelay).LinkCredential(), "does not match"},
		{"truncated", renewed[:50], "malformed"},
	}
	path := filepath.Join(t.TempDir(), "node.crt")
	for _, step := range steps {
		checkError(t, step.name, errors.Join(os.WriteFile(path, encodeCertificate(step.der), 0o600), relay.ReloadCertificate(path)), step.expectedError)
		serverState, clientState, err := runHandshake(serverConfig, clientConfig)
		if err != nil {
			t.Fatalf("%s: %v", step.name, err)
		}
		for _, presented := range [][]byte{serverState.PeerCertificates[0].Raw, clientState.PeerCertificates[0].Raw, relay.LinkCredential()} {
			if !bytes.Equal(presented, renewed) {
				t.Errorf("%s: the node does not present the renewed certificate", step.name)
			}
		}
	}
}

func TestAuthorityRejectsInvalidInput(t *testing.T) {
	authority := newTestAuthority()
	certificate := authority.issueCredentials("nyc", RoleRelay).certificate.Load().Leaf
	_, err := newTestAuthority().RenewCertificate(certificate, time.Now(), time.Hour)
	checkError(t, "foreign certificate", err, "not issued by this CA")
	_, err = authority.RenewCertificate(certificate, time.Now(), authorityValidity)
	checkError(t, "validity past the CA's", err, "before the CA expires")
	_, err = ParseAuthority(KeyPair{encodeCertificate(authority.certificate.Raw), must.Get(GenerateAuthority(time.Now())).PrivateKey})
	checkError(t, "wrong CA key", err, "does not match")
}
