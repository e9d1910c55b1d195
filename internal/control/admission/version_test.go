package admission_test

import (
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

func TestClusterVersionRisesOnlyWithTheSupportOfEveryProcess(t *testing.T) {
	const version = nodeapi.MaxClusterVersion + 1
	for _, test := range []struct{ oldID, silentID, revokedID, expectedID string }{
		{},
		{oldID: "t3", expectedID: "t3"},
		{oldID: "manager-2", expectedID: "manager-2"},
		{silentID: "east", expectedID: "east"},
		{oldID: "t3", revokedID: "t3"},
	} {
		getBuild := func(id string) api.Build {
			if id == test.oldID {
				return api.Build{MaxClusterVersion: version - 1}
			}
			return api.Build{MaxClusterVersion: version}
		}
		c := newCluster(t, newTransitTopology(100))
		c.editReport = func(nodeID string, report *nodeapi.Report) bool {
			report.Build = getBuild(nodeID)
			return nodeID != test.silentID
		}
		if c.runStep(); test.revokedID != "" {
			c.mustSubmit(admission.RevokeNode{ID: test.revokedID, Signer: newSigner(t)})
		}
		managerBuilds := map[string]api.Build{"manager-1": getBuild("manager-1"), "manager-2": getBuild("manager-2")}
		decision, err := admission.Decide(c.newInput(), admission.RaiseClusterVersion{Version: version, ManagerBuilds: managerBuilds})
		if test.expectedID == "" && (err != nil || decision.Command.ClusterVersion != version) {
			t.Errorf("%+v: Decide returned %v, expected a command with the new version", test, err)
		}
		if test.expectedID != "" && (!api.IsProblem(err, api.ProblemRefused) || !strings.Contains(err.Error(), ": "+test.expectedID+";")) {
			t.Errorf("%+v: Decide returned %v, expected a refusal", test, err)
		}
	}
}

func TestReportFromBeforeTheRequestDoesNotProveABuild(t *testing.T) {
	const version = nodeapi.MaxClusterVersion + 1
	c := newCluster(t, newTransitTopology(100))
	var request admission.RaiseClusterVersion
	for _, silentID := range []string{"", "east"} {
		request = admission.RaiseClusterVersion{Version: version, RequestedAt: c.now.Add(1)}
		c.editReport = func(nodeID string, report *nodeapi.Report) bool {
			report.Build.MaxClusterVersion = version
			return nodeID != silentID
		}
		c.runFor(2 * stepInterval)
	}
	if _, err := admission.Decide(c.newInput(), request); !api.IsProblem(err, api.ProblemRefused) || !strings.Contains(err.Error(), ": east;") {
		t.Errorf("Decide returned %v, expected a refusal that names east", err)
	}
}
