package host

import (
	"crypto/tls"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

func leaseTestAddress(t *testing.T) netip.AddrPort {
	t.Helper()
	var leases portLeases
	t.Cleanup(func() { leases.releaseAddresses(func(netip.AddrPort) bool { return true }) })
	address, err := leases.leaseAnyPort(LoopbackIP)
	if err != nil {
		t.Fatal(err)
	}
	return address
}

func TestLeasedPortIsNotAvailableToAnotherCluster(t *testing.T) {
	if err := new(portLeases).leaseAddress(leaseTestAddress(t)); err == nil || !strings.Contains(err.Error(), "another cluster") {
		t.Errorf("error is %v, expected a conflict", err)
	}
}

func TestPrepareDiskKeepsEmptiesAndRollsBack(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, config.DataDirectoryName, "state")
	for _, step := range []struct {
		disk              workload.Disk
		expected, written string
	}{
		{workload.DiskKeep, "", "first"},
		{workload.DiskKeep, "first", "second"},
		{workload.DiskStale, "first", "third"},
		{workload.DiskEmpty, "", "fourth"},
		{workload.DiskStale, "first", "fifth"},
	} {
		err := prepareDisk(directory, step.disk)
		if data, _ := os.ReadFile(path); err != nil || string(data) != step.expected {
			t.Fatalf("%+v: the node finds %q, error %v", step, data, err)
		}
		if err := os.WriteFile(path, []byte(step.written), privateFileMode); err != nil {
			t.Fatal(err)
		}
	}
	if info, err := os.Stat(path); err != nil || info.Mode() != privateFileMode {
		t.Errorf("the restored file is not private: %v, error %v", info, err)
	}
}

func TestOnlyALauncherWithTheSameSecretIsAccepted(t *testing.T) {
	newConfig := func(character string) *tls.Config {
		created, err := NewTLSConfig([]byte(strings.Repeat(character, MinSecretLength)))
		if err != nil {
			t.Fatal(err)
		}
		return created
	}
	address, serverConfig, accepted := leaseTestAddress(t), newConfig("a"), make(chan error, 1)
	go func() {
		connection, err := AcceptLauncher(t.Context(), address, serverConfig, slog.New(slog.DiscardHandler))
		if err == nil {
			_, err = connection.Write([]byte{1})
			defer connection.Close()
		}
		accepted <- err
	}()
	trustsServer := newConfig("b")
	trustsServer.RootCAs = serverConfig.RootCAs
	for _, test := range []struct {
		name       string
		config     *tls.Config
		isAccepted bool
	}{{"other secret", newConfig("b"), false}, {"other client key", trustsServer, false}, {"same secret", newConfig("a"), true}} {
		connection, err := DialHost(t.Context(), address, test.config)
		if err == nil {
			_, err = connection.Read(make([]byte, 1))
			_ = connection.Close()
		}
		if (err == nil) != test.isAccepted {
			t.Fatalf("%s: error is %v", test.name, err)
		}
	}
	if err := <-accepted; err != nil {
		t.Error(err)
	}
}
