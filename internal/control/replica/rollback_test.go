package replica

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// diskLosses prepares each kind of loss on a stopped replica, and returns the function that causes it.
var diskLosses = map[string]func(c *testCluster, id string) (loseDisk func()){
	"empty": func(c *testCluster, id string) func() { return func() { c.eraseDisk(id) } },
	"stale": (*testCluster).saveDisk,
}

// Plain Raft loses the command here: the two running replicas are a majority, and neither has it.
func TestVoteGateProtectsACommandThatAVoterForgot(t *testing.T) {
	for name, prepareLoss := range diskLosses {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, 3, 6, func(t *testing.T, c *testCluster) {
				leaderID, followerIDs := c.waitForLeader()
				rolledBackID, laggingID := followerIDs[0], followerIDs[1]
				c.stopReplicas(rolledBackID)
				loseDisk := prepareLoss(c, rolledBackID)
				c.startReplicas(rolledBackID)
				c.waitForConvergence()
				c.stopReplicas(laggingID)
				c.commit("stored by two replicas")

				c.stopReplicas(leaderID, rolledBackID)
				loseDisk()
				c.startReplicas(rolledBackID, laggingID)
				c.requireNoLeader()
				if c.replicas[rolledBackID].IsCurrent() {
					t.Error("IsCurrent = true before the replica has caught up")
				}

				c.startReplicas(leaderID)
				c.commit("after the leader's return")
				c.waitForConvergence()
			})
		})
	}
}

func TestLeaderReturnsWithoutItsData(t *testing.T) {
	for name, prepareLoss := range diskLosses {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, 3, 2, func(_ *testing.T, c *testCluster) {
				losses := map[string]func(){}
				c.stopReplicas("m1", "m2", "m3")
				for _, member := range c.members {
					losses[member.ID] = prepareLoss(c, member.ID)
				}
				c.startReplicas("m1", "m2", "m3")
				c.commitUntilCompacted()
				leaderID, _ := c.waitForLeader()
				c.stopReplicas(leaderID)
				losses[leaderID]()
				c.startReplicas(leaderID)
				c.commit("after the loss")
				c.waitForConvergence()
			})
		})
	}
}

func TestOneDeadAndTheOthersRestartedResumeUnaided(t *testing.T) {
	runClusterTest(t, 3, 6, func(_ *testing.T, c *testCluster) {
		leaderID, followerIDs := c.waitForLeader()
		c.stopRelays("r1")
		c.stopReplicas(leaderID, followerIDs[0], followerIDs[1])
		c.startReplicas(followerIDs...)
		c.commit("with two intact disks")
	})
}

func TestRestartOfEverythingNeedsAllReplicas(t *testing.T) {
	runClusterTest(t, 3, 4, func(_ *testing.T, c *testCluster) {
		leaderID, followerIDs := c.waitForLeader()
		c.stopReplicas(followerIDs[1])
		c.commit("stored by two replicas")
		c.stopAll()
		c.eraseDisk(followerIDs[0])
		c.startRelays(c.listRelayIDs()...)
		c.startReplicas(followerIDs...)
		c.requireNoLeader()

		c.startReplicas(leaderID)
		c.commit("after the restart")
		c.waitForConvergence()
	})
}

// A leader's followers do not depose it if they have forgotten the newer term.
func TestSupersededLeaderNeitherAppliesNorReads(t *testing.T) {
	operations := map[string]func(context.Context, *Replica) error{
		"read": func(ctx context.Context, leader *Replica) error { return leader.ConfirmLeadership(ctx) },
		"propose": func(ctx context.Context, leader *Replica) error {
			_, _, err := leader.Propose(ctx, []byte("from a superseded leader"))
			return err
		},
	}
	for name, operation := range operations {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, 3, 4, func(t *testing.T, c *testCluster) {
				leaderID, followerIDs := c.waitForLeader()
				successor := c.replicas[followerIDs[0]].node
				var later claim
				var err error
				successor.handleEvent(func() { later, err = successor.prepareClaim(successor.log.hardState.GetTerm() + 100) })
				c.require(errors.Join(err, successor.witnesses.ClaimTerm(t.Context(), later.quorum, unpackTerm(later.term), later.last)))
				// If only a bare quorum had the claim, its restart would make the successor's claim void, and the replicas could rightly substitute.
				synctest.Wait()
				c.stopReplicas(followerIDs[0])
				c.startReplicas(followerIDs[0])

				if err := operation(t.Context(), c.replicas[leaderID]); err == nil {
					t.Error("the superseded leader succeeded")
				}
				if commands := c.machines[leaderID].listCommands(); !slices.Equal(commands, c.acknowledged) {
					t.Errorf("the superseded leader applied %q, expected %q", commands, c.acknowledged)
				}
				c.waitForLeader() // This would take 100 elections if candidates did not adopt the witnesses' term.
			})
		})
	}
}

func TestLeaderWithoutWitnessesStepsDown(t *testing.T) {
	runClusterTest(t, 3, 6, func(t *testing.T, c *testCluster) {
		leaderID, _ := c.waitForLeader()
		c.network.setCut(true, leaderID, c.listRelayIDs()...)
		if err := c.replicas[leaderID].ConfirmLeadership(t.Context()); !errors.Is(err, ErrNotLeader) {
			t.Fatalf("ConfirmLeadership = %v, expected ErrNotLeader", err)
		}
		c.commit("by a leader that reaches the relays")
		c.waitForConvergence()
	})
}

func TestWitnessesAreReplacedAsRelaysFailAndRestart(t *testing.T) {
	runClusterTest(t, 3, 12, func(t *testing.T, c *testCluster) {
		leaderID, followerIDs := c.waitForLeader()
		c.stopReplicas(followerIDs[0]) // Without it, the replicas cannot substitute for the witnesses.
		original := c.replicas[leaderID].GetStatus().Witnesses[3:]
		for _, id := range original {
			c.stopRelays(id)
			time.Sleep(2 * witnessCheckInterval)
		}
		replacements := c.replicas[leaderID].GetStatus().Witnesses[2:]
		if len(original) != 6 || len(replacements) != 6 || slices.Contains(replacements, original[0]) {
			t.Fatalf("the relay witnesses changed from %q to %q, expected six others", original, replacements)
		}
		for _, id := range replacements {
			c.stopRelays(id)
			c.startRelays(id)
			time.Sleep(2 * witnessCheckInterval)
		}
		c.stopReplicas(leaderID)
		c.startReplicas(leaderID)
		c.commit("with no original witness")
	})
}

// A higher term would depose the candidate that won the same term.
func TestCandidateThatLosesAClaimDoesNotRaiseItsTerm(t *testing.T) {
	runClusterTest(t, 3, 4, func(t *testing.T, c *testCluster) {
		leaderID, followerIDs := c.waitForLeader()
		term, loser := c.replicas[leaderID].GetStatus().Term, c.replicas[followerIDs[0]].node
		loser.handleEvent(func() { loser.claimTerm(term) })
		synctest.Wait()
		loser.handleEvent(func() {
			if phase, loserTerm := loser.election.phase, loser.log.hardState.GetTerm(); phase != phaseIdle || loserTerm != term {
				t.Errorf("the claim ended in phase %d and term %d, expected an idle follower in term %d", phase, loserTerm, term)
			}
		})
	})
}
