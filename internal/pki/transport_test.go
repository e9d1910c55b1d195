package pki

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

func TestTransportEndsRequestsOnOutdatedConnections(t *testing.T) {
	serverAuthority, clientAuthority := newTestAuthority(), newTestAuthority()
	manager := serverAuthority.issueCredentials("manager-1", RoleManager, clientAuthority.certificate)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(response).Flush()
		<-request.Context().Done()
	}))
	server.Listener = tls.NewListener(server.Listener, manager.NewServerTLSConfig(RoleRelay))
	server.Start()
	defer server.Close()

	for name, change := range map[string]func(relay *Credentials){
		"server is revoked": func(relay *Credentials) { relay.AddRevocations(nodeapi.Revocations{Nodes: []string{manager.ID}}) },
		"server's authority is retired": func(relay *Credentials) {
			relay.updateVersion(func(next *version) { next.authorities = next.authorities[1:] })
		},
		"client has new keys": func(relay *Credentials) {
			checkError(t, "Replace", relay.Replace(clientAuthority.issueCredentials("nyc", RoleRelay, serverAuthority.certificate)), "")
		},
	} {
		relay := clientAuthority.issueCredentials("nyc", RoleRelay, serverAuthority.certificate)
		client := http.Client{Transport: relay.NewTransport(AnyManager, time.Minute, time.Minute), Timeout: 20 * time.Second}
		response, err := client.Get("https://" + server.Listener.Addr().String())
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		change(relay)
		if _, err := io.ReadAll(response.Body); err == nil || errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s: the response ended with error %v, expected a closed connection", name, err)
		}
		response.Body.Close()
	}
}
