package deployment_test

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/palomar-broadcast/treecast/test/harness"
)

// hideBehindNAT gives each of the host's links a random source port, and lets only answers in.
const hideBehindNAT = `nft -f - <<END
table ip translation {
	chain outgoing { type nat hook postrouting priority srcnat; udp sport 7402 masquerade to :20000-30000; }
	chain incoming { type filter hook input priority filter; udp dport 7402 ct state new drop; }
}
END`

// The relay nyc has four shards behind a NAT. Its links lead to two shards at chi, to a new gateway, and to the released build at dfw.
func TestShardedRelayBehindNATSharesLinksWithEachBuild(t *testing.T) {
	const releasedBinaryVariable, streamCount = releasedBinaryPrefix + "dbaeebd", 8
	if os.Getenv(isolationVariable) == "" {
		skipWithoutIsolation(t)
		if _, err := exec.LookPath("nft"); err != nil {
			t.Skip(err)
		}
		buildBinary(t, releasedBinaryVariable, "build-commit", "dbaeebd")
		runIsolated(t)
		return
	}
	newBinary := os.Getenv(harness.BinaryVariable)
	t.Setenv(harness.BinaryVariable, os.Getenv(releasedBinaryVariable))
	n := startPairNetwork(t, pairTopology, "")
	n.replaceBinary(newBinary, "managers= relays= paired_gateways=studio-a")
	var inputAddresses []string
	var decoders []*rtpRecorder
	for index := range streamCount {
		inputPort, outputAddress := 5000+2*index, fmt.Sprint("192.0.2.100:", 6000+2*index)
		n.runScript(fmt.Sprintf("treecast stream create s%d --source studio-a --input rtp://:%d --receivers east --rate-mbps 8 --output east=rtp://%s --wait",
			index, inputPort, outputAddress))
		inputAddresses = append(inputAddresses, fmt.Sprint("192.0.2.31:", inputPort))
		decoders = append(decoders, startRTPRecorder(t, outputAddress))
	}
	encoder := startRTPEncoder(t, inputAddresses...)
	decoders[0].waitForPacket(encoder.waitForNewPacket())

	for id, shardCount := range map[string]int{"nyc": 4, "chi": 2} {
		n.runScript(fmt.Sprintf(`ssh root@%s "sed -i '/^ExecStart=/s/$/ --shards %d/' /usr/lib/systemd/system/treecast@.service"`, id, shardCount))
	}
	n.runScript("ssh root@nyc '" + hideBehindNAT + "'")
	n.replaceBinary(newBinary, `managers= relays="nyc chi" paired_gateways=`)
	for _, id := range allRelays {
		n.killAndRestartRelay(id)
	}
	n.runScript(`metrics=$(curl -fsS --noproxy '*' http://192.0.2.21:7410/metrics)
		[ "$(grep -c '^treecast_node_shard_busy_seconds_total' <<<"$metrics")" = 4 ]
		[ "$(grep -c '^treecast_node_link_up.* 1$' <<<"$metrics")" = 3 ]
		grep -F 'dropped_datagrams_total{reason="malformed"} 0' <<<"$metrics"`)

	encoder.waitForNewPacket()
	sent := encoder.stop()
	for index, decoder := range decoders {
		decoder.verifyPackets(fmt.Sprint("stream s", index), sent, false)
	}
}
