package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
)

func (c *testCluster) buildRecovery(id string) Recovery {
	config := c.buildConfig(id)
	return Recovery{
		ID: id, DataDirectory: config.DataDirectory, Members: c.members,
		StateMachine: config.StateMachine, ClientTLS: config.ClientTLS, Dial: config.Dial,
	}
}

func (c *testCluster) takeBackup() []byte {
	c.t.Helper()
	leaderID, _ := c.waitForLeader()
	var backup bytes.Buffer
	c.require(c.replicas[leaderID].Backup(c.t.Context(), &backup))
	return backup.Bytes()
}

func TestBackupRestoresIntoNewReplicas(t *testing.T) {
	runClusterTest(t, 3, 4, func(t *testing.T, c *testCluster) {
		backup, backedUp := c.takeBackup(), slices.Clone(c.acknowledged)
		// Only the relays can tell the second restore that epoch 1 has been used.
		for index, ids := range [][]string{{"a1", "a2", "a3"}, {"b1", "b2", "b3"}} {
			for id := range c.replicas {
				c.stopReplicas(id)
			}
			c.members = []api.TopologyManager{makeMember(ids[0]), makeMember(ids[1]), makeMember(ids[2])}
			result, err := c.buildRecovery(ids[1]).RestoreBackup(t.Context(), bytes.NewReader(backup))
			c.require(err)
			c.acknowledged = slices.Clone(backedUp)
			c.startReplicas(ids...)
			position := c.commit("after the restore")
			c.waitForConvergence()
			if expected := uint64(index) + 1; result.Epoch != expected || position.Epoch != expected || result.RespondingRelayCount != 4 {
				t.Fatalf("result = %+v and position = %+v, expected epoch %d and 4 relays", result, position, expected)
			}
		}
		c.stopReplicas("b1", "b2", "b3")
		c.startReplicas("m1", "m2", "m3")
		c.requireNoLeader()
	})
}

func TestRestoreReplacesLongerLogsOfTheOldEpoch(t *testing.T) {
	runClusterTest(t, 3, 4, func(t *testing.T, c *testCluster) {
		backup, backedUp := c.takeBackup(), slices.Clone(c.acknowledged)
		c.commitUntilCompacted()
		_, err := c.buildRecovery("m2").RestoreBackup(t.Context(), bytes.NewReader(backup))
		requireErrorText(t, err, "running manager")
		elsewhere := c.buildRecovery("m2")
		elsewhere.DataDirectory = t.TempDir()
		_, err = elsewhere.RestoreBackup(t.Context(), bytes.NewReader(backup))
		requireErrorText(t, err, "m2 is running")

		c.stopReplicas("m1", "m2", "m3")
		result, err := c.buildRecovery("m2").RestoreBackup(t.Context(), bytes.NewReader(backup))
		c.require(err)
		_, err = os.Stat(result.ArchiveDirectory)
		c.require(err)
		c.acknowledged = backedUp
		for range 2 {
			c.startReplicas("m1", "m2", "m3")
			c.commit("in the new epoch")
			c.waitForConvergence()
			c.stopReplicas("m1", "m2", "m3")
		}
	})
}

func TestNewEpochResumesAfterEveryDiskIsRolledBack(t *testing.T) {
	runClusterTest(t, 3, 4, func(t *testing.T, c *testCluster) {
		c.commitUntilCompacted()
		c.stopReplicas("m1", "m2", "m3")
		c.startReplicas("m1", "m2", "m3")
		c.commit("after the snapshot and an election")
		c.waitForConvergence()
		c.stopReplicas("m1", "m2", "m3")
		rollBack, surviving := c.saveDisk("m1"), slices.Clone(c.acknowledged)
		c.startReplicas("m1", "m2", "m3")
		c.commit("lost with every copy")
		c.stopReplicas("m1", "m2", "m3")
		rollBack()
		c.eraseDisk("m2")
		c.eraseDisk("m3")
		c.startReplicas("m1", "m2", "m3")
		c.requireNoLeader()

		c.stopReplicas("m1", "m2")
		_, err := c.buildRecovery("m2").RecoverLog(t.Context())
		requireErrorText(t, err, "is empty")
		_, err = c.buildRecovery("m1").RecoverLog(t.Context())
		c.require(err)
		c.acknowledged = surviving
		c.startReplicas("m1", "m2")
		c.commit("in the new epoch")
		c.waitForConvergence()
	})
}

func TestDamagedBackupIsRefused(t *testing.T) {
	runClusterTest(t, 1, 0, func(t *testing.T, c *testCluster) {
		backup := c.takeBackup()
		for offset := range backup {
			if _, err := ReadBackup(bytes.NewReader(backup[:offset]), &listMachine{}); !errors.Is(err, ErrInvalidBackup) {
				t.Errorf("ReadBackup of %d of %d bytes = %v, expected ErrInvalidBackup", offset, len(backup), err)
			}
			changed := slices.Clone(backup)
			changed[offset] ^= 1
			var machine listMachine
			_, err := ReadBackup(bytes.NewReader(changed), &machine)
			if err == nil && !slices.Equal(machine.listCommands(), c.acknowledged) {
				t.Errorf("ReadBackup with byte %d changed restored %q", offset, machine.listCommands())
			}
		}
	})
}

func TestPreviousEpochElectsNoLeaderAfterARestore(t *testing.T) {
	for name, knownRelayCount := range map[string]int{"the backup knows the witnesses": 4, "only the replaced log knows them": 0} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, 3, 4, func(t *testing.T, c *testCluster) {
				backup := c.takeBackup()
				c.stopReplicas("m1", "m2", "m3")
				recovery := c.buildRecovery("m3")
				recovery.StateMachine = &listMachine{relays: c.relays[:knownRelayCount]}
				_, err := recovery.RestoreBackup(t.Context(), bytes.NewReader(backup))
				c.require(err)
				c.startReplicas("m1", "m2")
				c.requireNoLeader()
				c.startReplicas("m3")
				c.commit("in the new epoch")
				c.waitForConvergence()
			})
		})
	}
}

func TestReplicasStartInAnyOrderAfterARecovery(t *testing.T) {
	for _, command := range []string{"restore", "new-epoch"} {
		for _, order := range []string{"m1 m2 m3", "m1 m3 m2", "m2 m1 m3", "m2 m3 m1", "m3 m1 m2", "m3 m2 m1"} {
			t.Run(command+" on m1, then "+order, func(t *testing.T) {
				runClusterTest(t, 3, 4, func(t *testing.T, c *testCluster) {
					backup := c.takeBackup()
					c.waitForConvergence()
					c.stopReplicas("m1", "m2", "m3")
					var err error
					if command == "restore" {
						_, err = c.buildRecovery("m1").RestoreBackup(t.Context(), bytes.NewReader(backup))
					} else {
						_, err = c.buildRecovery("m1").RecoverLog(t.Context())
					}
					c.require(err)
					for id := range strings.FieldsSeq(order) {
						c.startReplicas(id)
						if time.Sleep(settleTime); c.findLeader() != "" {
							c.commit("after the start of " + id)
						}
					}
					c.commit("with every replica")
					c.waitForConvergence()
				})
			})
		}
	}
}

func TestRecoveryIsRefusedWhileThePreviousEpochMayContinue(t *testing.T) {
	runClusterTest(t, 3, 4, func(t *testing.T, c *testCluster) {
		backup, backedUp := c.takeBackup(), slices.Clone(c.acknowledged)
		c.stopReplicas("m3")
		for _, cutIDs := range [][]string{{"r1", "r2"}, {"m1", "m2", "r3", "r4"}} {
			c.network.setCut(true, "m3", cutIDs...)
			_, restoreErr := c.buildRecovery("m3").RestoreBackup(t.Context(), bytes.NewReader(backup))
			if _, err := c.buildRecovery("m3").RecoverLog(t.Context()); !errors.Is(err, ErrUnreachableWitnesses) || !errors.Is(restoreErr, ErrUnreachableWitnesses) {
				t.Fatalf("without %v, RestoreBackup returned %v and RecoverLog %v, expected ErrUnreachableWitnesses", cutIDs, restoreErr, err)
			}
			c.commit("after the refusal")
		}
		c.network.setCut(false, "m3", "r1", "r2", "r3", "r4")
		alone := c.buildRecovery("m3")
		alone.Members = c.members[2:]
		_, err := alone.RecoverLog(t.Context())
		requireErrorText(t, err, "m1, m2 are unreachable")

		c.stopReplicas("m1", "m2")
		recovery := c.buildRecovery("m3")
		recovery.AssumeStopped = true
		_, err = recovery.RestoreBackup(t.Context(), bytes.NewReader(backup))
		c.require(err)
		c.network.setCut(false, "m3", "m1", "m2")
		c.acknowledged = backedUp
		c.startReplicas("m1", "m2")
		c.requireNoLeader()
		c.startReplicas("m3")
		c.commit("in the new epoch")
	})
}

func TestRestoreEndsAnEpochWhoseWitnessesItDoesNotKnow(t *testing.T) {
	runClusterTest(t, 3, 4, func(t *testing.T, c *testCluster) {
		backup := c.takeBackup()
		c.stopReplicas("m1", "m2", "m3")
		c.eraseDisk("m3")
		recovery := c.buildRecovery("m3")
		recovery.StateMachine = &listMachine{} // Every relay is newer than the backup.
		_, err := recovery.RestoreBackup(t.Context(), bytes.NewReader(backup))
		c.require(err)
		c.startReplicas("m1", "m2")
		time.Sleep(settleTime)
		var symptom error
		if leaderID := c.findLeader(); leaderID != "" {
			symptom = fmt.Errorf("%s leads the previous epoch", leaderID)
		}
		knownbug.ExpectFailure(t, "epoch-reservation", symptom)
	})
}

func TestLaterRecoveryReplacesOneThatHasNotStarted(t *testing.T) {
	for name, relayCount := range map[string]int{"with relays": 4, "without relays": 0} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, 3, relayCount, func(t *testing.T, c *testCluster) {
				backup, backedUp := c.takeBackup(), slices.Clone(c.acknowledged)
				c.commit("after the backup")
				c.waitForConvergence()
				c.stopReplicas("m1", "m2", "m3")
				_, err := c.buildRecovery("m2").RecoverLog(t.Context())
				c.require(err)
				time.Sleep(time.Second)
				_, err = c.buildRecovery("m1").RestoreBackup(t.Context(), bytes.NewReader(backup))
				c.require(err)
				c.acknowledged = backedUp
				c.startReplicas("m2", "m3", "m1")
				c.commit("in the new epoch")
				c.waitForConvergence()
			})
		})
	}
}

func TestInterruptedRecoveryChangesNothing(t *testing.T) {
	runClusterTest(t, 3, 4, func(t *testing.T, c *testCluster) {
		backup := c.takeBackup()
		c.commit("after the backup")
		c.stopReplicas("m1", "m2", "m3")
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		recovery := c.buildRecovery("m1")
		recovery.Prepare = func(context.Context, uint64) error {
			cancel()
			return nil
		}
		if _, err := recovery.RestoreBackup(ctx, bytes.NewReader(backup)); !errors.Is(err, context.Canceled) {
			t.Fatalf("RestoreBackup returned %v, expected context.Canceled", err)
		}
		c.startReplicas("m1", "m2", "m3")
		c.commit("in the same epoch")
	})
}

func TestLearnerOfAnInterruptedAdditionIsPromoted(t *testing.T) {
	runClusterTest(t, 2, 3, func(t *testing.T, c *testCluster) {
		leaderID, _ := c.waitForLeader()
		c.require(c.replicas[leaderID].changeMembership(func(leader *leadership, members membership) error {
			return leader.commitMembership(t.Context(), members.putMember(member{TopologyManager: makeMember("m3"), IsLearner: true}))
		}))
		c.stopReplicas(leaderID)
		c.startReplicas(leaderID)
		leaderID, _ = c.waitForLeader()
		leader := c.replicas[leaderID]
		if _, isPromoted := leader.PromoteLearner(t.Context()); isPromoted {
			t.Fatal("m3 was promoted before it had the log")
		}
		c.startReplicas("m3")
		time.Sleep(settleTime)
		var status api.ManagerStatus
		if leader.node.handleEvent(func() { status = leader.node.describeMember("m3") }); status.State != api.ManagerBehind {
			t.Errorf("the learner is %s, expected %s", status.State, api.ManagerBehind)
		}
		if promoted, isPromoted := leader.PromoteLearner(t.Context()); !isPromoted || promoted.ID != "m3" {
			t.Fatalf("PromoteLearner returned %+v and %t, expected m3", promoted, isPromoted)
		}
		c.waitForConvergence()
		c.stopReplicas(leaderID)
		c.commit("with the vote of m3")
	})
}

func TestRegrownClusterSurvivesItsLeaderAtOnce(t *testing.T) {
	runClusterTest(t, 1, 3, func(t *testing.T, c *testCluster) {
		c.startReplicas("m2", "m3")
		for _, id := range []string{"m2", "m3"} {
			c.require(c.replicas["m1"].AddMember(t.Context(), makeMember(id)))
		}
		c.waitForConvergence()
		c.stopReplicas("m1")
		c.commit("without the first leader")
	})
}

func TestUnreadableStorageWaitsForMembersThatAcceptConnections(t *testing.T) {
	for name, test := range map[string]struct {
		isRestored, isStopped, expected bool
		slowDuration, maxDuration       time.Duration
	}{
		"slow restored member": {isRestored: true, expected: true, slowDuration: 10 * time.Second, maxDuration: 15 * time.Second},
		"slow member":          {slowDuration: 10 * time.Second, maxDuration: 15 * time.Second},
		"responding member":    {maxDuration: 3 * time.Second},
		"stopped member":       {isStopped: true, maxDuration: 3 * time.Second},
		"unresponsive member":  {slowDuration: time.Hour, maxDuration: epochQueryTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, 3, 0, func(t *testing.T, c *testCluster) {
				c.stopReplicas("m1", "m2", "m3")
				if test.isRestored {
					_, err := c.buildRecovery("m1").RecoverLog(t.Context())
					c.require(err)
				}
				if !test.isStopped {
					c.startReplicas("m1")
				}
				c.network.delay.Store(int64(time.Second))
				defer time.Sleep(time.Minute) // The delayed segments must arrive before the bubble ends.
				defer c.network.delay.Store(0)
				defer time.AfterFunc(test.slowDuration, func() { c.network.delay.Store(0) }).Stop()
				start := time.Now()
				isDiscarded := c.buildRecovery("m2").DiscardStorageForNewEpoch(t.Context())
				if elapsed := time.Since(start); isDiscarded != test.expected || elapsed > test.maxDuration {
					t.Errorf("DiscardStorageForNewEpoch returned %t after %v, expected %t within %v", isDiscarded, elapsed, test.expected, test.maxDuration)
				}
			})
		})
	}
}
