package srtio

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
)

// startProxy relays datagrams between a loopback address, which it returns, and
// the peer, until ctx ends. It calls onError when it can no longer read from the peer.
//
// gosrt gives no access to a caller's socket. When the sender exits, the ICMP refusal
// on that socket would discard the packets that still wait for their latency.
func startProxy(ctx context.Context, peer string, onError func(error)) (string, error) {
	peerAddress, err := net.ResolveUDPAddr("udp", peer)
	if err != nil {
		return "", err
	}
	outer, err := net.DialUDP("udp", nil, peerAddress)
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { _ = outer.Close() })
	inner, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { _ = inner.Close() })
	go relayOutward(inner, outer, func(caller netip.AddrPort) { onError(relayInward(outer, inner, caller)) })
	return inner.LocalAddr().String(), outer.SetReadBuffer(socketBufferSize)
}

// relayOutward serves only the first address that it hears, and runs onCaller for it.
func relayOutward(inner, outer *net.UDPConn, onCaller func(netip.AddrPort)) {
	var caller netip.AddrPort
	buffer := make([]byte, maxDatagramSize)
	for {
		size, source, err := inner.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		if !caller.IsValid() {
			caller = source
			go onCaller(caller)
		}
		if source == caller {
			_, _ = outer.Write(buffer[:size]) // SRT repeats what is lost
		}
	}
}

func relayInward(outer, inner *net.UDPConn, caller netip.AddrPort) error {
	buffer := make([]byte, maxDatagramSize+1)
	for {
		size, err := outer.Read(buffer)
		if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
			return errno // without the local port, which differs for each attempt
		} else if err != nil {
			return err
		}
		if size <= maxDatagramSize {
			_, _ = inner.WriteToUDPAddrPort(buffer[:size], caller)
		}
	}
}
