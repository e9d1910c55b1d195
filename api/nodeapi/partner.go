package nodeapi

import (
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

// Partner is the gateway with which a gateway shares a stream's lease: the other
// gateway of a receiving site, or the gateway that has the stream's other input.
type Partner struct {
	ID string `json:"id"`
	// Paths carry the lease. The partner's table must have the same paths, reversed.
	Paths []PartnerPath `json:"paths"`
	// IsPending is set until the change that adds a backup source is complete. The source may then be on air without a lease.
	IsPending bool `json:"pending,omitempty"`
}

// PartnerPath is one way to a Partner.
type PartnerPath struct {
	// Via holds the ids of the nodes between the two gateways. It is empty for the link of a pair.
	Via   []string      `json:"via,omitempty"`
	Delay time.Duration `json:"delay_ns,omitempty"`
}

// SourceSelection tells the gateways of a stream's two inputs how to combine them.
type SourceSelection struct {
	Mode api.SourceMode `json:"mode"`
	// MaxSkew is for api.SourceModeMerge. Zero means api.DefaultMaxSkewMs.
	MaxSkew time.Duration `json:"max_skew_ns,omitempty"`
	// ReplayDelay is for api.SourceModeMerge, from ClusterVersion3. A new holder of the lease starts its epoch no sooner after its partner's
	// latest progress. An epoch clears every log, so the links must have repaired the packets that precede the replay by then.
	ReplayDelay time.Duration `json:"replay_delay_ns,omitempty"`
	// Revision rises with each manual selection, and SelectsBackup tells which input the latest one
	// named. The gateways follow a selection once, as soon as that input has a signal.
	Revision      uint64 `json:"revision,omitempty"`
	SelectsBackup bool   `json:"selects_backup,omitempty"`
}
