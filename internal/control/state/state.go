// Package state is the managers' replicated state machine: the topology, the
// admitted streams with their plan generations, the ledger, drains, tokens and
// the event log. It checks and applies commands, and never plans.
package state

import (
	"math"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// PendingPosition stands for the position of a command that is not committed yet. No node ever installs it.
var PendingPosition = nodeapi.Position{Epoch: math.MaxUint64}

// State is the result of a sequence of commands. Apply needs exclusive access;
// all other methods may run concurrently. Apply replaces the values that State
// refers to and never modifies them, and neither may a caller.
//
// Until HasTopology is true, the graph, the ledger and the outages are nil.
type State struct {
	metadata metadata
	graph    *topology.Graph
	ledger   *ledger.Ledger
	// ledgerEditor is nil except during Apply.
	ledgerEditor *ledger.Editor
	// isLedgerFinal is false except during TryApplyStaged.
	isLedgerFinal bool
	// streams is sorted by id.
	streams []*Stream
	events  eventLog

	outage, excluded, unavailable *coverage.Outage
}

// metadata is the part of State that a snapshot stores as it is.
type metadata struct {
	Applied          nodeapi.Position `json:"applied"`
	TopologyVersion  uint64           `json:"topology_version"`
	LastStreamNumber uint32           `json:"last_stream_number"`
	ReleaseCount     uint64           `json:"release_count"`
	Down             []string         `json:"down,omitempty"`
	Drains           []Drain          `json:"drains,omitempty"`
	RevokedNodes     []string         `json:"revoked_nodes,omitempty"`
	Tokens           []Token          `json:"tokens,omitempty"`

	NodeKeys    map[string][]byte  `json:"node_keys,omitempty"`
	Credentials credentialMetadata `json:"credentials,omitzero"`
}

// New returns the state of an empty log.
func New() *State { return &State{} }

// Clone returns an independent state in constant time.
func (s *State) Clone() *State { return new(*s) }

// Position returns the position of the last command, whether it was accepted or rejected.
func (s *State) Position() nodeapi.Position { return s.metadata.Applied }

// HasTopology reports whether a topology has been committed.
func (s *State) HasTopology() bool { return s.graph != nil }

// TopologyVersion counts the committed topologies.
func (s *State) TopologyVersion() uint64 { return s.metadata.TopologyVersion }

// ReleaseCount counts the changes that have freed the capacity of a base generation.
func (s *State) ReleaseCount() uint64 { return s.metadata.ReleaseCount }

// Graph returns the topology that all indices in the state refer to.
func (s *State) Graph() *topology.Graph { return s.graph }

// Ledger returns the sum of all streams' reservations.
func (s *State) Ledger() *ledger.Ledger { return s.ledger }

// ExportTopology returns the topology with its version.
func (s *State) ExportTopology() api.Topology {
	if !s.HasTopology() {
		return api.Topology{}
	}
	exported := s.graph.Topology()
	exported.Version = s.TopologyVersion()
	return exported
}

// ListStreams returns all streams in order of id.
func (s *State) ListStreams() []*Stream { return s.streams }

// FindStream returns the stream with the given id, or nil.
func (s *State) FindStream(id string) *Stream {
	if offset, found := s.searchStream(id); found {
		return s.streams[offset]
	}
	return nil
}

// IsSettled reports whether none of the given streams has a change in progress.
func (s *State) IsSettled(streamIDs []string) bool {
	return !slices.ContainsFunc(streamIDs, func(id string) bool {
		stream := s.FindStream(id)
		return stream != nil && !stream.IsActive
	})
}

func (s *State) searchStream(id string) (int, bool) {
	return slices.BinarySearchFunc(s.streams, id, func(stream *Stream, id string) int { return strings.Compare(stream.ID, id) })
}
