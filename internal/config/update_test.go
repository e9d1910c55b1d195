package config_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestRepeatedInitCompletesAClusterWhoseCreationFailed(t *testing.T) {
	for _, failingPath := range []string{config.TokenFileName, "nodes/manager-1", "nodes/nyc"} {
		directory := t.TempDir()
		// A dangling symbolic link looks like a missing file, but its path cannot be created.
		link := filepath.Join(directory, failingPath)
		setupErr := errors.Join(os.MkdirAll(filepath.Dir(link), 0o700), os.Symlink("missing", link))
		_, err := config.SyncBundles(directory, newTopology(), 0)
		if setupErr = errors.Join(setupErr, os.Remove(link)); setupErr != nil || err == nil {
			t.Fatalf("%s: the setup returned %v and SyncBundles %v, expected only the second to fail", failingPath, setupErr, err)
		}
		must.Get(config.SyncBundles(directory, newTopology(), 0))
		token := must.Get(config.ReadToken(filepath.Join(directory, config.TokenFileName)))
		bootstrap := must.Get(config.LoadBootstrap(must.Get(config.LoadNode(config.GetNodeFile(directory, "manager-1"))).BootstrapFile))
		if bootstrap.AdminTokenSHA256 != fmt.Sprintf("%x", sha256.Sum256([]byte(token))) {
			t.Errorf("%s: bootstrap.json does not have the admin token's hash", failingPath)
		}
	}
}

func TestRepeatedInitKeepsTheMetricsPortsOfExistingBundles(t *testing.T) {
	network, directory := newTopology(), t.TempDir()
	network.Sites[0].Address = "192.0.2.7:7403"
	must.Get(config.SyncBundles(directory, network, 7410))
	network.Relays = append(network.Relays, api.TopologyNode{ID: "bos", Address: "192.0.2.7:7402"})
	for _, step := range []struct{ firstPort, gatewayPort, relayPort uint16 }{{7410, 7410, 7411}, {7410, 7410, 7411}, {7000, 7001, 7000}} {
		must.Get(config.SyncBundles(directory, network, step.firstPort))
		for id, expected := range map[string]uint16{"bos-1": step.gatewayPort, "bos": step.relayPort} {
			if address := must.Get(config.LoadNode(config.GetNodeFile(directory, id))).MetricsAddress; address != fmt.Sprint("192.0.2.7:", expected) {
				t.Errorf("first port %d: metrics_address of %s is %s, expected port %d", step.firstPort, id, address, expected)
			}
		}
	}
}

func TestRepeatedInitFollowsAnAddressUnlessItWasEdited(t *testing.T) {
	network, directory := newTopology(), t.TempDir()
	must.Get(config.SyncBundles(directory, network, 7410))
	gatewayFile := config.GetNodeFile(directory, "bos-1")
	edited := bytes.ReplaceAll(must.Get(os.ReadFile(gatewayFile)), []byte("[2001:db8::1]"), []byte("10.0.0.1"))
	if err := os.WriteFile(gatewayFile, edited, 0o600); err != nil {
		t.Fatal(err)
	}
	network.Managers[0].Address, network.Relays[0].Address, network.Sites[0].Address = "192.0.2.5:7500", "192.0.2.6:7502", "192.0.2.7:7503"
	must.Get(config.SyncBundles(directory, network, 0))
	for id, expected := range map[string][3]string{
		"manager-1": {"192.0.2.5:7500", "192.0.2.5:7501", ""}, "nyc": {"192.0.2.6:7502", "", "192.0.2.6:7410"}, "bos-1": {"10.0.0.1:7403", "", "10.0.0.1:7410"},
	} {
		node := must.Get(config.LoadNode(config.GetNodeFile(directory, id)))
		if actual := [3]string{node.ListenAddress, node.RaftListenAddress, node.MetricsAddress}; actual != expected {
			t.Errorf("the addresses of %s are %q, expected %q", id, actual, expected)
		}
	}
}
