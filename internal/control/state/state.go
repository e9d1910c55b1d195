// Package state is the managers' replicated state machine: the topology, the
// admitted streams with their plan generations, the ledger, drains, tokens and
// the event log. It checks and applies commands, and never plans.
//
// Replicas may run different builds, so the result of a command must not depend on
// anything that a build may tune. Such values belong in the command.
package state

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/plan"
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
	// streams includes the deleted streams that still drain. It is sorted by id and then by number.
	streams []*Stream
	// addresses indexes the addresses of streams. In a selection it also has the streams that are omitted.
	addresses *addressIndex
	events    eventLog
	// detourSum is replaced together with graph.
	detourSum *detourSumCache
	// requestHashes is parallel to metadata.Requests. It saves a search the cache miss of each id.
	requestHashes [][]uint32

	outage, excluded, unavailable *coverage.Outage
	// avoidedLinks is set only by SelectAvoidedLinks. impaired is then their union with outage.
	avoidedLinks []string
	impaired     *coverage.Outage
}

// metadata is the part of State that a snapshot stores as it is.
type metadata struct {
	Applied          nodeapi.Position  `json:"applied"`
	TopologyVersion  uint64            `json:"topology_version"`
	ClusterVersion   uint32            `json:"cluster_version,omitempty"`
	ControlShare     plan.ControlShare `json:"control_share,omitzero"`
	LastStreamNumber uint32            `json:"last_stream_number"`
	ReleaseCount     uint64            `json:"release_count"`
	Down             []string          `json:"down,omitempty"`
	DegradedLinks    []string          `json:"degraded_links,omitempty"`
	SheddingNodes    []string          `json:"shedding_nodes,omitempty"`
	Drains           []Drain           `json:"drains,omitempty"`
	Deratings        []Derating        `json:"deratings,omitempty"`
	LinkAlarms       LinkAlarms        `json:"link_alarms,omitzero"`
	FailedLinkTests  []api.LinkTest    `json:"failed_link_tests,omitempty"`
	RevokedNodes     []string          `json:"revoked_nodes,omitempty"`
	Tokens           []Token           `json:"tokens,omitempty"`

	NodeKeys    map[string][]byte  `json:"node_keys,omitempty"`
	GrantKey    []byte             `json:"grant_key,omitempty"`
	Credentials credentialMetadata `json:"credentials,omitzero"`
	// Requests holds the newest records in chunks, oldest first.
	Requests [][]RequestRecord `json:"requests,omitempty"`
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

// ReleaseCount counts the changes that have freed the capacity of a generation, or changed a derating.
func (s *State) ReleaseCount() uint64 { return s.metadata.ReleaseCount }

// Graph returns the topology that all indices in the state refer to.
func (s *State) Graph() *topology.Graph { return s.graph }

// Ledger returns the reservations of all streams. Only in a selection do its loads include the bookings.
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

// ListReservedStreams returns the streams that hold capacity, deleted ones included, in order of id.
func (s *State) ListReservedStreams() []*Stream { return s.streams }

// ListStreams returns the streams that are not deleted, in order of id.
func (s *State) ListStreams() []*Stream {
	isDeleted := func(stream *Stream) bool { return stream.IsDeleted }
	if !slices.ContainsFunc(s.streams, isDeleted) {
		return s.streams
	}
	return slices.DeleteFunc(slices.Clone(s.streams), isDeleted)
}

// ListDeletedStreams returns the deleted streams that have not drained yet, in order of id.
func (s *State) ListDeletedStreams() []*Stream {
	var deleted []*Stream
	for _, stream := range s.streams {
		if stream.IsDeleted {
			deleted = append(deleted, stream)
		}
	}
	return deleted
}

// ListStreamsWithID returns the reserved streams with the given id, oldest first. All but the last are deleted.
func (s *State) ListStreamsWithID(id string) []*Stream {
	start, _ := s.searchStream(id, 0)
	end := start
	for end < len(s.streams) && s.streams[end].ID == id {
		end++
	}
	return s.streams[start:end]
}

// FindStream returns the stream with the given id, or nil if it is absent or deleted.
func (s *State) FindStream(id string) *Stream {
	if streams := s.ListStreamsWithID(id); len(streams) > 0 && !streams[len(streams)-1].IsDeleted {
		return streams[len(streams)-1]
	}
	return nil
}

// HasStreamVersion reports whether a reserved stream has the given id and version.
func (s *State) HasStreamVersion(id string, version Version) bool {
	offset, found := s.searchStream(id, version.Number)
	return found && s.streams[offset].Version == version
}

// IsSettled reports whether no stream with one of the given ids has a change or a deletion in progress.
func (s *State) IsSettled(streamIDs []string) bool {
	return !slices.ContainsFunc(streamIDs, func(id string) bool {
		return slices.ContainsFunc(s.ListStreamsWithID(id), func(stream *Stream) bool { return !stream.IsActive })
	})
}

func (s *State) searchStream(id string, number uint32) (int, bool) {
	return slices.BinarySearchFunc(s.streams, id, func(stream *Stream, id string) int { return stream.compareKey(id, number) })
}

func (s *Stream) compareKey(id string, number uint32) int {
	return cmp.Or(strings.Compare(s.ID, id), cmp.Compare(s.Number, number))
}
