// Package drivers assembles the input and output drivers that every gateway has.
package drivers

import (
	"log/slog"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/nativeio"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/srtio"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/udpio"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

// New returns the drivers for pipeline.Options, and the native one, which the gateway's
// control endpoint must serve at native.Path to clients without a certificate.
// The drivers hold nothing open once the gateway is closed.
func New(credentials *pki.Credentials, logger *slog.Logger) (map[string]driver.Driver, *nativeio.Driver) {
	nativeDriver := nativeio.NewDriver(credentials, logger)
	return map[string]driver.Driver{
		endpoint.SchemeUDP:    udpio.NewDriver(),
		endpoint.SchemeSRT:    srtio.NewDriver(logger),
		endpoint.SchemeNative: nativeDriver,
	}, nativeDriver
}
