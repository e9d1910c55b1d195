package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/emulation/cluster"
	"github.com/palomar-broadcast/treecast/internal/emulation/host"
)

// hostConnectTimeout is how long a launcher waits for the user to start the others.
const hostConnectTimeout = 5 * time.Minute

// hostFlags spreads an emulation over several hosts.
type hostFlags struct {
	addresses  []string
	index      uint16
	secretFile string
}

func (f *hostFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&f.addresses, "hosts", nil, "`host:port` of each launcher, in the same order on every host")
	cmd.Flags().Uint16Var(&f.index, "host-index", 0, "`index` of this host in --hosts, from 0")
	cmd.Flags().StringVar(&f.secretFile, "secret-file", "", "`file` with the same random secret on every host, such as the output of 'openssl rand -hex 32'")
	cmd.MarkFlagsRequiredTogether("hosts", "host-index", "secret-file")
}

func (f *hostFlags) resolveHosts() ([]netip.AddrPort, *tls.Config, error) {
	if int(f.index) >= len(f.addresses) {
		return nil, nil, fmt.Errorf("--host-index is %d, must be below the %d entries of --hosts", f.index, len(f.addresses))
	}
	var addresses []netip.AddrPort
	for _, text := range f.addresses {
		resolved, err := net.ResolveTCPAddr("tcp", text)
		if err != nil {
			return nil, nil, fmt.Errorf("--hosts: %w", err)
		}
		address := udpbatch.Unmap(resolved.AddrPort())
		if !address.IsValid() || address.Addr().IsUnspecified() || address.Port() == 0 || slices.Contains(addresses, address) {
			return nil, nil, fmt.Errorf("--hosts contains %q, must name a distinct host and port that the other hosts can reach", text)
		}
		addresses = append(addresses, address)
	}
	secret, err := os.ReadFile(f.secretFile)
	if err != nil {
		return nil, nil, fmt.Errorf("--secret-file: %w", err)
	}
	config, err := host.NewTLSConfig(bytes.TrimSpace(secret))
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", f.secretFile, err)
	}
	return addresses, config, nil
}

// connectOtherHosts adds the other hosts to the options of host 0.
func (f *hostFlags) connectOtherHosts(ctx context.Context, options *cluster.Options) error {
	if len(f.addresses) == 0 {
		return nil
	}
	addresses, config, err := f.resolveHosts()
	if err != nil {
		return wrapUsageError(err)
	}
	ctx, cancel := context.WithTimeout(ctx, hostConnectTimeout)
	defer cancel()
	options.LocalIP = addresses[0].Addr()
	for _, address := range addresses[1:] {
		options.Logger.Info("waiting for a host", "address", address)
		connection, err := host.DialHost(ctx, address, config)
		if err != nil {
			return err
		}
		options.RemoteHosts = append(options.RemoteHosts, connection)
	}
	return nil
}

// serveFirstHost runs the nodes that host 0 assigns to this host, until host 0 disconnects.
func (f *hostFlags) serveFirstHost(ctx context.Context, options cluster.Options) error {
	addresses, config, err := f.resolveHosts()
	if err != nil {
		return wrapUsageError(err)
	}
	options.Logger.Info("waiting for host 0", "address", addresses[f.index])
	acceptContext, cancel := context.WithTimeout(ctx, hostConnectTimeout)
	defer cancel()
	connection, err := host.AcceptLauncher(acceptContext, addresses[f.index], config, options.Logger)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	options.Logger.Info("running this host's nodes; host 0 writes the report")
	err = host.Serve(connection, host.Options{Directory: options.Directory, IP: addresses[f.index].Addr(), Logger: options.Logger})
	return cmp.Or(err, context.Cause(ctx))
}
