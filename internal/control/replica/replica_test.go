package replica

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

func TestCommandsSurviveARestartOfEverything(t *testing.T) {
	for _, size := range []struct{ replicaCount, relayCount int }{{1, 0}, {3, 0}, {3, 2}, {5, 8}} {
		t.Run(fmt.Sprintf("%+v", size), func(t *testing.T) {
			runClusterTest(t, size.replicaCount, size.relayCount, func(_ *testing.T, c *testCluster) {
				c.stopAll()
				c.startRelays(c.listRelayIDs()...)
				for _, member := range c.members {
					c.startReplicas(member.ID)
				}
				c.commit("after the restart")
				c.waitForConvergence()
			})
		})
	}
}

func TestCommitsResumeAfterAMinorityFails(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprint(replicaCount, " replicas"), func(t *testing.T) {
			runClusterTest(t, replicaCount, 4, func(t *testing.T, c *testCluster) {
				leaderID, followerIDs := c.waitForLeader()
				leadership, err := c.replicas[leaderID].WaitForLeadership(t.Context())
				c.require(err)
				c.stopRelays("r1")
				c.stopReplicas(leaderID)
				c.stopReplicas(followerIDs[:replicaCount/2-1]...)
				if leadership.Err() == nil {
					t.Error("the leadership context has not ended")
				}
				c.commit("after the failure")
				c.waitForConvergence()
			})
		})
	}
}

func TestFollowerNamesTheLeaderAndRefusesRequests(t *testing.T) {
	runClusterTest(t, 3, 0, func(t *testing.T, c *testCluster) {
		leaderID, followerIDs := c.waitForLeader()
		follower := c.replicas[followerIDs[0]]
		if leader, _ := follower.GetLeader(); leader != makeMember(leaderID) {
			t.Errorf("GetLeader = %+v, expected %s", leader, leaderID)
		}
		if _, _, err := follower.Propose(t.Context(), []byte("refused")); !errors.Is(err, ErrNotLeader) {
			t.Errorf("Propose = %v, expected ErrNotLeader", err)
		}
		if err := follower.ConfirmLeadership(t.Context()); !errors.Is(err, ErrNotLeader) {
			t.Errorf("ConfirmLeadership = %v, expected ErrNotLeader", err)
		}
		c.require(c.replicas[leaderID].ConfirmLeadership(t.Context()))
	})
}

func TestProposalWithoutAMajorityHasAnUnknownOutcome(t *testing.T) {
	runClusterTest(t, 5, 4, func(t *testing.T, c *testCluster) {
		leaderID, followerIDs := c.waitForLeader()
		c.network.setCut(true, leaderID, followerIDs[1:]...)
		c.network.setCut(true, followerIDs[0], followerIDs[1:]...)
		_, _, err := c.replicas[leaderID].Propose(t.Context(), []byte("stored by two of five"))
		if !errors.Is(err, ErrUnknownOutcome) || errors.Is(err, ErrNotLeader) {
			t.Fatalf("Propose = %v, expected ErrUnknownOutcome", err)
		}
		c.commit("the mark did not move, so the other three elect a leader")
	})
}

func TestReturningFollowerCountsWithoutBackoff(t *testing.T) {
	runClusterTest(t, 3, 4, func(t *testing.T, c *testCluster) {
		_, followerIDs := c.waitForLeader()
		c.stopReplicas(followerIDs[0])
		time.Sleep(25 * time.Second)
		c.startReplicas(followerIDs[0])
		c.stopReplicas(followerIDs[1])
		start := time.Now()
		c.commit("needs the follower that returned")
		if elapsed := time.Since(start); elapsed > 4*retryInterval {
			t.Errorf("the commit took %v of virtual time, expected at most %v", elapsed, 4*retryInterval)
		}
	})
}

func TestIsolatedFollowerCausesNoElection(t *testing.T) {
	runClusterTest(t, 3, 4, func(t *testing.T, c *testCluster) {
		before := c.commit("before the cut")
		leaderID, followerIDs := c.waitForLeader()
		c.network.setCut(true, leaderID, followerIDs[0])
		time.Sleep(settleTime)
		if c.replicas[followerIDs[0]].IsCurrent() {
			t.Error("IsCurrent = true without contact with the leader")
		}
		c.network.setCut(false, leaderID, followerIDs[0])
		c.waitForConvergence()
		if after := c.commit("after the cut"); after.Term != before.Term {
			t.Errorf("term = %d, expected %d", after.Term, before.Term)
		}
	})
}

func TestEmptyReplicasDoNotCreateACluster(t *testing.T) {
	runClusterTest(t, 3, 0, func(_ *testing.T, c *testCluster) {
		c.stopAll()
		for _, member := range c.members {
			c.eraseDisk(member.ID)
			c.startReplicas(member.ID)
		}
		c.requireNoLeader()
	})
}

func TestRaftAddressRejectsRelaysAndUnknownVersions(t *testing.T) {
	runClusterTest(t, 1, 0, func(t *testing.T, c *testCluster) {
		for _, test := range []struct {
			role               pki.Role
			protocol, expected string
		}{
			{pki.RoleRelay, raftProtocol, "bad certificate"},
			{pki.RoleManager, "treecast-raft/99", "no application protocol"},
		} {
			connection, err := c.network.dial(t.Context(), "client", "m1:2")
			c.require(err)
			c.require(connection.SetDeadline(time.Now().Add(time.Second)))
			clientTLS := c.authority.IssueCredentials("client", test.role).NewClientTLSConfig(pki.AnyManager)
			clientTLS.NextProtos = []string{test.protocol}
			_, err = tls.Client(connection, clientTLS).Read(make([]byte, 1))
			requireErrorText(t, err, test.expected)
		}
	})
}

func TestDeadReplicaIsReplaced(t *testing.T) {
	runClusterTest(t, 3, 4, func(t *testing.T, c *testCluster) {
		c.commitUntilCompacted()
		leaderID, followerIDs := c.waitForLeader()
		leader := c.replicas[leaderID]
		c.stopReplicas(followerIDs[0])
		requireErrorText(t, leader.RemoveMember(t.Context(), followerIDs[1]), "only 1 respond")
		requireErrorText(t, leader.AddMember(t.Context(), makeMember("m4")), "start it first")
		requireErrorText(t, leader.AddMember(t.Context(), makeMember("m 4")), "without spaces")
		c.require(leader.RemoveMember(t.Context(), followerIDs[0]))
		requireErrorText(t, leader.RemoveMember(t.Context(), followerIDs[1]), "the minimum is 2")

		c.startReplicas("m4")
		c.require(leader.AddMember(t.Context(), makeMember("m4")))
		c.require(leader.AddMember(t.Context(), makeMember("m4")))
		if members := leader.ListMembers(); len(members) != 3 || !slices.Contains(members, makeMember("m4")) {
			t.Fatalf("ListMembers = %+v, expected three with m4", members)
		}
		c.stopReplicas(leaderID)
		c.commit("needs the vote of m4")
		c.waitForConvergence()
	})
}

func TestClusterGrowsAndItsLeaderIsRemoved(t *testing.T) {
	runClusterTest(t, 1, 4, func(t *testing.T, c *testCluster) {
		for _, id := range []string{"m2", "m3", "m4", "m5"} {
			c.startReplicas(id)
			c.require(c.replicas["m1"].AddMember(t.Context(), makeMember(id)))
		}
		c.require(c.replicas["m1"].RemoveMember(t.Context(), "m1"))
		c.stopReplicas("m1")
		c.commit("without the founder")
		c.waitForConvergence()
	})
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error = %v, expected one with %q", err, expected)
	}
}

func TestRevokedManagerLosesItsOpenConnections(t *testing.T) {
	runClusterTest(t, 3, 0, func(t *testing.T, c *testCluster) {
		var revokedIDs sync.Map
		c.restartWithConfig(func(config *Config) {
			config.VerifyPeer = func(state tls.ConnectionState) error {
				identity, err := pki.GetPeerIdentity(&state)
				if _, isRevoked := revokedIDs.Load(identity.ID); isRevoked {
					return errors.New("the certificate is revoked")
				}
				return err
			}
		})
		revokedID, followerIDs := c.waitForLeader()
		revokedIDs.Store(revokedID, true)
		if err := c.replicas[revokedID].ConfirmLeadership(t.Context()); err == nil {
			t.Fatal("the witnesses confirmed a revoked leader")
		}
		c.commit("hidden from the revoked manager")
		time.Sleep(settleTime)
		witnessIDs, commands := c.replicas[followerIDs[0]].GetStatus().Witnesses, c.machines[revokedID].listCommands()
		if !slices.Equal(witnessIDs, followerIDs) || len(commands) == len(c.acknowledged) {
			t.Errorf("the witnesses are %q and %s has commands %q, expected it to be excluded", witnessIDs, revokedID, commands)
		}
		c.requireMemberState(followerIDs[0], revokedID, api.ManagerUnreachable)
	})
}
