package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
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

// issueCredentials returns credentials that trust a and otherAuthorities.
func (a testAuthority) issueCredentials(id string, role Role, otherAuthorities ...*x509.Certificate) *Credentials {
	pair := must.Get(a.IssueKeyPair(Identity{id, role}, nil, time.Now(), DefaultValidity))
	return must.Get(ParseCredentials(append(otherAuthorities, a.certificate), pair))
}

// renewAt returns the certificate of credentials, valid for one year from offset after now.
func (a testAuthority) renewAt(credentials *Credentials, offset time.Duration) *x509.Certificate {
	leaf := credentials.current.Load().certificate.Leaf
	return must.Get(ParseCertificates(must.Get(a.RenewCertificate(leaf, time.Now().Add(offset), DefaultValidity))))[0]
}

func getDER(credentials *Credentials) []byte { return credentials.current.Load().certificate.Leaf.Raw }

func getLinkPublicKey(credentials *Credentials) []byte {
	return credentials.current.Load().linkKey.PublicKey().Bytes()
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
		{"valid", peer, getDER(peer), ""},
		{"clock before the validity period", peer, authority.renewAt(peer, DefaultValidity).Raw, ""},
		{"expired", peer, authority.renewAt(peer, -2*DefaultValidity).Raw, "expired"},
		{"copied certificate", local, getDER(peer), "link key does not match"},
		{"another id", local, getDER(local), "certificate of relay nyc"},
		{"manager", manager, getDER(manager), "certificate of manager chi"},
		{"another authority", foreign, getDER(foreign), "unknown authority"},
		{"truncated", peer, getDER(peer)[:100], "malformed"},
	}
	for _, test := range tests {
		checkError(t, test.name, local.VerifyLinkPeer("chi", getLinkPublicKey(test.keyOwner), test.credential), test.expectedError)
	}
}

func TestLinkCredentialFitsHandshake(t *testing.T) {
	if size := len(getDER(newTestAuthority().issueCredentials(strings.Repeat("x", 64), RoleGateway))); size > 780 {
		t.Errorf("credential has %d bytes, expected at most 780, which is link.MaxCredentialSize", size)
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
	foreignConfig := newTestAuthority().issueCredentials("nyc", RoleRelay, authority.certificate).NewClientTLSConfig(AnyManager)
	foreignManager := newTestAuthority().issueCredentials("manager-1", RoleManager, authority.certificate)
	revoked := authority.issueCredentials("manager-2", RoleManager)
	manager.AddRevocations(nodeapi.Revocations{Nodes: []string{revoked.ID}})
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
		{"server of another authority", foreignManager.NewOptionalClientTLSConfig(), relay.NewClientTLSConfig(AnyManager), Identity{}, "unknown authority"},
		{"revoked client", manager.NewServerTLSConfig(RoleManager), revoked.NewClientTLSConfig(AnyManager), Identity{}, "manager-2 are revoked"},
		{"revoked server", revoked.NewServerTLSConfig(RoleManager), manager.NewClientTLSConfig(AnyManager), Identity{}, "manager-2 are revoked"},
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

func TestConfigurationsFollowRotation(t *testing.T) {
	previous, next := newTestAuthority(), newTestAuthority()
	manager, relay := previous.issueCredentials("manager-1", RoleManager), previous.issueCredentials("nyc", RoleRelay)
	serverConfig, clientConfig := manager.NewServerTLSConfig(RoleRelay), relay.NewClientTLSConfig(AnyManager)
	firstConnection, _, _ := runHandshake(serverConfig, clientConfig)
	outdated := previous.issueCredentials("chi", RoleRelay, next.certificate)
	steps := []struct {
		name             string
		issuer           testAuthority
		otherAuthorities []*x509.Certificate
		acceptsPrevious  bool
	}{
		{"add", previous, []*x509.Certificate{next.certificate}, true},
		{"switch", next, []*x509.Certificate{previous.certificate}, true},
		{"retire", next, nil, false},
	}
	for _, step := range steps {
		for _, node := range []*Credentials{manager, relay} {
			checkError(t, step.name, node.Replace(step.issuer.issueCredentials(node.ID, node.Role, step.otherAuthorities...)), "")
			serverState, clientState, err := runHandshake(serverConfig, clientConfig)
			if err != nil {
				t.Fatalf("%s on %s: %v", step.name, node.ID, err)
			}
			if !bytes.Equal(serverState.PeerCertificates[0].Raw, getDER(relay)) || !bytes.Equal(clientState.PeerCertificates[0].Raw, getDER(manager)) {
				t.Errorf("%s on %s: the handshake does not use the current certificates", step.name, node.ID)
			}
		}
		_, _, handshakeErr := runHandshake(serverConfig, outdated.NewClientTLSConfig(AnyManager))
		for name, err := range map[string]error{
			"new connection": handshakeErr, "open connection": manager.VerifyPeer(firstConnection),
			"link": relay.VerifyLinkPeer("chi", getLinkPublicKey(outdated), getDER(outdated)),
		} {
			if (err == nil) != step.acceptsPrevious {
				t.Errorf("%s: %s with a certificate of the previous authority has error %v", step.name, name, err)
			}
		}
	}
	checkError(t, "another identity", relay.Replace(manager), "expected relay nyc")
}

func TestAuthorityRejectsInvalidInput(t *testing.T) {
	authority := newTestAuthority()
	certificate := authority.issueCredentials("nyc", RoleRelay).current.Load().certificate.Leaf
	_, err := newTestAuthority().RenewCertificate(certificate, time.Now(), time.Hour)
	checkError(t, "foreign certificate", err, "not issued by this CA")
	_, err = authority.RenewCertificate(certificate, time.Now(), authorityValidity)
	checkError(t, "validity past the CA's", err, "before the CA expires")
	_, err = ParseAuthority(KeyPair{encodeCertificate(authority.certificate.Raw), must.Get(GenerateAuthority(time.Now())).PrivateKey})
	checkError(t, "wrong CA key", err, "does not match")
}
