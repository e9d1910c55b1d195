package resolver

import (
	"context"
	"errors"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

func TestResolveRunsInBackgroundAndForgetsResults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var resolver Resolver
		address := endpoint.Endpoint{Host: "decoder.example", Port: 5000}
		for _, lookupErr := range []error{errors.New("no such host"), nil} {
			resolver.LookupNetIP = func(context.Context, string, string) ([]netip.Addr, error) {
				return []netip.Addr{netip.IPv6Loopback(), netip.MustParseAddr("::ffff:192.0.2.1")}, lookupErr
			}
			if _, err := resolver.Resolve(address); !errors.Is(err, driver.ErrPending) {
				t.Fatalf("got error %v, expected ErrPending", err)
			}
			synctest.Wait()
			if resolved, err := resolver.Resolve(address); !errors.Is(err, lookupErr) || err == nil && resolved.String() != "192.0.2.1:5000" {
				t.Errorf("got %v and error %v, expected the IPv4 address or error %v", resolved, err, lookupErr)
			}
			time.Sleep(2 * resultLifetime)
		}
	})
}
