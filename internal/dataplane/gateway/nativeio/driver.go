// Package nativeio is the gateway's driver for the native protocol, which gives a
// sender backpressure and a receiver explicit discontinuities.
package nativeio

import (
	"log/slog"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/handoff"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

// A sender's window is windowTime at the stream's rate, within these limits in bytes.
// That keeps a sender at its full rate across an intercontinental round trip.
const (
	windowTime = 500 * time.Millisecond
	minWindow  = 16 << 10
	maxWindow  = 8 << 20
)

type endpointKey struct {
	streamID  string
	direction api.Direction
}

// Driver implements driver.Driver, and the http.Handler for native.Path.
type Driver struct {
	credentials *pki.Credentials
	logger      *slog.Logger
	endpoints   sync.Map // endpointKey to *input or *output
	sessions    sessionSet
}

// NewDriver returns a Driver that accepts the tickets for the gateway with these credentials.
func NewDriver(credentials *pki.Credentials, logger *slog.Logger) *Driver {
	return &Driver{credentials: credentials, logger: logger}
}

// OpenInput implements driver.Driver.
func (d *Driver) OpenInput(_ monotime.Time, stream *driver.StreamInfo, _ endpoint.Endpoint) (driver.Input, error) {
	opened := &input{Inbox: handoff.NewInbox(handoff.Backpressure), stream: stream, driver: d, key: endpointKey{stream.ID, api.DirectionSend}}
	opened.updateWindow()
	d.endpoints.Store(opened.key, opened)
	return opened, nil
}

// OpenOutput implements driver.Driver.
func (d *Driver) OpenOutput(_ monotime.Time, stream *driver.StreamInfo, _ endpoint.Endpoint) (driver.Output, error) {
	opened := &output{Outbox: handoff.NewOutbox(stream), driver: d, key: endpointKey{stream.ID, api.DirectionReceive}}
	d.endpoints.Store(opened.key, opened)
	return opened, nil
}

type input struct {
	*handoff.Inbox
	stream *driver.StreamInfo
	driver *Driver
	key    endpointKey
}

func (i *input) Poll(now monotime.Time, ingress driver.Ingress) monotime.Time {
	i.updateWindow()
	return i.Inbox.Poll(now, ingress)
}

func (i *input) updateWindow() {
	i.SetWindow(min(max(int(float64(i.stream.RateBps)/8*windowTime.Seconds()), minWindow), maxWindow))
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
