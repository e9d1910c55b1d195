package witness

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/pki/pkitest"
)

func TestSubstitutionFailsIfAReplicaChangesDuringTheRound(t *testing.T) {
	restarting := func(writer http.ResponseWriter, request *http.Request) { newEmptyHandler().ServeHTTP(writer, request) }
	var requestCount atomic.Uint64
	advancing := NewHandler(func() nodeapi.Position { return nodeapi.Position{Index: requestCount.Add(1) - 1} })
	credentials := pkitest.NewAuthority(t).IssueCredentials("B", pki.RoleManager)
	for _, test := range []struct {
		name     string
		peer     http.Handler
		expected string
	}{
		{"stable", newEmptyHandler(), "<nil>"},
		{"restarting", http.HandlerFunc(restarting), "restarted during the round"},
		{"receiving entries", advancing, "the witnesses require"},
	} {
		t.Run(test.name, func(t *testing.T) {
			server := httptest.NewUnstartedServer(test.peer)
			server.TLS = credentials.NewServerTLSConfig(pki.RoleManager)
			server.StartTLS()
			defer server.Close()
			client := NewClient("A", newEmptyHandler(), nil, func(string) *tls.Config { return credentials.NewClientTLSConfig(pki.AnyManager) }, nil)
			defer client.Close()
			quorum := Quorum{Replicas: []Node{{ID: "A"}, {ID: "B", Address: server.Listener.Addr().String()}}}
			err := client.ClaimTerm(t.Context(), quorum, Term{Number: 1}, nodeapi.Position{})
			if !strings.Contains(fmt.Sprint(err), test.expected) || (test.name == "restarting" && !errors.Is(err, ErrNoQuorum)) {
				t.Errorf("ClaimTerm = %v, expected %v", err, test.expected)
			}
		})
	}
}
