package state

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Command is one atomic change. Its parts are applied in the order of the fields.
type Command struct {
	// TopologyVersion is the version that the command was decided on.
	TopologyVersion uint64 `json:"topology_version"`
	// Request is set in the command that completes a request with an id. It needs cluster version 3.
	Request  *RequestRecord `json:"request,omitempty"`
	Topology *api.Topology  `json:"topology,omitempty"`
	// ControlShare applies to the arcs of Topology.
	ControlShare plan.ControlShare `json:"control_share,omitzero"`
	// ClusterVersion raises the cluster version, unless it is lower.
	ClusterVersion uint32   `json:"cluster_version,omitempty"`
	NodeKey        *NodeKey `json:"node_key,omitempty"`
	// GrantKey replaces the Ed25519 private key that signs grants. It needs cluster version 4.
	GrantKey []byte `json:"grant_key,omitempty"`

	Drain   *Drain `json:"drain,omitempty"`
	Undrain string `json:"undrain,omitempty"`
	// UndrainStartAt selects one of the drains of Undrain, from cluster version 2 on.
	UndrainStartAt time.Time `json:"undrain_start_at,omitzero"`

	RevokeNode  string `json:"revoke_node,omitempty"`
	CreateToken *Token `json:"create_token,omitempty"`
	RevokeToken string `json:"revoke_token,omitempty"`
	// Credentials supersedes RevokeNode and RevokeToken, which only the logs of earlier releases hold.
	Credentials *CredentialChange `json:"credentials,omitempty"`

	Derating   *DeratingChange `json:"derating,omitempty"`
	LinkAlarms *LinkAlarms     `json:"link_alarms,omitempty"`
	// LinkTest needs cluster version 2.
	LinkTest *api.LinkTest `json:"link_test,omitempty"`

	Streams  []StreamChange `json:"streams,omitempty"`
	Outage   *OutageChange  `json:"outage,omitempty"`
	Degrades *DegradeChange `json:"degrades,omitempty"`
	// SkipGenerationsTo makes the number of each stream's next generation exceed it.
	SkipGenerationsTo uint32 `json:"skip_generations_to,omitempty"`
	// SkipVersionsTo raises the topology's version and each stream's UpdateCount. It is never in a log, so it needs no cluster version.
	SkipVersionsTo uint64 `json:"skip_versions_to,omitempty"`
	// SkipEventsTo makes the sequence number of the next event exceed it.
	SkipEventsTo uint64 `json:"skip_events_to,omitempty"`
	// Events get their sequence numbers on apply.
	Events []api.Event `json:"events,omitempty"`

	// Precondition, unless nil, returns an error if the decision is not valid in the state
	// that the command meets. Only Stage calls it, with a state that has no ledger.
	Precondition func(*State) error `json:"-"`
	// Steps, unless empty, are the commands whose Streams and Events this one concatenates. Stage checks each after those before it.
	Steps []*Command `json:"-"`
}

// expandSteps returns commands with the same effect, none of which has Steps.
func expandSteps(commands []*Command) (expanded []*Command) {
	for _, command := range commands {
		if len(command.Steps) > 0 {
			expanded = append(expanded, command.Steps...)
			command = &Command{TopologyVersion: command.TopologyVersion, Request: command.Request}
		}
		expanded = append(expanded, command)
	}
	return expanded
}

// StreamChange creates, modifies or deletes one stream.
type StreamChange struct {
	ID string `json:"id"`
	// Expected is the version that the change was decided on.
	Expected Version `json:"expected,omitzero"`
	// MarkDeleted sets Stream.IsDeleted. Delete removes the stream and releases its capacity.
	MarkDeleted bool         `json:"mark_deleted,omitempty"`
	Delete      bool         `json:"delete,omitempty"`
	Definition  *Definition  `json:"definition,omitempty"`
	Schedule    *Schedule    `json:"schedule,omitempty"`
	Retire      []uint32     `json:"retire,omitempty"`
	Add         []Generation `json:"add,omitempty"`
	// Confirm records that the nodes have installed every earlier change.
	Confirm bool `json:"confirm,omitempty"`
	// ReplanRefusal sets Stream.ReplanRefusal. A new generation, a new drain or, from cluster version 3, an undrain clears it.
	ReplanRefusal string `json:"replan_refusal,omitempty"`
}

// DegradeChange replaces the record of the links that are degraded, and of the nodes that shed streams.
type DegradeChange struct {
	Links         []string `json:"links,omitempty"`
	SheddingNodes []string `json:"shedding_nodes,omitempty"`
}

// OutageChange replaces the record of what is down.
type OutageChange struct {
	// Down holds the ids of nodes and links.
	Down []string `json:"down,omitempty"`
	// UncoveredArcs maps a stream's number to its Stream.UncoveredArcs. Absent streams have none.
	UncoveredArcs map[uint32][]topology.ArcIndex `json:"uncovered_arcs,omitempty"`
}

// EncodeCommands returns the log entry for a batch of commands: the format version in one byte, and a JSON array.
func EncodeCommands(commands []*Command) ([]byte, error) {
	body, err := json.Marshal(commands)
	if err != nil {
		return nil, fmt.Errorf("encode %d commands: %w", len(commands), err)
	}
	return append([]byte{formatVersion}, body...), nil
}

// DecodeCommands reverses EncodeCommands.
func DecodeCommands(entry []byte) ([]*Command, error) {
	if len(entry) == 0 {
		return nil, errors.New("log entry is empty")
	}
	if err := checkFormatVersion("log entry", int(entry[0])); err != nil {
		return nil, err
	}
	var commands []*Command
	if err := decodeStrictly(entry[1:], &commands); err != nil {
		return nil, fmt.Errorf("decode log entry, which a newer build may have written: %w", err)
	}
	if slices.Contains(commands, nil) {
		return nil, errors.New("log entry holds a null command")
	}
	return commands, nil
}
