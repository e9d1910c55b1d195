package config_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

func newTopology() api.Topology {
	return api.Topology{
		Managers: []api.TopologyManager{{ID: "manager-1", Address: "manager.example:7400"}},
		Relays:   []api.TopologyNode{{ID: "nyc", Address: "192.0.2.1:7402"}},
		Sites:    []api.TopologyNode{{ID: "bos-1", Address: "[2001:db8::1]:7403"}},
	}
}

func createCluster(t testing.TB) string {
	directory := t.TempDir()
	must.Get(config.WriteBundles(directory, newTopology()))
	return directory
}

func TestBundleIsSelfContained(t *testing.T) {
	directory := createCluster(t)
	for id, role := range map[string]pki.Role{"manager-1": pki.RoleManager, "nyc": pki.RoleRelay, "bos-1": pki.RoleGateway} {
		destination := filepath.Join(t.TempDir(), "bundle")
		if err := os.Rename(config.GetBundleDirectory(directory, id), destination); err != nil {
			t.Fatal(err)
		}
		node := must.Get(config.LoadNode(filepath.Join(destination, config.NodeFileName)))
		if identity := must.Get(node.LoadCredentials()).Identity; identity != (pki.Identity{ID: id, Role: role}) {
			t.Errorf("identity of %s is %v", id, identity)
		}
		if node.DataDirectory != filepath.Join(destination, "data") || node.Managers[0].RaftAddress != "manager.example:7401" {
			t.Errorf("configuration of %s is %+v", id, node)
		}
	}
}

func TestSecretsArePrivateAndBootstrapHasOnlyTokenHash(t *testing.T) {
	directory := createCluster(t)
	for _, name := range []string{"ca.key", "admin.token", "nodes/nyc/node.key", "nodes/manager-1/node.key"} {
		if mode := must.Get(os.Stat(filepath.Join(directory, name))).Mode(); mode != 0o600 {
			t.Errorf("%s has mode %v, expected 0600", name, mode)
		}
	}
	token := []byte(must.Get(config.ReadToken(filepath.Join(directory, config.TokenFileName))))
	path := must.Get(config.LoadNode(config.GetNodeFile(directory, "manager-1"))).BootstrapFile
	if digest := must.Get(config.LoadBootstrap(path)).AdminTokenSHA256; digest != fmt.Sprintf("%x", sha256.Sum256(token)) {
		t.Errorf("admin_token_sha256 %s is not the digest of the token", digest)
	}
	if bytes.Contains(must.Get(os.ReadFile(path)), token) {
		t.Errorf("%s contains the token", path)
	}
}

func TestWriteBundlesKeepsExistingAuthority(t *testing.T) {
	if _, err := config.WriteBundles(createCluster(t), newTopology()); !errors.Is(err, fs.ErrExist) {
		t.Errorf("error is %v, expected fs.ErrExist", err)
	}
}

func TestInvalidDeploymentWritesNothing(t *testing.T) {
	for expectedError, modify := range map[string]func(*api.Topology){
		"managers is empty":         func(n *api.Topology) { n.Managers = nil },
		`relay nyc: address is ""`:  func(n *api.Topology) { n.Relays[0].Address = "" },
		`address is "0.0.0.0:1"`:    func(n *api.Topology) { n.Relays[0].Address = "0.0.0.0:1" },
		"also used by manager-1":    func(n *api.Topology) { n.Relays[0].Address = "manager.example:7401" },
		`raft_address is "m:65536"`: func(n *api.Topology) { n.Managers[0].Address = "m:65535" },
		"the port of node nyc, which is 7402": func(n *api.Topology) {
			n.Links = []api.TopologyLink{{A: "nyc", B: "bos-1", AAddress: "198.51.100.1:7500"}}
		},
		`id is "../x"`:                  func(n *api.Topology) { n.Sites[0].ID = "../x" },
		`id "nyc" is used by two nodes`: func(n *api.Topology) { n.Managers[0].ID = "nyc" },
	} {
		network, directory := newTopology(), t.TempDir()
		modify(&network)
		if _, err := config.SyncBundles(directory, network, 0); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("error is %v, expected %q", err, expectedError)
		}
		if entries := must.Get(os.ReadDir(directory)); len(entries) > 0 {
			t.Errorf("%s: directory has %v, expected nothing", expectedError, entries)
		}
	}
}

func TestSyncBundlesAddsNodesAndKeepsKeys(t *testing.T) {
	directory, network := createCluster(t), newTopology()
	oldRelay := must.Get(must.Get(config.LoadNode(config.GetNodeFile(directory, "nyc"))).LoadCredentials())
	network.Managers = append(network.Managers, api.TopologyManager{ID: "manager-2", Address: "192.0.2.9:7400"})
	for _, summary := range must.Get(config.SyncBundles(directory, network, 7410)) {
		if summary.IsIssued != (summary.ID == "manager-2") {
			t.Errorf("summary is %+v, expected only manager-2 to be issued", summary)
		}
	}
	relay := must.Get(config.LoadNode(config.GetNodeFile(directory, "nyc")))
	if len(relay.Managers) != 2 || relay.MetricsAddress != "192.0.2.1:7410" {
		t.Errorf("relay configuration is %+v", relay)
	}
	if !bytes.Equal(getLinkKey(must.Get(relay.LoadCredentials())), getLinkKey(oldRelay)) {
		t.Error("the relay's key changed")
	}
	added := must.Get(config.LoadNode(config.GetNodeFile(directory, "manager-2")))
	if _, err := pki.LoadCredentials(relay.CAFile, added.CertificateFile, added.KeyFile); err != nil || added.BootstrapFile != "" {
		t.Errorf("added manager has bootstrap_file %q and credential error %v, expected neither", added.BootstrapFile, err)
	}
	cluster := must.Get(config.LoadCluster(filepath.Join(directory, config.ClusterFileName)))
	if cluster.API["manager-2"] != "https://192.0.2.9:7400" || cluster.CAFile != filepath.Join(directory, config.CAFileName) {
		t.Errorf("cluster.json is %+v", cluster)
	}
}

func TestANodeWithACircuitAddressListensOnAllAddresses(t *testing.T) {
	network, directory := newTopology(), createCluster(t)
	network.Links = []api.TopologyLink{{A: "nyc", B: "bos-1", AAddress: "198.51.100.1:7402"}}
	for range 2 {
		must.Get(config.SyncBundles(directory, network, 7410))
		relay, gateway := must.Get(config.LoadNode(config.GetNodeFile(directory, "nyc"))), must.Get(config.LoadNode(config.GetNodeFile(directory, "bos-1")))
		if relay.ListenAddress != ":7402" || relay.MetricsAddress != "192.0.2.1:7410" || gateway.ListenAddress != network.Sites[0].Address {
			t.Errorf("the relay listens on %s with metrics on %s, and the gateway on %s", relay.ListenAddress, relay.MetricsAddress, gateway.ListenAddress)
		}
	}
}

func TestRenewCertificates(t *testing.T) {
	directory := createCluster(t)
	getRemainingHours := func(id string) int {
		expiry := must.Get(must.Get(config.LoadNode(config.GetNodeFile(directory, id))).LoadCredentials()).Expiry()
		return int(time.Until(expiry).Round(time.Hour).Hours())
	}
	must.Get(config.RenewCertificates(directory, nil, 10*time.Hour))
	must.Get(config.RenewCertificates(directory, []string{"nyc"}, 20*time.Hour))
	for id, expected := range map[string]int{"manager-1": 10, "bos-1": 10, "nyc": 20} {
		if actual := getRemainingHours(id); actual != expected {
			t.Errorf("certificate of %s expires in %d h, expected %d h", id, actual, expected)
		}
	}
	certificate := must.Get(pki.LoadCertificate(filepath.Join(directory, "nodes/manager-1/node.crt")))
	if err := certificate.VerifyHostname("manager.example"); err != nil {
		t.Error(err)
	}
	if _, err := config.RenewCertificates(directory, []string{"lax"}, time.Hour); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error for an unknown node is %v, expected fs.ErrNotExist", err)
	}
}

func TestLoadNodeNamesTheCause(t *testing.T) {
	path := config.GetNodeFile(createCluster(t), "nyc")
	valid := string(must.Get(os.ReadFile(path)))
	tests := []struct{ original, replacement, expectedError string }{
		{"{", "\uFEFF{\r", ""},
		{`"version": 1`, `"version": 2, "new_field": 0`, "version is 2"},
		{`"listen_address"`, `"listen"`, `unknown field "listen"`},
		{`"relay"`, `"router"`, `role is "router"`},
		{"192.0.2.1:7402", "192.0.2.1", `listen_address is "192.0.2.1"`},
		{`"node.key"`, `""`, "key_file is required"},
		{"\n}", "", "unexpected end"},
		{`"nyc"`, `"chi"`, "certificate of relay nyc, expected relay chi"},
	}
	for _, test := range tests {
		if err := os.WriteFile(path, []byte(strings.Replace(valid, test.original, test.replacement, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
		node, err := config.LoadNode(path)
		if err == nil {
			_, err = node.LoadCredentials()
		}
		if (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("%s: error is %v, expected %q", test.replacement, err, test.expectedError)
		}
	}
}

func FuzzLoadNode(f *testing.F) {
	path := config.GetNodeFile(createCluster(f), "manager-1")
	f.Add(must.Get(os.ReadFile(path)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		node, err := config.LoadNode(path)
		if err != nil && !strings.HasPrefix(err.Error(), path) {
			t.Errorf("error %q does not name the file", err)
		}
		if err == nil && (!filepath.IsAbs(node.KeyFile) || node.Managers[0].RaftAddress == "") {
			t.Errorf("accepted the incomplete configuration %+v", node)
		}
	})
}

func TestNodesOfOneHostGetDifferentMetricsPorts(t *testing.T) {
	network, directory := newTopology(), t.TempDir()
	network.Sites[0].Address = "192.0.2.1:7411"
	must.Get(config.SyncBundles(directory, network, 7410))
	for id, expected := range map[string]string{"nyc": "192.0.2.1:7410", "bos-1": "192.0.2.1:7412"} {
		if address := must.Get(config.LoadNode(config.GetNodeFile(directory, id))).MetricsAddress; address != expected {
			t.Errorf("metrics_address of %s is %s, expected %s", id, address, expected)
		}
	}
}
