package host

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/emulation/cpuloss"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/instrument"
	"github.com/palomar-broadcast/treecast/internal/emulation/prefault"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/emulation/procedure"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

// LoopbackIP is the address of every node of a cluster on one host.
var LoopbackIP = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// Options describes a host.
type Options struct {
	// Directory is where the nodes keep their files.
	Directory string
	// IP is the address that the nodes listen on.
	IP     netip.Addr
	Logger *slog.Logger
}

// service implements the methods of protocol.go.
type service struct {
	Options
	ports portLeases

	// Initialize sets the next four fields.
	startOptions instrument.StartOptions
	clock        probe.Clock
	outside      *probe.OutsideClient
	stopOutside  func()

	releaseMemory func()

	mutex sync.Mutex
	nodes map[string]*node
	links IncomingLinks
	exits []history.Exit
	// outsideRates and inputAddresses describe the outside senders, by stream.
	outsideRates   probe.Rates
	inputAddresses map[uint32]netip.AddrPort
}

// Serve executes a launcher's calls until connection closes, and then stops every node.
func Serve(connection net.Conn, options Options) error {
	s := &service{
		Options: options, stopOutside: func() {}, releaseMemory: func() {},
		nodes: map[string]*node{}, outsideRates: probe.Rates{}, inputAddresses: map[uint32]netip.AddrPort{},
	}
	err := procedure.Serve(connection, s)
	s.releaseMemory()
	s.stopOutside()
	mapNodes(s, func(n *node) procedure.None {
		n.process.Load().stop(syscall.SIGTERM)
		return procedure.None{}
	})
	s.ports.releaseAddresses(func(netip.AddrPort) bool { return true })
	return err
}

func (s *service) Describe(_ procedure.None, description *Description) error {
	*description = Description{ProtocolVersion: ProtocolVersion, CoreCount: runtime.GOMAXPROCS(0), ClockReading: monotime.ReadHostClock()}
	return nil
}

func (s *service) Initialize(options instrument.StartOptions, _ *procedure.None) error {
	s.startOptions, s.clock = options, probe.NewClock(options.ClockOrigin)
	s.outside = probe.NewOutsideClient(s.clock)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { s.outside.Run(ctx) })
	s.stopOutside = func() {
		cancel()
		running.Wait()
	}
	return nil
}

func (s *service) ReserveAddress(_ procedure.None, reserved *string) error {
	address, err := s.ports.leaseAnyPort(s.IP)
	*reserved = address.String()
	return err
}

func (s *service) ReserveMemory(size int, _ *procedure.None) error {
	release, err := prefault.ReserveMemory(size)
	if err == nil {
		s.releaseMemory = release
	}
	return err
}

func (s *service) StartNode(spec NodeSpec, _ *procedure.None) error {
	added, err := s.installNode(spec)
	if err != nil {
		return fmt.Errorf("install %s: %w", spec.ID, err)
	}
	added.mutex.Lock()
	defer added.mutex.Unlock()
	err = added.startProcess(workload.DiskKeep)
	if added.process.Load() != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.nodes[spec.ID] = added
	}
	return err
}

func (s *service) installNode(spec NodeSpec) (*node, error) {
	n := &node{
		id: spec.ID, directory: config.GetBundleDirectory(s.Directory, spec.ID),
		settings: instrument.Settings{StartOptions: s.startOptions, Conditions: map[string]wan.Conditions{}, Rates: probe.Rates{}},
	}
	s.mutex.Lock()
	n.settings.Links = s.links[spec.ID]
	s.mutex.Unlock()
	n.onExit = func(status string) { s.recordExit(n, status) }
	if err := writeBundle(n.directory, spec.Bundle); err != nil {
		return nil, err
	}
	settings, err := config.LoadNode(n.getConfigFile())
	if err != nil {
		return nil, err
	}
	if n.role = settings.Role; spec.Bundle == nil {
		err = s.leaseSavedAddresses(settings.ListenAddress, settings.RaftListenAddress)
	}
	if err == nil && spec.NeedsBootstrap && n.role == pki.RoleManager {
		err = n.bootstrapManager()
	}
	return n, err
}

func (s *service) leaseSavedAddresses(addresses ...string) error {
	for _, text := range addresses {
		if address, err := netip.ParseAddrPort(text); err == nil {
			if err := s.ports.leaseAddress(address); err != nil {
				return fmt.Errorf("a resumed cluster needs its previous ports: %w", err)
			}
		}
	}
	return nil
}

func (s *service) recordExit(n *node, status string) {
	s.Logger.Warn("node exited", "node", n.id, "status", status, "log", filepath.Join(n.directory, LogFileName))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.exits = append(s.exits, history.Exit{At: s.clock.Now(), Node: n.id, Status: status})
}

func (s *service) ApplyNodeFault(fault NodeFault, at *time.Duration) error {
	target, err := s.findNode(fault.ID)
	if err == nil {
		*at, err = target.applyFault(fault, s.clock)
	}
	return err
}

func (s *service) ApplyCPULoss(loss CPULoss, at *time.Duration) error {
	err := cpuloss.HoldCores(loss.Percent, loss.Duration)
	*at = s.clock.Now()
	return err
}

func (s *service) SetLinks(links IncomingLinks, _ *procedure.None) error {
	s.mutex.Lock()
	s.links = links
	s.mutex.Unlock()
	mapNodes(s, func(n *node) procedure.None {
		n.changeSettings(func(settings *instrument.Settings) { settings.Links = links[n.id] })
		return procedure.None{}
	})
	return nil
}

func (s *service) SetConditions(arc ArcConditions, _ *procedure.None) error {
	target, err := s.findNode(arc.To)
	if err == nil {
		target.changeSettings(func(settings *instrument.Settings) { settings.Conditions[arc.From] = arc.Conditions })
	}
	return err
}

func (s *service) findNode(id string) (*node, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.nodes[id] == nil {
		return nil, fmt.Errorf("node %q does not run on this host", id)
	}
	return s.nodes[id], nil
}

// mapNodes calls visit concurrently for each node and returns the results.
func mapNodes[Result any](s *service, visit func(*node) Result) []Result {
	s.mutex.Lock()
	nodes := slices.Collect(maps.Values(s.nodes))
	s.mutex.Unlock()
	results := make([]Result, len(nodes))
	var running sync.WaitGroup
	for index, n := range nodes {
		running.Go(func() { results[index] = visit(n) })
	}
	running.Wait()
	return results
}
