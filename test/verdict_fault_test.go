package test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

var (
	verdictFaultCount   = flag.Int("verdict-faults", 2, "random faults in each cluster of TestEveryViewAgreesWithAnOutsideClient")
	verdictClusterCount = flag.Int("verdict-clusters", 1, "clusters that TestEveryViewAgreesWithAnOutsideClient runs in parallel")
	verdictFillsDisks   = flag.Bool("verdict-disks", false, "also fill the managers' history disks, which needs the right to mount")
)

const (
	// Every view must show an outage of minAlarmedOutage, and none may be critical after maxCriticalTime of clean content.
	minAlarmedOutage = 3 * time.Second
	maxCriticalTime  = 10 * time.Second
)

// The kinds of fault that follow those of applyFault.
const (
	decoderFault = historyFaultKindCount + iota
	suspensionFault
	lateBookingFault
	fullDiskFault
)

// verdictRun applies faults to one cluster, and compares its views and its history with an outside client.
type verdictRun struct {
	*outsideClient
	views *viewRecorder
	// volumes holds the mount point of each manager's history.
	volumes []string
}

func (r *verdictRun) applyAnyFault(kind int, site string, duration time.Duration) historyFault {
	fault := historyFault{from: time.Now(), sites: []string{site}, targets: []string{site}}
	switch kind {
	case decoderFault:
		fault.name, fault.causes = "dead decoder", []api.Cause{api.CauseOutputFailed}
		r.stopDecoder(site, duration)
	case suspensionFault:
		fault.name, fault.causes, fault.targets, fault.isIntended = "suspension", []api.Cause{api.CauseSuspended}, []string{""}, true
		must.Get(r.cluster.Client.UpdateStream(r.t.Context(), "match", api.StreamPatch{SuspendReceivers: []string{site}}))
		time.Sleep(duration)
		must.Get(r.cluster.Client.UpdateStream(r.t.Context(), "match", api.StreamPatch{ResumeReceivers: []string{site}}))
	case lateBookingFault:
		fault.name, fault.causes, fault.sites, fault.targets = "late booking", []api.Cause{api.CauseInputLost}, r.spec.Receivers, []string{"studio"}
		r.cluster.RunCommand("stream", "delete", "match", "--wait")
		r.isStalled.Store(true)
		r.spec.StartAt, r.spec.EndAt = time.Now().Add(2*time.Second), time.Now().Add(time.Hour)
		r.cluster.CreateStream("match", r.spec)
		time.Sleep(time.Until(r.spec.StartAt.Add(duration)))
		r.isStalled.Store(false)
		fault.dueOutage = &outage{duration: time.Since(r.spec.StartAt)}
	case fullDiskFault:
		release := r.fillHistoryDisks()
		fault = r.applyFault(0, site, duration)
		release()
		r.getHistory() // The fault lasts until the upload, because the gateways have the only copy of their records until then.
		return fault
	default:
		return r.applyFault(kind, site, duration)
	}
	r.waitForDelivery(1500 * time.Millisecond)
	fault.to = time.Now()
	return fault
}

// mountHistoryDisks moves each manager's history to a volume of its own.
func mountHistoryDisks(t *testing.T, cluster *harness.Cluster) (volumes []string) {
	for id := range cluster.Config.API {
		volume, path := t.TempDir(), filepath.Join(config.GetBundleDirectory(cluster.Directory, id), config.DataDirectoryName, "history.db")
		if err := syscall.Mount("tmpfs", volume, "tmpfs", 0, "size=64m"); err != nil {
			t.Skipf("cannot mount a tmpfs: %v", err)
		}
		t.Cleanup(func() { _ = syscall.Unmount(volume, syscall.MNT_DETACH) })
		cluster.ApplyFault("kill", id)
		if err := cmp.Or(os.Remove(path), os.Symlink(filepath.Join(volume, "history.db"), path)); err != nil {
			t.Fatal(err)
		}
		cluster.ApplyFault("restart", id)
		volumes = append(volumes, volume)
	}
	cluster.WaitUntilHealthy()
	return volumes
}

// fillHistoryDisks returns once every manager has an alarm for its history.
func (r *verdictRun) fillHistoryDisks() (release func()) {
	for _, volume := range r.volumes {
		if err := os.WriteFile(filepath.Join(volume, "filler"), make([]byte, 64<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
			r.t.Fatalf("filling %s returned %v, expected ENOSPC", volume, err)
		}
	}
	// A database first reuses its free pages, so it needs more history than those hold.
	labels := map[string]string{}
	for index := range 30 {
		labels[fmt.Sprint("filler-", index)] = strings.Repeat("x", 250)
	}
	harness.WaitUntil(r.t, "every manager has the alarm history-failed", func() bool {
		id := fmt.Sprint("filler-", time.Now().UnixNano())
		must.Get(r.cluster.Client.CreateStream(r.t.Context(), id, api.StreamSpec{Source: "east", Receivers: []string{"studio"}, RateMbps: 0.1, Labels: labels}))
		must.Get(r.cluster.Client.DeleteStream(r.t.Context(), id))
		return strings.Count(r.cluster.RunCommand("alarms"), "history-failed") == len(r.volumes)
	})
	return func() {
		for _, volume := range r.volumes {
			if err := os.Remove(filepath.Join(volume, "filler")); err != nil {
				r.t.Error(err)
			}
		}
	}
}

// waitUntilNotCritical follows a fault, after which the decoders have had clean content since cleanAt.
func (r *verdictRun) waitUntilNotCritical(name string, cleanAt time.Time) {
	start := time.Now()
	harness.WaitUntil(r.t, "no view is critical after "+name, func() bool {
		return slices.ContainsFunc(r.views.listSamples(start, time.Now()), func(sample viewSample) bool { return !sample.isCritical() })
	})
	if late := r.views.listSamples(cleanAt.Add(maxCriticalTime), time.Now()); slices.ContainsFunc(late, viewSample.isCritical) {
		r.t.Errorf("%s: the stream is critical after %v of clean content: %+v", name, maxCriticalTime, late[0].alarms)
	}
}

func (r *verdictRun) applyFaults(random *rand.Rand, count int) []historyFault {
	kindCount := fullDiskFault
	if len(r.volumes) > 0 {
		kindCount++
	}
	faults := make([]historyFault, count)
	for index := range faults {
		duration := time.Second + time.Duration(random.Int64N(int64(5*time.Second)))
		faults[index] = r.applyAnyFault(random.IntN(kindCount), r.spec.Receivers[random.IntN(2)], duration)
		r.waitUntilNotCritical(faults[index].name, r.findCleanStart())
		if faults[index].to = time.Now(); index > 0 {
			faults[index-1].to = faults[index].from // No incident falls between two faults.
		}
	}
	return faults
}

// expectAgreement compares the history with the decoders, and then each other view with the history.
func (r *verdictRun) expectAgreement(faults []historyFault) {
	report := r.expectHistory(faults...)
	for _, fault := range faults {
		samples := r.views.listSamples(fault.from, fault.to)
		isHarmless := fault.isIntended || slices.Equal(fault.causes, []api.Cause{api.CauseFailover})
		if index := slices.IndexFunc(samples, viewSample.isCritical); isHarmless && index >= 0 {
			r.t.Errorf("%s from %v cost no content, but the stream was critical: %+v", fault.name, fault.from.UTC(), samples[index].alarms)
		}
		for _, site := range r.spec.Receivers {
			measured := r.measureDueOutage(site, fault)
			if fault.isIntended || max(measured.duration, time.Duration(measured.lostCount)*encoderInterval) < minAlarmedOutage {
				continue
			}
			isShown := slices.ContainsFunc(fault.selectIncidents(site, report.Incidents), func(incident api.Incident) bool {
				return slices.ContainsFunc(samples, func(sample viewSample) bool { return sample.agreesOn(site, incident.Cause) })
			})
			if r.t.Logf("%s at %s: every view has the cause: %v", fault.name, site, isShown); !isShown {
				r.t.Errorf("%s at %s from %v: the state, the alarms and the metrics never all had the report's cause", fault.name, site, fault.from.UTC())
			}
		}
	}
}

// restoreOntoEmptyManagers loses the whole history.
func restoreOntoEmptyManagers(t *testing.T, cluster *harness.Cluster) {
	backupFile, nodeFile := filepath.Join(t.TempDir(), "treecast.backup"), config.GetNodeFile(cluster.Directory, "manager-1")
	cluster.RunCommand("backup", backupFile)
	cluster.ApplyFault("kill", "managers")
	volumeFiles := map[string]string{}
	for id := range cluster.Config.API {
		directory := filepath.Join(config.GetBundleDirectory(cluster.Directory, id), config.DataDirectoryName)
		if target, err := os.Readlink(filepath.Join(directory, "history.db")); err == nil {
			volumeFiles[directory] = target
		}
		if err := os.RemoveAll(directory); err != nil {
			t.Fatal(err)
		}
	}
	if result := harness.RunCommand(t, "restore", "--config", nodeFile, backupFile); result.ExitStatus != 0 {
		t.Fatalf("restore: %+v", result)
	}
	for directory, target := range volumeFiles {
		if err := cmp.Or(os.Remove(target), os.MkdirAll(directory, 0o700), os.Symlink(target, filepath.Join(directory, "history.db"))); err != nil {
			t.Fatal(err)
		}
	}
	cluster.ApplyFault("restart", "managers")
	cluster.WaitUntilHealthy()
}

func TestFullHistoryDisksHaveAnAlarm(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.MeshTopology)
	r := &verdictRun{outsideClient: &outsideClient{t: t, cluster: cluster}, volumes: mountHistoryDisks(t, cluster)}
	release := r.fillHistoryDisks()
	release()
	harness.WaitUntil(t, "the alarms history-failed end", func() bool { return !strings.Contains(cluster.RunCommand("alarms"), "history-failed") })
}

func TestEveryViewAgreesWithAnOutsideClient(t *testing.T) {
	for seed := *historySeed; seed < *historySeed+uint64(*verdictClusterCount); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r, cluster, random := &verdictRun{}, harness.StartCluster(t, harness.MeshTopology), rand.New(rand.NewPCG(seed, 1))
			if *verdictFillsDisks {
				r.volumes = mountHistoryDisks(t, cluster)
			}
			r.outsideClient, r.views = startOutsideClient(t, cluster), startViewRecorder(t, cluster)
			faults := r.applyFaults(random, *verdictFaultCount/2)
			r.expectAgreement(faults)

			lost := client.HistoryFilter{From: faults[0].from, To: faults[len(faults)-1].to}
			lost.From = slices.MaxFunc([]time.Time{lost.From, r.spec.StartAt}, time.Time.Compare)
			r.getHistory() // A later upload proves that the gateways have released the records of that time.
			restoreOntoEmptyManagers(t, cluster)
			r.getHistory()
			restoredAt := time.Now()
			faults = r.applyFaults(random, *verdictFaultCount-len(faults))
			r.expectAgreement(faults)

			before := must.Get(cluster.Client.GetStreamHistory(t.Context(), "match", lost))
			after := must.Get(cluster.Client.GetStreamHistory(t.Context(), "match", client.HistoryFilter{From: restoredAt}))
			for _, site := range r.spec.Receivers {
				if totals := before.Receivers[site]; totals.OnAirSeconds > 0 || totals.UnknownSeconds < int64(lost.To.Sub(lost.From).Seconds()) {
					t.Errorf("%s has the totals %+v for the %v that the restore lost, expected only unknown time", site, totals, lost.To.Sub(lost.From))
				}
				// A gateway that dies with its disk loses the second that it has not uploaded.
				deaths := slices.DeleteFunc(slices.Clone(faults), func(fault historyFault) bool {
					return fault.targets[0] != site || !strings.Contains(fault.name, "empty")
				})
				if totals := after.Receivers[site]; totals.OnAirSeconds == 0 || totals.UnknownSeconds > int64(len(deaths)) {
					t.Errorf("%s has the totals %+v since the restore, expected at most %d unknown seconds", site, totals, len(deaths))
				}
			}
		})
	}
}
