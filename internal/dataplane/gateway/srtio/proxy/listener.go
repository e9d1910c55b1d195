package proxy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	srt "github.com/datarhei/gosrt"
	srtnet "github.com/datarhei/gosrt/net"
	"github.com/datarhei/gosrt/packet"
	"golang.org/x/net/ipv4"
	"golang.org/x/sync/errgroup"
)

// A pending caller loses its session after pendingTimeout, or when maxPendingCount later ones are pending.
const (
	pendingTimeout  = 15 * time.Second
	maxPendingCount = 128
)

// routeKey selects the session of a datagram. One UDP port of a peer can carry several connections.
type routeKey struct {
	peer netip.AddrPort
	// A handshake has only the caller's socket id, and any other packet only gosrt's.
	callerID, libraryID uint32
}

// Listener accepts SRT callers on one UDP socket.
type Listener struct {
	public      *listeningSocket
	library     srt.Listener
	cookies     *srtnet.SYNCookie
	responders  errgroup.Group
	onRejection func(Rejection)

	mutex  sync.Mutex
	routes map[routeKey]*Request
	// requests is keyed by the address of each session's loopback socket.
	requests map[netip.AddrPort]*Request
	// pending lists the requests that wait for Accept or have been rejected, oldest first. Accept's caller bounds the others.
	pending []*Request
	// connectionCount counts the connections that have not been closed.
	connectionCount int
	// closeCause is nil while the listener is open.
	closeCause error
}

// Rejection describes a caller that gosrt has rejected by itself, so that Listener.Accept does not return it.
type Rejection struct {
	Peer     netip.Addr
	StreamID string
	Cause    error
}

// Listen takes over public. onRejection may be called from any goroutine.
func Listen(public *net.UDPConn, config srt.Config, onRejection func(Rejection)) (*Listener, error) {
	socket, err := newListeningSocket(public)
	if err != nil {
		return nil, errors.Join(err, public.Close())
	}
	config.ListenerControl = forbidAddressReuse
	library, err := srt.Listen("srt", anyLoopbackPort.String(), config)
	if err != nil {
		return nil, errors.Join(err, public.Close())
	}
	l := &Listener{
		public: socket, library: library, onRejection: onRejection,
		cookies: *getLibraryField[*srtnet.SYNCookie](library, "syncookie"),
		routes:  map[routeKey]*Request{}, requests: map[netip.AddrPort]*Request{},
	}
	l.responders.SetLimit(maxResponderCount)
	go func() {
		if err := l.routeDatagrams(); !errors.Is(err, net.ErrClosed) {
			l.CloseWithCause(err)
		}
	}()
	return l, nil
}

// Accept returns the next caller, or the reason why the listener has closed.
func (l *Listener) Accept() (*Request, error) {
	for {
		libraryRequest, err := l.library.Accept2()
		if err != nil {
			l.CloseWithCause(err)
			return nil, l.closeCause
		}
		if request := l.offerRequest(libraryRequest); request != nil {
			return request, nil
		}
		libraryRequest.Reject(packet.REJ_PEER) // It has expired, or has bypassed the proxy.
	}
}

// CloseWithCause ends every connection and frees the address. Accept returns the cause of the first call.
func (l *Listener) CloseWithCause(cause error) {
	l.closePublicSocket(cause)
	l.library.Close()
}

// Shutdown disconnects every peer and frees the address. The connections keep their packets until they are closed.
func (l *Listener) Shutdown() { l.closePublicSocket(net.ErrClosed) }

func (l *Listener) closePublicSocket(cause error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.closeCause != nil {
		return
	}
	l.closeCause = cause
	for _, request := range l.requests {
		l.removeRequest(request)
	}
	_ = l.public.Close()
	l.closeLibraryIfUnused()
}

// closeLibraryIfUnused needs l.mutex.
func (l *Listener) closeLibraryIfUnused() {
	if l.closeCause != nil && l.connectionCount == 0 {
		l.library.Close()
	}
}

func (l *Listener) routeDatagrams() error {
	route := func(datagram []byte, message *ipv4.Message) {
		if request := l.findRequest(datagram, getAddrPort(message.Addr), message.OOB[:message.NN]); request != nil {
			request.receive(datagram)
		}
	}
	for reader := newBatchReader(l.public.UDPConn); ; {
		if err := reader.readBatch(route); err != nil {
			return fmt.Errorf("receive: %w", err)
		}
	}
}

// findRequest starts a session for the first conclusion of a caller. It returns nil for a datagram to be ignored.
func (l *Listener) findRequest(datagram []byte, peer netip.AddrPort, control []byte) *Request {
	key := routeKey{peer: peer, libraryID: binary.BigEndian.Uint32(datagram[destinationOffset:])}
	isHandshake := key.libraryID == 0 && isControl(datagram, packet.CTRLTYPE_HANDSHAKE)
	if isHandshake {
		parsed, isValid := parseHandshake(datagram)
		if !isValid || !l.admitHandshake(parsed, peer, control) {
			return nil
		}
		key.callerID = parsed.SRTSocketId
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.routes[key] == nil && isHandshake && l.closeCause == nil {
		l.addRequest(key, control)
	}
	return l.routes[key]
}

// addRequest, removeRequest, startPending and endPending need l.mutex.
func (l *Listener) addRequest(key routeKey, control []byte) {
	relay, err := newSession(key.peer, l.public.newReplyFunc(key.peer, control))
	if err != nil {
		go l.onRejection(Rejection{Peer: key.peer.Addr().Unmap(), Cause: err})
		return
	}
	relay.library.Store(new(getAddrPort(l.library.Addr())))
	request := &Request{listener: l, session: relay, source: key.peer, concluded: make(chan struct{})}
	l.routes[key], l.requests[getAddrPort(relay.loopback.LocalAddr())] = request, request
	l.startPending(request)
	go relay.relayLoopback(request.handleResponse)
}

func (l *Listener) removeRequest(removed *Request) {
	l.endPending(removed)
	maps.DeleteFunc(l.routes, func(_ routeKey, request *Request) bool { return request == removed })
	maps.DeleteFunc(l.requests, func(_ netip.AddrPort, request *Request) bool { return request == removed })
	removed.session.close()
}

func (l *Listener) startPending(request *Request) {
	if len(l.pending) >= maxPendingCount {
		l.removeRequest(l.pending[0])
	}
	request.expiry = time.AfterFunc(pendingTimeout, request.close)
	l.pending = append(l.pending, request)
}

func (l *Listener) endPending(ended *Request) {
	ended.expiry.Stop()
	l.pending = slices.DeleteFunc(l.pending, func(request *Request) bool { return request == ended })
}

// offerRequest returns nil unless libraryRequest is the first one of a session.
func (l *Listener) offerRequest(libraryRequest srt.ConnRequest) *Request {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	request := l.requests[getAddrPort(libraryRequest.RemoteAddr())]
	if request == nil || request.isReported.Swap(true) {
		return nil
	}
	l.endPending(request)
	request.ConnRequest = libraryRequest
	l.routes[routeKey{peer: request.source, libraryID: libraryRequest.SocketId()}] = request
	return request
}
