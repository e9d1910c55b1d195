// Package nativeio is the gateway's driver for the native protocol, which gives a
// sender backpressure and a receiver explicit discontinuities.
package nativeio

import (
	"log/slog"
	"sync"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/handoff"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

type endpointKey struct {
	streamID  string
	direction api.Direction
}

// Driver implements gateway.Driver, and the http.Handler for native.Path.
type Driver struct {
	credentials *pki.Credentials
	logger      *slog.Logger
	endpoints   sync.Map // endpointKey to *input or *output
}

// NewDriver returns a Driver that accepts the tickets for the gateway with these credentials.
func NewDriver(credentials *pki.Credentials, logger *slog.Logger) *Driver {
	return &Driver{credentials: credentials, logger: logger}
}

// OpenInput implements gateway.Driver.
func (d *Driver) OpenInput(_ monotime.Time, stream *gateway.StreamInfo, _ endpoint.Endpoint) (gateway.Input, error) {
	opened := &input{Inbox: handoff.NewInbox(handoff.Backpressure), driver: d, key: endpointKey{stream.ID, api.DirectionSend}}
	d.endpoints.Store(opened.key, opened)
	return opened, nil
}

// OpenOutput implements gateway.Driver.
func (d *Driver) OpenOutput(_ monotime.Time, stream *gateway.StreamInfo, _ endpoint.Endpoint) (gateway.Output, error) {
	opened := &output{Outbox: handoff.NewOutbox(stream), driver: d, key: endpointKey{stream.ID, api.DirectionReceive}}
	d.endpoints.Store(opened.key, opened)
	return opened, nil
}

type input struct {
	*handoff.Inbox
	driver *Driver
	key    endpointKey
}

func (i *input) Close() {
	i.driver.endpoints.CompareAndDelete(i.key, i)
	i.Inbox.Close()
}

type output struct {
	handoff.Outbox
	driver *Driver
	key    endpointKey
}

func (o *output) Close() {
	o.driver.endpoints.CompareAndDelete(o.key, o)
	o.Outbox.Close()
}
