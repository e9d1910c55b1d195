package proxy

import (
	"net"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/gatewaytest"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestInductionsDoNotWaitForABlockedSocket(t *testing.T) {
	public := must.Get(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(anyLoopbackPort)))
	listener := must.Get(Listen(public, srt.DefaultConfig(), func(Rejection) {}))
	t.Cleanup(listener.Shutdown)
	caller := must.Get(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(anyLoopbackPort)))
	defer caller.Close()
	// A writer that waits for the send buffer holds the socket's write lock, as this one does.
	isBlocked := make(chan struct{})
	go func() {
		_ = must.Get(public.SyscallConn()).Write(func(uintptr) bool {
			close(isBlocked)
			<-t.Context().Done()
			return true
		})
	}()
	<-isBlocked
	hasReturned := make(chan struct{})
	go func() {
		defer close(hasReturned)
		for range 2 * maxResponderCount {
			listener.admitHandshake(packet.CIFHandshake{HandshakeType: packet.HSTYPE_INDUCTION}, getAddrPort(caller.LocalAddr()), nil)
		}
	}()
	select {
	case <-hasReturned:
	case <-time.After(gatewaytest.Timeout):
		t.Error("admitHandshake waits for the socket")
	}
}
