package upgrade

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/test/harness"
	"github.com/palomar-broadcast/treecast/test/managertest"
)

// fixture is an extracted archive of testdata/record.sh.
type fixture struct {
	t                           *testing.T
	directory, clusterDirectory string
	// clusterVersion is that of the recorded cluster. From version 1 on, it has a pair, bookings and a history.
	clusterVersion uint32
	// clockOffset makes the managers continue shortly after the recording, so that no booking or history expires.
	clockOffset time.Duration
}

func extractFixture(t *testing.T, archive string, clusterVersion uint32) fixture {
	t.Helper()
	directory := t.TempDir()
	if output, err := exec.CommandContext(t.Context(), "tar", "-xzf", archive, "-C", directory).CombinedOutput(); err != nil {
		t.Fatalf("extract %s: %v: %s", archive, err, output)
	}
	f := fixture{t: t, directory: directory, clusterDirectory: filepath.Join(directory, "cluster"), clusterVersion: clusterVersion}
	f.clockOffset = time.Until(readExpected[api.Event](f, "events.json")[0].Time) + time.Minute
	f.refreshValidity()
	return f
}

// refreshValidity signs each certificate again with a current validity period. Its key, names and extensions stay as they were recorded.
func (f fixture) refreshValidity() {
	authorityFile := filepath.Join(f.clusterDirectory, "ca.crt")
	authority := must.Get(tls.LoadX509KeyPair(authorityFile, filepath.Join(f.clusterDirectory, "ca.key")))
	for _, path := range append(must.Get(filepath.Glob(filepath.Join(config.GetBundleDirectory(f.clusterDirectory, "*"), "*.crt"))), authorityFile) {
		template := must.Get(pki.LoadCertificate(path))
		template.NotBefore, template.NotAfter, template.ExtraExtensions = time.Now().Add(-time.Hour), time.Now().Add(pki.DefaultValidity), template.Extensions
		der := must.Get(x509.CreateCertificate(rand.Reader, template, authority.Leaf, template.PublicKey, authority.PrivateKey))
		if err := os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600); err != nil {
			f.t.Fatal(err)
		}
	}
}

// startNodes runs the given nodes until the test ends.
func (f fixture) startNodes(role pki.Role, ids ...string) (processes []*harness.Process) {
	for _, id := range ids {
		process := harness.StartCommand(f.t, string(role), "--config", config.GetNodeFile(f.clusterDirectory, id))
		f.t.Cleanup(func() {
			if f.t.Failed() {
				f.t.Logf("log of %s:\n%s", id, process.ReadStderr())
			}
		})
		processes = append(processes, process)
	}
	return processes
}

func (f fixture) startManager(id string) (stop func()) {
	return managertest.StartManagerWithClock(f.t, config.GetNodeFile(f.clusterDirectory, id), func() time.Time { return time.Now().Add(f.clockOffset) })
}

// startManagers returns the function that stops each manager, by id.
func (f fixture) startManagers() map[string]func() {
	stopFuncs := map[string]func(){}
	for _, id := range managerIDs {
		stopFuncs[id] = f.startManager(id)
	}
	return stopFuncs
}

// newClient returns a client with the token in tokenFile, which is relative to the archive.
func (f fixture) newClient(tokenFile string) *client.Client {
	settings := must.Get(config.LoadCluster(filepath.Join(f.clusterDirectory, config.ClusterFileName)))
	settings.TokenFile = filepath.Join(f.directory, tokenFile)
	apiClient := must.Get(client.New(settings))
	f.t.Cleanup(apiClient.Close)
	return apiClient.WithRetryTimeout(harness.Timeout)
}

// readExpected returns each JSON value in a file of recorded responses.
func readExpected[Document any](f fixture, name string) (documents []Document) {
	file := must.Get(os.Open(filepath.Join(f.directory, "expected", name)))
	defer file.Close()
	for decoder := json.NewDecoder(file); decoder.More(); {
		var document Document
		if err := decoder.Decode(&document); err != nil {
			f.t.Fatal(err)
		}
		documents = append(documents, document)
	}
	return documents
}
