package test

import (
	"flag"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

var hasAllPairFaults = flag.Bool("all-pair-faults", false, "apply each fault to each gateway of both pairs, instead of a sample")

const pairTopology = `
relays: [{id: r1}, {id: r2}, {id: r3}, {id: r4}]
sites:
  - {id: studio, gateways: [{id: studio-a}, {id: studio-b}]}
  - {id: east, gateways: [{id: east-a}, {id: east-b}]}
links:
  - {a: r1, b: r2, capacity_mbps: 100, delay_ms: 3}
  - {a: r1, b: r3, capacity_mbps: 100, delay_ms: 4}
  - {a: r2, b: r4, capacity_mbps: 100, delay_ms: 5}
  - {a: r3, b: r4, capacity_mbps: 100, delay_ms: 3}
  - {a: studio-a, b: r1, capacity_mbps: 100, delay_ms: 1}
  - {a: studio-b, b: r2, capacity_mbps: 100, delay_ms: 2}
  - {a: studio-a, b: studio-b, capacity_mbps: 1000, delay_ms: 0.1}
  - {a: east-a, b: r3, capacity_mbps: 100, delay_ms: 1}
  - {a: east-b, b: r4, capacity_mbps: 100, delay_ms: 2}
  - {a: east-a, b: east-b, capacity_mbps: 1000, delay_ms: 0.1}
`

var pairHomes = map[string]string{"studio-a": "r1", "studio-b": "r2", "east-a": "r3", "east-b": "r4"}

// mergedStream is a stream from two inputs at studio to each kind of decoder at east.
type mergedStream struct {
	t       *testing.T
	cluster *harness.Cluster
	sender  *harness.RTPSender
	// decoders has keys of the form KIND or KIND/DETAIL.
	decoders map[string]*harness.RTPDecoder
}

func startMergedStream(t *testing.T) *mergedStream {
	s := &mergedStream{t: t, cluster: harness.StartCluster(t, pairTopology), decoders: map[string]*harness.RTPDecoder{"site": {}, "ST 2022-7": {}, "native": {}}}
	input, backupInput, bothURL := harness.FindFreeUDPAddress(t), harness.FindFreeUDPAddress(t), s.decoders["ST 2022-7"].Listen(t)
	s.cluster.CreateStream("final", api.StreamSpec{
		Source: "studio", Input: "rtp://" + input, BackupSource: "studio", BackupInput: "rtp://" + backupInput, SourceMode: api.SourceModeMerge,
		Receivers: []string{"east"}, RateMbps: harness.RTPRateMbps, BurstMs: new(500.0),
		Outputs: map[string]api.URLList{"east": {s.decoders["site"].Listen(t)}, "east-a": {bothURL}, "east-b": {bothURL}},
	})
	s.decoders["native"].Receive(t, must.Get(s.cluster.Client.OpenReceiver(t.Context(), "final", "east")))
	s.sender = harness.StartRTPSender(t, input, backupInput)
	s.verify("start", time.Second, 0)
	return s
}

// verify waits until each decoder has duration more of the stream, and checks all that it got since the previous call.
func (s *mergedStream) verify(step string, duration, maxSiteRepeat time.Duration) {
	s.t.Helper()
	index := s.sender.SentCount.Load() + int64(duration/harness.RTPInterval)
	for name, decoder := range s.decoders {
		kind, _, _ := strings.Cut(name, "/")
		maxRepeatCount := map[string]int64{"site": int64(maxSiteRepeat / harness.RTPInterval), "ST 2022-7": math.MaxInt64, "native": 0}[kind]
		harness.WaitUntil(s.t, "the "+name+" decoder has the stream after "+step, func() bool { return decoder.HasReached(index) })
		got := decoder.TakeReception()
		if s.t.Logf("%s: %s: %+v", step, name, got); got.LostCount > 0 || got.RepeatCount > maxRepeatCount || got.MaxGap > history.MaxGap {
			s.t.Errorf("%s: the %s decoder must have no lost packet, at most %d repeated ones and a gap of at most %v", step, name, maxRepeatCount, history.MaxGap)
		}
	}
}

func TestPairsSurviveEachFaultWithEveryManagerDead(t *testing.T) {
	stream := startMergedStream(t)
	stream.verifyEachFault(replaceGateways(t, stream.cluster))
}

// verifyEachFault kills every manager first.
func (s *mergedStream) verifyEachFault(applyFault func(op, target string)) {
	faults := []string{"kill studio-a", "pause east-a", "isolate east-b"}
	if *hasAllPairFaults {
		faults = []string{"separate studio-a", "separate east-a"}
		for _, kind := range []string{"kill", "pause", "isolate"} {
			faults = append(faults, kind+" studio-a", kind+" studio-b", kind+" east-a", kind+" east-b")
		}
	}
	for id := range s.cluster.Config.API {
		applyFault("kill", id)
	}
	for _, fault := range faults {
		kind, gateway, _ := strings.Cut(fault, " ")
		site, _, _ := strings.Cut(gateway, "-")
		pairLink := site + "-a:" + site + "-b"
		steps := map[string]struct{ ops, targets []string }{
			"kill":     {[]string{"kill", "restart"}, []string{gateway}},
			"pause":    {[]string{"pause", "resume"}, []string{gateway}},
			"isolate":  {[]string{"cut", "heal"}, []string{gateway + ":" + pairHomes[gateway], pairLink}},
			"separate": {[]string{"cut", "heal"}, []string{pairLink}},
		}[kind]
		for index, duration := range []time.Duration{observedDuration, 2 * time.Second} {
			for _, target := range steps.targets {
				applyFault(steps.ops[index], target)
			}
			s.verify(fault+", "+steps.ops[index], duration, 20*time.Millisecond)
		}
	}
}

func TestDrainedGatewaysRestartWithoutLossOrRepetition(t *testing.T) {
	stream := startMergedStream(t)
	for _, gateway := range []string{"east-a", "east-b", "studio-a"} {
		stream.cluster.RunCommand("node", "drain", gateway, "--wait")
		stream.cluster.ApplyFault("restart", gateway)
		stream.cluster.RunCommand("node", "undrain", gateway)
		stream.cluster.WaitUntilHealthy()
		stream.verify("restart of "+gateway, observedDuration, 0)
	}
}

func TestOutputMovesBetweenKeysWithoutLossOrRepetition(t *testing.T) {
	stream := startMergedStream(t)
	spec := must.Get(stream.cluster.Client.GetStream(t.Context(), "final")).StreamSpec
	url, from := spec.Outputs["east"][0], "east"
	for _, to := range []string{"east-b", "east-a", "east"} {
		outputs := map[string]api.URLList{"east": {}, "east-a": spec.Outputs["east-a"], "east-b": spec.Outputs["east-b"]}
		outputs[to] = append(slices.Clone(outputs[to]), url)
		must.Get(stream.cluster.Client.UpdateStream(t.Context(), "final", api.StreamPatch{Outputs: outputs}))
		if from != "east" { // The drain must wait for the handover.
			stream.cluster.RunCommand("node", "drain", from, "--wait")
			stream.cluster.ApplyFault("restart", from)
			stream.cluster.RunCommand("node", "undrain", from)
			stream.cluster.WaitUntilHealthy()
		}
		stream.verify("move to "+to, observedDuration, 0)
		from = to
	}
}

func TestOperatorSeesADeadStandbyAndSwitchesByHand(t *testing.T) {
	cluster := harness.StartCluster(t, pairTopology)
	input, backupInput := harness.FindFreeUDPAddress(t), harness.FindFreeUDPAddress(t)
	cluster.RunCommand("stream", "create", "final", "--source", "studio-b", "--input", "udp://"+input, "--backup-source", "studio", "--backup-input", "udp://"+backupInput,
		"--receivers", "east", "--rate-mbps", "3", "--wait")
	sender := harness.StartRTPSender(t, input)
	harness.WaitUntil(t, "stream show warns of the standby", func() bool { return strings.Contains(cluster.RunCommand("stream", "show", "final"), "has no standby") })
	waitForAlarm(t, cluster, api.AlarmStandbyLost, "final")

	backupSender := harness.StartRTPSender(t, backupInput)
	cluster.RunCommand("stream", "switch", "final", "backup")
	// A stall of the host also pauses the test's encoders. From 80 ms on it can cause a switch, and from 300 ms on it is an incident.
	getLongestPause := func() time.Duration { return max(sender.GetLongestPause(), backupSender.GetLongestPause()) }
	returnAfterPause := regexp.MustCompile(`from the backup to the primary input: (the backup input had no programme|gateway \S+ was down, cut off or overloaded)`)
	harness.WaitUntil(t, "the backup input is on air, after one discontinuity", func() bool {
		stream := must.Get(cluster.Client.GetStream(t.Context(), "final"))
		if len(stream.Warnings) == 0 && stream.InputStatus.IsStandby && !stream.BackupInputStatus.IsStandby && stream.ReceiverStatus["east"].DiscontinuityCount == 1 {
			return true
		}
		return backupSender.GetLongestPause() >= 80*time.Millisecond && returnAfterPause.MatchString(cluster.RunCommand("stream", "report", "final"))
	})
	// The source and the receiver each record the switch, and their records reach the managers in either order.
	var incidents []api.Incident
	harness.WaitUntil(t, "the switch is an incident of the site east", func() bool {
		incidents = waitForIncident(t, cluster, "final", api.CauseSourceSwitch).Incidents
		return slices.ContainsFunc(incidents, func(incident api.Incident) bool {
			return incident.Site == "east" && incident.Cause == api.CauseSourceSwitch
		})
	})
	if slices.ContainsFunc(incidents, func(incident api.Incident) bool {
		isExpectedAtSource := incident.Cause == api.CauseSourceSwitch || (incident.Cause == api.CauseInputLost && getLongestPause() >= 300*time.Millisecond)
		return incident.Site != "east" && (incident.Site != "studio" || !isExpectedAtSource)
	}) {
		t.Errorf("the incidents are %+v, expected them under the pairs' sites, and only the switch at the source", incidents)
	}
	t.Log(cluster.RunCommand("stream", "show", "final"))
}
