package srtio

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/datarhei/gosrt/packet"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/srtio/proxy"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/udpsocket"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

const reopenInterval = 500 * time.Millisecond

var errUnknownStreamID = errors.New("its stream id matches no input or output on this port")

// listener is one SRT port. It gives each caller to the service that its stream id
// selects, and opens the socket again if it fails.
type listener struct {
	local netip.AddrPort
	// address holds the options that all services share.
	address endpoint.Endpoint
	// ctx ends when the listener is closed.
	ctx    context.Context
	cancel context.CancelFunc
	// failure holds a string: why there is no socket.
	failure atomic.Value

	mutex    sync.Mutex
	socket   *proxy.Listener
	services []*service
	// outputPeerCount keeps the socket open while a closed output delivers its last messages.
	outputPeerCount int
}

func newListener(local netip.AddrPort, first *service) *listener {
	l := &listener{local: local, address: first.address, services: []*service{first}}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l
}

// start opens the socket, unless the listener is closed.
func (l *listener) start() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.ctx.Err(); err != nil {
		return err
	}
	public, err := udpsocket.Listen(l.local, l.address)
	if err != nil {
		return err
	}
	socket, err := proxy.Listen(public, newConfig(l.address.SRT), l.reportRejection)
	if err != nil {
		return err
	}
	l.socket = socket
	l.failure.Store("")
	go l.serveSocket(socket, l.findInterfaceIndex())
	return nil
}

// serveSocket accepts callers until socket fails, and then starts its successor.
func (l *listener) serveSocket(socket *proxy.Listener, interfaceIndex int) {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	if interfaceIndex != 0 {
		go l.watchInterface(ctx, socket, interfaceIndex)
	}
	for err := l.acceptCallers(socket); err != nil; err = l.start() {
		l.failure.Store(fmt.Sprintf("the socket on port %d is closed: %v", l.local.Port(), err))
		if ctxtime.Sleep(ctx, reopenInterval) != nil {
			return
		}
	}
}

// findInterfaceIndex returns 0 unless the socket is bound to an interface that exists.
func (l *listener) findInterfaceIndex() int {
	if name := cmp.Or(l.address.Socket.Interface, l.local.Addr().Zone()); name != "" {
		if found, err := net.InterfaceByName(name); err == nil {
			return found.Index
		}
	}
	return 0
}

// watchInterface closes socket when its interface is deleted. A new interface of the same name has another index.
func (l *listener) watchInterface(ctx context.Context, socket *proxy.Listener, interfaceIndex int) {
	for ctxtime.Sleep(ctx, reopenInterval) == nil {
		if l.findInterfaceIndex() != interfaceIndex {
			socket.CloseWithCause(errors.New("its interface was deleted"))
		}
	}
}

func (l *listener) acceptCallers(socket *proxy.Listener) error {
	for {
		request, err := socket.Accept()
		if err != nil {
			return err
		}
		if candidates, isMatch := l.findServices(request.StreamId()); isMatch {
			go candidates[0].handleCaller(request)
		} else {
			l.reportRejection(proxy.Rejection{Peer: request.GetPeer().Addr(), StreamID: request.StreamId(), Cause: errUnknownStreamID})
			request.Reject(packet.REJX_NOTFOUND)
		}
	}
}

// findServices returns the one service that accepts streamID. Without
// one it returns all, because the caller may have meant any of them.
func (l *listener) findServices(streamID string) (candidates []*service, isMatch bool) {
	offered := endpoint.ParseStreamID(streamID)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, candidate := range l.services {
		if endpoint.ParseStreamID(candidate.address.SRT.StreamID).Accepts(offered) {
			return []*service{candidate}, true
		}
	}
	return slices.Clone(l.services), false
}

func (l *listener) reportRejection(rejection proxy.Rejection) {
	candidates, _ := l.findServices(rejection.StreamID)
	for _, candidate := range candidates {
		candidate.reportRejection(rejection.Peer, udpsocket.NameHostLimit(rejection.Cause))
	}
}

// addService returns driver.ErrPending if added needs another socket, and this one only delivers the last messages of closed outputs.
func (l *listener) addService(added *service) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.services) == 0 && (l.ctx.Err() != nil || !added.address.CanShareSocket(l.address)) {
		return driver.ErrPending
	}
	for _, other := range l.services {
		if !added.address.CanShareListener(other.address) {
			return fmt.Errorf("address already in use by %s", other.address)
		}
	}
	l.services = append(l.services, added)
	return nil
}

func (l *listener) removeService(removed *service) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.services = slices.DeleteFunc(l.services, func(other *service) bool { return other == removed })
	l.closeIfIdle()
}

func (l *listener) addOutputPeers(count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.outputPeerCount += count
	l.closeIfIdle()
}

// closeIfIdle needs l.mutex. The address is free once l.ctx has ended.
func (l *listener) closeIfIdle() {
	if len(l.services) == 0 && l.outputPeerCount == 0 {
		l.socket.Shutdown()
		l.cancel()
	}
}
