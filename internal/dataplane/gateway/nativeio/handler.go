package nativeio

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/palomar-broadcast/treecast/internal/native"
)

// ServeHTTP checks a client's ticket and serves its connection until it ends. A refusal is plain text.
func (d *Driver) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if protocol := request.Header.Get("Upgrade"); protocol != native.Protocol {
		response.Header().Set("Upgrade", native.Protocol)
		http.Error(response, fmt.Sprintf("protocol is %q, this gateway supports %s", protocol, native.Protocol), http.StatusUpgradeRequired)
		return
	}
	grant, releaseTicket, err := d.credentials.OpenTicket(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "))
	if err != nil {
		http.Error(response, err.Error(), http.StatusUnauthorized)
		return
	}
	defer releaseTicket()
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	current := &session{grant: grant, cancel: cancel}
	if err := d.sessions.add(current); err != nil {
		http.Error(response, err.Error(), http.StatusUnauthorized)
		return
	}
	defer d.sessions.remove(current)
	request = request.WithContext(ctx)

	opened, _ := d.endpoints.Load(endpointKey{grant.StreamID, grant.Direction})
	switch opened := opened.(type) {
	case *input:
		err = opened.serveClient(response, request)
	case *output:
		err = opened.serveClient(response, request)
	default:
		http.Error(response, fmt.Sprintf("site %s cannot %s stream %q now", grant.Site, grant.Direction, grant.StreamID), http.StatusNotFound)
		return
	}
	d.logger.Info("native connection ended", "stream", grant.StreamID, "direction", grant.Direction, "peer", request.RemoteAddr, "cause", err)
}

func (i *input) serveClient(response http.ResponseWriter, request *http.Request) error {
	sender, err := i.Claim(request.Context(), request.RemoteAddr)
	if err != nil {
		http.Error(response, err.Error(), http.StatusConflict)
		return err
	}
	defer sender.Release()
	usesCredit := request.Header.Get(native.CreditHeader) != ""
	if usesCredit {
		response.Header().Set(native.CreditHeader, "1")
	}
	return serveConnection(response, request, func(client *connection) error {
		if usesCredit {
			go client.writeCredits(sender)
		}
		return client.readMessages(sender)
	})
}

func (o *output) serveClient(response http.ResponseWriter, request *http.Request) error {
	subscriber, err := o.Subscribe()
	if err != nil {
		http.Error(response, err.Error(), http.StatusConflict)
		return err
	}
	defer subscriber.Release()
	return serveConnection(response, request, func(client *connection) error {
		client.sendsPositions = request.Header.Get(native.PositionHeader) != ""
		return client.writeMessages(subscriber)
	})
}
