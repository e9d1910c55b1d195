package test

import (
	"sync"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
	"github.com/palomar-broadcast/treecast/test/managertest"
)

// restartManagersWithClocks replaces the managers' processes. Each host's clock is an hour fast while isFast is true for its manager.
func restartManagersWithClocks(t *testing.T, cluster *harness.Cluster, isFast func(id string) bool) (stopFuncs map[string]func()) {
	members, stopFuncs := must.Get(cluster.Client.GetStatus(t.Context())).Managers, map[string]func(){}
	cluster.ApplyFault("kill", "managers")
	for _, member := range members {
		stopFuncs[member.ID] = managertest.StartManagerWithClock(t, config.GetNodeFile(cluster.Directory, member.ID), func() time.Time {
			if isFast(member.ID) {
				return time.Now().Round(0).Add(time.Hour) // A step does not change the monotonic reading, so it must have none.
			}
			return time.Now()
		})
	}
	cluster.RunCommand("status", "--wait")
	return stopFuncs
}

func TestOneWrongManagerClockRaisesAnAlarmAndEndsNoBooking(t *testing.T) {
	cluster, fastIDs := startFullCluster(t), new(sync.Map)
	managers := restartManagersWithClocks(t, cluster, func(id string) bool {
		_, isFast := fastIDs.Load(id)
		return isFast
	})
	spec := newHalfLinkSpec()
	spec.EndAt = time.Now().Add(30 * time.Minute)
	flow := cluster.StartFlow("match", spec)
	// The leader decides when a booking ends, and the nodes may take their time from any manager.
	leaderID := must.Get(cluster.Client.GetStatus(t.Context())).Leader
	fastIDs.Store(leaderID, nil)
	waitForAlarm(t, cluster, api.AlarmManagerClock, leaderID)
	flow.WaitForDelivery(time.Second)

	// The two remaining clocks disagree.
	delete(managers, leaderID)
	for _, stop := range managers {
		stop()
		break
	}
	flow.WaitForDelivery(2 * time.Second)
	cluster.RunCommand("stream", "update", "match", "--extend", "1m", "--wait")
	flow.StopAndVerify()
}

func TestBookingsChangeOverWhileTheNodesClocksAreAnHourSlow(t *testing.T) {
	cluster := startFullCluster(t)
	managers := restartManagersWithClocks(t, cluster, func(string) bool { return true })
	checkChangeoverWithoutManagers(t, cluster, time.Hour, func() {
		for _, stop := range managers {
			stop()
		}
	})
}
