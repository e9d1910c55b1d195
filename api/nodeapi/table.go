// Package nodeapi defines the protocol between the managers and the relays and
// gateways. It is not part of the interface for operators' programs.
package nodeapi

import (
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

// Link describes one circuit to a neighbour. A revoked neighbour has no Link.
type Link struct {
	// ID distinguishes parallel links to one peer. Empty means the default id, "a:b".
	ID   string `json:"id,omitempty"`
	Peer string `json:"peer"`
	// Address is the peer's address on this link.
	Address string `json:"address"`
	// LocalAddress is the node's own address on this link. Empty means the node's address.
	LocalAddress string `json:"local_address,omitempty"`
	// CapacityBps is the capacity toward the peer.
	CapacityBps int64         `json:"capacity_bps"`
	Delay       time.Duration `json:"delay_ns"`
	MTU         int           `json:"mtu"`
	// BurstBytes, OverheadBytes and DSCP are those of api.TopologyLink.
	BurstBytes    int `json:"burst_bytes,omitempty"`
	OverheadBytes int `json:"overhead_bytes,omitempty"`
	DSCP          int `json:"dscp,omitempty"`
	// AllowsGrafts lets the link carry streams outside their plans, to restore them. It is false below cluster version 4.
	AllowsGrafts bool `json:"allows_grafts,omitempty"`
}

// Key returns the link's key.
func (l Link) Key() string { return FormatLinkKey(l.Peer, l.ID) }

// FormatLinkKey returns the key by which routes and reports name one of a node's links:
// "peer/linkID", or only the peer's id if linkID is empty.
func FormatLinkKey(peer, linkID string) string {
	if linkID == "" {
		return peer
	}
	return peer + "/" + linkID
}

// SplitLinkKey reverses FormatLinkKey.
func SplitLinkKey(key string) (peer, linkID string) {
	peer, linkID, _ = strings.Cut(key, "/")
	return peer, linkID
}

// Stream is one node's slice of an admitted stream. It is immutable once built.
// Its CBOR keys are numbers, because names would be most of each sealed copy. Never reuse a number.
type Stream struct {
	// Number identifies the stream on the wire. A cluster never reuses one.
	Number uint32 `json:"number" cbor:"1,keyasint"`
	ID     string `json:"id" cbor:"2,keyasint"`
	// RateBps and Burst are the token bucket that the source gateway polices. A new rate applies at
	// once, so during a change some of Routes are reserved for a higher or a lower rate.
	RateBps int64         `json:"rate_bps" cbor:"3,keyasint"`
	Burst   time.Duration `json:"burst_ns" cbor:"4,keyasint"`
	// MTU is the largest IP packet that the stream may put on a link.
	MTU int `json:"mtu" cbor:"5,keyasint"`
	// Priority orders shedding: an overloaded node stops carrying the lowest first, and the newest among equals.
	Priority int `json:"priority,omitempty" cbor:"6,keyasint,omitempty"`
	// HasMaxLatency is set if the stream has max_latency_ms, whose plan leaves no time for longer batches.
	HasMaxLatency bool `json:"has_max_latency,omitempty" cbor:"21,keyasint,omitempty"`
	// BacklogAge is how long, beyond Burst, the logs keep a packet that a receiver still needs. It is zero below cluster version 4.
	BacklogAge time.Duration `json:"backlog_age_ns,omitempty" cbor:"22,keyasint,omitempty"`
	// OldestGeneration is the oldest one of the stream at any node. A node that has only older ones gets no graft. It is zero below cluster version 4.
	OldestGeneration uint32 `json:"oldest_generation,omitempty" cbor:"25,keyasint,omitempty"`
	// Grant is zero below cluster version 4.
	Grant Grant `json:"-" cbor:"29,keyasint,omitzero"`
	// Routes has one element for each generation that includes this node, oldest first.
	Routes []Route `json:"routes" cbor:"7,keyasint"`
	// Input is set at the source and Output at each receiver, with or without URLs.
	Input  *Input  `json:"input,omitempty" cbor:"8,keyasint,omitempty"`
	Output *Output `json:"output,omitempty" cbor:"9,keyasint,omitempty"`
	// BackupInput is set at the backup source, which may be the same gateway as the source.
	// Selection is set at both, if the stream has a backup input.
	BackupInput *Input           `json:"backup_input,omitempty" cbor:"10,keyasint,omitempty"`
	Selection   *SourceSelection `json:"selection,omitempty" cbor:"11,keyasint,omitempty"`
	// Partner is set if another gateway has the stream's other input, and if Output has SiteURLs or an OutputMove.
	Partner *Partner `json:"partner,omitempty" cbor:"12,keyasint,omitempty"`
	// ContributionRoutes carry the backup input of a merged stream from its gateway to the source.
	ContributionRoutes []Route `json:"contribution_routes,omitempty" cbor:"13,keyasint,omitempty"`
	// IsDeleted is true while a deleted stream delivers what its source has already accepted.
	// The source accepts no more input, and ID may belong to a newer stream.
	IsDeleted bool `json:"deleted,omitempty" cbor:"14,keyasint,omitempty"`
	// StartAt and EndAt, unless zero, are when the node starts and ends the stream by itself, in the managers' time.
	StartAt time.Time `json:"start_at,omitzero" cbor:"15,keyasint,omitzero"`
	EndAt   time.Time `json:"end_at,omitzero" cbor:"16,keyasint,omitzero"`
	// BookedStartAt replaces StartAt at a gateway once the stream has started. It orders the stream behind a booking that ended then.
	BookedStartAt time.Time `json:"booked_start_at,omitzero" cbor:"30,keyasint,omitzero"`
	// LatestStart is set with an input. It is the highest Output.Start, OutputInterval.Start or OutputMove.At at any receiver.
	LatestStart Mark `json:"latest_start,omitempty" cbor:"20,keyasint,omitempty"`
	// TakeStarts is set with an input of a taker. It holds the Take.StartAt of its takes at all sites, in ascending order.
	TakeStarts []Mark `json:"take_starts,omitempty" cbor:"31,keyasint,omitempty"`
	// IsScheduled is set by the node before StartAt. The inputs then accept no message.
	IsScheduled bool `json:"-"`
	// IsBookedEnd is set by the node if it has set IsDeleted itself, at EndAt.
	IsBookedEnd bool `json:"-"`
	// YieldsTo is set by a gateway during a Take. It stops receiving this stream once the one with that
	// number has cut in. ReplacedStreams lists the streams whose outputs pass to this one.
	YieldsTo        uint32   `json:"-"`
	ReplacedStreams []uint32 `json:"-"`
	// CutStart is set by a gateway with ReplacedStreams. The stream cuts in when its source has announced that element of TakeStarts.
	CutStart Mark `json:"-"`
	// IsIdle is set by a gateway in place of an Output that is on demand, while no Take needs it. The gateway then does not subscribe.
	IsIdle bool `json:"-"`
}

// Grant lets the node ask for its Stream outside the plan. It is a secret.
type Grant struct {
	_ struct{} `cbor:",toarray"`
	// Generation and ReservedBps are those of the node's newest route.
	Generation  uint32
	ReservedBps int64
	// Signature also covers the fields of the Stream that a relay outside the plan needs.
	Signature []byte
}

// HasNeighbor reports whether peer is a parent or a child of the node in any generation.
func (s *Stream) HasNeighbor(peer string) bool {
	leadsToPeer := func(key string) bool {
		suffix, hasPrefix := strings.CutPrefix(key, peer)
		return hasPrefix && (suffix == "" || suffix[0] == '/')
	}
	return slices.ContainsFunc(append(slices.Clip(s.Routes), s.ContributionRoutes...), func(route Route) bool {
		return leadsToPeer(route.PrimaryParent) || leadsToPeer(route.BackupParent) ||
			slices.ContainsFunc(route.PrimaryChildren, leadsToPeer) || slices.ContainsFunc(route.BackupChildren, leadsToPeer)
	})
}

// Route is one node's slice of one plan generation. It names each parent and child by the key of the link to it.
type Route struct {
	Generation  uint32 `json:"generation" cbor:"1,keyasint"`
	ReservedBps int64  `json:"reserved_bps" cbor:"2,keyasint"`
	// Hitless keeps the backup parent subscribed at all times.
	Hitless         bool     `json:"hitless,omitempty" cbor:"3,keyasint,omitempty"`
	PrimaryParent   string   `json:"primary_parent,omitempty" cbor:"4,keyasint,omitempty"`
	BackupParent    string   `json:"backup_parent,omitempty" cbor:"5,keyasint,omitempty"`
	DetourHops      int      `json:"detour_hops,omitempty" cbor:"6,keyasint,omitempty"`
	PrimaryChildren []string `json:"primary_children,omitempty" cbor:"7,keyasint,omitempty"`
	BackupChildren  []string `json:"backup_children,omitempty" cbor:"8,keyasint,omitempty"`
	// StandbyRank, if not zero, keeps the backup parent subscribed on idle capacity. Where
	// a link lacks that, it serves the standby feeds with the highest ranks.
	StandbyRank uint8 `json:"standby_rank,omitempty" cbor:"9,keyasint,omitempty"`
	// UncoveredChildren is the subset of BackupChildren that gets idle capacity only.
	UncoveredChildren []string `json:"uncovered_children,omitempty" cbor:"10,keyasint,omitempty"`
}

// Input tells the source gateway where messages come from. An empty URL selects the native protocol.
type Input struct {
	URL string `json:"url,omitempty"`
	// Revision rises with each change of URL, so a gateway also notices a URL that was replaced and restored.
	Revision uint64 `json:"revision,omitempty"`
}

// Output tells a receiving gateway how to release messages. Its three lists of URLs give the gateways that may send
// each: this one, both or its partner. The CBOR key 9 is that of an earlier release.
type Output struct {
	Mode api.Mode `json:"mode" cbor:"1,keyasint"`
	URLs []string `json:"urls,omitempty" cbor:"2,keyasint,omitempty"`
	// SiteURLs are the outputs of a site with two gateways. Only the holder of the lease sends to them.
	SiteURLs []string `json:"site_urls,omitempty" cbor:"3,keyasint,omitempty"`
	// Latency is the playout latency from ingest to release. Zero releases at once.
	Latency time.Duration `json:"latency_ns,omitempty" cbor:"4,keyasint,omitempty"`
	// PathDelay is the planned one-way delay from the source on the primary tree.
	PathDelay time.Duration `json:"path_delay_ns,omitempty" cbor:"5,keyasint,omitempty"`
	// IsSuspended keeps the outputs open, but gives them no message.
	IsSuspended bool `json:"suspended,omitempty" cbor:"6,keyasint,omitempty"`
	// Start is when the receiver was last added or resumed. No output gets a message that was ingested before it.
	Start Mark `json:"start,omitempty" cbor:"7,keyasint,omitempty"`
	// Intervals is keyed by the elements of the three lists, and omits zero values.
	Intervals map[string]OutputInterval `json:"intervals,omitempty" cbor:"8,keyasint,omitempty"`
	// PartnerURLs are the outputs with an OutputMove that only the site's other gateway may send. This one sends them until that has the lease.
	PartnerURLs []string `json:"partner_urls,omitempty" cbor:"10,keyasint,omitempty"`
	// Takes is in order of time, and its elements do not overlap.
	Takes []Take `json:"takes,omitempty" cbor:"11,keyasint,omitempty"`
	// IsOnDemand is set if the site receives the stream only during the Takes that name it.
	IsOnDemand bool `json:"on_demand,omitempty" cbor:"12,keyasint,omitempty"`
	// TakeLatency replaces Latency during those.
	TakeLatency time.Duration `json:"take_latency_ns,omitempty" cbor:"13,keyasint,omitempty"`
}
