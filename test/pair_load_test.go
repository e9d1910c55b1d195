package test

import (
	"flag"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/test/harness"
)

var (
	pairStreamCount = flag.Int("pair-streams", 3, "number of streams that fill the links of the gateway pairs")
	otherBinary     = flag.String("other-binary", "", "another build of treecast, which must support the cluster version of the one under test")
	otherGateways   = flag.String("other-gateways", "studio-b east-b", "the gateways that run -other-binary")
)

// startFullLinks fills each link to a relay with merged streams, whose outputs use UDP, multicast and SRT in turn.
// It returns the addresses of their inputs.
func startFullLinks(t *testing.T) (s *mergedStream, inputs []string) {
	capacityMbps := 1.005 * float64(*pairStreamCount) * harness.RTPRateMbps * plan.OverheadFactor
	topology := strings.ReplaceAll(pairTopology, "capacity_mbps: 100,", fmt.Sprintf("capacity_mbps: %.2f,", capacityMbps))
	s = &mergedStream{t: t, cluster: harness.StartCluster(t, topology), decoders: map[string]*harness.RTPDecoder{}}
	for index := range *pairStreamCount {
		site, both := &harness.RTPDecoder{}, &harness.RTPDecoder{}
		protocol := []struct {
			name                  string
			addSiteURL, addOwnURL func(testing.TB) string
		}{{"udp", site.Listen, both.Listen}, {"multicast", site.JoinGroup, both.JoinGroup}, {"srt", site.ListenSRT, both.CallSRT}}[index%3]
		firstURL := protocol.addOwnURL(t)
		secondURL := firstURL // one socket has the exact order of both gateways' packets
		if protocol.name == "srt" {
			secondURL = protocol.addOwnURL(t)
			both.MaxSkew = 10 * time.Millisecond // the decoder's SRT library releases each connection's packets on its own timer of that period
		}
		id, input, backupInput := fmt.Sprint(protocol.name, index), harness.FindFreeUDPAddress(t), harness.FindFreeUDPAddress(t)
		s.cluster.CreateStream(id, api.StreamSpec{
			Source: "studio", Input: "rtp://" + input, BackupSource: "studio", BackupInput: "rtp://" + backupInput, SourceMode: api.SourceModeMerge,
			Receivers: []string{"east"}, RateMbps: harness.RTPRateMbps, BurstMs: new(500.0),
			Outputs: map[string]api.URLList{"east": {protocol.addSiteURL(t)}, "east-a": {firstURL}, "east-b": {secondURL}},
		})
		s.decoders["site/"+id], s.decoders["ST 2022-7/"+id], inputs = site, both, append(inputs, input, backupInput)
	}
	return s, inputs
}

// replaceGateways runs otherGateways from otherBinary. It returns a function that applies a fault to any target.
func replaceGateways(t *testing.T, cluster *harness.Cluster) (applyFault func(op, target string)) {
	commands := map[string]*exec.Cmd{}
	startGateway := func(id string) error {
		command := exec.CommandContext(t.Context(), *otherBinary, "gateway", "--config", config.GetNodeFile(cluster.Directory, id))
		commands[id] = command
		t.Cleanup(func() { _ = command.Wait() }) // it has been killed
		return command.Start()
	}
	if *otherBinary != "" {
		for id := range strings.FieldsSeq(*otherGateways) {
			cluster.ApplyFault("kill", id)
			if err := startGateway(id); err != nil {
				t.Fatal(err)
			}
		}
		cluster.RunCommand("status", "--wait")
	}
	return func(op, target string) {
		var err error
		switch {
		case commands[target] == nil:
			cluster.ApplyFault(op, target)
		case op == "restart":
			err = startGateway(target)
		default:
			err = commands[target].Process.Signal(map[string]syscall.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP, "resume": syscall.SIGCONT}[op])
		}
		if err != nil {
			t.Fatalf("%s %s: %v", op, target, err)
		}
	}
}

func TestEachOutputProtocolSurvivesPairFaultsOnFullLinks(t *testing.T) {
	streams, inputs := startFullLinks(t)
	applyFault := replaceGateways(t, streams.cluster)
	streams.sender = harness.StartRTPSender(t, inputs...)
	streams.verify("start", time.Second, 0)
	streams.verifyEachFault(applyFault)
}
