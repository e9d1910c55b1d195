package agent

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

const (
	resolveTimeout  = 2 * time.Second
	resolveInterval = 15 * time.Second
)

// linkAddresses replaces the host names in the table's links by the results of earlier lookups. It never waits for DNS.
type linkAddresses struct {
	// named holds the links as the table has them, and installed as the node has them.
	named, installed []nodeapi.Link
	// resolved maps a host:port to an ip:port. A failed lookup changes nothing, so a DNS outage takes no link down.
	resolved map[string]string
}

func isHostName(address string) bool {
	_, err := netip.ParseAddrPort(address)
	return err != nil && address != ""
}

// updateInstalled returns the links to install. A link keeps its address until its new name has resolved.
func (l *linkAddresses) updateInstalled() []nodeapi.Link {
	substitute := func(address, previous string) string {
		if !isHostName(address) {
			return address
		}
		return cmp.Or(l.resolved[address], previous, address)
	}
	previousByKey, links := map[string]nodeapi.Link{}, slices.Clone(l.named)
	for _, link := range l.installed {
		previousByKey[link.Key()] = link
	}
	for index, link := range links {
		previous := previousByKey[link.Key()]
		links[index].Address, links[index].LocalAddress = substitute(link.Address, previous.Address), substitute(link.LocalAddress, previous.LocalAddress)
	}
	l.installed = links
	return links
}

// refreshAddresses looks up the host names of the links periodically and after each change, until ctx ends.
func (a *Agent) refreshAddresses(ctx context.Context) {
	for {
		select {
		case <-time.After(resolveInterval):
		case <-a.resolveRequests:
		case <-ctx.Done():
			return
		}
		a.mutex.Lock()
		links := a.addresses.named
		a.mutex.Unlock()
		var lookups sync.WaitGroup
		for _, link := range links {
			for _, address := range []string{link.Address, link.LocalAddress} {
				if isHostName(address) {
					lookups.Go(func() { a.refreshAddress(ctx, link.Peer, address) })
				}
			}
		}
		lookups.Wait()
	}
}

func (a *Agent) refreshAddress(ctx context.Context, peer, address string) {
	resolved, err := a.resolveAddress(ctx, address)
	if err != nil {
		a.options.Logger.Warn("cannot resolve the address of a link", "peer", peer, "error", err)
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.addresses.resolved[address] = resolved
	previous := a.addresses.installed
	if links := a.addresses.updateInstalled(); !slices.Equal(links, previous) {
		_ = a.options.Node.Apply(ctx, &nodeapi.Update{Position: a.installedPosition, Links: links}) // It fails only if the node has stopped.
	}
}

// resolveAddress prefers IPv4, as the neighbour does when it binds its socket to the same name.
func (a *Agent) resolveAddress(ctx context.Context, address string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", err
	}
	candidates, err := a.lookupHost(ctx, "ip", host)
	if err != nil {
		return "", err
	}
	lowest := slices.MinFunc(candidates, func(a, b netip.Addr) int { return a.Unmap().Compare(b.Unmap()) })
	return net.JoinHostPort(lowest.Unmap().String(), port), nil
}
