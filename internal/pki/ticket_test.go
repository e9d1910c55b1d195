package pki_test

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/pki/pkitest"
)

func TestVerifyTicket(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	manager, gateway := authority.IssueCredentials("manager-1", pki.RoleManager), authority.IssueCredentials("east", pki.RoleGateway)
	gateway.AddRevocations(nodeapi.Revocations{Nodes: []string{"manager-2"}, Tokens: []string{"revoked token"}})
	for name, test := range map[string]struct {
		signer   *pki.Credentials
		site     string
		lifetime time.Duration
		isValid  bool
	}{
		"valid":             {manager, "east", time.Hour, true},
		"expired":           {manager, "east", -time.Hour, false},
		"revoked token":     {manager, "east", time.Hour, false},
		"revoked manager":   {authority.IssueCredentials("manager-2", pki.RoleManager), "east", time.Hour, false},
		"another site":      {manager, "west", time.Hour, false},
		"signed by a relay": {authority.IssueCredentials("r1", pki.RoleRelay), "east", time.Hour, false},
		"another cluster":   {pkitest.NewAuthority(t).IssueCredentials("manager-1", pki.RoleManager), "east", time.Hour, false},
	} {
		grant := pki.Grant{Site: test.site, StreamID: "match", Direction: api.DirectionReceive, Token: name}
		ticket, err := test.signer.SignTicket(grant, time.Now().Add(test.lifetime))
		if err != nil {
			t.Fatal(err)
		}
		if verified, _, err := gateway.OpenTicket(ticket); (err == nil) != test.isValid || (verified == grant) != test.isValid {
			t.Errorf("%s: got grant %+v and error %v", name, verified, err)
		}
	}
}
