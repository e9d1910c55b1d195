package agent

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	resolveTimeout  = 2 * time.Second
	resolveInterval = 15 * time.Second
)

// refreshAddresses follows the DNS records of neighbours that the topology names by host name.
func (a *Agent) refreshAddresses(ctx context.Context) {
	for ctxtime.Sleep(ctx, resolveInterval) == nil {
		a.mutex.Lock()
		links := a.links
		a.mutex.Unlock()
		previous := a.addresses.substituteAddresses(links)
		a.addresses.resolveNames(ctx, links)
		if err := a.reinstallLinks(ctx, previous); err != nil {
			return
		}
	}
}

// reinstallLinks gives the node its links again if they differ from previous.
func (a *Agent) reinstallLinks(ctx context.Context, previous []nodeapi.Link) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	links := a.addresses.substituteAddresses(a.links)
	if slices.Equal(links, previous) {
		return nil
	}
	return a.options.Node.Apply(ctx, &nodeapi.Update{Position: a.installedPosition, Links: links})
}

// addressCache maps each link's host:port to an ip:port. It is safe for concurrent use.
type addressCache struct {
	logger   *slog.Logger
	resolved sync.Map
}

// resolveNewNames is substituteAddresses after a lookup of the names that the cache lacks.
func (c *addressCache) resolveNewNames(ctx context.Context, links []nodeapi.Link) []nodeapi.Link {
	c.resolveNames(ctx, c.substituteAddresses(links))
	return c.substituteAddresses(links)
}

// resolveNames looks up the hosts of links. A failed lookup keeps the previous
// result, so a DNS outage takes no link down.
func (c *addressCache) resolveNames(ctx context.Context, links []nodeapi.Link) {
	var group sync.WaitGroup
	for _, link := range links {
		for _, address := range []string{link.Address, link.LocalAddress} {
			if _, err := netip.ParseAddrPort(address); err == nil || address == "" {
				continue
			}
			group.Go(func() {
				resolved, err := resolveAddress(ctx, address)
				if err != nil {
					c.logger.Warn("cannot resolve the address of a link", "peer", link.Peer, "error", err)
					return
				}
				c.resolved.Store(address, resolved)
			})
		}
	}
	group.Wait()
}

// resolveAddress prefers IPv4, as the neighbour does when it binds its socket to the same name.
func resolveAddress(ctx context.Context, address string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", err
	}
	candidates, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return "", err
	}
	lowest := slices.MinFunc(candidates, func(a, b netip.Addr) int { return a.Unmap().Compare(b.Unmap()) })
	return net.JoinHostPort(lowest.Unmap().String(), port), nil
}

// substituteAddresses returns a copy of links with the resolved addresses.
func (c *addressCache) substituteAddresses(links []nodeapi.Link) []nodeapi.Link {
	links = slices.Clone(links)
	for index := range links {
		for _, address := range []*string{&links[index].Address, &links[index].LocalAddress} {
			if resolved, ok := c.resolved.Load(*address); ok {
				*address = resolved.(string)
			}
		}
	}
	return links
}
