package nativeio

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/gatewaytest"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/native"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/pki/pkitest"
)

func TestAuthorizerClosesOnlyRefusedConnections(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	manager := authority.IssueCredentials("manager-1", pki.RoleManager)
	driver := NewDriver(authority.IssueCredentials("east", pki.RoleGateway), slog.New(slog.DiscardHandler))
	input, output := gatewaytest.OpenInput(t, driver, ""), gatewaytest.OpenOutput(t, driver, "")
	server := httptest.NewServer(driver)
	defer server.Close()
	connect := func(direction api.Direction) (status int, socket io.Reader) {
		grant := pki.Grant{Site: "east", StreamID: gatewaytest.NewStreamInfo().ID, Direction: direction}
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil))
		ticket := must.Get(manager.SignTicket(grant, time.Now().Add(time.Hour)))
		request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {native.Protocol}, "Authorization": {"Bearer " + ticket}}
		response, err := server.Client().Do(request)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = response.Body.Close() })
		return response.StatusCode, response.Body
	}
	refuse := func(direction api.Direction) {
		driver.SetAuthorizer(func(grant pki.Grant) error {
			if grant.Direction == direction {
				return errors.New("the token is revoked")
			}
			return nil
		})
	}
	_, sender := connect(api.DirectionSend)
	connect(api.DirectionReceive)
	gatewaytest.WaitUntil(t, "the write to a receiver that does not read blocks", func() bool {
		output.WriteMessages(gatewaytest.BuildMessages("m", 4, api.MaxMessageSize)...)
		return output.GetStatus().DropCount > 0
	})

	refuse(api.DirectionSend)
	if frames, _ := io.ReadAll(sender); !strings.Contains(string(frames), "the token is revoked") {
		t.Errorf("the sender got %q, expected the cause", frames)
	}
	gatewaytest.WaitUntil(t, "the input is free", func() bool { return input.PollStatus().Sender == "" })
	if status, _ := connect(api.DirectionSend); status != http.StatusUnauthorized || output.GetStatus().ConnectionCount != 1 {
		t.Errorf("got status %d and %+v, expected a refused sender and a connected receiver", status, output.GetStatus())
	}
	refuse(api.DirectionReceive)
	gatewaytest.WaitUntil(t, "the blocked receiver is closed", func() bool { return output.GetStatus().ConnectionCount == 0 })
}
