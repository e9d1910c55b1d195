package manager_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/knownbug"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

// openIdleConnection returns a fixture whose requests use one connection to address, and the socket of that connection.
func (f fixture) openIdleConnection(address string, usesHTTP2 bool) (fixture, syscall.RawConn) {
	socket := must.Get(net.DialTCP("tcp", nil, must.Get(net.ResolveTCPAddr("tcp", address))))
	f.test.Cleanup(func() { _ = socket.Close() })
	f.httpClient = &http.Client{Transport: &http.Transport{
		TLSClientConfig:   pki.NewAnonymousTLSConfig(must.Get(pki.LoadRoots(f.Config.CAFile)), ""),
		DialContext:       func(context.Context, string, string) (net.Conn, error) { return socket, nil },
		ForceAttemptHTTP2: usesHTTP2, MaxConnsPerHost: 1,
	}}
	f.expectResponse("GET /healthz", "", http.StatusOK)
	time.Sleep(idleTimeout)
	return f, must.Get(socket.SyscallConn())
}

// A client that has left acknowledges nothing, although its kernel still delivers the request.
func TestChangeOfPlainClientNeedsItsPresence(t *testing.T) {
	f := startFixture(t, 3)
	for index, managerID := range []string{f.GetStatus().Leader, f.findFollower(), f.findFollower(), f.GetStatus().Leader} {
		f.managerID = managerID
		path := fmt.Sprintf("/v1/streams/news-%d", index)
		plain, socket := f.openIdleConnection(f.LoadNode(managerID).ListenAddress, index%2 == 0)
		plain.completeRequest(plainRequest{"PUT " + path, streamJSON})
		time.Sleep(idleTimeout)
		// The socket now drops each segment, whose TTL is 64. A packet filter on a TCP socket would need CAP_NET_ADMIN.
		_ = socket.Control(func(descriptor uintptr) { // Without the option, the test fails.
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MINTTL, 255)
		})
		plain.httpClient.Timeout = 1500 * time.Millisecond
		f.expectNoChange(func() { plain.sendRequest("DELETE "+path, "") })
	}
}

func TestConcurrentChangesShareAnIdleConnection(t *testing.T) {
	f := startFixture(t, 1)
	plain, _ := f.openIdleConnection(f.LoadNode(f.managerID).ListenAddress, true)
	var requests sync.WaitGroup
	for index := range 6 {
		requests.Go(func() { plain.completeRequest(plainRequest{fmt.Sprintf("PUT /v1/streams/news-%d", index), streamJSON}) })
	}
	requests.Wait()
}

func TestAttemptThatAProxyHoldsForAPlainClientHasNoEffect(t *testing.T) {
	f, proxy := startFixture(t, 1), newHoldingProxy()
	f.completeRequest(plainRequest{"PUT /v1/streams/news", streamJSON})
	plain, _ := f.openIdleConnection(proxy.startListener(t.Context(), "127.0.0.1:0", f.LoadNode(f.managerID).ListenAddress), true)
	proxy.isHolding.Store(true)
	plain.sendRequest("PATCH /v1/streams/news", `{"labels": {"writer": "abandoned"}}`)
	f.completeRequest(plainRequest{"PATCH /v1/streams/news", `{"labels": {"writer": "later"}}`})
	close(proxy.released)
	f.WaitUntil("the held attempt is answered", func() bool { return proxy.heldCount.Load() == 0 })
	var symptom error
	if stream := f.sendRequest("GET /v1/streams/news", "").body; strings.Contains(stream, "abandoned") {
		symptom = fmt.Errorf("the abandoned attempt has replaced the later label: %.200s", stream)
	}
	knownbug.TolerateFailure(t, "abandoned-attempts", symptom)
}
