package udpbatch

import (
	"errors"
	"net/netip"
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// enterNetworkNamespace moves the test's thread to a new network namespace, which ends with the test, and runs script there.
func enterNetworkNamespace(t *testing.T, script string) {
	t.Helper()
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skipf("create a network namespace: %v", err)
	}
	if output, err := exec.CommandContext(t.Context(), "sh", "-ec", script).CombinedOutput(); err != nil {
		t.Skipf("configure the network namespace: %v: %s", err, output)
	}
}

func TestAStalledInterfaceBlocksNoOtherDestination(t *testing.T) {
	const script = `ip link set lo up
		ip link add stalled type veth peer name far
		ip address add 192.0.2.1/24 dev stalled
		ip link set far up
		ip link set stalled arp off up
		tc qdisc add dev stalled root tbf rate 80bit burst 2000 limit 500000`
	const roundCount, maxQueuedCount = 700, 500
	stalledAddress, datagrams := netip.MustParseAddrPort("192.0.2.2:7000"), generateDatagrams([]int{1000})
	for name, test := range map[string]struct {
		address     string
		isIsolating bool
	}{"IPv4": {"0.0.0.0:0", true}, "dual stack": {":0", true}, "one address": {"192.0.2.1:0", true}, "control": {":0", false}} {
		t.Run(name, func(t *testing.T) {
			enterNetworkNamespace(t, script)
			dropCapabilities(t)
			tested := openSocket(t, test.address, Options{SendBufferSize: 32 << 10, CountQueueDrops: true, IsolateDestinations: test.isIsolating})
			testedAddress := netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), tested.LocalAddress().Port())
			for range roundCount {
				sendDatagrams(tested, stalledAddress, datagrams)
				if !test.isIsolating {
					continue
				}
				// Each source port has another hash, by which the kernel would select among the sockets.
				peer := openSocket(t, "192.0.2.1:0", Options{})
				sendDatagrams(tested, peer.LocalAddress(), datagrams)
				expectDatagrams(t, peer, testedAddress, datagrams)
				sendDatagrams(peer, testedAddress, datagrams)
				expectDatagrams(t, tested, peer.LocalAddress(), datagrams)
				_ = peer.Close()
			}
			counters := tested.Counters()
			if (counters.SendDropCount == 0) != test.isIsolating || (test.isIsolating && counters.QueueDropCount < roundCount-maxQueuedCount) {
				t.Errorf("Counters = %+v, expected only the interface's queue to drop, unless the send buffer is shared", counters)
			}
			if _, err := Listen(tested.LocalAddress().String(), Options{IsolateDestinations: true}); !errors.Is(err, unix.EADDRINUSE) {
				t.Errorf("a second Listen returned %v, expected EADDRINUSE", err)
			}
		})
	}
}
