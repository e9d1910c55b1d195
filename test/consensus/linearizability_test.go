package consensus

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/test/harness"
)

var (
	leaderChangeCount = flag.Int("leader-changes", 0,
		"replace the leader this often and require that admission resumes within 2 s (default: once for each fault, untimed)")
	faultFilter    = flag.String("fault", "", "apply only the faults whose name contains this text")
	stableDuration = flag.Duration("stable-duration", 0, "run TestLeaderIsStableUnderLoad for this long")
)

const (
	maxResumeDelay = 2 * time.Second
	// maxStallFailoverTime is the time from a stall of the leader's disk to another leader.
	maxStallFailoverTime = 5 * time.Second
	// changesBetweenFaults makes sure that each fault finds entries that a saved disk or a cut manager lacks.
	changesBetweenFaults = 6
)

// faultRun is one fault on a healthy cluster under load.
type faultRun struct {
	*proxiedCluster
	load        *load
	leaderID    string
	followerIDs []string
	// resumeDelay is the time from the fault to the first acknowledgement. It stays zero if a majority was lost.
	resumeDelay time.Duration
}

type faultKind struct {
	name  string
	apply func(*faultRun)
}

var faults = []faultKind{
	{"kill", (*faultRun).killLeader},
	{"pause", (*faultRun).pauseLeader},
	{"partition", (*faultRun).partitionLeader},
	{"empty disk", func(f *faultRun) { f.restartLeader(f.eraseDisk) }},
	{"stale disk", func(f *faultRun) { f.restartLeader(f.rollBackDisk) }},
	{"kill while a relay is cut off", (*faultRun).killLeaderWithRelayCutOff},
	{"majority with an empty disk", func(f *faultRun) { f.leaveOutdatedMajority(f.eraseDisk) }},
	{"majority with a stale disk", func(f *faultRun) { f.leaveOutdatedMajority(f.rollBackDisk) }},
	{"stalled disk", (*faultRun).stallLeaderDisk},
	{"kill after stalled disks of other nodes", (*faultRun).stallOtherDisks},
	{"kill after a snapshot and a lost response", (*faultRun).loseResponseAfterSnapshot},
}

func (f *faultRun) setLeader(leaderID string) {
	f.leaderID, f.followerIDs = leaderID, slices.DeleteFunc(slices.Clone(managerIDs), func(id string) bool { return id == leaderID })
}

// measureFailover calls injectFault, and waits until another term acknowledges changes.
func (f *faultRun) measureFailover(injectFault func()) (injected, changed time.Duration) {
	before := f.waitForStatus("the cluster has a leader", f.clients[f.followerIDs[0]], func(status api.Status) bool { return status.Leader != "" })
	f.setLeader(before.Leader) // A stall of the host can have caused an election since the run began.
	follower := f.clients[f.followerIDs[0]]
	start := f.load.getTime()
	injectFault()
	injected = f.load.getTime()
	changed = injected + f.load.waitForChanges(injected, changesBetweenFaults)
	f.resumeDelay = changed - start
	f.waitForStatus("the term has changed", follower, func(status api.Status) bool { return status.Term > before.Term })
	return injected, changed
}

func (f *faultRun) killLeader() {
	f.measureFailover(func() { f.killNodes(f.leaderID) })
	f.saveDisk(f.leaderID)
	f.startNodes(f.leaderID)
}

func (f *faultRun) pauseLeader() {
	paused, changed := f.measureFailover(func() { f.sendSignal(f.leaderID, syscall.SIGSTOP) })
	if blockedTime := f.load.measureBlockedTime(f.clients[f.leaderID], paused, changed); blockedTime > 0 {
		f.t.Logf("the load allowed no change for %v of the %v until the first one", blockedTime, f.resumeDelay)
		f.resumeDelay -= blockedTime
	}
	f.sendSignal(f.leaderID, syscall.SIGCONT)
}

// partitionLeader leaves the old leader in contact with the clients and the relays.
func (f *faultRun) partitionLeader() {
	f.measureFailover(func() { f.network.cutNode(f.leaderID, f.followerIDs...) })
}

// restartLeader restarts the leader at once, so that it votes in the election of its successor.
func (f *faultRun) restartLeader(loseDisk func(id string)) {
	f.measureFailover(func() {
		f.killNodes(f.leaderID)
		loseDisk(f.leaderID)
		f.startNodes(f.leaderID)
	})
}

// killLeaderWithRelayCutOff cuts a relay's watch and reports. Its links stay up.
func (f *faultRun) killLeaderWithRelayCutOff() {
	f.network.cutNode("r3", managerIDs...)
	f.killLeader()
}

// leaveOutdatedMajority runs only two managers that both lack acknowledged changes. Plain Raft would elect one of them.
func (f *faultRun) leaveOutdatedMajority(loseDisk func(id string)) {
	laggingID, rolledBackID := f.followerIDs[0], f.followerIDs[1]
	f.network.cutNode(laggingID, f.leaderID)
	f.load.waitForChanges(f.load.getTime(), changesBetweenFaults)
	f.killNodes(f.leaderID, rolledBackID)
	loseDisk(rolledBackID)
	f.startNodes(rolledBackID)
	// This waits for as long as an election takes. If one succeeds, the history shows the lost changes.
	_, _ = f.clients[laggingID].GetStatus(f.t.Context())
	f.startNodes(f.leaderID)
}

// stallLeaderDisk requires changes both before and after another manager has taken over.
func (f *faultRun) stallLeaderDisk() {
	stalled, _ := f.measureFailover(func() { f.disks[f.leaderID].isStalled.Store(true) })
	defer f.disks[f.leaderID].isStalled.Store(false)
	elected := f.load.getTime()
	failoverTime := elected - stalled + f.load.waitForChanges(elected, changesBetweenFaults)
	f.t.Logf("another leader acknowledged a change %v after the stall", failoverTime.Round(time.Millisecond))
	if *leaderChangeCount > 0 && failoverTime > maxStallFailoverTime {
		f.t.Errorf("the failover took %v, expected at most %v", failoverTime, maxStallFailoverTime)
	}
	if f.isReady(f.leaderID) || !f.isReady(f.followerIDs[0]) {
		f.t.Errorf("expected that %s is ready, and that %s with its stalled disk is not", f.followerIDs[0], f.leaderID)
	}
}

// stallOtherDisks stalls one follower and every relay and gateway. The follower
// resumes as the leader dies, and the witnesses stay stalled during the election.
func (f *faultRun) stallOtherDisks() {
	for id, disk := range f.disks {
		disk.isStalled.Store(id != f.leaderID && id != f.followerIDs[0])
		defer disk.isStalled.Store(false)
	}
	harness.WaitUntil(f.t, "the stalled follower is not ready", func() bool { return !f.isReady(f.followerIDs[1]) })
	f.load.waitForChanges(f.load.getTime(), changesBetweenFaults)
	f.disks[f.followerIDs[1]].isStalled.Store(false)
	f.killLeader()
}

// loseResponseAfterSnapshot ends with the leader's death, so that the majority needs the follower whose response was lost.
func (f *faultRun) loseResponseAfterSnapshot() {
	f.killNodes(f.followerIDs[1])
	f.eraseDisk(f.followerIDs[1])
	f.network.lostResponseNumber.Store(1 + rand.Int64N(2))
	f.startNodes(f.followerIDs[1])
	harness.WaitUntil(f.t, "the response is lost", func() bool { return f.network.lostResponseNumber.Load() == 0 })
	f.waitUntilHealthy()
	f.killLeader()
}

func TestAdmissionIsLinearizableUnderManagerFaults(t *testing.T) {
	selected := slices.DeleteFunc(slices.Clone(faults), func(fault faultKind) bool { return !strings.Contains(fault.name, *faultFilter) })
	if len(selected) == 0 {
		t.Fatalf("-fault is %q, which matches no fault", *faultFilter)
	}
	cluster := startProxiedCluster(t)
	requests := startLoad(cluster)
	resumeDelays := map[string][]time.Duration{}
	faultCount := max(*leaderChangeCount, len(selected))
	for number := range faultCount {
		run := faultRun{proxiedCluster: cluster, load: requests}
		run.setLeader(cluster.waitUntilHealthy().Leader)
		fault := selected[number%len(selected)]
		t.Logf("%s: %s, leader %s", time.Now().Format("15:04:05.000"), fault.name, run.leaderID)
		fault.apply(&run)
		cluster.network.healAll()
		requests.waitForChanges(requests.getTime(), changesBetweenFaults)
		if run.resumeDelay > 0 {
			resumeDelays[fault.name] = append(resumeDelays[fault.name], run.resumeDelay.Round(time.Millisecond))
		}
		if *leaderChangeCount > 0 && run.resumeDelay > maxResumeDelay {
			t.Errorf("%s: admission resumed after %v, expected at most %v", fault.name, run.resumeDelay, maxResumeDelay)
		}
	}
	t.Logf("%d faults, final term %d", faultCount, cluster.waitUntilHealthy().Term)
	for _, name := range slices.Sorted(maps.Keys(resumeDelays)) {
		delays := slices.Sorted(slices.Values(resumeDelays[name]))
		t.Logf("%s: admission resumed after a median of %v and at most %v (%d faults)", name, delays[len(delays)/2], slices.Max(delays), len(delays))
	}
	verifyHistory(t, requests)
}

// TestLeaderIsStableUnderLoad is meant to run beside programs that saturate the host.
func TestLeaderIsStableUnderLoad(t *testing.T) {
	if *stableDuration == 0 {
		t.Skip("set -stable-duration to run this timing-dependent test")
	}
	cluster := startProxiedCluster(t)
	before := cluster.waitUntilHealthy()
	requests := startLoad(cluster)
	time.Sleep(*stableDuration)
	verifyHistory(t, requests)
	if after := cluster.waitUntilHealthy(); after.Term != before.Term {
		t.Errorf("the term rose from %d to %d without a fault", before.Term, after.Term)
	}
}

func verifyHistory(t *testing.T, requests *load) {
	t.Helper()
	history := requests.finish()
	outcomeCounts := map[outcome]int{}
	for _, request := range history {
		outcomeCounts[request.outcome]++
	}
	t.Logf("%d requests in %v for a capacity of %d streams: %v", len(history), requests.getTime().Round(time.Second), requests.capacity, outcomeCounts)
	if outcomeCounts[created] <= requests.capacity || outcomeCounts[refused] == 0 {
		t.Error("the requests did not compete for capacity")
	}
	var text bytes.Buffer
	for _, request := range history {
		fmt.Fprintln(&text, request.start, request.end, request.outcome, request.id, request.listedIDs)
	}
	requests.cluster.require(os.WriteFile(filepath.Join(t.ArtifactDir(), "history.txt"), text.Bytes(), 0o600))
	if result := checkHistory(history, requests.capacity); result != porcupine.Ok {
		t.Errorf("linearizability check = %s; -artifacts keeps the history and the logs", result)
	}
}
