package change

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/dataplane/agent"
	"github.com/palomar-broadcast/treecast/internal/emulation/generate"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/test/harness"
)

var churnCreateCount = flag.Int("churn-creates", 100, "number of creates in the churn of TestFullBackbone; 1,000 give as many requests as Palomar's day")

const (
	reprotectionTime = 10 * time.Second
	// secondFailureDuration lets an overbooked detour fall behind.
	secondFailureDuration = 3 * time.Second
)

func TestFullBackbone(t *testing.T) {
	c := startFullCluster(t)
	for changeIndex, test := range []struct {
		name    string
		prepare func() change
	}{
		{"defragmentation", c.prepareDefragmentation},
		{"busiest drain", func() change { return prepareBusiestDrain(c.loadedCluster) }},
		{"update", c.prepareUpdates},
	} {
		t.Log(test.name)
		for targetIndex, findTarget := range []func(*loadedCluster) string{findLeader, findSecondBusiestRelay} {
			for stepIndex, step := range steps {
				if *runsAllFaults || (targetIndex == min(changeIndex, 1) && stepIndex == 1+changeIndex%2) {
					c.waitUntilSettled()
					runRound(c.loadedCluster, test.prepare(), step, findTarget(c.loadedCluster))
				}
			}
		}
	}
	c.runSecondFailure()
	c.runChurn()
	c.verifyEmptyAfterDeletion()
}

// findSecondBusiestRelay returns the relay that takes most of the load in a drain of the busiest.
func findSecondBusiestRelay(c *loadedCluster) string { return c.listRelaysByLoad()[1].ID }

func (c *fullCluster) prepareDefragmentation() change {
	create := c.findDefragmentingCreate()
	return change{
		submit: func() error {
			// Streams with a bypass are not moved, so a relay's failure can cause a refusal.
			_, err := c.Client.CreateStream(c.t.Context(), create.ID, create.Spec)
			return ignoreRefusal(err)
		},
		undo: func() {
			_, err := c.Client.DeleteStream(c.t.Context(), create.ID)
			c.checkError(ignoreRefusal(err))
		},
	}
}

// prepareUpdates gives each flow a higher rate and one more receiver, wherever that fits.
func (c *fullCluster) prepareUpdates() change {
	undoPatches := map[string]api.StreamPatch{}
	return change{
		submit: func() error {
			for index, flow := range c.flows {
				stream, site := flow.Stream, c.network.Sites[index%len(c.network.Sites)].ID
				patch := api.StreamPatch{RateMbps: new(1.05 * stream.RateMbps)}
				if site != stream.Source && !slices.Contains(stream.Receivers, site) {
					patch.AddReceivers = []string{site}
				}
				if _, err := c.Client.UpdateStream(c.t.Context(), stream.ID, patch); err == nil {
					undoPatches[stream.ID] = api.StreamPatch{RateMbps: &stream.RateMbps, RemoveReceivers: patch.AddReceivers}
				} else if !api.IsProblem(err, api.ProblemRefused) {
					return err
				}
			}
			return nil
		},
		undo: func() {
			if len(undoPatches) == 0 {
				c.t.Fatal("every update was refused")
			}
			for id, patch := range undoPatches {
				_, err := c.Client.UpdateStream(c.t.Context(), id, patch)
				c.checkError(err)
			}
		},
	}
}

// ignoreRefusal also ignores the answer to a later request for a refused stream.
func ignoreRefusal(err error) error {
	if api.IsProblem(err, api.ProblemRefused) || api.IsProblem(err, api.ProblemNotFound) {
		return nil
	}
	return err
}

// runSecondFailure kills the busiest relay, and after reprotectionTime cuts the link that the most covered
// bypasses use. The flows that list the link as exposed keep sending, but are no longer verified.
func (c *fullCluster) runSecondFailure() {
	c.waitUntilSettled()
	relay := c.listRelaysByLoad()[0].ID
	c.killNode(relay)
	time.Sleep(reprotectionTime)
	streams := c.listStreams()
	link, coveredCount := c.findBusiestCoveredLink(streams)
	checkGap(c.loadedCluster, "first failure, of "+relay)

	exposed := slices.DeleteFunc(streams, func(stream api.Stream) bool { return !slices.Contains(stream.ExposedFailures, link) })
	var exposedFlows []*harness.Flow
	c.flows = slices.DeleteFunc(c.flows, func(flow *harness.Flow) bool {
		isExposed := slices.ContainsFunc(exposed, func(stream api.Stream) bool { return stream.ID == flow.Stream.ID })
		if isExposed {
			exposedFlows = append(exposedFlows, flow)
		}
		return isExposed
	})
	c.ApplyFault("cut", link)
	time.Sleep(secondFailureDuration)
	checkGap(c.loadedCluster, fmt.Sprintf("second failure, of %s, on %d covered bypasses and exposed for %d streams", link, coveredCount, len(exposed)))
	for _, flow := range exposedFlows {
		flow.StopSender()
	}

	c.ApplyFault("heal", link)
	c.ApplyFault("restart", relay)
	c.waitUntilSettled()
	checkGap(c.loadedCluster, "return to the base plans")
}

func (c *fullCluster) findBusiestCoveredLink(streams []api.Stream) (id string, maxCount int) {
	for _, link := range c.listBackboneLinks() {
		count := 0
		for _, stream := range streams {
			isPrimary := stream.Plan.Primary[link.A] == link.B || stream.Plan.Primary[link.B] == link.A
			if isPrimary && stream.Generation != stream.BaseGeneration && !slices.Contains(stream.ExposedFailures, link.ID) {
				count++
			}
		}
		if count > maxCount {
			id, maxCount = link.ID, count
		}
	}
	if maxCount == 0 {
		c.t.Fatalf("no bypass covers a backbone link %v after the failure", reprotectionTime)
	}
	return id, maxCount
}

// runChurn replaces half of the flows by streams that are created, updated and deleted without a pause.
func (c *fullCluster) runChurn() {
	replacedCount := len(c.flows) / 2
	for _, flow := range c.flows[:replacedCount] {
		flow.StopAndVerify()
		_, err := c.Client.DeleteStream(c.t.Context(), flow.Stream.ID)
		c.checkError(err)
	}
	c.flows = c.flows[replacedCount:]
	events := c.generateEvents(generate.WorkloadOptions{
		Traffic: generate.Traffic{StreamCount: *churnCreateCount}, MeanLifetime: time.Duration(replacedCount) * time.Second, UpdateFraction: 0.5,
	})
	acceptedCount := 0
	for _, event := range events {
		err := c.sendRequest("churn-"+event.ID, event)
		if c.checkError(ignoreRefusal(err)); err == nil {
			acceptedCount++
		}
	}
	checkGap(c.loadedCluster, fmt.Sprintf("churn of %d requests, %d accepted", len(events), acceptedCount))
}

func (c *fullCluster) sendRequest(id string, event workload.Event) (err error) {
	switch event.Op {
	case workload.OpCreate:
		_, err = c.Client.CreateStream(c.t.Context(), id, event.Spec)
	case workload.OpUpdate:
		_, err = c.Client.UpdateStream(c.t.Context(), id, event.Patch)
	default:
		_, err = c.Client.DeleteStream(c.t.Context(), id)
	}
	return err
}

func (c *fullCluster) verifyEmptyAfterDeletion() {
	for _, flow := range c.flows {
		flow.StopAndVerify()
	}
	if busiest := c.listRelaysByLoad()[0]; busiest.ReservedBps == 0 || c.countSavedStreams(busiest.ID) == 0 {
		c.t.Fatalf("%s has no reservation or an empty table before the deletion", busiest.ID)
	}
	for _, stream := range c.listStreams() {
		_, err := c.Client.DeleteStream(c.t.Context(), stream.ID)
		c.checkError(err)
	}
	harness.WaitUntil(c.t, "no arc has a reservation", func() bool {
		return !slices.ContainsFunc(c.listNodes(), func(node api.Node) bool { return node.ReservedBps != 0 })
	})
	for _, node := range c.listNodes() {
		harness.WaitUntil(c.t, "the saved table of "+node.ID+" is empty", func() bool { return c.countSavedStreams(node.ID) == 0 })
	}
}

func (c *fullCluster) countSavedStreams(nodeID string) int {
	settings, err := config.LoadNode(config.GetNodeFile(c.Directory, nodeID))
	c.checkError(err)
	data, err := os.ReadFile(filepath.Join(settings.DataDirectory, agent.TableFileName))
	c.checkError(err)
	tables, err := agent.DecodeTableFile(data)
	c.checkError(err)
	return len(tables[0].Records) - 1 // One record holds the settings.
}
