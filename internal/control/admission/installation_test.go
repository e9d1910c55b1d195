package admission_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

// newTwoReceiverCluster returns a transit cluster with the active stream "s" from west to east and north.
// North is homed like east. The relay "spur" is in no plan.
func newTwoReceiverCluster(t *testing.T) *cluster {
	network := newTransitTopology(100)
	network.Relays, network.Sites = append(network.Relays, api.TopologyNode{ID: "spur"}), append(network.Sites, api.TopologyNode{ID: "north"})
	for _, ends := range [][2]string{{"north", "e1"}, {"north", "e2"}, {"spur", "e1"}} {
		network.Links = append(network.Links, api.TopologyLink{A: ends[0], B: ends[1], CapacityMbps: 1000, DelayMs: 1})
	}
	c := newCluster(t, network)
	c.createActiveStream("s", newSpec(8, "west", "east", "north"))
	return c
}

// withholdChanges keeps later changes from the late nodes, and keeps the copies for their neighbours from the others given.
func (c *cluster) withholdChanges(lateIDs, withoutCopyIDs []string) {
	position := c.Position()
	c.editReport = func(nodeID string, report *nodeapi.Report) bool {
		if slices.Contains(lateIDs, nodeID) {
			report.Installed = position
		}
		if slices.Contains(lateIDs, nodeID) || slices.Contains(withoutCopyIDs, nodeID) {
			report.NeighborCopies = position
		}
		return true
	}
}

// awaitAnswer commits request, and returns the time until its Installation is done.
func (c *cluster) awaitAnswer(request admission.Request) (time.Duration, error) {
	c.t.Helper()
	if err := c.submitRequest(request); err != nil && !api.IsProblem(err, api.ProblemNotFound) {
		c.t.Fatal(err)
	}
	start, installation := c.now, admission.NewInstallation(c.now, c.State, request)
	for ; ; c.runStep() {
		if isDone, err := installation.Check(c.now, c.State, c.monitor); isDone {
			return c.now.Sub(start), err
		}
	}
}

func TestAnswerWaitsForTheNodesThatAChangeTouches(t *testing.T) {
	newUpdate := func(patch api.StreamPatch) admission.Request { return admission.UpdateStream{ID: "s", Patch: patch} }
	create := admission.CreateStream{ID: "new", Spec: newSpec(8, "west", "east")}
	changed := newTwoReceiverCluster(t).ExportTopology()
	changed.Links[0].CapacityMbps++
	for name, test := range map[string]struct {
		request admission.Request
		// lateID is touched by the request, neighborID holds its copy, and untouchedID is neither.
		lateID, neighborID, untouchedID string
	}{
		"create, at a receiver": {create, "east", "e2", "north"},
		"create, at a relay":    {create, "e1", "east", "spur"},
		"higher rate":           {newRateUpdate(16), "west", "w1", "spur"},
		"removed receiver":      {newUpdate(api.StreamPatch{RemoveReceivers: []string{"north"}}), "north", "e1", "spur"},
		"new input":             {newUpdate(api.StreamPatch{Input: new("udp://:5000")}), "west", "w2", "e1"},
		"new output":            {newUpdate(api.StreamPatch{Outputs: map[string]api.URLList{"east": {"udp://192.0.2.1:5000"}}}), "east", "e1", "w1"},
		"delete":                {admission.DeleteStream{ID: "s"}, "west", "w1", "e1"},
		"revocation":            {admission.RevokeNode{ID: "spur", Signer: newSigner(t)}, "e1", "t3", "spur"},
		"topology":              {admission.ApplyTopology{Topology: changed}, "spur", "e1", ""},
	} {
		t.Run(name, func(t *testing.T) {
			expectAnswer := func(c *cluster, expectedDelay time.Duration, isSuccess bool) {
				t.Helper()
				delay, err := c.awaitAnswer(test.request)
				isUnknown := api.IsProblem(err, api.ProblemUnknownOutcome) && strings.Contains(err.Error(), test.lateID)
				if delay != expectedDelay || (err == nil) != isSuccess || isUnknown == isSuccess {
					t.Fatalf("the answer after %v is %v, expected success %v after %v", delay, err, isSuccess, expectedDelay)
				}
			}
			c := newTwoReceiverCluster(t)
			c.withholdChanges([]string{test.untouchedID}, nil)
			expectAnswer(c, stepInterval, true)

			c = newTwoReceiverCluster(t)
			c.withholdChanges([]string{test.lateID, test.untouchedID}, nil)
			expectAnswer(c, admission.InstallationTimeout, true)

			c = newTwoReceiverCluster(t)
			c.withholdChanges([]string{test.lateID}, []string{test.neighborID})
			expectAnswer(c, admission.InstallationTimeout, false)
			c.runFor(time.Minute)
			c.replaceLeader()
			expectAnswer(c, admission.InstallationTimeout, false)
			c.editReport = nil
			expectAnswer(c, stepInterval, true)
		})
	}
}

func TestAnswerDoesNotFailForNodesThatAreNotLive(t *testing.T) {
	for name, test := range map[string]struct {
		down, late    []string
		expectedDelay time.Duration
	}{
		"a dead relay":                        {down: []string{"e1"}, expectedDelay: stepInterval},
		"a dead receiver":                     {down: []string{"east"}, expectedDelay: stepInterval},
		"a dead site behind two dead relays":  {down: []string{"e1", "e2", "east"}, expectedDelay: admission.InstallationTimeout},
		"a dead neighbour of a late receiver": {down: []string{"e1"}, late: []string{"east"}, expectedDelay: admission.InstallationTimeout},
	} {
		c := newTwoReceiverCluster(t)
		c.down = test.down
		c.runFor(10 * time.Second)
		c.withholdChanges(test.late, nil)
		if delay, err := c.awaitAnswer(newRateUpdate(4)); err != nil || delay != test.expectedDelay {
			t.Errorf("%s: the answer after %v is %v, expected success after %v", name, delay, err, test.expectedDelay)
		}
	}
}

func TestAnswerWaitsUntilTheNeighborsOfADeadNodeHaveItsChange(t *testing.T) {
	c := newTwoReceiverCluster(t)
	c.down = []string{"west"}
	c.runFor(time.Second)
	c.withholdChanges([]string{"w1"}, nil)
	if delay, _ := c.awaitAnswer(admission.DeleteStream{ID: "s"}); delay != admission.InstallationTimeout {
		t.Errorf("the answer took %v, expected it to wait %v for w1", delay, admission.InstallationTimeout)
	}
}

func TestAnswerWaitsUntilANeighborCanRestoreAnInstalledChange(t *testing.T) {
	request := admission.UpdateStream{ID: "s", Patch: api.StreamPatch{Outputs: map[string]api.URLList{"east": {"udp://192.0.2.1:5000"}}}}
	for expectedDelay, withoutCopyIDs := range map[time.Duration][]string{stepInterval: {"e1"}, admission.InstallationTimeout: {"e1", "e2"}} {
		c := newTwoReceiverCluster(t)
		c.withholdChanges(nil, withoutCopyIDs)
		if delay, err := c.awaitAnswer(request); err != nil || delay != expectedDelay {
			t.Errorf("without a copy at %v, the answer after %v is %v, expected success after %v", withoutCopyIDs, delay, err, expectedDelay)
		}
	}
}

func TestSilentRegionThatIsLinkedToReportingNodesIsLive(t *testing.T) {
	c := newTwoReceiverCluster(t)
	c.dropReports("e1", "e2", "east", "north", "spur")
	c.runFor(10 * time.Second)
	if _, err := c.awaitAnswer(admission.DeleteStream{ID: "s"}); !api.IsProblem(err, api.ProblemUnknownOutcome) {
		t.Errorf("the answer is %v, expected an unknown outcome", err)
	}
}

func TestAnswerDoesNotWaitForANodeThatHasNeverJoined(t *testing.T) {
	c := newTransitCluster(t)
	network := c.ExportTopology()
	network.Sites = append(network.Sites, api.TopologyNode{ID: "new"})
	network.Links = append(network.Links, api.TopologyLink{A: "new", B: "e1", CapacityMbps: 100})
	c.down = []string{"new"}
	c.editReport = reportLinksStarting
	if delay, err := c.awaitAnswer(admission.ApplyTopology{Topology: network}); err != nil || delay != stepInterval {
		t.Errorf("the answer after %v is %v, expected success after %v", delay, err, stepInterval)
	}
}

func TestAnswerWaitsForANodeThatHasReturnedSinceTheLastAssessment(t *testing.T) {
	c := newTwoReceiverCluster(t)
	c.down = []string{"west"}
	c.runFor(time.Second)
	request := admission.DeleteStream{ID: "s"}
	c.mustSubmit(request)
	c.replaceLeader()
	installation := admission.NewInstallation(c.now, c.State, request)
	c.monitor.AssessHealth(c.now, c.State)
	for _, id := range []string{"w1", "w2", "e1", "e2", "east", "north"} {
		c.monitor.RecordReport(c.now, id, nodeapi.Report{Installed: c.Position(), NeighborCopies: c.Position(), Links: []nodeapi.LinkState{{Peer: "west", Up: true}}})
	}
	if isDone, _ := installation.Check(c.now, c.State, c.monitor); isDone {
		t.Error("the answer is done, expected it to wait for west")
	}
}

func TestAnswerWaitsForTheDeletionThatIncludesItsChange(t *testing.T) {
	c := newTwoReceiverCluster(t)
	c.withholdChanges([]string{"east"}, nil)
	request := admission.UpdateStream{ID: "s", Patch: api.StreamPatch{SuspendReceivers: []string{"east"}}}
	c.mustSubmit(request)
	c.mustSubmit(admission.DeleteStream{ID: "s"})
	if delay, _ := c.awaitAnswer(request); delay != admission.InstallationTimeout {
		t.Errorf("the answer took %v, expected it to wait %v for east", delay, admission.InstallationTimeout)
	}
}

func TestAnswerIsUnknownWhileSilentNodesMayCarryTheStream(t *testing.T) {
	planIDs := []string{"t1", "t2", "t3", "w1", "w2", "e1", "e2", "west", "east", "north"}
	for name, isolate := range map[string]func(*cluster){
		"no node reports": func(c *cluster) { c.dropReports(append([]string{"spur"}, planIDs...)...) },
		"the only reporting node has lost its link to the others": func(c *cluster) { c.down = planIDs },
	} {
		for _, request := range []admission.Request{
			admission.UpdateStream{ID: "s", Patch: api.StreamPatch{SuspendReceivers: []string{"east"}}},
			admission.UpdateStream{ID: "s", Patch: api.StreamPatch{RemoveReceivers: []string{"north"}}},
			admission.DeleteStream{ID: "s"},
			admission.RevokeToken{Name: "guest", Signer: newSigner(t)},
		} {
			c := newTwoReceiverCluster(t)
			c.mustSubmit(admission.CreateToken{Spec: api.TokenSpec{Name: "guest", Role: api.RoleOperator}, Secret: "secret"})
			isolate(c)
			for _, attempt := range []string{"first", "repeated"} {
				c.runFor(10 * time.Second)
				if _, err := c.awaitAnswer(request); !api.IsProblem(err, api.ProblemUnknownOutcome) {
					t.Errorf("%s: the answer to the %s %T is %v, expected an unknown outcome", name, attempt, request, err)
				}
			}
			c.down, c.editReport = nil, nil
			if _, err := c.awaitAnswer(request); err != nil {
				t.Errorf("%s: the answer to %T is %v after the nodes returned, expected success", name, request, err)
			}
		}
	}
}

func TestInputChangeIsUnknownWhileItsSourceIsCutOffWithItsRelays(t *testing.T) {
	c := newTwoReceiverCluster(t)
	c.down = []string{"w1", "w2", "west"}
	c.runFor(10 * time.Second)
	request := admission.UpdateStream{ID: "s", Patch: api.StreamPatch{Input: new("udp://127.0.0.1:5999")}}
	for _, attempt := range []string{"first", "repeated"} {
		if _, err := c.awaitAnswer(request); !api.IsProblem(err, api.ProblemUnknownOutcome) {
			t.Errorf("the answer to the %s request is %v, expected an unknown outcome", attempt, err)
		}
	}
	c.down = nil
	if _, err := c.awaitAnswer(request); err != nil {
		t.Errorf("the answer is %v after the nodes returned, expected success", err)
	}
}
