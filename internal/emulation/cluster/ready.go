package cluster

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/host"
	"github.com/palomar-broadcast/treecast/internal/emulation/procedure"
)

const (
	readyTimeout      = time.Minute
	readyPollInterval = 100 * time.Millisecond
	// resumeLinkTimeout is how long a resumed cluster waits for its links. Those of a revoked node stay down.
	resumeLinkTimeout = 10 * time.Second
)

var errDegraded = errors.New("the cluster is degraded")

// Measure reads the counters of every host, and takes their observations since the previous call.
func (c *Cluster) Measure(ctx context.Context) (history.Sample, history.Observations, error) {
	sample, observations := history.Sample{At: c.Clock.Now()}, history.Observations{}
	measurements, err := host.Measure.CallAll(ctx, c.hosts, procedure.None{})
	if err != nil {
		return sample, observations, err
	}
	for hostIndex, measurement := range measurements {
		for index := range measurement.Nodes {
			measurement.Nodes[index].HostIndex = hostIndex
		}
		sample.Hosts, sample.Nodes = append(sample.Hosts, measurement.Host), append(sample.Nodes, measurement.Nodes...)
		observations.Append(measurement.Observations)
	}
	return sample, observations, nil
}

func (c *Cluster) waitUntilReady(ctx context.Context, isNew bool) error {
	for startedAt := time.Now(); ; time.Sleep(readyPollInterval) {
		err := c.checkReadiness(ctx)
		if err == nil {
			return nil
		}
		if err := c.checkProcesses(ctx); err != nil {
			return err
		}
		switch elapsed := time.Since(startedAt); {
		case !isNew && errors.Is(err, errDegraded) && elapsed > resumeLinkTimeout:
			c.logger.Warn("resuming without waiting longer", "reason", err)
			return nil
		case elapsed > readyTimeout:
			return fmt.Errorf("the cluster in %s is not ready after %v: %w", c.Directory, readyTimeout, err)
		}
	}
}

func (c *Cluster) checkReadiness(ctx context.Context) error {
	status, err := c.Client.WithRetryTimeout(0).GetStatus(ctx)
	if err != nil {
		return err
	}
	for _, counts := range []api.HealthCounts{status.Relays, status.Gateways, status.Links} {
		if counts.Down+counts.Unknown > 0 {
			return fmt.Errorf("%w: %d links are down and %d unknown", errDegraded, status.Links.Down, status.Links.Unknown)
		}
	}
	if count := len(c.listReplicaStatuses(ctx)); count < len(c.managers) {
		return fmt.Errorf("%w: %d of %d managers answer", errDegraded, count, len(c.managers))
	}
	return nil
}

func (c *Cluster) checkProcesses(ctx context.Context) error {
	_, observations, err := c.Measure(ctx)
	if err != nil || len(observations.Exits) == 0 {
		return err
	}
	exit := observations.Exits[0]
	return fmt.Errorf("%s ended during startup (%s); see %s on its host",
		exit.Node, exit.Status, filepath.Join(config.GetBundleDirectory(c.Directory, exit.Node), host.LogFileName))
}
