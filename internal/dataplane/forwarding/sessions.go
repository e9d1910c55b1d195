package forwarding

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"syscall"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// NoPeer is the PeerIndex of a datagram that belongs to no link of the table. Step sends these before it calls ForEachPeer.
const NoPeer PeerIndex = -1

// sessionTable connects the link sessions to their peers. A datagram names its
// session by an index, so its source address does not matter.
type sessionTable struct {
	endpoint *link.Endpoint
	// listed holds the peer of each link in the node's table, by session index.
	listed map[uint16]*peer
	// unlisted holds the peers of unlisted.go, which are not among Engine.peers.
	unlisted []*peer
	// unlistedLinkIDs holds, by peer id, the link ids that have ever had an unlisted session.
	unlistedLinkIDs map[string][]string
}

func newSessionTable(e *Engine) sessionTable {
	endpoint := link.NewEndpoint(link.EndpointConfig{
		LocalID: e.config.NodeID, Identity: e.config.Identity, Random: e.config.Random, Versions: wire.GetSupportedVersions(),
		AllowsUnlisted: e.allowsUnlisted, OpenUnlisted: e.openUnlisted,
	})
	return sessionTable{endpoint: endpoint, listed: map[uint16]*peer{}, unlistedLinkIDs: map[string][]string{}}
}

func (e *Engine) setLinks(now monotime.Time, links []nodeapi.Link) {
	names := make([]link.Name, len(links))
	for index, entry := range links {
		names[index] = e.sessions.endpoint.BuildName(entry.Peer, entry.ID)
	}
	for _, peer := range e.peers {
		if peer.ownsLink() && peer.session != nil && !slices.Contains(names, peer.session.Name()) {
			peer.closeSession(now)
		}
	}
	for index, entry := range links {
		peer := findPeerByLink(e.peers, names[index])
		if peer == nil {
			peer = e.getOrAddPeer(entry.Key())
			peer.openSession(names[index], entry)
		}
		peer.entry = entry
		peer.lanes.updateLayout(now)
		e.adoptUnlisted(now, peer)
	}
}

// setAddresses makes the session send from the link's local address, if the node's socket also receives there.
func (p *peer) setAddresses(entry nodeapi.Link) {
	remote, _ := netip.ParseAddrPort(entry.Address) // The session's diagnosis reports an invalid address.
	path := link.Path{Remote: netip.AddrPortFrom(remote.Addr().Unmap(), remote.Port()), DSCP: uint8(entry.DSCP)}
	local, err := netip.ParseAddrPort(entry.LocalAddress)
	p.addressError = nil
	switch socket := p.engine.config.Address; {
	case entry.LocalAddress == "":
	case err != nil:
		p.addressError = fmt.Errorf("the address %s of node %s on this link does not resolve", entry.LocalAddress, p.engine.config.NodeID)
	case socket.IsValid() && (socket.Port() != local.Port() || (!socket.Addr().IsUnspecified() && socket.Addr() != local.Addr().Unmap())):
		p.addressError = fmt.Errorf("node %s has the address %s on this link, but its listen_address is %s", p.engine.config.NodeID, local, socket)
	default:
		path.Local = local.Addr().Unmap()
	}
	p.session.SetAddress(path)
}

func findPeerByLink(peers []*peer, name link.Name) *peer {
	for _, peer := range peers {
		if peer.session != nil && peer.session.Name() == name {
			return peer
		}
	}
	return nil
}

func (p *peer) buildSessionConfig(entry nodeapi.Link) link.Config {
	return link.Config{
		Delay: entry.Delay, Allocate: p.allocate, ChargeFraming: p.chargeFraming,
		OnHealthChange: p.handleHealthChange, OnNewKey: p.lanes.updateLayout,
	}
}

func (p *peer) openSession(name link.Name, entry nodeapi.Link) {
	sessions := &p.engine.sessions
	p.session = sessions.endpoint.OpenSession(name, p.buildSessionConfig(entry))
	sessions.listed[p.session.Index()] = p
}

func (p *peer) closeSession(now monotime.Time) {
	delete(p.engine.sessions.listed, p.session.Index())
	p.session.Close()
	p.session = nil
	p.setHealth(now, link.Down)
	p.lanes.reportHealth(now, p.lane, laneHealth{reason: link.ReasonStarting})
}

// findListedPeer returns the peer whose session a sealed datagram names, or nil. It is usually the previous datagram's.
func (t *sessionTable) findListedPeer(datagram []byte, previous *peer) *peer {
	index, isSealed := wire.ParseSessionIndex(datagram)
	if !isSealed {
		return nil
	}
	if previous != nil && previous.session.Index() == index {
		return previous
	}
	return t.listed[index]
}

// FindLinkKey returns the key of the link whose session an incoming datagram is addressed to, or "".
func (e *Engine) FindLinkKey(datagram []byte) string {
	name, _ := e.sessions.endpoint.FindName(datagram)
	return nodeapi.FormatLinkKey(name.PeerID, name.LinkID)
}

func (e *Engine) countReceiveError(err error) {
	switch {
	case errors.Is(err, link.ErrUnknownSession):
		e.counters.UnknownSessionCount++
	case errors.Is(err, link.ErrUnauthenticated):
		e.counters.UnauthenticatedCount++
	case errors.Is(err, link.ErrReplayed):
		e.counters.ReplayedCount++
	case err != nil:
		e.counters.MalformedCount++
	}
}

// RecordSendError tells the engine that the host refused a datagram to remote.
func (e *Engine) RecordSendError(now monotime.Time, remote netip.AddrPort, err error) {
	reason := link.ReasonSendError
	if errors.Is(err, syscall.EMSGSIZE) {
		reason = link.ReasonMTU
	}
	for _, peer := range e.peers {
		if peer.entry.LocalAddress != "" && peer.entry.Address == remote.String() {
			err = fmt.Errorf("%w; the local address is %s", err, peer.entry.LocalAddress)
		}
	}
	e.sessions.endpoint.RecordFault(now, remote, reason, fmt.Errorf("send to %s: %w", remote, err))
}

// stepSessions sends what belongs to no link of the table, and reports each new fault of a link.
func (e *Engine) stepSessions(now monotime.Time) {
	e.sessions.endpoint.SendReplies(func(path link.Path, size int) []byte { return e.transmitter.Allocate(NoPeer, path, size) })
	e.stepUnlisted(now)
	for _, peer := range e.peers {
		if peer.session != nil && peer.ownsLink() {
			peer.reportFaults(now)
		}
	}
}

func (p *peer) reportFaults(now monotime.Time) {
	if p.addressError != nil {
		p.session.RecordFault(now, link.ReasonAddress, p.addressError)
	}
	previousReason, hadFailedSegmentation := p.diagnosis.Reason, p.hasFailedSegmentation
	if p.diagnosis = p.session.Diagnose(now); p.diagnosis.Reason != previousReason && p.diagnosis.Reason != "" {
		p.engine.emitEvent(Event{Time: now, Kind: LinkDiagnosed, Peer: p.id, LinkID: p.linkID, Reason: string(p.diagnosis.Reason), Detail: p.diagnosis.FormatDetail()})
	}
	if p.hasFailedSegmentation = p.session.HasFailedSegmentation(now); p.hasFailedSegmentation && !hadFailedSegmentation {
		p.engine.emitEvent(Event{Time: now, Kind: SegmentationFailed, Peer: p.id, LinkID: p.linkID})
	}
}
