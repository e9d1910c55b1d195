package replica

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"
)

var scheduleCount = flag.Int("schedules", 2, "number of random fault schedules")

// faultSchedule applies overlapping faults to a cluster, while each replica that leads gets proposals.
type faultSchedule struct {
	*testCluster
	random     *rand.Rand
	stalledIDs *sync.Map
	requests   sync.WaitGroup
	// outcomes maps each proposed command to the error of Propose.
	outcomes sync.Map
	// appliedLists holds states that replicas have had at some time.
	appliedLists [][]string
}

func (s *faultSchedule) applyRandomFault() {
	id, otherID := s.members[s.random.IntN(len(s.members))].ID, s.members[s.random.IntN(len(s.members))].ID
	if leaderID := s.findLeader(); leaderID != "" && s.random.IntN(3) == 0 {
		id = leaderID
	}
	switch s.random.IntN(8) {
	case 0, 1:
		s.stopReplicas(id)
		if id == "m1" { // Only one replica loses its disk, so each acknowledged command keeps a copy.
			s.eraseDisk(id)
		}
		s.startReplicas(id)
	case 2, 3:
		s.network.setCut(true, id, otherID)
	case 4:
		s.stalledIDs.Store(id, true)
		time.AfterFunc(time.Duration(s.random.Int64N(int64(6*time.Second))), func() { s.stalledIDs.Delete(id) })
	case 5:
		for _, running := range s.replicas {
			s.startRequest(func(ctx context.Context) {
				if running.RemoveMember(ctx, "m5") == nil {
					_ = running.AddMember(ctx, makeMember("m5"))
				}
			})
		}
	default:
		s.healNetwork()
	}
}

func (s *faultSchedule) healNetwork() {
	for id := range s.replicas {
		s.network.setCut(false, id, slices.Collect(maps.Keys(s.replicas))...)
	}
}

func (s *faultSchedule) startRequest(send func(context.Context)) {
	s.requests.Go(func() {
		ctx, cancel := context.WithTimeout(s.t.Context(), settleTime)
		defer cancel()
		send(ctx)
	})
}

func (s *faultSchedule) proposeEverywhere(step int) {
	for id, running := range s.replicas {
		s.appliedLists = append(s.appliedLists, s.machines[id].listCommands())
		s.startRequest(func(ctx context.Context) {
			command := fmt.Sprint(id, "-", step)
			_, _, err := running.Propose(ctx, []byte(command))
			s.outcomes.Store(command, err)
		})
	}
}

func (s *faultSchedule) verifyOutcomes(final []string) {
	for _, applied := range s.appliedLists {
		if len(applied) > len(final) || !slices.Equal(applied, final[:len(applied)]) {
			s.t.Fatalf("a replica had applied %q, which is no prefix of the final %q", applied, final)
		}
	}
	for command, outcome := range s.outcomes.Range {
		err, _ := outcome.(error)
		if isApplied := slices.Contains(final, fmt.Sprint(command)); isApplied != (err == nil) && !errors.Is(err, ErrUnknownOutcome) {
			s.t.Errorf("Propose(%q) = %v, but isApplied = %v", command, err, isApplied)
		}
	}
}

func TestRandomFaultsLoseNoAcknowledgedCommand(t *testing.T) {
	const stepCount, stepsPerFault = 200, 8
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runClusterTest(t, 5, 6, func(t *testing.T, c *testCluster) {
				s := &faultSchedule{testCluster: c, random: rand.New(rand.NewPCG(uint64(seed), 0)), stalledIDs: c.enableDiskStalls()}
				c.network.delay.Store(s.random.Int64N(int64(30 * time.Millisecond)))
				for step := range stepCount {
					s.proposeEverywhere(step)
					time.Sleep(time.Duration(s.random.Int64N(int64(200 * time.Millisecond))))
					if step%stepsPerFault == 0 {
						s.applyRandomFault()
					}
				}
				s.healNetwork()
				time.Sleep(settleTime)
				s.requests.Wait()
				leaderID, _ := c.waitForLeader()
				c.require(c.replicas[leaderID].AddMember(t.Context(), makeMember("m5")))
				c.acknowledged = c.machines[leaderID].listCommands()
				c.waitForConvergence()
				s.verifyOutcomes(c.acknowledged)
				t.Logf("%d commands were committed in %d terms", len(c.acknowledged), c.replicas[leaderID].GetStatus().Term)
			})
		})
	}
}
