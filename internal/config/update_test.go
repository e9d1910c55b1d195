package config_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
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

func TestRepeatedInitFollowsTheAddressOfANodeThatWasRemovedAndAddedAgain(t *testing.T) {
	network, directory := newTopology(), t.TempDir()
	founders := network.Managers
	for _, address := range []string{"192.0.2.8:7400", "192.0.2.9:7400"} {
		network.Managers = append(slices.Clone(founders), api.TopologyManager{ID: "added", Address: address})
		must.Get(config.SyncBundles(directory, network, 0))
		if actual := must.Get(config.LoadNode(config.GetNodeFile(directory, "added"))).ListenAddress; actual != address {
			t.Errorf("listen_address is %s, expected %s", actual, address)
		}
		network.Managers = founders
		must.Get(config.SyncBundles(directory, network, 0))
	}
}

func TestRepeatedInitCorrectsTheAddressesOfTheFoundingManagers(t *testing.T) {
	network, directory := newTopology(), t.TempDir()
	must.Get(config.SyncBundles(directory, network, 0))
	path := must.Get(config.LoadNode(config.GetNodeFile(directory, "manager-1"))).BootstrapFile
	expected := must.Get(config.LoadBootstrap(path))
	expected.Topology.Managers[0].Address, expected.Topology.Managers[0].RaftAddress = "192.0.2.5:7500", "192.0.2.5:7501"

	network.Managers[0].Address, network.Relays[0].Address = "192.0.2.5:7500", "192.0.2.6:7502"
	network.Managers = append(network.Managers, api.TopologyManager{ID: "added", Address: "192.0.2.8:7400"})
	must.Get(config.SyncBundles(directory, network, 0))

	if actual := must.Get(config.LoadBootstrap(path)); !reflect.DeepEqual(actual, expected) {
		t.Errorf("bootstrap.json has %+v, expected %+v", actual, expected)
	}
	if mode := must.Get(os.Stat(path)).Mode(); mode != 0o600 {
		t.Errorf("bootstrap.json has mode %v, expected 0600", mode)
	}
}

func TestRepeatedInitKeepsAnEditedMetricsHost(t *testing.T) {
	network, directory := newTopology(), t.TempDir()
	must.Get(config.SyncBundles(directory, network, 7410))
	path := config.GetNodeFile(directory, "nyc")
	edited := bytes.Replace(must.Get(os.ReadFile(path)), []byte(must.Get(config.LoadNode(path)).MetricsAddress), []byte("127.0.0.1:7410"), 1)
	if err := os.WriteFile(path, edited, 0o600); err != nil {
		t.Fatal(err)
	}
	must.Get(config.SyncBundles(directory, network, 7410))
	if actual := must.Get(config.LoadNode(path)).MetricsAddress; actual != "127.0.0.1:7410" {
		t.Errorf("metrics_address is %s, expected 127.0.0.1:7410", actual)
	}
}

func TestMetricsHostFollowsEachEditOfTheListenAddress(t *testing.T) {
	network, directory := newTopology(), t.TempDir()
	must.Get(config.SyncBundles(directory, network, 7410))
	path := config.GetNodeFile(directory, "nyc")
	for _, host := range []string{"10.0.0.1", "10.0.0.2"} {
		edited := bytes.Replace(must.Get(os.ReadFile(path)), []byte(must.Get(config.LoadNode(path)).ListenAddress), []byte(host+":7402"), 1)
		if err := os.WriteFile(path, edited, 0o600); err != nil {
			t.Fatal(err)
		}
		must.Get(config.SyncBundles(directory, network, 7410))
		if actual, expected := must.Get(config.LoadNode(path)).MetricsAddress, host+":7410"; actual != expected {
			t.Errorf("metrics_address is %s, expected %s", actual, expected)
		}
	}
}
