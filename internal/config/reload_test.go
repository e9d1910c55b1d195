package config_test

import (
	"bytes"
	"encoding/pem"
	"errors"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestFailedReloadKeepsTheCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := createCluster(t)
		relay, other := must.Get(config.LoadNode(config.GetNodeFile(directory, "nyc"))), must.Get(config.LoadNode(config.GetNodeFile(directory, "bos-1")))
		credentials := must.Get(relay.LoadCredentials())
		_, original := credentials.GetLinkIdentity()
		_, otherCertificate := must.Get(other.LoadCredentials()).GetLinkIdentity()
		changed := credentials.Changed()
		time.Sleep(time.Until(credentials.Expiry()) + time.Hour)
		for expectedError, der := range map[string][]byte{"expired": original, "does not match": otherCertificate, "malformed": original[:50]} {
			writeErr := os.WriteFile(relay.CertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600)
			if err := errors.Join(writeErr, relay.ReloadCredentials(credentials)); err == nil || !strings.Contains(err.Error(), expectedError) {
				t.Errorf("ReloadCredentials = %v, expected %q", err, expectedError)
			}
			if _, presented := credentials.GetLinkIdentity(); !bytes.Equal(presented, original) || credentials.Changed() != changed {
				t.Errorf("%s: the credentials were replaced", expectedError)
			}
		}
	})
}
