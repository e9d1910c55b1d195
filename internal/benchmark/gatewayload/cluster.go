package gatewayload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/benchmark/emulate"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	receiverID   = "receiver"
	startTimeout = time.Minute
	pollInterval = 100 * time.Millisecond
	// Each link has capacityFactor times the rate of all streams, so that it is never the bottleneck.
	capacityFactor = 3
)

func formatSourceID(index int) string { return fmt.Sprint("source-", index) }

// buildTopology returns sourceCount sites, each with a relay of its own that leads to the receiving site.
func buildTopology(sourceCount int, inputMbps float64) api.Topology {
	network := api.Topology{Sites: []api.TopologyNode{{ID: receiverID}}}
	for index := range sourceCount {
		relayID := fmt.Sprint("relay-", index)
		network.Relays = append(network.Relays, api.TopologyNode{ID: relayID})
		network.Sites = append(network.Sites, api.TopologyNode{ID: formatSourceID(index)})
		for _, siteID := range []string{formatSourceID(index), receiverID} {
			link := api.TopologyLink{A: siteID, B: relayID, CapacityMbps: capacityFactor * inputMbps, DelayMs: 1}
			network.Links = append(network.Links, link)
		}
	}
	return network
}

// cluster is a running "treecast up".
type cluster struct {
	client   *client.Client
	launcher *exec.Cmd
}

// startCluster returns when the cluster in directory accepts streams. The caller must call stop, also after an error.
func startCluster(ctx context.Context, binary, directory string, network api.Topology) (*cluster, error) {
	topologyPath := filepath.Join(directory, "topology.json")
	clusterDirectory := filepath.Join(directory, "cluster")
	started := &cluster{launcher: exec.Command(binary, "up", "--dir", clusterDirectory, "--topology", topologyPath)}
	started.launcher.Stderr = os.Stderr
	encoded, err := json.Marshal(network)
	if err := errors.Join(err, os.WriteFile(topologyPath, encoded, 0o600)); err != nil {
		return started, err
	}
	if err := started.launcher.Start(); err != nil {
		return started, err
	}
	var settings api.ClusterConfig
	err = retryUntilSuccess(ctx, func() (err error) {
		settings, err = config.LoadCluster(filepath.Join(clusterDirectory, config.ClusterFileName))
		return err
	})
	if err != nil {
		return started, fmt.Errorf("start the cluster: %w", err)
	}
	started.client, err = client.New(settings)
	return started, err
}

// retryUntilSuccess returns the latest error of attempt after startTimeout.
func retryUntilSuccess(ctx context.Context, attempt func() error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		if err := attempt(); err == nil || ctxtime.Sleep(ctx, pollInterval) != nil {
			return err
		}
	}
}

func (c *cluster) stop() {
	if c.client != nil {
		c.client.Close()
	}
	if c.launcher.Process != nil {
		_ = c.launcher.Process.Signal(os.Interrupt) // It fails only if the launcher has ended.
		_ = c.launcher.Wait()
	}
}

func (c *cluster) waitUntilActive(ctx context.Context, streamID string) error {
	return retryUntilSuccess(ctx, func() error {
		stream, err := c.client.GetStream(ctx, streamID)
		if err == nil && stream.State != api.StreamActive {
			return fmt.Errorf("stream %s is %s, expected %s", streamID, stream.State, api.StreamActive)
		}
		return err
	})
}

// readGatewayCPUSeconds returns the CPU time of the receiving gateway's process.
func (c *cluster) readGatewayCPUSeconds() (float64, error) {
	processes := emulate.FindNodeProcesses(c.launcher.Process.Pid, "/"+receiverID+"/")
	if len(processes) == 0 {
		return 0, errors.New("the receiving gateway is not running")
	}
	return processes[0].CPUTime(), nil
}
