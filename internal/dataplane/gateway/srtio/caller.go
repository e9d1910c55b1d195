package srtio

import (
	"context"
	"net"
	"reflect"
	"strconv"
	"time"

	srt "github.com/datarhei/gosrt"
)

const (
	redialInterval = 250 * time.Millisecond
	// gosrt does not repeat a handshake, so a short timeout is what finds a listener
	// soon after it starts. A usable latency exceeds the path's round-trip time.
	minDialTimeout    = 750 * time.Millisecond
	dialLatencyFactor = 4
	// callerIdleTimeout allows one lost keepalive. Peers send one each second.
	callerIdleTimeout = 2500 * time.Millisecond
)

// runCaller keeps a connection to the service's address until the service stops.
func (s *service) runCaller() {
	peer := net.JoinHostPort(s.address.Host, strconv.Itoa(int(s.address.Port)))
	for s.ctx.Err() == nil {
		redial := time.After(redialInterval)
		// The dial precedes runPeer, so that an output queues nothing while it waits.
		connected, err := s.dialPeer(peer)
		if err != nil {
			s.reportProblem("cannot connect to %s: %v", peer, err)
		} else if s.runPeer(peer, func() (*connection, error) { return connected, nil }) != nil {
			connected.close(context.Canceled)
		}
		select {
		case <-s.ctx.Done():
		case <-redial:
		}
	}
}

func (s *service) dialPeer(address string) (*connection, error) {
	hook := &shutdownHook{}
	config := s.newConfig(hook)
	config.StreamId, config.Passphrase = s.address.SRT.StreamID, s.address.SRT.Passphrase
	config.ConnectionTimeout = max(minDialTimeout, dialLatencyFactor*max(config.ReceiverLatency, config.PeerLatency))
	config.PeerIdleTimeout = callerIdleTimeout
	dialer, err := srt.DialWithContext(s.ctx, "srt", address, config)
	if err != nil {
		return nil, err
	}
	return unwrapDialer(dialer, hook)
}

// unwrapDialer uses unexported fields of gosrt's dialer, because its API offers
// neither of two features that a caller needs in order not to lose packets. One is a
// socket buffer that holds a key frame. The other is to keep reading after the
// ICMP refusal that follows a sender's exit, on which the dialer discards the
// packets that still wait for their latency.
func unwrapDialer(dialer srt.Conn, hook *shutdownHook) (*connection, error) {
	connected := hook.track(getUnexportedField[srt.Conn](dialer, "conn"))
	socketErrors := getUnexportedField[chan error](dialer, "doneChan")
	go func() {
		defer func() { _ = dialer.Close() }()
		select {
		case <-socketErrors: //nolint:errcheck // Any socket error ends the connection in the same way.
			connected.drain()
		case <-connected.ctx.Done():
		}
	}()
	socket, err := getUnexportedField[*net.UDPConn](dialer, "pc").SyscallConn()
	if err == nil {
		err = configureSocket("", "", socket)
	}
	if err != nil {
		connected.close(err)
		return nil, err
	}
	return connected, nil
}

// getUnexportedField panics unless the struct at pointer has such a field, so
// every test of a caller fails if an upgrade of gosrt changes one.
func getUnexportedField[T any](pointer any, name string) (value T) {
	field := reflect.ValueOf(pointer).Elem().FieldByName(name)
	reflect.ValueOf(&value).Elem().Set(reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem())
	return value
}
