package test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/test/harness"
)

var (
	historyFaultCount   = flag.Int("history-faults", 3, "random faults in each cluster of TestHistoryAgreesWithAnOutsideClient")
	historyClusterCount = flag.Int("history-clusters", 1, "clusters that TestHistoryAgreesWithAnOutsideClient runs in parallel")
	historySeed         = flag.Uint64("history-seed", 1, "seed of the first cluster's faults")
)

// historyFault is a fault that has been applied, and what the history must say about it.
type historyFault struct {
	name     string
	from, to time.Time
	// Each incident at sites must have one of causes and of targets. Other sites must have none.
	sites, targets []string
	causes         []api.Cause
	// isDeath allows the time and the loss to be off by 1 s. hasNoGap is set for loss that stalls no decoder.
	isDeath, hasNoGap bool
	// isIntended is set if no content was due, so none is lost. dueOutage, unless nil, is the part of the decoder's gap in which content was due.
	isIntended bool
	dueOutage  *outage
}

const historyFaultKindCount = 10

// applyFault applies and undoes one fault.
func (c *outsideClient) applyFault(kind int, site string, duration time.Duration) historyFault {
	allSites, gatewayDown, failover := []string{"east", "west"}, []api.Cause{api.CauseGatewayDown}, []api.Cause{api.CauseFailover}
	relay := waitForStream(c.t, c.cluster, "match", "is on its base plan", func(s api.Stream) bool {
		return s.State == api.StreamActive && s.Generation == s.BaseGeneration && s.ReceiverStatus[site].Path == "primary"
	}).Plan.Primary[site]
	fault := historyFault{from: time.Now(), sites: []string{site}, targets: []string{site}}
	applyAndUndo := func(op, undo string, undoFlags ...string) {
		for _, target := range fault.targets {
			c.cluster.ApplyFault(op, target)
		}
		time.Sleep(duration)
		for _, target := range fault.targets {
			c.cluster.ApplyFault(undo, target, undoFlags...)
		}
		fault.name = fmt.Sprint(op, fault.targets, undoFlags)
	}
	switch kind {
	case 0:
		fault.name, fault.sites, fault.targets, fault.causes = "stall", allSites, []string{"studio"}, []api.Cause{api.CauseInputLost}
		c.stallEncoder(duration)
	case 1:
		fault.name, fault.sites, fault.targets, fault.causes, fault.hasNoGap = "excess", allSites, []string{"studio"}, []api.Cause{api.CauseOverRate}, true
		c.extraCount.Store(1)
		time.Sleep(duration)
		c.extraCount.Store(0)
		c.waitForDelivery(2 * time.Second) // The policer's bucket fills slowly.
	case 2, 3:
		fault.causes, fault.isDeath = gatewayDown, true
		applyAndUndo("kill", "restart", "--disk", []string{"keep", "empty"}[kind%2])
	case 4:
		fault.causes = gatewayDown
		applyAndUndo("pause", "resume")
	case 5:
		fault.sites, fault.targets, fault.causes, fault.isDeath = allSites, []string{"studio"}, gatewayDown, true
		applyAndUndo("kill", "restart")
	case 6:
		fault.sites, fault.targets, fault.causes = allSites, []string{"studio"}, gatewayDown
		applyAndUndo("pause", "resume")
	case 7:
		// Until the second cut, the first one is a failover.
		fault.targets, fault.causes = []string{site + ":r3", site + ":r4"}, []api.Cause{api.CauseFailover, api.CauseLate, api.CauseNetworkLoss}
		applyAndUndo("cut", "heal")
	case 8:
		fault.targets, fault.causes = []string{site + ":" + relay}, failover
		applyAndUndo("cut", "heal")
	case 9:
		fault.targets, fault.causes = []string{relay}, failover
		applyAndUndo("kill", "restart")
	}
	c.cluster.WaitUntilHealthy()
	c.waitForDelivery(1500 * time.Millisecond)
	fault.to = time.Now()
	return fault
}

func (f historyFault) selectIncidents(site string, incidents []api.Incident) []api.Incident {
	return slices.DeleteFunc(slices.Clone(incidents), func(incident api.Incident) bool {
		return incident.Site != site || incident.StartAt.Before(f.from.Add(-minOutageGap)) || !incident.StartAt.Before(f.to.Add(-minOutageGap))
	})
}

// measureDueOutage returns what the decoder of site missed during fault, without the content that was not due.
func (c *outsideClient) measureDueOutage(site string, fault historyFault) outage {
	measured := c.measureOutage(site, fault.from, fault.to)
	if fault.isIntended && slices.Contains(fault.sites, site) {
		measured.lostCount = 0
	}
	return *cmp.Or(fault.dueOutage, &measured)
}

// compareWithHistory returns how the incidents of fault at site differ from the outage that the decoder measured.
func (f historyFault) compareWithHistory(site string, measured outage, incidents []api.Incident) (recorded outage, problems []string) {
	isAffected, hasIncident := slices.Contains(f.sites, site), false
	for _, incident := range f.selectIncidents(site, incidents) {
		// A relay can be on the paths of both sites.
		if hasIncident = true; !slices.Contains(f.causes, incident.Cause) || !slices.Contains(f.targets, incident.Target) || (!isAffected && incident.Cause != api.CauseFailover) {
			problems = append(problems, fmt.Sprintf("incident %+v is invented, or has a wrong cause or target", incident))
		}
		recorded.duration += time.Duration(incident.DurationMs) * time.Millisecond
		recorded.lostCount += int64(incident.LostCount)
	}
	if isAffected && !hasIncident {
		problems = append(problems, "the history has no incident")
	}
	timeTolerance, lossTolerance := 200*time.Millisecond, int64(0)
	if f.isDeath {
		timeTolerance, lossTolerance = time.Second, int64(time.Second/encoderInterval)
	}
	lossError := recorded.lostCount - measured.lostCount
	if max(lossError, -lossError) > lossTolerance || (!f.hasNoGap && (recorded.duration-measured.duration).Abs() > timeTolerance) {
		problems = append(problems, "the duration or the loss differs")
	}
	return recorded, problems
}

func (c *outsideClient) expectHistory(faults ...historyFault) api.StreamHistory {
	c.t.Helper()
	report := c.getHistory()
	for _, fault := range faults {
		for _, site := range []string{"east", "west"} {
			measured := c.measureDueOutage(site, fault)
			recorded, problems := fault.compareWithHistory(site, measured, report.Incidents)
			c.t.Logf("%s at %s: decoder %d ms %d lost, history %d ms %d lost", fault.name, site,
				measured.duration.Milliseconds(), measured.lostCount, recorded.duration.Milliseconds(), recorded.lostCount)
			for _, problem := range problems {
				c.t.Errorf("%s at %s from %v: %s", fault.name, site, fault.from.UTC(), problem)
			}
		}
	}
	if c.t.Failed() {
		c.t.Log(c.cluster.RunCommand("stream", "report", "match"))
	}
	return report
}

func TestHistoryAgreesWithAnOutsideClient(t *testing.T) {
	for seed := *historySeed; seed < *historySeed+uint64(*historyClusterCount); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c, random := startOutsideClient(t, harness.StartCluster(t, harness.MeshTopology)), rand.New(rand.NewPCG(seed, 0))
			faults := make([]historyFault, *historyFaultCount)
			for index := range faults {
				duration := time.Second + time.Duration(random.Int64N(int64(4*time.Second)))
				faults[index] = c.applyFault(random.IntN(historyFaultKindCount), []string{"east", "west"}[random.IntN(2)], duration)
				if index > 0 {
					faults[index-1].to = faults[index].from // No incident falls between two faults.
				}
			}
			faults[0].from = time.Time{}
			c.expectHistory(faults...)
		})
	}
}

func TestComparisonWithTheHistoryFindsEachDifference(t *testing.T) {
	start := time.Unix(1e9, 0)
	fault := historyFault{from: start, to: start.Add(time.Minute), sites: []string{"east"}, targets: []string{"r3"}, causes: []api.Cause{api.CauseNetworkLoss}}
	for name, edit := range map[string]func(*api.Incident){
		"":         func(*api.Incident) {},
		"missing":  func(incident *api.Incident) { incident.Site = "west" },
		"cause":    func(incident *api.Incident) { incident.Cause = api.CauseInputLost },
		"target":   func(incident *api.Incident) { incident.Target = "r4" },
		"duration": func(incident *api.Incident) { incident.DurationMs += 201 },
		"loss":     func(incident *api.Incident) { incident.LostCount-- },
	} {
		incident := api.Incident{StartAt: start, DurationMs: 1000, Site: "east", Cause: api.CauseNetworkLoss, Target: "r3", LostCount: 250}
		edit(&incident)
		if _, problems := fault.compareWithHistory("east", outage{time.Second, 250}, []api.Incident{incident}); (len(problems) == 0) != (name == "") {
			t.Errorf("difference %q: got problems %q", name, problems)
		}
	}
}
