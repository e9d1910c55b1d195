package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/native"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

const (
	upgradeTimeout = 10 * time.Second
	maxRefusalSize = 1 << 10
)

// gatewayConnection is a connection on the native protocol. It closes when its context ends.
type gatewayConnection struct {
	ctx    context.Context
	close  context.CancelFunc
	reader *native.Reader
	writer *native.Writer
	// usesCredit is set if the gateway sends native.FrameCredit.
	usesCredit bool
}

// CreateTicket returns the address of a stream's gateway and the credential for it.
// OpenSender and OpenReceiver call it.
func (c *Client) CreateTicket(ctx context.Context, id string, spec api.TicketRequest) (api.Ticket, error) {
	return callJSON[api.Ticket](ctx, c, request{route: api.RouteCreateTicket, id: id, body: spec})
}

// connectWithTicket retries while the gateway is down or has not installed the stream. It sets each of optionHeaders.
func (c *Client) connectWithTicket(ctx context.Context, ticket api.Ticket, optionHeaders ...string) (*gatewayConnection, error) {
	for deadline := time.Now().Add(c.retryTimeout); ; {
		connection, canRetry, err := c.upgradeConnection(ctx, ticket, optionHeaders)
		if err == nil {
			return connection, nil
		}
		if canRetry {
			err = waitForRetry(ctx, pki.RoleGateway, pollInterval, deadline, err)
		}
		if err != nil {
			return nil, fmt.Errorf("connect to the gateway of site %s: %w", ticket.Site, err)
		}
	}
}

func (c *Client) upgradeConnection(ctx context.Context, ticket api.Ticket, optionHeaders []string) (connection *gatewayConnection, canRetry bool, err error) {
	upgrade, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+ticket.Address+native.Path, nil)
	if err != nil {
		return nil, false, err
	}
	upgrade.Header = http.Header{"Authorization": {"Bearer " + ticket.Secret}, "Connection": {"Upgrade"}, "Upgrade": {native.Protocol}}
	for _, header := range optionHeaders {
		upgrade.Header.Set(header, "1")
	}
	transport := &http.Transport{
		DialContext:           c.transport.DialContext,
		TLSClientConfig:       pki.NewReloadingTLSConfig(c.caFile, c.transport.TLSClientConfig.RootCAs, pki.FormatServerName(ticket.Site)),
		TLSHandshakeTimeout:   connectTimeout,
		ResponseHeaderTimeout: upgradeTimeout,
	}
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(upgrade)
	if err != nil {
		return nil, true, err
	}
	if socket, isUpgraded := response.Body.(io.ReadWriteCloser); isUpgraded {
		connection = &gatewayConnection{
			reader: native.NewReader(socket), writer: native.NewWriter(socket), usesCredit: response.Header.Get(native.CreditHeader) != "",
		}
		connection.ctx, connection.close = context.WithCancel(ctx)
		context.AfterFunc(connection.ctx, func() { _ = socket.Close() })
		return connection, false, nil
	}
	defer response.Body.Close()
	refusal, _ := io.ReadAll(io.LimitReader(response.Body, maxRefusalSize))
	return nil, response.StatusCode == http.StatusNotFound, fmt.Errorf("%s (status %d)", bytes.TrimSpace(refusal), response.StatusCode)
}

func (g *gatewayConnection) hasFrame() bool { return g.reader.HasFrame() }

func (g *gatewayConnection) disconnect() { g.close() }

// readFrame turns a FrameError into an error.
func (g *gatewayConnection) readFrame() (native.FrameType, []byte, error) {
	frameType, payload, err := g.reader.ReadFrame()
	// The gateway's answer to our own close must not hide why we closed.
	if err != nil || frameType == native.FrameError && g.ctx.Err() != nil {
		return 0, nil, fmt.Errorf("read from the gateway: %w", cmp.Or(context.Cause(g.ctx), err))
	}
	if frameType == native.FrameError {
		return 0, nil, fmt.Errorf("the gateway closed the connection: %s", payload)
	}
	return frameType, payload, nil
}
