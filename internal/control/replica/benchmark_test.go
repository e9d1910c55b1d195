package replica

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/pki/pkitest"
	"github.com/palomar-broadcast/treecast/internal/testwait"
)

// discardingMachine keeps no command, so that a benchmark measures only the log.
type discardingMachine struct{ listMachine }

func (*discardingMachine) Apply(nodeapi.Position, []byte) (any, error) { return nil, nil }

// startLoopbackCluster runs three replicas on real sockets and disks, and returns the leader.
func startLoopbackCluster(b *testing.B) (leader *Replica) {
	authority := pkitest.NewAuthority(b)
	var bootstrap Bootstrap
	var listeners []net.Listener
	for number := range 3 {
		listener := must.Get(new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0"))
		address := listener.Addr().String()
		listeners = append(listeners, listener)
		bootstrap.Members = append(bootstrap.Members, api.TopologyManager{ID: fmt.Sprint("m", number), Address: address, RaftAddress: address})
	}
	var replicas []*Replica
	for index, manager := range bootstrap.Members {
		directory, credentials := b.TempDir(), authority.IssueCredentials(manager.ID, pki.RoleManager)
		if err := InitializeStorage(directory, manager.ID, &bootstrap); err != nil {
			b.Fatal(err)
		}
		opened := must.Get(Open(Config{
			ID: manager.ID, DataDirectory: directory, Listener: listeners[index], StateMachine: &discardingMachine{}, Logger: slog.New(slog.DiscardHandler),
			ServerTLS: credentials.NewServerTLSConfig(pki.RoleManager),
			ClientTLS: func(peerID string) *tls.Config { return credentials.NewClientTLSConfig(pki.FormatServerName(peerID)) },
		}))
		b.Cleanup(func() { _ = opened.Close() })
		replicas = append(replicas, opened)
	}
	testwait.PollUntil(b, settleTime, tickInterval, "a leader is elected", func() bool {
		for _, leader = range replicas {
			if leader.GetStatus().IsLeader {
				return true
			}
		}
		return false
	})
	return leader
}

// BenchmarkPropose commits one entry at a time, as the manager does with its batches.
func BenchmarkPropose(b *testing.B) {
	for _, size := range []int{4 << 10, 64 << 10} {
		b.Run(fmt.Sprint(size, " bytes"), func(b *testing.B) {
			leader, command := startLoopbackCluster(b), make([]byte, size)
			for b.Loop() {
				if _, _, err := leader.Propose(b.Context(), command); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
