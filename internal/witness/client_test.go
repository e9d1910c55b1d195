package witness

import (
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/pki/pkitest"
)

func TestSubstitutionFailsIfAReplicaRestartsDuringTheRound(t *testing.T) {
	restarting := func(writer http.ResponseWriter, request *http.Request) { newEmptyHandler().ServeHTTP(writer, request) }
	credentials := pkitest.NewAuthority(t).IssueCredentials("B", pki.RoleManager)
	for _, test := range []struct {
		name     string
		peer     http.Handler
		expected error
	}{
		{"stable", newEmptyHandler(), nil},
		{"restarting", http.HandlerFunc(restarting), ErrNoQuorum},
	} {
		t.Run(test.name, func(t *testing.T) {
			server := httptest.NewUnstartedServer(test.peer)
			server.TLS = credentials.NewServerTLSConfig(pki.RoleManager)
			server.StartTLS()
			defer server.Close()
			client := NewClient("A", newEmptyHandler(), nil, func(string) *tls.Config { return credentials.NewClientTLSConfig(pki.AnyManager) })
			defer client.Close()
			quorum := Quorum{Replicas: []Node{{ID: "A"}, {ID: "B", Address: server.Listener.Addr().String()}}}
			if err := client.ClaimTerm(t.Context(), quorum, Term{Number: 1}, nodeapi.Position{}); !errors.Is(err, test.expected) {
				t.Errorf("ClaimTerm = %v, expected %v", err, test.expected)
			}
		})
	}
}
