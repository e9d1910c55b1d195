package simulation

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
)

var (
	overloadScheduleCount = flag.Uint64("overload-schedules", 20, "number of schedules with a short loss of CPU time")
	priorityScheduleCount = flag.Uint64("priority-schedules", 2, "number of schedules with three priorities and a lasting overload")
)

const (
	// fullRatePacketRate is how many packets a second the mean node of Palomar's peak sends, without feeds.
	fullRatePacketRate = 115_000
	// These times count from the end of a shortage of CPU time (I14).
	gapRecoveryTime     = time.Second
	latencyRecoveryTime = 20 * time.Second
	// normalLatencyMargin covers the longer paths after a relay's death.
	normalLatencyMargin = 100 * time.Millisecond
	priorityCount       = 3
)

// overloadSchedule is a random network of 24 streams whose nodes share hosts.
type overloadSchedule struct {
	wideSchedule
	hosts []*Host
	// These describe a second without a fault. usedCores is indexed like hosts.
	usedCores     []float64
	normalTraffic Traffic
	normalLatency time.Duration
}

// runSeeds runs count schedules in parallel, from -first-seed on.
// runSeeds runs count schedules, and a quarter as many whose relays draw shard counts.
func runSeeds(t *testing.T, count uint64, run func(t *testing.T, seed uint64)) {
	runSeedRange(t, *firstSeed, count, run)
	runSeedRange(t, *firstSeed+firstShardedSeed, count/4, run)
}

func runSeedRange(t *testing.T, first, count uint64, run func(t *testing.T, seed uint64)) {
	for seed := first; seed < first+count; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed)
		})
	}
}

// startOverloadSchedule calls editSpec, if set, for each stream before its admission.
func startOverloadSchedule(t *testing.T, seed uint64, editSpec func(index int, spec *api.StreamSpec)) *overloadSchedule {
	const streamCount = 24
	s := &overloadSchedule{wideSchedule: wideSchedule{t: t, random: rand.New(rand.NewPCG(seed, 5)), lastPort: 10_000}}
	description := generateTopology(s.random)
	for index := range description.Links {
		description.Links[index].CapacityMbps *= 8
	}
	s.network = startNetworkWithOptions(t, description, Options{Seed: seed})
	s.network.lacksPrivileges = true
	for index := range streamCount {
		spec := s.generateStream()
		if editSpec != nil {
			editSpec(index, &spec)
		}
		// A random stream may be refused.
		_ = s.network.Submit(admission.CreateStream{ID: fmt.Sprint("s", index), Spec: spec})
	}
	waitUntilActive(t, s.network)
	return s
}

// addHosts deals the nodes to hostCount hosts, and loads them like Palomar's peak at rateScale.
func (s *overloadSchedule) addHosts(hostCount int, rateScale float64) {
	network := s.network
	network.TakeTraffic()
	network.Run(time.Second / 2)
	packetRate := 2 * float64(network.TakeTraffic().SentBytes) / messageSize / float64(len(network.nodes))
	network.SetPacketWeight(int(rateScale * fullRatePacketRate / packetRate))
	nodeIDs := make([][]string, hostCount)
	for position, index := range s.random.Perm(len(network.nodes)) {
		nodeIDs[position%hostCount] = append(nodeIDs[position%hostCount], network.nodes[index].id)
	}
	for _, ids := range nodeIDs {
		s.hosts = append(s.hosts, network.AddHost(ids...))
	}
	network.TakeExtremes()
	network.Run(time.Second)
	for _, host := range s.hosts {
		s.usedCores = append(s.usedCores, host.GetCPUTime().Seconds())
	}
	s.normalTraffic, s.normalLatency = network.TakeTraffic(), network.TakeExtremes().Latency
	s.logStep("hosts %v use %.2f cores at a packet weight of %d", nodeIDs, s.usedCores, network.packetWeight)
	s.logStep("normal: %v, latency %v", s.normalTraffic, s.normalLatency)
}

func TestOverloadSchedules(t *testing.T) { runSeeds(t, *overloadScheduleCount, checkOverloadSchedule) }

func TestOverloadSeedsThatFoundDefects(t *testing.T) {
	t.Parallel()
	checkOverloadSchedule(t, 34)  // a catch-up that becomes urgent loses its queued repairs
	checkOverloadSchedule(t, 44)  // a gateway marks its own repair as a shared catch-up, which a full link starves
	checkOverloadSchedule(t, 576) // repeated requests make a third of a long repair duplicates
	checkOverloadSchedule(t, 721) // deferred streams return too slowly after a stall
}

func TestCatchUpAdvancesOnALinkWhoseNewPacketsAreLate(t *testing.T) {
	t.Parallel()
	for _, violation := range runOverloadSchedule(t, 1175, true).Finish() {
		t.Error(violation)
	}
}

func TestFewDuplicatesFollowARelayDeathDuringAShortage(t *testing.T) {
	t.Parallel()
	var symptom error
	for _, violation := range runOverloadSchedule(t, 638, true).Finish() {
		if strings.Contains(violation, ": duplicate traffic: ") {
			symptom = errors.New(violation)
		} else {
			t.Error(violation)
		}
	}
	knownbug.ExpectFailure(t, "recovery-after-a-shortage", symptom)
}

func checkOverloadSchedule(t *testing.T, seed uint64) {
	for _, lacksPrivileges := range []bool{false, true} {
		t.Run(fmt.Sprint("lacksPrivileges=", lacksPrivileges), func(t *testing.T) {
			checkPromises(t, runOverloadSchedule(t, seed, lacksPrivileges))
		})
	}
}

// runOverloadSchedule checks I14: hosts that are 50 to 70% busy lose 30 to 100% of their CPU time for up to 1 s.
func runOverloadSchedule(t *testing.T, seed uint64, lacksPrivileges bool) *Network {
	s := startOverloadSchedule(t, seed, nil)
	s.network.lacksPrivileges = lacksPrivileges
	if s.random.IntN(2) == 0 {
		s.fillLinks()
	}
	s.addHosts(drawElement(s.random, 1, 1, 3, len(s.network.nodes)), 0.2+0.2*s.random.Float64())
	busyShare := 0.5 + 0.2*s.random.Float64()
	for index, host := range s.hosts {
		host.SetCoreCount(s.usedCores[index] / busyShare)
	}
	s.network.Run(s.drawMilliseconds(300, 600))
	s.logStep("hosts are %.0f%% busy", 100*busyShare)
	s.runShortage(busyShare, seed%2 == 0)
	s.checkRecovery()
	return s.network
}

func (s *overloadSchedule) runShortage(busyShare float64, killsRelay bool) {
	network := s.network
	hosts := s.hosts[:drawElement(s.random, len(s.hosts), 1+s.random.IntN(len(s.hosts)))]
	lostShare, duration := min(0.3+0.8*s.random.Float64(), 1), min(s.drawMilliseconds(100, 1400), time.Second)
	s.logStep("the first %d hosts lose %.0f%% of their CPU time for %v", len(hosts), 100*lostShare, duration)
	network.TakeTraffic()
	network.MarkSwitchover()
	network.DeferTimingChecks(duration+gapRecoveryTime, duration+latencyRecoveryTime)
	for index, host := range hosts {
		host.MarkFailed()
		host.SetCoreCount((1 - lostShare) * s.usedCores[index] / busyShare)
	}
	end := network.Elapsed() + duration
	if killsRelay {
		relayID, _ := s.drawPrimaryRelay()
		network.Run(drawElement(s.random, 0, duration, s.drawMilliseconds(0, int(duration.Milliseconds()))))
		s.logStep("relay %s dies", relayID)
		network.Kill(relayID)
	}
	network.Run(end - network.Elapsed())
	for index, host := range hosts {
		host.SetCoreCount(s.usedCores[index] / busyShare)
	}
	network.MarkSwitchover()
	s.logStep("shortage: %v, %+v", network.TakeTraffic(), network.TakeExtremes())
}

// checkRecovery runs from the end of a shortage until latency has been normal for two seconds.
// It returns the longest gap that ended after gapRecoveryTime.
func (s *overloadSchedule) checkRecovery() (longestGap time.Duration) {
	for elapsed, normalCount := time.Duration(0), 0; normalCount < 2; elapsed += time.Second {
		s.network.Run(time.Second)
		traffic, extremes := s.network.TakeTraffic(), s.network.TakeExtremes()
		s.logStep("from %v after: %v, %+v", elapsed, traffic, extremes)
		if elapsed >= gapRecoveryTime {
			longestGap = max(longestGap, extremes.Gap)
		}
		// The second copy of a hitless stream is planned, like a feed, so it counts on neither side.
		if planned := int64(s.normalTraffic.DuplicateBytes); elapsed >= gapRecoveryTime && 4*(int64(traffic.DuplicateBytes)-planned) > int64(traffic.SentBytes)-planned {
			s.network.recordViolation("duplicate traffic", "%d of %d bytes in the second from %v after the shortage", traffic.DuplicateBytes, traffic.SentBytes, elapsed)
		}
		if normalCount++; extremes.Latency > s.normalLatency+normalLatencyMargin {
			if normalCount = 0; elapsed >= latencyRecoveryTime {
				s.network.recordViolation("high latency", "%v at %v after the shortage, and normally %v", extremes.Latency, elapsed, s.normalLatency)
				return longestGap
			}
		}
	}
	// Outputs behind a playout buffer may need the rest of latencyRecoveryTime.
	s.network.RunUntil(s.network.latencyCheckStart.Sub(s.network.now)+time.Second, func() bool { return s.network.now.Sub(s.network.starvedAt) > time.Second })
	return longestGap
}

func TestPrioritiesUnderLastingOverload(t *testing.T) {
	runSeedRange(t, *firstSeed, *priorityScheduleCount, checkPrioritySchedule)
}

func TestPrioritySeedsThatFoundDefects(t *testing.T) {
	t.Parallel()
	checkPrioritySchedule(t, 7)  // a slow gateway paces its outputs below their rates
	checkPrioritySchedule(t, 16) // the backlog of detours overloads a neighbour of the overloaded relay
}

func TestPrioritiesUnderASevereOverloadOfOneNode(t *testing.T) {
	t.Parallel()
	const middlePriority = 1
	for seed, minKeptCount := range map[uint64]int{153: 3, 181: 1, 228: 6} {
		for _, lacksPrivileges := range []bool{false, true} {
			keptCounts, err := runPrioritySchedule(t, seed, lacksPrivileges)
			if err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
			if keptCounts[middlePriority] < minKeptCount {
				t.Errorf("seed %d: %d streams of priority %d kept every promise, expected at least %d",
					seed, keptCounts[middlePriority], middlePriority, minKeptCount)
			}
		}
	}
}

func TestPrioritiesAfterASuddenLossOfMostCPUTime(t *testing.T) {
	t.Parallel()
	checkPrioritySchedule(t, 45)
}

func checkPrioritySchedule(t *testing.T, seed uint64) {
	for _, lacksPrivileges := range []bool{false, true} {
		if _, err := runPrioritySchedule(t, seed, lacksPrivileges); err != nil {
			t.Errorf("lacksPrivileges=%v: %v", lacksPrivileges, err)
		}
	}
}

// runPrioritySchedule gives one host 1.25 times the load that it can carry. That limit is
// without standby feeds, and with a quarter of the wake-ups and hellos: one iteration in about 8 ms.
// keptCounts counts the streams that kept every promise, by priority. err describes those that broke one although they fit.
func runPrioritySchedule(t *testing.T, seed uint64, lacksPrivileges bool) (keptCounts [priorityCount]int, err error) {
	const overloadFactor = 1.25
	if *hasShards {
		t.Skip("the budget is less than one core for all nodes, on which a relay has one shard")
	}
	s := startOverloadSchedule(t, seed, func(index int, spec *api.StreamSpec) { spec.Priority = index % priorityCount })
	s.network.lacksPrivileges = lacksPrivileges
	s.addHosts(1, 0.5)
	computeCores := func(byteCount uint64) float64 {
		return 2 * float64(byteCount) / messageSize * s.network.ComputePacketCost(messageSize).Seconds()
	}
	packetCores := computeCores(s.normalTraffic.SentBytes)
	fixedCores := s.usedCores[0] - packetCores - computeCores(s.normalTraffic.FeedBytes)
	keptIDs := runLastingOverload(t, s.network, s.hosts[0], packetCores/overloadFactor+fixedCores/4)

	var streamCounts [priorityCount]int
	streams := s.network.State().ListStreams()
	for _, stream := range streams {
		if streamCounts[stream.Spec.Priority]++; slices.Contains(keptIDs, stream.ID) {
			keptCounts[stream.Spec.Priority]++
		}
	}
	t.Logf("%d of %d streams kept every promise; by ascending priority %v of %v", len(keptIDs), len(streams), keptCounts, streamCounts)
	if 2*len(keptIDs) < len(streams) {
		err = errors.New("fewer than half of the streams kept every promise")
	}
	for priority := 1; priority < priorityCount; priority++ {
		// A stream of a lower priority may avoid every node that lacks CPU time.
		if keptCounts[priority]*streamCounts[priority-1] < keptCounts[priority-1]*streamCounts[priority] {
			err = errors.Join(err, fmt.Errorf("priority %d kept a smaller share of its streams than priority %d", priority, priority-1))
		}
	}
	if top := priorityCount - 1; keptCounts[top] < streamCounts[top] {
		err = errors.Join(err, fmt.Errorf("%d streams of the highest priority broke a promise", streamCounts[top]-keptCounts[top]))
	}
	return keptCounts, err
}

// runLastingOverload limits host to coreCount for 10 s, and returns the streams that kept every promise.
func runLastingOverload(t *testing.T, network *Network, host *Host, coreCount float64) (keptIDs []string) {
	t.Helper()
	for _, stream := range network.State().ListStreams() {
		network.AllowBrokenPromises(stream.ID)
		keptIDs = append(keptIDs, stream.ID)
	}
	host.MarkFailed()
	host.SetCoreCount(coreCount)
	network.MarkSwitchover()
	for range 10 {
		network.Run(time.Second)
		t.Logf("%v: on %.2f cores: %v", network.Elapsed(), coreCount, network.TakeTraffic())
	}
	// A receiver notices a gap or a loss at its next message.
	host.SetCoreCount(float64(len(network.nodes)))
	network.Run(time.Second)
	checkPromises(t, network)
	return slices.DeleteFunc(keptIDs, network.HasBrokenPromise)
}

func TestAGatewayWithTwoThirdsOfItsCPUTime(t *testing.T) {
	t.Parallel()
	const streamCount, fittingCount = 20, 12
	for _, gatewayID := range []string{"in", "out"} {
		t.Run(gatewayID, func(t *testing.T) {
			description := buildTwoPaths(5)
			for index := range description.Links {
				description.Links[index].StandbyFeeds = new(false)
			}
			network := startNetworkWithOptions(t, description, Options{Seed: 1})
			for index := range streamCount {
				spec := api.StreamSpec{Source: "in", Receivers: []string{"out"}, RateMbps: 3, Input: fmt.Sprint("udp://127.0.0.1:", 10_000+index)}
				submitRequest(t, network, admission.CreateStream{ID: fmt.Sprint("s", index), Spec: spec})
			}
			waitUntilActive(t, network)
			network.Run(time.Second)
			network.SetPacketWeight(80) // 4.8 Gbit/s
			host := network.AddHost(gatewayID)
			network.Run(time.Second)
			keptIDs := runLastingOverload(t, network, host, host.GetCPUTime().Seconds()*2/3)
			t.Logf("%d of %d streams kept every promise: %v", len(keptIDs), streamCount, keptIDs)
			if len(keptIDs) < fittingCount {
				t.Errorf("expected at least %d", fittingCount)
			}
		})
	}
}
