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
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var overlapScheduleCount = flag.Uint64("overlap-schedules", 40, "number of schedules with overlapping failures")

// In this schedule, a backlog shares the rate of a full link with the live stream of another receiver.
var knownSymptomsBySeed = map[uint64]string{5: ": below its rate: "}

// overlapSchedule starts two to four failures before it ends the first.
type overlapSchedule struct {
	t       *testing.T
	network *Network
	random  *rand.Rand
	oracle  *restorationOracle
	// failedRelays and failedLinks hold the targets of the faults in progress, and undoFaults what ends each fault.
	failedRelays map[topology.NodeIndex]bool
	failedLinks  map[topology.LinkIndex]bool
	undoFaults   []func()
}

func startOverlapSchedule(t *testing.T, seed uint64) *overlapSchedule {
	random := rand.New(rand.NewPCG(seed, 45))
	description := generateTopologyOfSize(random, 6+random.IntN(9))
	capacityFactor := float64(1 + random.IntN(3))
	for index := range description.Links {
		description.Links[index].CapacityMbps *= capacityFactor
	}
	network := startNetwork(t, description, seed)
	for index := range 10 {
		spec := generateStream(random, description.Sites)
		spec.Priority = random.IntN(3)
		_ = network.Submit(admission.CreateStream{ID: fmt.Sprint("s", index), Spec: spec}) // A random stream may be refused.
	}
	waitUntilActive(t, network)
	network.Run(500 * time.Millisecond)
	return &overlapSchedule{
		t: t, network: network, random: random, oracle: newRestorationOracle(network),
		failedRelays: map[topology.NodeIndex]bool{}, failedLinks: map[topology.LinkIndex]bool{},
	}
}

func (s *overlapSchedule) log(format string, arguments ...any) {
	s.t.Helper()
	s.t.Logf("%v: %s", s.network.Elapsed(), fmt.Sprintf(format, arguments...))
}

func (s *overlapSchedule) hasFault(arc topology.ArcIndex) bool {
	ends := s.network.graph.Arc(arc)
	return s.failedLinks[arc.Link()] || s.failedRelays[ends.From] || s.failedRelays[ends.To]
}

func (s *overlapSchedule) takeSample() *pathSample { return takePathSample(s.network, s.hasFault) }

func TestOverlappingFailures(t *testing.T) {
	runSeeds(t, *overlapScheduleCount, runOverlapSchedule)
}

func runOverlapSchedule(t *testing.T, seed uint64) {
	s := startOverlapSchedule(t, seed)
	network, random := s.network, s.random
	network.OnPeriod = func() {
		if network.Elapsed()%oraclePeriod == 0 {
			s.oracle.checkSample(s.takeSample())
		}
	}
	hasManager, changeAt := random.IntN(3) == 0, random.IntN(8)
	s.log("manager: %v", hasManager)
	if !hasManager {
		network.KillManager()
	}
	for index := range 2 + random.IntN(3) {
		s.startFault()
		if index == changeAt {
			s.changeStream(hasManager)
		}
		network.Run(time.Duration(random.IntN(3)) * drawDuration(random) / 2)
	}
	network.Run(1500*time.Millisecond + drawDuration(random))
	for _, index := range random.Perm(len(s.undoFaults)) {
		s.undoFaults[index]()
		network.Run(drawDuration(random))
	}
	network.WaitForRecovery()
	network.Run(maxLingerTime + oraclePeriod)
	network.OnPeriod = nil
	network.DeferTimingChecks(0, 2*drainTimeout) // A full link may still hold a backlog, which must then arrive whole.
	for _, stream := range network.streams {
		stream.mayBreakPromises = stream.committed == nil || len(stream.committed.SuspendedReceivers) > 0
	}
	t.Logf("restoration gaps: %v", s.oracle.restorationGaps)
	violations := network.Finish()
	if len(violations) == 0 {
		return
	}
	knownSymptom, isKnown := knownSymptomsBySeed[seed]
	isKnown = isKnown && !slices.ContainsFunc(violations, func(violation string) bool { return !strings.Contains(violation, knownSymptom) })
	if symptom := errors.New(strings.Join(violations, "\n")); isKnown {
		knownbug.TolerateFailure(t, "catch-up-after-a-partition", symptom)
	} else {
		t.Error(symptom)
	}
}

// changeStream removes or suspends a receiver, or deletes a stream, under a leader that lives no longer than that.
func (s *overlapSchedule) changeStream(hasManager bool) {
	network, streams := s.network, s.network.State().ListStreams()
	committed := streams[s.random.IntN(len(streams))]
	siteIDs := []string{committed.Spec.Receivers[s.random.IntN(len(committed.Spec.Receivers))]}
	requests := []admission.Request{
		admission.UpdateStream{ID: committed.ID, Patch: api.StreamPatch{SuspendReceivers: siteIDs}},
		admission.UpdateStream{ID: committed.ID, Patch: api.StreamPatch{RemoveReceivers: siteIDs}},
		admission.DeleteStream{ID: committed.ID},
	}
	index := s.random.IntN(len(requests))
	network.Run(drawDuration(s.random))
	if !hasManager {
		network.StartManager()
		defer network.KillManager()
	}
	err := network.Request(requests[index])
	s.log("%s of %s at %v: %v", []string{"suspension", "removal", "deletion"}[index], committed.ID, siteIDs, err)
	if index == 0 && err == nil {
		s.oracle.receivers[network.streams[committed.Number].receivers[siteIDs[0]]].suspendedAt = network.now
	}
}
