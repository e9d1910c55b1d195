package deployment_test

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// circuitTopology gives the studio three circuits, each with its own addresses. The two shorter ones share a duct.
const circuitTopology = `
managers: [{id: manager-1, address: "192.0.2.11:7400"}]
relays: [{id: nyc, address: "192.0.2.21:7402"}, {id: chi, address: "192.0.2.22:7402"}, {id: dfw, address: "192.0.2.23:7402"}]
sites: [{id: studio, address: "192.0.2.31:7402"}, {id: affiliate, address: "192.0.2.32:7402"}]
links:
  - &circuit {a: studio, b: dfw, a_address: "198.51.100.1:7402", b_address: "198.51.100.2:7402", delay_ms: 4,
      capacity_mbps: 100, burst_bytes: 15000, overhead_bytes: 14, dscp: 46}
  - {<<: *circuit, b: nyc, a_address: "198.51.100.5:7402", b_address: "198.51.100.6:7402", delay_ms: 0.1, risk_groups: [duct]}
  - {<<: *circuit, b: chi, a_address: "198.51.100.9:7402", b_address: "198.51.100.10:7402", delay_ms: 0.1, risk_groups: [duct]}
  - {a: nyc, b: chi, capacity_mbps: 1000, delay_ms: 1}
  - {a: nyc, b: dfw, capacity_mbps: 1000, delay_ms: 1}
  - {a: chi, b: dfw, capacity_mbps: 1000, delay_ms: 1}
  - {a: affiliate, b: nyc, capacity_mbps: 1000, delay_ms: 1}
  - {a: affiliate, b: chi, capacity_mbps: 1000, delay_ms: 1}
`

func TestVideoCrossesPolicedCircuitsAndTheCutOfADuct(t *testing.T) {
	if os.Getenv(isolationVariable) == "" {
		runIsolated(t)
		return
	}
	n := newNetwork(t)
	n.runSection("Describe the network")
	n.runScript("cat > topology.yaml <<'END'" + circuitTopology + "END\nsed -i 's/ manager-2 manager-3//; s/ lax//' hosts.sh")
	deployment := must.Get(topology.Load(filepath.Join(n.directory, "topology.yaml")))
	for _, node := range slices.Concat(deployment.Relays, deployment.Sites) {
		n.startHost(node.ID, node.Address)
	}
	startManagerHosts(n, deployment.Managers)
	circuits := deployment.Links[:3]
	for _, circuit := range circuits {
		n.addCircuit(circuit)
	}
	n.runSection("Start the nodes")
	n.runScript(`ssh root@studio "cat > /etc/treecast/topology.yaml" < topology.yaml
		run_as_node studio gateway "doctor --topology /etc/treecast/topology.yaml" | grep 'sends and receives at 198.51.100.5'
		treecast stream create news --source studio --receivers affiliate --rate-mbps 40 \
			--input udp://192.0.2.31:5000 --output affiliate=udp://192.0.2.100:6000 --wait`)

	// The noise makes each key frame about ten times the size of the policer's bucket.
	video := startVideoFlow(t, "192.0.2.31:5000", "192.0.2.100:6000", "-vf noise=alls=30 -qp 24 -g 10")
	const keyFramesSize = 2 << 20
	waitForKeyFrames := func(relays ...string) {
		countBytes := func() (byteCount int) {
			for _, relay := range relays {
				byteCount += n.readPolicer(relay).Bytes
			}
			return byteCount
		}
		expected := countBytes() + keyFramesSize
		harness.WaitUntil(t, fmt.Sprint("video crosses a circuit to one of ", relays), func() bool {
			video.waitForDelivery()
			return countBytes() >= expected
		})
	}
	waitForKeyFrames("nyc", "chi")
	n.runScript("ip link set circuit-nyc down; ip link set circuit-chi down")
	waitForKeyFrames("dfw")
	checkPacketHeaders(t, circuits[0])
	if status := n.runScript("treecast status"); !strings.Contains(status, "6 up, 2 down") {
		t.Errorf("the status after the cut is\n%s", status)
	}
	n.runScript("ip link set circuit-nyc up; ip link set circuit-chi up; treecast status --wait")
	waitForKeyFrames("nyc", "chi")
	video.stopAndVerify()
	for _, circuit := range circuits {
		policer := n.readPolicer(circuit.B)
		if t.Logf("policer to %s: %+v", circuit.B, policer); policer.Drops+policer.Overlimits > 0 {
			t.Errorf("the studio has exceeded the policer to %s", circuit.B)
		}
	}
}

// addCircuit joins the ends of a link by a bridge of their own, which polices the direction from A. The policer
// is a token bucket filter that queues one frame. It gets single frames, as from a network card.
//
// Such a queue also overflows if two cores send at once, whatever the rate. The hosts' kernels therefore send nothing on a circuit: no IPv6, IGMP or ARP.
func (n *network) addCircuit(link api.TopologyLink) {
	n.t.Helper()
	const disableIPv6 = "echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6"
	n.runScript(fmt.Sprintf("%s; ip link add circuit-%s up type bridge mcast_snooping 0", disableIPv6, link.B))
	addresses := [2]netip.Addr{netip.MustParseAddrPort(link.AAddress).Addr(), netip.MustParseAddrPort(link.BAddress).Addr()}
	for index, host := range []string{link.A, link.B} {
		n.runScript(fmt.Sprintf(`ssh root@%[2]s "%[7]s"
			ip link add %[1]s-to-%[2]s up master circuit-%[1]s type veth peer name wan-%[1]s address 02:00:00:00:01:0%[5]d netns $(<%[2]s.pid)
			ssh root@%[2]s "ip address add %[3]s/30 dev wan-%[1]s && ip link set wan-%[1]s up gso_max_segs 1 &&
				ip neighbour add %[4]s lladdr 02:00:00:00:01:0%[6]d dev wan-%[1]s"`,
			link.B, host, addresses[index], addresses[1-index], index, 1-index, disableIPv6))
	}
	n.runScript(fmt.Sprintf("tc qdisc add dev %[1]s-to-%[1]s root tbf rate %[2]vmbit burst %[3]d limit 1514", link.B, link.CapacityMbps, link.BurstBytes))
}

// policerCounters are those of tc. Overlimits counts the frames that found too few tokens, and waited in the queue.
type policerCounters struct{ Bytes, Drops, Overlimits int }

func (n *network) readPolicer(relay string) policerCounters {
	n.t.Helper()
	var qdiscs []policerCounters
	if err := json.Unmarshal([]byte(n.runScript(fmt.Sprintf("tc -s -j qdisc show dev %[1]s-to-%[1]s", relay))), &qdiscs); err != nil {
		n.t.Fatal(err)
	}
	return qdiscs[0]
}

// checkPacketHeaders requires that the next UDP packets on a circuit have its addresses and its code point.
func checkPacketHeaders(t *testing.T, link api.TopologyLink) {
	const checkedCount, headerSize = 200, 20
	protocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
	descriptor := must.Get(unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM, 0))
	capture := os.NewFile(uintptr(descriptor), "capture")
	defer capture.Close()
	if err := unix.Bind(descriptor, &unix.SockaddrLinklayer{Protocol: protocol, Ifindex: must.Get(net.InterfaceByName(link.B + "-to-" + link.B)).Index}); err != nil {
		t.Fatal(err)
	}
	header := make([]byte, headerSize)
	for count := 0; count < checkedCount; {
		must.Get(capture.Read(header))
		if version, transport := header[0]>>4, header[9]; version != 4 || transport != unix.IPPROTO_UDP {
			continue
		}
		count++
		dscp, source := int(header[1]>>2), net.IP(header[12:16]).String()+":7402"
		if dscp != link.DSCP || (source != link.AAddress && source != link.BAddress) {
			t.Fatalf("a packet from %s has DSCP %d", source, dscp)
		}
	}
}
