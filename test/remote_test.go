package test

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/test/harness"
)

const remoteTopology = `
relays: [{id: r1}, {id: r2}, {id: r3}]
sites: [{id: studio}, {id: recovery}, {id: east}]
links:
  - &link {a: r1, b: r2, capacity_mbps: 100, delay_ms: 5}
  - {<<: *link, a: r1, b: r3}
  - {<<: *link, a: r2, b: r3}
  - {<<: *link, a: studio, b: r1}
  - {<<: *link, a: studio, b: r2}
  - {<<: *link, a: recovery, b: r2}
  - {<<: *link, a: recovery, b: r3}
  - {<<: *link, a: east, b: r1}
  - {<<: *link, a: east, b: r3}
`

func TestBackupSourceAtAnotherSiteTakesOverWithEveryManagerDead(t *testing.T) {
	stream := &mergedStream{t: t, cluster: harness.StartCluster(t, remoteTopology), decoders: map[string]*harness.RTPDecoder{"site": {}}}
	input, backupInput := harness.FindFreeUDPAddress(t), harness.FindFreeUDPAddress(t)
	stream.cluster.RunCommand("stream", "create", "final", "--source", "studio", "--input", "rtp://"+input, "--rate-mbps", "3", "--burst-ms", "500",
		"--receivers", "east", "--output", "east="+stream.decoders["site"].Listen(t), "--wait")
	stream.sender = harness.StartRTPSender(t, input, backupInput)
	stream.verify("start", observedDuration, 0)
	stream.cluster.RunCommand("stream", "update", "final", "--backup-source", "recovery", "--backup-input", "rtp://"+backupInput, "--source-mode", "merge", "--wait")
	stream.verify("update", 2*time.Second, 0)
	t.Log(stream.cluster.RunCommand("stream", "show", "final"))

	for id := range stream.cluster.Config.API {
		stream.cluster.ApplyFault("kill", id)
	}
	for _, target := range []string{"studio", "r3"} {
		stream.cluster.ApplyFault("kill", target)
		stream.verify("kill "+target, observedDuration, 0)
	}
}
