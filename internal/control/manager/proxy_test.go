package manager_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/control/manager"
	"github.com/palomar-broadcast/treecast/internal/must"
)

// idleTimeout ends a burst of requests or responses. If it ends one early, the test covers fewer attempts and still passes.
const idleTimeout = 300 * time.Millisecond

// holdingProxy forwards TCP connections. Like a kernel that retransmits, it can deliver requests after their sender has seen the connection fail.
type holdingProxy struct {
	isHolding atomic.Bool
	released  chan struct{}
	heldCount atomic.Int64
}

func newHoldingProxy() *holdingProxy { return &holdingProxy{released: make(chan struct{})} }

// startListener forwards the connections to address until ctx ends, and returns the bound address.
func (p *holdingProxy) startListener(ctx context.Context, address, target string) string {
	listener := must.Get(new(net.ListenConfig).Listen(ctx, "tcp", address))
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for sender, err := listener.Accept(); err == nil; sender, err = listener.Accept() {
			go p.forwardConnection(ctx, sender, target)
		}
	}()
	return listener.Addr().String()
}

// forwardConnection holds only HTTP connections that were open before isHolding was set.
func (p *holdingProxy) forwardConnection(ctx context.Context, sender net.Conn, target string) {
	defer sender.Close()
	receiver, err := new(net.Dialer).DialContext(ctx, "tcp", target)
	if err != nil {
		return
	}
	defer receiver.Close()
	go func() {
		_, _ = io.Copy(sender, receiver)
		_ = sender.Close()
	}()
	buffer := make([]byte, 64<<10)
	size, err := sender.Read(buffer)
	mayHold := !p.isHolding.Load() && bytes.Contains(buffer[:size], []byte("http/1.1"))
	for ; err == nil && (!mayHold || !p.isHolding.Load()); size, err = sender.Read(buffer) {
		_, _ = receiver.Write(buffer[:size])
	}
	if err != nil {
		return
	}
	p.heldCount.Add(1)
	defer p.heldCount.Add(-1)
	held := slices.Concat(buffer[:size], readUntilIdle(sender))
	_ = sender.Close()
	select {
	case <-p.released:
		_, _ = receiver.Write(held)
		readUntilIdle(receiver)
	case <-ctx.Done():
	}
}

func readUntilIdle(connection net.Conn) (data []byte) {
	for buffer := make([]byte, 64<<10); connection.SetReadDeadline(time.Now().Add(idleTimeout)) == nil; {
		size, err := connection.Read(buffer)
		if data = append(data, buffer[:size]...); err != nil {
			break
		}
	}
	return data
}

// runManager runs a manager whose Raft address, which also serves forwarded requests, belongs to p.
func (p *holdingProxy) runManager(ctx context.Context, nodeFile string) error {
	node := must.Get(config.LoadNode(nodeFile))
	hidden := must.Get(net.ResolveTCPAddr("tcp", node.RaftListenAddress))
	hidden.IP[len(hidden.IP)-1]++
	p.startListener(ctx, node.RaftListenAddress, hidden.String())
	node.RaftListenAddress = hidden.String()
	return manager.Run(ctx, manager.Config{Node: node, Credentials: must.Get(node.LoadCredentials()), Logger: slog.New(slog.DiscardHandler)})
}
