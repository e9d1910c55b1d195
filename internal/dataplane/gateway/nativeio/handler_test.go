package nativeio

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/gatewaytest"
	"github.com/palomar-broadcast/treecast/internal/native"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/pki/pkitest"
)

func TestHandlerRefusesInvalidRequests(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	driver := NewDriver(authority.IssueCredentials("east", pki.RoleGateway), slog.New(slog.DiscardHandler))
	gatewaytest.OpenInput(t, driver, "")
	grant := pki.Grant{Site: "east", StreamID: gatewaytest.NewStreamInfo().ID, Direction: api.DirectionReceive}
	ticket, err := authority.IssueCredentials("manager-1", pki.RoleManager).SignTicket(grant, time.Now().Add(time.Hour))
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		protocol, ticket string
		expectedStatus   int
	}{
		"unknown version":                {"treecast/2", ticket, http.StatusUpgradeRequired},
		"no ticket":                      {native.Protocol, "", http.StatusUnauthorized},
		"ticket for the other direction": {native.Protocol, ticket, http.StatusNotFound},
	} {
		response, request := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, native.Path, nil)
		request.Header = http.Header{"Upgrade": {test.protocol}, "Authorization": {"Bearer " + test.ticket}}
		if driver.ServeHTTP(response, request); response.Code != test.expectedStatus {
			t.Errorf("%s: got status %d (%s), expected %d", name, response.Code, response.Body, test.expectedStatus)
		}
	}
}
