package proxy

import (
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
)

// Request is one caller of a Listener. Its owner calls either Connect or Reject.
type Request struct {
	srt.ConnRequest

	listener *Listener
	session  *session
	// source is the caller's address as the listening socket reports it.
	source netip.AddrPort
	expiry *time.Timer
	// isReported is set once the application knows of the caller, from Listener.Accept or as a Rejection.
	isReported atomic.Bool
	// concluded is closed when the response that accepts the caller has reached the session.
	concluded    chan struct{}
	concludeOnce sync.Once
}

// GetPeer returns the caller's address. RemoteAddr is that of the proxy.
func (r *Request) GetPeer() netip.AddrPort { return r.session.peer }

// CheckVersion returns an error if the caller's SRT version is below minVersion.
func (r *Request) CheckVersion(minVersion uint32) error {
	state := r.session.getHandshake()
	return state.checkPeerVersion(minVersion)
}

// Connect accepts the caller.
func (r *Request) Connect() (*Conn, error) {
	library, err := r.Accept()
	if err != nil {
		return nil, err
	}
	select {
	case <-r.concluded:
	case <-time.After(pendingTimeout):
		_ = library.Close() // always nil
		return nil, errors.New("the handshake has timed out")
	}
	r.listener.mutex.Lock()
	defer r.listener.mutex.Unlock()
	r.listener.connectionCount++
	return newConn(library, r.session, r.session.getHandshake().sent, r.close, r.closeConnection), nil
}

// Reject refuses the caller. Its session stays pending, to answer repeated requests.
func (r *Request) Reject(reason packet.RejectionReason) {
	r.ConnRequest.Reject(reason)
	r.listener.mutex.Lock()
	defer r.listener.mutex.Unlock()
	r.listener.startPending(r)
}

func (r *Request) closeConnection() {
	r.listener.mutex.Lock()
	defer r.listener.mutex.Unlock()
	r.listener.removeRequest(r)
	r.listener.connectionCount--
	r.listener.closeLibraryIfUnused()
}

// receive answers a rejected caller's repeated request itself, so that the rejection counts once.
func (r *Request) receive(datagram []byte) {
	if isControl(datagram, packet.CTRLTYPE_HANDSHAKE) {
		if state := r.session.getHandshake(); state.sent.HandshakeType.IsRejection() && state.sentDatagram != nil {
			r.session.outbound.push(state.sentDatagram)
			return
		}
		// Among a caller's handshakes, only the conclusion is known to be on the clock of its data.
		if isConclusion(datagram) {
			r.session.clock.recordControl(time.Now(), datagram)
			r.replaceCookie(datagram)
		}
	}
	r.session.forwardToLibrary(datagram)
}

// handleResponse follows each handshake that gosrt sends.
func (r *Request) handleResponse() {
	switch state := r.session.getHandshake(); {
	case state.isConcluded():
		r.concludeOnce.Do(func() { close(r.concluded) })
	case state.sent.HandshakeType.IsRejection() && !r.isReported.Swap(true):
		reason := packet.RejectionReason(state.sent.HandshakeType)
		cause := newRejectionError(reason)
		if reason == packet.REJ_VERSION {
			cause = state.checkPeerVersion(srt.SRT_VERSION)
		}
		r.listener.onRejection(Rejection{Peer: r.GetPeer().Addr(), StreamID: state.received.StreamId, Cause: cause})
	}
}

func (r *Request) close() {
	r.listener.mutex.Lock()
	defer r.listener.mutex.Unlock()
	r.listener.removeRequest(r)
}
