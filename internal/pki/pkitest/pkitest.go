// Package pkitest issues credentials for tests.
package pkitest

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/pki"
)

// Authority is the certificate authority of one test.
type Authority struct {
	// CAFile is the path of the CA certificate.
	CAFile string
	Roots  *x509.CertPool

	t         testing.TB
	authority *pki.Authority
}

// NewAuthority generates an authority. Any error fails t.
func NewAuthority(t testing.TB) *Authority {
	t.Helper()
	pair, err := pki.GenerateAuthority(time.Now())
	if err != nil {
		t.Fatal(err)
	}
	result := &Authority{CAFile: filepath.Join(t.TempDir(), "ca.crt"), t: t}
	if err := os.WriteFile(result.CAFile, pair.Certificate, 0o600); err != nil {
		t.Fatal(err)
	}
	if result.Roots, err = pki.LoadRoots(result.CAFile); err != nil {
		t.Fatal(err)
	}
	if result.authority, err = pki.ParseAuthority(pair); err != nil {
		t.Fatal(err)
	}
	return result
}

// IssueCredentials returns new credentials for node id, also valid for 127.0.0.1.
func (a *Authority) IssueCredentials(id string, role pki.Role) *pki.Credentials {
	a.t.Helper()
	pair, err := a.authority.IssueKeyPair(pki.Identity{ID: id, Role: role}, []string{"127.0.0.1"}, time.Now(), pki.DefaultValidity)
	if err != nil {
		a.t.Fatal(err)
	}
	authorities, err := pki.ParseCertificates(a.authority.EncodeCertificate())
	if err != nil {
		a.t.Fatal(err)
	}
	credentials, err := pki.ParseCredentials(authorities, pair)
	if err != nil {
		a.t.Fatal(err)
	}
	return credentials
}
