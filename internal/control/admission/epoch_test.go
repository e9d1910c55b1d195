package admission_test

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/pki/pkitest"
)

func TestVersionsThatARestoreHasUndoneNeverMatchAgain(t *testing.T) {
	c := newTransitCluster(t)
	makeChanges := func(priority int) (string, api.Topology) {
		network := c.ExportTopology()
		network.Links[0].CapacityMbps += float64(priority)
		c.mustSubmit(admission.ApplyTopology{Topology: network})
		c.mustSubmit(admission.UpdateStream{ID: "s", Patch: api.StreamPatch{Priority: &priority}})
		return c.FindStream("s").FormatETag(), c.ExportTopology()
	}
	backup := c.Clone()
	staleETag, staleTopology := makeChanges(1)
	c.State = backup
	c.mustSubmit(admission.BeginEpoch{Epoch: 1, Signer: newSigner(t)})
	makeChanges(2)
	if err := c.submitRequest(admission.ApplyTopology{Topology: staleTopology}); !api.IsProblem(err, api.ProblemStaleVersion) {
		t.Errorf("a topology of version %d has the error %v, expected a stale version", staleTopology.Version, err)
	}
	if err := c.submitRequest(admission.DeleteStream{ID: "s", IfMatch: staleETag}); !api.IsProblem(err, api.ProblemPrecondition) {
		t.Errorf("a deletion with If-Match %s has the error %v, expected a failed precondition", staleETag, err)
	}
}

func TestSelectionThatARestoreHasUndoneIsNotReused(t *testing.T) {
	c, spec := newCluster(t, newTransitTopology(100)), newSpec(8, "west", "east")
	spec.Input, spec.BackupSource, spec.BackupInput = "udp://:5000", "west", "udp://:5002"
	c.createActiveStream("s", spec)
	backup := c.Clone()
	c.mustSubmit(admission.UpdateStream{ID: "s", Patch: api.StreamPatch{SelectInput: api.InputBackup}})
	undoneRevision := c.FindStream("s").SelectionRevision
	c.State = backup
	c.mustSubmit(admission.BeginEpoch{Epoch: 1, Signer: newSigner(t)})
	c.mustSubmit(admission.UpdateStream{ID: "s", Patch: api.StreamPatch{SelectInput: api.InputPrimary}})
	if revision := c.FindStream("s").SelectionRevision; revision <= undoneRevision {
		t.Errorf("the selection has revision %d, but a gateway may have followed revision %d", revision, undoneRevision)
	}
}

func TestConnectionWithoutATokenIsClosedWithItsSigner(t *testing.T) {
	authority, c := pkitest.NewAuthority(t), newTransitCluster(t)
	leader, stolen := authority.IssueCredentials("manager-1", pki.RoleManager), authority.IssueCredentials("manager-3", pki.RoleManager)
	gateway := authority.IssueCredentials("east", pki.RoleGateway)
	c.mustSubmit(admission.CreateToken{Spec: api.TokenSpec{Name: "encoder", Role: api.RoleOperator}, Secret: "secret"})
	token, _ := c.FindTokenByName("encoder")
	for _, fingerprint := range []string{token.Fingerprint(), "unknown", "closed"} {
		_, release, err := gateway.OpenTicket(must.Get(stolen.SignTicket(pki.Grant{Site: "east", Token: fingerprint}, time.Now().Add(time.Hour))))
		if err == nil && fingerprint == "closed" {
			release()
		}
	}
	review := admission.ReviewRevocations{Reports: map[string]nodeapi.CredentialReport{"east": gateway.BuildReport()}, Signer: leader}
	c.expectEvents("before the revocation", review)
	c.mustSubmit(admission.RevokeManager{ID: "manager-3", IsPermanent: true, Signer: leader})
	c.expectEvents("after the revocation", review, "token-revoked")
	c.expectEvents("again", review)
	expectIDs(t, "revoked fingerprints", c.GetRevocations().Tokens, "unknown")
}
