// Package resolver looks up the hosts of endpoints without blocking the event loop.
package resolver

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

const (
	lookupTimeout = 10 * time.Second
	// resultLifetime must exceed the gateway's retry interval.
	resultLifetime = 2 * time.Second
)

type result struct {
	address netip.Addr
	err     error
}

// Resolver runs lookups in the background. The zero value is ready to use.
type Resolver struct {
	// LookupNetIP replaces the method of net.DefaultResolver if it is not nil.
	LookupNetIP func(ctx context.Context, network, host string) ([]netip.Addr, error)

	results sync.Map // host to result
}

// Resolve returns the socket address of an endpoint, or driver.ErrPending while
// a lookup runs. The IP address is invalid for the empty host.
func (r *Resolver) Resolve(address endpoint.Endpoint) (netip.AddrPort, error) {
	if address.IP.IsValid() || address.Host == "" {
		return netip.AddrPortFrom(address.IP, address.Port), nil
	}
	stored, isStarted := r.results.LoadOrStore(address.Host, result{err: driver.ErrPending})
	if !isStarted {
		go r.lookUpHost(address.Host)
	}
	resolved, _ := stored.(result)
	return netip.AddrPortFrom(resolved.address, address.Port), resolved.err
}

// lookUpHost prefers IPv4, as net.ResolveUDPAddr does.
func (r *Resolver) lookUpHost(host string) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	lookUp := r.LookupNetIP
	if lookUp == nil {
		lookUp = net.DefaultResolver.LookupNetIP
	}
	addresses, err := lookUp(ctx, "ip", host)
	resolved := result{err: err}
	if err == nil {
		index := slices.IndexFunc(addresses, func(address netip.Addr) bool { return address.Unmap().Is4() })
		resolved.address = addresses[max(index, 0)].Unmap()
	}
	r.results.Store(host, resolved)
	time.AfterFunc(resultLifetime, func() { r.results.Delete(host) })
}
