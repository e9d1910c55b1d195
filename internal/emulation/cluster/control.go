package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/emulation/procedure"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

const (
	controlSocketName = "launcher.sock"

	applyFault procedure.Method[FaultRequest, FaultResponse] = "ApplyFault"
)

// FaultRequest asks the launcher of a cluster to apply a fault.
type FaultRequest struct {
	Op    workload.Op
	Fault workload.Fault
}

// FaultResponse is the result of a FaultRequest. Exactly one field is set.
type FaultResponse struct {
	// Target is the node, link or risk group that the fault was applied to. Commas separate several.
	Target string
	// Rejection tells why the request is invalid.
	Rejection string
}

// ServeClients makes the cluster available to other commands until ctx ends. It
// writes cluster.json, and applies the faults that arrive on a socket in the directory.
func (c *Cluster) ServeClients(ctx context.Context) error {
	path := formatSocketPath(c.lock)
	_ = os.Remove(path) // A launcher that was killed leaves its socket behind.
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	if err != nil {
		return fmt.Errorf("open %s in %s: %w", controlSocketName, c.Directory, err)
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	if err := errors.Join(os.Chmod(path, privateFileMode), config.WriteCluster(c.getConfigFile(), c.Config)); err != nil {
		return err
	}
	c.logger.Info("cluster is ready", "config", c.getConfigFile(), "dashboard", c.Config.API[c.Topology.Managers[0].ID])
	var following sync.WaitGroup
	defer following.Wait()
	followContext, cancel := context.WithCancel(ctx)
	defer cancel()
	following.Go(func() { c.followTopology(followContext) })
	err = c.acceptClients(ctx, listener)
	return errors.Join(err, os.RemoveAll(c.getConfigFile()))
}

func (c *Cluster) acceptClients(ctx context.Context, listener net.Listener) error {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	service := controlService(func(request FaultRequest) (FaultResponse, error) { return c.handleFaultRequest(ctx, request) })
	for {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		sessions.Go(func() {
			defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
			if err := procedure.Serve(connection, service); err != nil {
				c.logger.Error("cannot serve a fault request", "error", err)
			}
		})
	}
}

func (c *Cluster) handleFaultRequest(ctx context.Context, request FaultRequest) (FaultResponse, error) {
	applied, _, err := c.ApplyFault(ctx, request.Op, request.Fault, func() error { return nil })
	if errors.Is(err, ErrUnknownTarget) {
		return FaultResponse{Rejection: err.Error()}, nil
	}
	var targets []string
	for _, fault := range applied {
		c.logger.Info(fault.Describe(fault.Op))
		targets = append(targets, fault.Target)
	}
	slices.Sort(targets)
	return FaultResponse{Target: strings.Join(targets, ",")}, err
}

type controlService func(FaultRequest) (FaultResponse, error)

func (s controlService) ApplyFault(request FaultRequest, response *FaultResponse) (err error) {
	*response, err = s(request)
	return err
}

// RequestFault sends a valid fault to the launcher of the cluster in directory, and waits until it is applied.
func RequestFault(ctx context.Context, directory string, request FaultRequest) (FaultResponse, error) {
	opened, err := os.Open(directory)
	if err != nil {
		return FaultResponse{}, err
	}
	defer opened.Close()
	connection, err := new(net.Dialer).DialContext(ctx, "unix", formatSocketPath(opened))
	if err != nil {
		return FaultResponse{}, fmt.Errorf("'treecast up' does not run in %s (%s: %w)", directory, controlSocketName, errors.Unwrap(err))
	}
	launcher := rpc.NewClient(connection)
	defer launcher.Close()
	return applyFault.Call(ctx, launcher, request)
}

// formatSocketPath names the socket through an open directory, because a socket's path has at most 107 bytes.
func formatSocketPath(directory *os.File) string {
	return fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), controlSocketName)
}
