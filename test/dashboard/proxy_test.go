package dashboard_test

import (
	"io"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// lossyProxy is a TCP proxy in front of one manager. It can drop the browser's packets with a socket
// option, so that the browser gets no acknowledgement, no reset and no ICMP error.
type lossyProxy struct {
	url string

	mutex sync.Mutex
	// sockets holds the listener and the connections that it has accepted.
	sockets    []syscall.Conn
	isDropping bool
}

func startLossyProxy(t *testing.T, managerURL string) *lossyProxy {
	t.Helper()
	manager, err := net.ResolveTCPAddr("tcp", strings.TrimPrefix(managerURL, "https://"))
	requireSuccess(t, err)
	// The manager's certificate is valid for any port of its address.
	var config net.ListenConfig
	config.SetMultipathTCP(false) // Such a socket lacks IP_MINTTL.
	socket, err := config.Listen(t.Context(), "tcp", net.JoinHostPort(manager.IP.String(), "0"))
	requireSuccess(t, err)
	listener, _ := socket.(*net.TCPListener)
	t.Cleanup(func() { _ = listener.Close() })
	proxy := &lossyProxy{url: "https://" + listener.Addr().String(), sockets: []syscall.Conn{listener}}
	go func() {
		for {
			client, err := listener.AcceptTCP()
			if err != nil {
				return
			}
			proxy.addSocket(client)
			go forwardConnection(client, manager)
		}
	}()
	return proxy
}

func forwardConnection(client net.Conn, manager *net.TCPAddr) {
	defer client.Close()
	server, err := net.DialTCP("tcp", nil, manager)
	if err != nil {
		return
	}
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, client)
	}()
	_, _ = io.Copy(client, server)
}

func (p *lossyProxy) addSocket(socket syscall.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sockets = append(p.sockets, socket)
	p.setMinTTL(socket)
}

func (p *lossyProxy) setDropping(isDropping bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isDropping = isDropping
	for _, socket := range p.sockets {
		p.setMinTTL(socket)
	}
}

// setMinTTL makes socket drop each segment while isDropping. A packet filter on a TCP socket would need CAP_NET_ADMIN.
// It ignores errors, because a socket may be closed. Without the option, the tests that need it fail.
func (p *lossyProxy) setMinTTL(socket syscall.Conn) {
	minTTL := 0
	if p.isDropping {
		minTTL = 255 // Segments have a TTL of 64.
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MINTTL, minTTL)
		})
	}
}
