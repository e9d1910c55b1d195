package proxy

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	srt "github.com/datarhei/gosrt"
	"golang.org/x/net/ipv4"
)

// handshakeRetryInterval is that of libsrt.
const handshakeRetryInterval = 250 * time.Millisecond

// Dial connects to the listener that public is connected to, which must have at least minVersion. It takes over public.
func Dial(ctx context.Context, public *net.UDPConn, config srt.Config, minVersion uint32) (*Conn, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	relay, err := startCallerSession(public, cancel)
	if err != nil {
		return nil, errors.Join(err, public.Close())
	}
	closeSession := func() {
		relay.close()
		_ = public.Close()
	}
	go relay.repeatRequests(ctx)

	library, err := srt.DialWithContext(ctx, "srt", relay.loopback.LocalAddr().String(), config)
	if err != nil {
		closeSession()
		return nil, explainDialError(ctx, err, relay.getHandshake())
	}
	state := relay.getHandshake()
	disconnect := func() {
		relay.sendShutdown()
		_ = public.Close()
	}
	connection := newConn(library, relay, state.received, disconnect, closeSession)
	if err := state.checkPeerVersion(minVersion); err != nil {
		connection.Close()
		return nil, err
	}
	return connection, nil
}

// startCallerSession relays in both directions, and passes each error of public to onError.
// The kernel returns an ICMP error from the next read or write, whichever is first.
func startCallerSession(public *net.UDPConn, onError func(error)) (s *session, err error) {
	_ = public.SetReadBuffer(SocketBufferSize) // SRT retransmits what a smaller buffer drops.
	handleError := func(err error) {
		if errno, found := errors.AsType[syscall.Errno](err); found {
			if errno == syscall.ECONNREFUSED {
				s.hasPeerLeft.Store(true)
			}
			onError(errno)
		}
	}
	s, err = newSession(getAddrPort(public.RemoteAddr()), func(data, control []byte) error {
		_, _, err := public.WriteMsgUDP(data, control, nil)
		handleError(err)
		return err
	})
	if err != nil {
		return nil, err
	}
	dialedAt := time.Now()
	go s.relayLoopback(func() {})
	receive := func(datagram []byte, _ *ipv4.Message) {
		// The connection's clock cannot be older than the dial. A higher timestamp is on the clock of the listening socket.
		if isConclusion(datagram) && int64(getTimestamp(datagram)) <= time.Since(dialedAt).Microseconds() {
			s.clock.recordControl(time.Now(), datagram)
		}
		s.forwardToLibrary(datagram)
	}
	go func() {
		for reader := newBatchReader(public); ; {
			err := reader.readBatch(receive)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			handleError(err)
		}
	}()
	return s, nil
}

// repeatRequests sends gosrt's latest handshake request again until ctx ends.
func (s *session) repeatRequests(ctx context.Context) {
	for ticks := time.Tick(handshakeRetryInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if state := s.getHandshake(); state.sentDatagram != nil && !state.isConcluded() {
			s.toPeer.sendDatagram(state.sentDatagram)
		}
	}
}

func explainDialError(ctx context.Context, err error, state handshake) error {
	if rejection, found := errors.AsType[*srt.RejectionError](err); found {
		return newRejectionError(rejection.Reason)
	}
	if versionErr := state.checkPeerVersion(srt.SRT_VERSION); versionErr != nil && state.received.HasHS {
		return versionErr
	}
	if errors.Is(err, context.Canceled) {
		return context.Cause(ctx)
	}
	return err
}
