package config_test

import (
	"bytes"
	"crypto/ecdh"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

func getLinkKey(credentials *pki.Credentials) []byte {
	privateKey, _ := credentials.GetLinkIdentity()
	return privateKey
}

// verifyLink returns the errors of a handshake between a and b.
func verifyLink(a, b *pki.Credentials) error {
	verifyPeer := func(local, peer *pki.Credentials) error {
		privateKey, credential := peer.GetLinkIdentity()
		return local.VerifyLinkPeer(peer.ID, must.Get(ecdh.X25519().NewPrivateKey(privateKey)).PublicKey().Bytes(), credential)
	}
	return errors.Join(verifyPeer(a, b), verifyPeer(b, a))
}

func TestRotationKeepsAdjacentStepsCompatible(t *testing.T) {
	directory := createCluster(t)
	loadRelay := func() *pki.Credentials {
		return must.Get(must.Get(config.LoadNode(config.GetNodeFile(directory, "nyc"))).LoadCredentials())
	}
	addAuthority := func(directory string, _ config.ReadinessCheck) ([]config.BundleSummary, error) {
		return config.AddAuthority(directory)
	}
	errNotReady := errors.New("not ready")
	steps := []struct {
		run                func(string, config.ReadinessCheck) ([]config.BundleSummary, error)
		checkErr           error
		expectedError      string
		expectedTrustCount int
		expectsNewKeys     bool
	}{
		{config.SwitchAuthority, nil, "ca add", 1, false},
		{addAuthority, nil, "", 2, false},
		{addAuthority, nil, "", 2, false},
		{config.RetireAuthority, nil, "ca switch", 2, false},
		{config.SwitchAuthority, errNotReady, "not ready", 2, false},
		{config.SwitchAuthority, nil, "", 2, true},
		{config.SwitchAuthority, nil, "", 2, false},
		{addAuthority, nil, "ca retire", 2, false},
		{config.RetireAuthority, errNotReady, "not ready", 2, false},
		{config.RetireAuthority, nil, "", 1, false},
		{config.RetireAuthority, nil, "", 1, false},
	}
	first := loadRelay()
	for index, step := range steps {
		before := loadRelay()
		_, err := step.run(directory, func(string) error { return step.checkErr })
		if (err == nil) != (step.expectedError == "") || !strings.Contains(fmt.Sprint(err), step.expectedError) {
			t.Fatalf("step %d: error is %v, expected %q", index, err, step.expectedError)
		}
		after := loadRelay()
		trustCount, hasNewKeys := len(after.GetStatus().TrustedAuthorities), !bytes.Equal(getLinkKey(before), getLinkKey(after))
		if err := verifyLink(before, after); err != nil || trustCount != step.expectedTrustCount || hasNewKeys != step.expectsNewKeys {
			t.Errorf("step %d: %d trusted authorities, new keys %v, link error %v", index, trustCount, hasNewKeys, err)
		}
	}
	if verifyLink(first, loadRelay()) == nil {
		t.Error("the first authority is still trusted")
	}
	must.Get(config.RenewCertificates(directory, nil, time.Hour))
	if err := must.Get(pki.LoadCertificate(filepath.Join(directory, "nodes/manager-1/node.crt"))).VerifyHostname("manager.example"); err != nil {
		t.Error(err)
	}
	for _, name := range []string{"ca.key", "nodes/nyc/node.key"} {
		if mode := must.Get(os.Stat(filepath.Join(directory, name))).Mode(); mode != 0o600 {
			t.Errorf("%s has mode %v, expected 0600", name, mode)
		}
	}
}
