// Package instrument runs a relay or gateway of an emulated cluster: the
// production daemon with a socket behind emulated links, probes, and a connection over which
// the launcher applies link faults and reads measurements.
package instrument

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/internal/daemon"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/node"
	"github.com/palomar-broadcast/treecast/internal/emulation/bundle"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/emulation/procedure"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// service implements the methods of protocol.go.
type service struct {
	id      string
	network *wan.Network
	threads threadMeter

	mutex       sync.Mutex
	version     uint64
	isBlackhole bool

	// configured is closed when the next five fields are set.
	configured chan struct{}
	options    StartOptions
	clock      probe.Clock
	startedAt  time.Duration
	probes     *probe.Set
	events     *eventLog

	// started is closed when node is set.
	started chan struct{}
	node    *node.Node
}

// Run is daemon.Run for a process that a launcher started.
func Run(ctx context.Context, options daemon.Options) error {
	file := os.NewFile(ConnectionDescriptor, "launcher")
	connection, err := net.FileConn(file)
	if err != nil {
		return fmt.Errorf("only a launcher can start an emulated node: %w", err)
	}
	defer connection.Close()
	defer file.Close()

	s := &service{id: options.Config.ID, network: wan.NewNetwork(rand.Uint64()), configured: make(chan struct{}), started: make(chan struct{})}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		cancel(errors.Join(procedure.Serve(connection, s), errors.New("the launcher has disconnected")))
	}()
	select {
	case <-s.configured:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	return daemon.Run(ctx, s.extendOptions(options))
}

func (s *service) extendOptions(options daemon.Options) daemon.Options {
	options.Period = s.options.LoopPeriod
	options.ShardCount = s.options.ShardCount
	options.CoreCount = s.options.CoreCount
	options.Listen = s.network.Listen
	if mtu := s.options.BundleMTU; mtu > 0 {
		options.Listen = bundle.Options{Network: s.network, MTU: mtu, OnTransit: s.events.recordTransit}.Listen
		options.PayloadMode = bundle.ReadableMode{}
	}
	options.OnEvent = s.events.recordEvent
	options.OnLateness = s.events.recordLateness
	options.Gateway.Drivers = map[string]driver.Driver{endpoint.SchemeProbe: s.probes}
	options.Gateway.DisablePolicer = s.options.DisablePolicer
	options.OnStart = func(started *node.Node) {
		s.node = started
		s.network.SetClassifier(started.FindLinkKey)
		close(s.started)
	}
	return options
}

func (s *service) Configure(settings Settings, _ *procedure.None) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if settings.Version <= s.version {
		return nil
	}
	if s.version == 0 {
		s.options, s.clock = settings.StartOptions, probe.NewClock(settings.ClockOrigin)
		s.startedAt, s.probes = s.clock.Now(), probe.NewSet(s.clock)
		s.events = newEventLog(s.id, s.clock)
	}
	s.network.SetLinks(settings.Links)
	for peer, conditions := range settings.Conditions {
		s.network.SetConditions(peer, conditions)
	}
	s.probes.SetRates(settings.Rates)
	if s.version == 0 {
		close(s.configured)
	}
	s.version = settings.Version
	if settings.IsBlackhole == s.isBlackhole {
		return nil
	}
	s.isBlackhole = settings.IsBlackhole
	return s.executeOnLoop(func() { s.node.SetBlackhole(settings.IsBlackhole) })
}

func (s *service) CopyProbeRecords(_ procedure.None, records *history.ProbeRecords) error {
	return s.executeOnLoop(func() { *records = s.probes.CopyRecords() })
}

func (s *service) GetNextPosition(stream uint32, position *history.Position) error {
	return s.executeOnLoop(func() { *position = s.probes.GetNextPosition(stream) })
}

func (s *service) executeOnLoop(command func()) error {
	<-s.started
	return s.node.Execute(context.Background(), func(monotime.Time) { command() })
}
