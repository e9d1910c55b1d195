package srtio

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"

	srt "github.com/datarhei/gosrt"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/handoff"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// maxCallerCount bounds the goroutines of one service: its peers, and the callers that wait for an answer.
const maxCallerCount = 2 * handoff.MaxSubscriberCount

// listener is one SRT socket. It gives each caller to the service that its stream id selects.
type listener struct {
	socket srt.Listener
	hook   shutdownHook

	mutex    sync.Mutex
	services []*service
}

func startListener(local netip.AddrPort, first *service) (*listener, error) {
	l := &listener{services: []*service{first}}
	address := local.String()
	if !local.IsValid() {
		address = fmt.Sprintf(":%d", local.Port())
	}
	config := first.newConfig(&l.hook)
	config.ListenerControl = configureSocket
	var err error
	if l.socket, err = srt.Listen("srt", address, config); err != nil {
		return nil, err
	}
	go l.acceptCallers()
	return l, nil
}

func (l *listener) addService(added *service) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, other := range l.services {
		if !added.address.SRT.CanShareListener(other.address.SRT) {
			return fmt.Errorf("address already in use by %s", other.address)
		}
	}
	l.services = append(l.services, added)
	return nil
}

func (l *listener) removeService(removed *service) (isUnused bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.services = slices.DeleteFunc(l.services, func(other *service) bool { return other == removed })
	return len(l.services) == 0
}

func (l *listener) findService(resource string) *service {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, candidate := range l.services {
		if expected := endpoint.ParseStreamID(candidate.address.SRT.StreamID).Resource; expected == "" || expected == resource {
			return candidate
		}
	}
	return nil
}

// acceptCallers runs until the socket is closed.
func (l *listener) acceptCallers() {
	for {
		request, err := l.socket.Accept2()
		if err != nil {
			return
		}
		if selected := l.findService(endpoint.ParseStreamID(request.StreamId()).Resource); selected != nil {
			go selected.handleCaller(request, &l.hook)
		} else {
			request.Reject(srt.REJX_NOTFOUND)
		}
	}
}

func (s *service) handleCaller(request srt.ConnRequest, hook *shutdownHook) {
	s.callerCount.Add(1)
	defer s.callerCount.Add(-1)
	peer, _ := netip.ParseAddrPort(request.RemoteAddr().String())
	if reason, err := s.authorizeCaller(request, peer.Addr()); err != nil {
		s.rejectedCount.Add(1)
		s.reportProblem("rejected a caller from %s: %v", peer.Addr(), err)
		request.Reject(reason)
		return
	}
	accept := func() (*connection, error) {
		socket, err := request.Accept()
		if err != nil {
			return nil, err
		}
		return hook.track(socket), nil
	}
	if s.runPeer(peer.String(), accept) != nil {
		request.Reject(srt.REJX_CONFLICT)
	}
}

func (s *service) authorizeCaller(request srt.ConnRequest, peer netip.Addr) (srt.RejectionReason, error) {
	mode, passphrase := endpoint.ParseStreamID(request.StreamId()).Mode, s.address.SRT.Passphrase
	switch isInput := s.address.Direction == endpoint.Input; {
	case s.callerCount.Load() > maxCallerCount:
		return srt.REJX_OVERLOAD, fmt.Errorf("more than %d callers at once", maxCallerCount)
	case !s.address.Sources.Allows(peer):
		return srt.REJX_FORBIDDEN, errors.New("its address is not in option sources")
	case mode == "request" && isInput || mode == "publish" && !isInput:
		return srt.REJX_BAD_MODE, fmt.Errorf("its stream id has m=%s, the opposite direction", mode)
	case request.IsEncrypted() != (passphrase != ""):
		return srt.REJ_UNSECURE, errors.New("only one side has a passphrase")
	case passphrase != "" && request.SetPassphrase(passphrase) != nil:
		return srt.REJ_BADSECRET, errors.New("its passphrase is wrong")
	default:
		return 0, nil
	}
}
