package admission_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/pki/pkitest"
)

func newSigner(t testing.TB) *pki.Credentials {
	return pkitest.NewAuthority(t).IssueCredentials("manager-1", pki.RoleManager)
}

// expectEvents submits request, and compares the "kind subject" of each event that it causes with expected.
func (c *cluster) expectEvents(name string, request admission.Request, expected ...string) {
	c.t.Helper()
	lastSequence := c.LastEventSequence()
	c.mustSubmit(request)
	var actual []string
	for _, event := range c.ListEvents(lastSequence, state.MaxEventCount) {
		actual = append(actual, strings.TrimSpace(string(event.Kind)+" "+event.Subject))
	}
	if !slices.Equal(actual, expected) {
		c.t.Errorf("%s: events are %q, expected %q", name, actual, expected)
	}
}

func TestOnlySignedRevocationsAreRecovered(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	leader := authority.IssueCredentials("manager-1", pki.RoleManager)
	leader.AddRevocations(nodeapi.Revocations{Nodes: []string{"manager-3"}})
	signAs := func(signer *pki.Credentials) nodeapi.Revocations {
		return must.Get(signer.SignRevocations(nodeapi.Revocations{Nodes: []string{"t1"}}))
	}
	modified := signAs(leader)
	modified.Nodes = []string{"t1", "t2"}
	for name, test := range map[string]struct {
		list           nodeapi.Revocations
		expectedEvents []string
	}{
		"another manager": {signAs(authority.IssueCredentials("manager-2", pki.RoleManager)), []string{"node-revoked t1"}},
		"revoked manager": {list: signAs(authority.IssueCredentials("manager-3", pki.RoleManager))},
		"relay":           {list: signAs(authority.IssueCredentials("w1", pki.RoleRelay))},
		"another cluster": {list: signAs(newSigner(t))},
		"modified":        {list: modified},
		"unsigned":        {list: nodeapi.Revocations{Nodes: []string{"t1"}}},
	} {
		c := newCluster(t, newTransitTopology(100))
		reports := map[string]nodeapi.CredentialReport{"w1": {Revocations: []nodeapi.Revocations{test.list}}}
		c.expectEvents(name, admission.ReviewRevocations{Reports: reports, Signer: leader}, test.expectedEvents...)
		if c.IsRevoked("t1") != (test.expectedEvents != nil) {
			t.Errorf("%s: IsRevoked(t1) is %v", name, c.IsRevoked("t1"))
		}
	}
}

func TestLeaderRecoversTheRevocationsOfAReadmittedManager(t *testing.T) {
	c, authority := newCluster(t, newTransitTopology(100)), pkitest.NewAuthority(t)
	leader, readmitted := authority.IssueCredentials("manager-1", pki.RoleManager), authority.IssueCredentials("manager-3", pki.RoleManager)
	c.mustSubmit(admission.RevokeManager{ID: "manager-3", Signer: leader})
	backup := c.Clone()
	c.mustSubmit(admission.ReadmitManager{ID: "manager-3", Signer: leader})
	c.mustSubmit(admission.RevokeNode{ID: "t1", Signer: readmitted})
	list, selfSigned := c.GetRevocations(), nodeapi.Revocations{Nodes: []string{"t1"}, MembershipChanges: map[string]uint64{"manager-3": 2}}
	selfSigned.Readmissions = map[string]nodeapi.Revocations{"manager-3": must.Get(readmitted.SignRevocations(selfSigned))}
	c.State = backup
	reviewTwice := func(list nodeapi.Revocations) {
		for range 2 {
			leader.AddRevocations(c.GetRevocations())
			c.mustSubmit(admission.ReviewRevocations{Reports: map[string]nodeapi.CredentialReport{"w1": {Revocations: []nodeapi.Revocations{list}}}, Signer: leader})
		}
	}
	if reviewTwice(must.Get(readmitted.SignRevocations(selfSigned))); c.IsRevoked("t1") || !c.GetRevocations().RejectsNode("manager-3") {
		t.Fatal("a removed manager has signed its own readmission")
	}
	if reviewTwice(list); !c.IsRevoked("t1") {
		t.Error("t1 is not revoked in a state that had the list's signer as removed")
	}
}

func TestRevocationsAreSignedAgainAfterRotation(t *testing.T) {
	c, nextSigner := newCluster(t, newTransitTopology(100)), newSigner(t)
	c.mustSubmit(admission.RevokeNode{ID: "t1", Signer: newSigner(t)})
	previous := c.Clone()
	c.expectEvents("review", admission.ReviewRevocations{Signer: nextSigner})
	if list := c.BuildTable("east").Revocations; !list.HasNode("t1") || nextSigner.VerifyRevocations(list) != nil {
		t.Errorf("the table's revocations of %v are not signed by the next authority", list.Nodes)
	}
	if _, affectsAll := c.ListAffectedNodes(previous); !affectsAll {
		t.Error("the new signature does not reach every node")
	}
}

func TestConcurrentRevocationsConflict(t *testing.T) {
	c, signer := newCluster(t, newTransitTopology(100)), newSigner(t)
	delayed := must.Get(admission.Decide(c.newInput(), admission.RevokeNode{ID: "t1", Signer: signer}))
	c.mustSubmit(admission.RevokeNode{ID: "t2", Signer: signer})
	if err := c.Apply(c.Position(), delayed.Command); !errors.Is(err, state.ErrConflict) || !c.IsRevoked("t2") {
		t.Errorf("a list without t2 was applied with error %v", err)
	}
}

func TestInterruptedRemovalEndsInRevocation(t *testing.T) {
	c, signer := newCluster(t, newTransitTopology(100)), newSigner(t)
	c.expectProblem(admission.RevokeManager{ID: "t1", Signer: signer}, api.ProblemInvalid)
	c.mustSubmit(admission.BeginManagerRemoval{ID: "manager-2"})
	c.expectEvents("still a member", admission.ReviewRevocations{MemberIDs: []string{"manager-1", "manager-2"}, Signer: signer})
	c.expectEvents("removed", admission.ReviewRevocations{MemberIDs: []string{"manager-1"}, Signer: signer}, "manager-removed manager-2")
	expectRejection := func(name string, expected bool) {
		t.Helper()
		if c.GetRevocations().RejectsNode("manager-2") != expected || c.HasPendingRemoval("manager-2") == expected {
			t.Errorf("%s: membership changes are %v and pending removals are %v", name, c.GetRevocations().MembershipChanges, c.ListPendingRemovals())
		}
	}
	expectRejection("removed", true)

	// A node that still reports the removal does not undo the readmission.
	reports := map[string]nodeapi.CredentialReport{"w1": {Revocations: []nodeapi.Revocations{c.GetRevocations()}}}
	review := admission.ReviewRevocations{Signer: signer, Reports: reports}
	c.mustSubmit(admission.ReadmitManager{ID: "manager-2", Signer: signer})
	c.expectEvents("being added", review)
	expectRejection("being added", false)
	c.now = c.now.Add(time.Minute)
	c.expectEvents("never added", review, "manager-removed manager-2")
	expectRejection("never added", true)
}

func TestClusterKeepsAnAdminTokenThatDoesNotExpire(t *testing.T) {
	c, signer := newCluster(t, newTransitTopology(100)), newSigner(t)
	newRequest := func(expiresAt time.Time) admission.CreateToken {
		return admission.CreateToken{Spec: api.TokenSpec{Name: "temporary", Role: api.RoleAdmin, ExpiresAt: expiresAt}, Secret: "temporary secret"}
	}
	c.expectProblem(newRequest(c.now), api.ProblemInvalid)
	c.expectProblem(newRequest(c.now.AddDate(8000, 0, 0)), api.ProblemInvalid)
	c.mustSubmit(newRequest(c.now.Add(time.Hour)))
	c.expectProblem(admission.RevokeToken{Name: "admin", Signer: signer}, api.ProblemRefused)

	// The state is now restored from a backup whose only such token was replaced afterwards.
	admin, _ := c.FindTokenByName("admin")
	list := must.Get(signer.SignRevocations(nodeapi.Revocations{Tokens: []string{admin.Fingerprint()}}))
	reports := map[string]nodeapi.CredentialReport{"w1": {Revocations: []nodeapi.Revocations{list}}}
	c.expectEvents("restore", admission.BeginEpoch{Epoch: 2, Reports: reports, Signer: signer, AdminSecret: "new secret"},
		"cluster-restored", "token-revoked admin", "token-created admin-epoch-2")
	if token, _ := c.FindToken("new secret"); !token.IsPermanentAdmin() {
		t.Errorf("tokens are %+v, expected a new admin token", c.ListTokens())
	}
	c.expectEvents("second restore", admission.BeginEpoch{Epoch: 3, Signer: signer}, "cluster-restored")
	if newest := c.ListNewestEvents(5); len(newest) != 5 || newest[0].Subject != "temporary" {
		t.Errorf("the five newest events are %+v, expected them to span both restores", newest)
	}
}

func TestLeaderRecoversTheRevocationsOfAManagerReadmittedBelowVersion3(t *testing.T) {
	c, authority := newCluster(t, newTransitTopology(100)), pkitest.NewAuthority(t)
	leader, readmitted := authority.IssueCredentials("manager-1", pki.RoleManager), authority.IssueCredentials("manager-3", pki.RoleManager)
	list := must.Get(readmitted.SignRevocations(nodeapi.Revocations{Nodes: []string{"t1"}, MembershipChanges: map[string]uint64{"manager-3": 2}}))
	reviewAfter := func(request admission.Request) {
		c.mustSubmit(request)
		leader.AddRevocations(c.GetRevocations())
		c.mustSubmit(admission.ReviewRevocations{Reports: map[string]nodeapi.CredentialReport{"w1": {Revocations: []nodeapi.Revocations{list}}}, Signer: leader})
	}
	var symptom error
	if reviewAfter(admission.RevokeManager{ID: "manager-3", Signer: leader}); !c.IsRevoked("t1") {
		symptom = errors.New("t1 is not revoked in a state that has the list's signer as removed")
	}
	knownbug.ExpectFailure(t, "readmitted-signer", symptom)
	if reviewAfter(admission.ReadmitManager{ID: "manager-3", Signer: leader}); !c.IsRevoked("t1") {
		t.Error("t1 is not revoked after the signer was added again")
	}
}
