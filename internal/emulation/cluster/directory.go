package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/emulation/host"
	"github.com/palomar-broadcast/treecast/internal/emulation/procedure"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	// stateFileName is written last, so its presence means that the directory holds a complete cluster.
	stateFileName        = "launcher.json"
	stateVersion         = 1
	privateFileMode      = 0o600
	privateDirectoryMode = 0o700
)

// savedState is the content of the state file.
type savedState struct {
	Version int `json:"version"`
	// Initial is the topology that the cluster was created with.
	Initial api.Topology `json:"initial"`
	// Launched has no links. It lists every node with a bundle, also those that were added later.
	Launched api.Topology `json:"launched"`
	// NeedsBootstrap is true until every node has been started once.
	NeedsBootstrap bool `json:"needs_bootstrap,omitempty"`
}

func readSavedState(directory string) (savedState, error) {
	var saved savedState
	path := filepath.Join(directory, stateFileName)
	err := config.ReadStrictJSON(path, &saved)
	if saved.Version != stateVersion && (err == nil || saved.Version != 0) {
		err = fmt.Errorf("%s: version is %d, this binary supports version %d", path, saved.Version, stateVersion)
	}
	return saved, err
}

func (c *Cluster) writeSavedState() error {
	data, err := json.MarshalIndent(c.saved, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(c.Directory, stateFileName), data, privateFileMode)
}

// HasCluster reports whether directory holds a cluster that Start would resume.
func HasCluster(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, stateFileName))
	return err == nil
}

// CheckSavedTopology returns an error if directory holds a cluster that was created from another topology.
func CheckSavedTopology(directory string, network api.Topology) error {
	if !HasCluster(directory) {
		return nil
	}
	saved, err := readSavedState(directory)
	if err == nil && !reflect.DeepEqual(normalizeTopology(saved.Initial), normalizeTopology(network)) {
		return fmt.Errorf("%s holds a cluster that was created from another topology: leave out --topology to resume it, or choose another directory", directory)
	}
	return err
}

// normalizeTopology returns a copy of network that lists its managers and has no address.
func normalizeTopology(network api.Topology) api.Topology {
	normalized := api.Topology{Relays: slices.Clone(network.Relays), Sites: topology.CloneNodes(network.Sites), Links: slices.Clone(network.Links)}
	for index := range normalized.Links {
		normalized.Links[index].AAddress, normalized.Links[index].BAddress = "", ""
	}
	for _, id := range workload.ListManagerIDs(network) {
		normalized.Managers = append(normalized.Managers, api.TopologyManager{ID: id})
	}
	for _, address := range listAddresses(normalized) {
		*address.value = ""
	}
	return normalized
}

type addressField struct {
	nodeID string
	value  *string
}

func listAddresses(network api.Topology) []addressField {
	var fields []addressField
	for index := range network.Managers {
		manager := &network.Managers[index]
		fields = append(fields, addressField{manager.ID, &manager.Address}, addressField{manager.ID, &manager.RaftAddress})
	}
	for _, node := range topology.ListProcesses(network.Relays, network.Sites) {
		fields = append(fields, addressField{node.ID, &node.Address})
	}
	return fields
}

// openDirectory locks the cluster's directory, sets Topology, and reports whether the cluster is new.
func (c *Cluster) openDirectory(options Options) (isNew bool, err error) {
	if c.Directory, err = filepath.Abs(options.Directory); err != nil {
		return false, err
	}
	if err := c.lockDirectory(); err != nil {
		return false, err
	}
	if !HasCluster(c.Directory) {
		c.Topology = normalizeTopology(options.Topology)
		return true, nil
	}
	// A launcher that was killed leaves its cluster.json behind.
	if err := os.Remove(c.getConfigFile()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	c.saved, err = readSavedState(c.Directory)
	c.Topology = c.saved.Initial
	return false, err
}

func (c *Cluster) getConfigFile() string { return filepath.Join(c.Directory, config.ClusterFileName) }

func (c *Cluster) lockDirectory() error {
	err := os.MkdirAll(c.Directory, privateDirectoryMode)
	if err != nil {
		return err
	}
	if c.lock, err = os.Open(c.Directory); err != nil {
		return err
	}
	err = syscall.Flock(int(c.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("a cluster already runs in %s", c.Directory)
	}
	return os.NewSyscallError("flock", err)
}

// createFiles gives each node an address on its host, and writes the bundles.
func (c *Cluster) createFiles(ctx context.Context) error {
	for _, address := range listAddresses(c.Topology) {
		var err error
		if *address.value, err = host.ReserveAddress.Call(ctx, c.FindHost(address.nodeID), procedure.None{}); err != nil {
			return err
		}
	}
	if _, err := config.WriteBundles(c.Directory, c.Topology); err != nil {
		return err
	}
	c.saved = savedState{Version: stateVersion, Initial: c.Topology, Launched: c.Topology, NeedsBootstrap: true}
	c.saved.Launched.Links = nil
	return c.writeSavedState()
}
