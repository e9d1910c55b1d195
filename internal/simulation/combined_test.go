package simulation

import (
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/simulation/oracle"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var combinedScheduleCount = flag.Uint64("combined-schedules", 12, "number of schedules that combine all features and faults")

const (
	// An access link holds many streams of encoderRateMbps, but only one of largeRateMbps.
	accessCapacityMbps = 100
	encoderRateMbps    = 1.1
	largeRateMbps      = 50
)

// combinedSchedule is a random schedule in which operators and faults act at the same few instants.
// Each is a process: a coroutine that runs between two steps of the network.
type combinedSchedule struct {
	wideSchedule
	equipment Equipment
	record    oracle.Record
	// instants are the times at which processes aim their actions.
	instants  [2]time.Duration
	processes []func() (struct{}, bool)
	// observedUntil is when the last action's effect has been on air for long enough to be checked.
	observedUntil time.Duration
	// admitted holds each stream as the answer to its create shows it.
	admitted map[string]*state.Stream
	// retiredLinks are cut for the rest of the run. isDraining is set until the drain before such a cut is complete.
	retiredLinks              []topology.LinkIndex
	isDraining, hasPreemption bool
	// highLatency is the highest latency that a create draws.
	highLatency     time.Duration
	managerFaultEnd time.Duration
	// markKnownBug, if set, returns the violations that an open bug does not explain.
	markKnownBug func([]oracle.Violation) []oracle.Violation
}

// process is one sequence of actions in a combinedSchedule.
type process struct {
	*combinedSchedule
	yield func(struct{}) bool
	// token limits the process's requests. It is zero for an operator without a scope.
	token api.Token
}

func TestCombinedSchedules(t *testing.T) { runSeeds(t, *combinedScheduleCount, runCombinedSchedule) }

func TestCombinedSeedsThatFoundDefects(t *testing.T) {
	for defect, seed := range map[string]uint64{
		"a removed receiver of an ended booking plays on":         14,
		"a handover loses a message of the backup input":          28,
		"an ended booking's new output blocks its successor":      46,
		"a taker waits for a booking that cannot drain":           77,
		"a deleted taker keeps the output without a manager":      253,
		"a backup gateway's backlog passes a blackout":            655,
		"a taker waits behind the booking before a handover":      865,
		"a victim plays on after the answer":                      514,
		"a deferred source starts a booking with its backlog":     783,
		"a new merge repeats the end of a deleted one":            2624,
		"a displaced stream returns after the loss of a disk":     1128,
		"a stream that starts with a backlog stays late":          3334,
		"a stalled source reads past the end of a booking":        5505,
		"a restarted gateway sends a taker beside its partner":    8176,
		"a paused receiver misses a whole pre-emption":            8448,
		"an ended booking follows its successor from the partner": 5396,
		"a holder that reads slowly keeps its lease":              172,
		"a failover waits for a relay's table":                    208,
		"a merge's replay repeats across a handover":              941,
		"a backup gateway's backlog arrives with a new start":     4057,
		"a stream that starts during an outage has no detour":     9650,
		"a merge's source counts what it sends without contact":   31675,
		"a victim returns when it loses the contested receiver":   31751,
		"a booking's victim returns without that receiver":        3352,
		"a pair with a backlog starts its outputs late":           41881,
		"a take cuts at a message that the holder discards":       976,
	} {
		t.Run(defect, func(t *testing.T) {
			t.Parallel()
			runCombinedSchedule(t, seed)
		})
	}
}

func TestATakerThatIsDeletedAsItsGatewayRestartsStaysOffAir(t *testing.T) {
	t.Parallel()
	runCombinedSchedule(t, 9410)
}

func runCombinedSchedule(t *testing.T, seed uint64) {
	runCombinedChannels(t, seed, (*process).runChannel)
}

// runCombinedChannels runs three channels beside the faults.
func runCombinedChannels(t *testing.T, seed uint64, runChannel func(*process)) {
	defer func() {
		if cause := recover(); cause != nil {
			t.Fatalf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	s := &combinedSchedule{wideSchedule: wideSchedule{t: t, random: rand.New(rand.NewPCG(seed, 6)), lastPort: 10_000}}
	s.equipment.Decoders, s.admitted = map[uint16]*oracle.Output{}, map[string]*state.Stream{}
	s.network = startNetworkWithOptions(t, s.generateWheel(), Options{Seed: seed, Equipment: &s.equipment})
	s.highLatency = time.Duration([]int{4000, 1500, 1500}[seed%3]) * time.Millisecond
	leadTime := s.startMaintenance()
	s.instants[0] = s.network.Elapsed() + leadTime + s.drawMilliseconds(4000, 4500)
	s.instants[1] = s.instants[0] + drawElement(s.random, s.drawMilliseconds(50, 500), s.drawMilliseconds(500, 3000), s.drawMilliseconds(2000, 3000))
	for range 3 {
		s.startProcess(runChannel)
	}
	s.startProcess((*process).injectDataFault)
	s.startProcess((*process).injectManagerFault)
	s.runProcesses()
	s.checkRecord()
}

// generateWheel returns relays that stay biconnected without any one link, and five sites.
// Its last link is a third access link of the pair g0.
func (s *combinedSchedule) generateWheel() (description api.Topology) {
	addLink := func(a, b string, capacityMbps, maxDelayMs float64) {
		description.Links = append(description.Links, api.TopologyLink{A: a, B: b, CapacityMbps: capacityMbps, DelayMs: s.random.Float64() * maxDelayMs})
	}
	relayCount := 4 + s.random.IntN(2)
	for index := range relayCount {
		id := fmt.Sprint("r", index)
		if description.Relays = append(description.Relays, api.TopologyNode{ID: id}); index > 0 {
			addLink("r0", id, 10*accessCapacityMbps, 12)
			addLink(id, fmt.Sprint("r", 1+index%(relayCount-1)), 10*accessCapacityMbps, 12)
		}
	}
	var pairIDs, spareHomeIDs []string
	for index := range 5 {
		id, homes := fmt.Sprint("g", index), s.random.Perm(relayCount)
		description.Sites, spareHomeIDs = append(description.Sites, api.TopologyNode{ID: id}), append(spareHomeIDs, fmt.Sprint("r", homes[2]))
		addLink(id, fmt.Sprint("r", homes[0]), accessCapacityMbps, 4)
		addLink(id, fmt.Sprint("r", homes[1]), accessCapacityMbps, 4)
		if index == 0 || s.random.IntN(3) == 0 {
			pairIDs = append(pairIDs, id)
		}
	}
	description = topology.ConvertToPairs(description, pairIDs...)
	addLink(drawElement(s.random, "g0-a", "g0-b"), spareHomeIDs[0], accessCapacityMbps, 1)
	return description
}

func (s *combinedSchedule) startProcess(run func(*process)) {
	next, _ := iter.Pull(func(yield func(struct{}) bool) { run(&process{combinedSchedule: s, yield: yield}) })
	s.processes = append(s.processes, next)
}

// runProcesses returns when every process has ended, and the outputs have got the encoders' last messages.
func (s *combinedSchedule) runProcesses() {
	if !s.network.RunUntil(time.Minute, func() bool {
		isRunning := false
		for index := 0; index < len(s.processes); index++ { // A process may start others.
			_, ok := s.processes[index]()
			isRunning = isRunning || ok
		}
		return !isRunning && s.network.Elapsed() >= s.observedUntil
	}) {
		s.t.Fatal("stuck: a request has no answer, or a link has stayed down")
	}
	for _, encoder := range s.equipment.Encoders {
		encoder.HasEnded = true
	}
	s.network.Run(s.highLatency + time.Second)
	for _, fault := range s.record.Faults {
		if fault.Gateway != "" {
			s.network.Run(fault.EndAt - fault.StartAt) // An output may still have the outage's backlog.
		}
	}
}

func (s *combinedSchedule) checkRecord() {
	result := oracle.CheckRecord(&s.record)
	s.t.Logf("%d messages were required, and %d delivered", result.RequiredCount, result.DeliveredCount)
	for _, violation := range s.network.Violations() {
		s.t.Error(violation)
	}
	if s.markKnownBug != nil {
		result.Violations = s.markKnownBug(result.Violations)
	}
	for _, violation := range result.Violations {
		s.t.Error(violation)
	}
	for _, output := range s.record.Outputs {
		if slices.ContainsFunc(result.Violations, func(v oracle.Violation) bool { return v.Output == output.Name }) {
			s.logDeliveries(output)
		}
	}
}

// logDeliveries logs each run of consecutive messages.
func (s *combinedSchedule) logDeliveries(output *oracle.Output) {
	for first, deliveries := 0, output.Deliveries; first < len(deliveries); {
		last := first
		for ; last+1 < len(deliveries); last++ {
			next, expected := deliveries[last+1], deliveries[last]
			if expected.Index, expected.At = expected.Index+1, next.At; next != expected || next.At-deliveries[last].At > 10*encoderSpacing {
				break
			}
		}
		s.t.Logf("%s got %v to %v", output.Name, deliveries[first], deliveries[last])
		first = last + 1
	}
}

// drawTime returns a time at, close to or about a second from one of the instants.
func (s *combinedSchedule) drawTime(instantIndex int) time.Duration {
	spreadMs := drawElement(s.random, 0, 10, 60, 300, 1000)
	return s.instants[instantIndex] + s.drawMilliseconds(-spreadMs, spreadMs)
}

// extendObservation keeps the run going until a second after setupTime from now.
func (s *combinedSchedule) extendObservation(setupTime time.Duration) {
	s.observedUntil = max(s.observedUntil, s.network.Elapsed()+setupTime+time.Second)
}

func convertToWallClock(elapsed time.Duration) time.Time {
	return time.Unix(0, int64(startTime.Add(elapsed))).UTC()
}

func (p *process) waitUntil(condition func() bool) {
	for !condition() {
		p.yield(struct{}{})
	}
}

func (p *process) sleepUntil(at time.Duration) {
	p.waitUntil(func() bool { return p.network.Elapsed() >= at })
}

// sendRequest acts like a client that repeats a request until it has a definite answer.
func (p *process) sendRequest(description string, request admission.Request) (times oracle.Request, isAccepted bool) {
	network := p.network
	var decision admission.Decision
	var err error
	for pending := request; pending != nil && err == nil; pending = decision.Retry {
		p.waitUntil(func() bool { return network.manager != nil && network.state.IsSettled(decision.Await) })
		if times.SentAt == 0 {
			times.SentAt = network.Elapsed()
		}
		if decision, err = network.executeWithToken(p.token, pending); decision.Retry != nil {
			p.yield(struct{}{})
		}
	}
	if err == nil {
		if create, isCreate := request.(admission.CreateStream); isCreate {
			p.admitted[create.ID] = network.state.FindStream(create.ID)
		}
		if apply, isApply := request.(admission.ApplyLineup); isApply {
			for _, entry := range apply.Lineup.Streams {
				p.admitted[entry.ID] = network.state.FindStream(entry.ID)
			}
		}
		p.waitForInstallation(request)
	}
	times.AnsweredAt = network.Elapsed()
	p.logStep("%s, sent at %v, has the error %v", description, times.SentAt, err)
	p.extendObservation(oracle.ActivationTime)
	return times, err == nil
}

func (p *process) waitForInstallation(request admission.Request) {
	var installation *admission.Installation
	p.waitUntil(func() bool {
		network := p.network
		if network.manager == nil {
			installation = nil
			return false
		}
		if installation == nil {
			installation = admission.NewInstallation(network.readWallClock(), network.getSnapshot(), request)
		}
		isDone, err := installation.Check(network.readWallClock(), network.getSnapshot(), &network.manager.monitor)
		if err != nil {
			installation = nil
		}
		return isDone && err == nil
	})
}
