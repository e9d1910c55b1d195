package state

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// GenerationKind tells why a generation exists.
type GenerationKind string

// Generation kinds.
const (
	// Requested is a base generation that implements an acknowledged request.
	Requested GenerationKind = "requested"
	// Moved is a base generation that the manager chose. It may be abandoned for its predecessor.
	Moved GenerationKind = "moved"
	// Bypass runs beside the base generation and avoids what is down or drained.
	Bypass GenerationKind = "bypass"
)

// Generation is one plan of a stream.
type Generation struct {
	Kind GenerationKind `json:"kind"`
	Plan *plan.Plan     `json:"plan"`
	// RateBps is the payload rate that the generation is reserved for.
	RateBps int64 `json:"rate_bps"`
	// WireBps is the rate that the leader reserved for RateBps. It is zero in format version 1.
	WireBps int64 `json:"wire_bps,omitempty"`
	// IsPartial is true for a Bypass that lacked capacity for some receivers or detours.
	IsPartial bool `json:"partial,omitempty"`
	// LimitsRateFrom, unless zero, is when the earlier generations carry at most RateBps, to no other receivers than those of Plan,
	// whether or not the nodes have this one: it came with an extension from that instant. It needs cluster version 3.
	LimitsRateFrom ledger.Instant `json:"limits_rate_from,omitempty"`
	// IsExposedByDrain is true if a stream with allow_exposed could have had less exposure without the drains. It needs cluster version 3.
	IsExposedByDrain bool `json:"exposed_by_drain,omitempty"`

	// Apply sets the remaining fields.
	Number      uint32           `json:"number,omitempty"`
	CommittedAt nodeapi.Position `json:"committed_at,omitzero"`
	// IsExposed is true when Plan by itself leaves some single failure uncovered.
	IsExposed bool `json:"exposed,omitempty"`

	// analysis is set only in a command, by Command.Analyze.
	analysis *analysis
	// floor is derived from the stream's Takes.
	floor *plan.Floor
}

// NewGeneration returns a generation with the reservation that this build needs for the payload rate rateBps.
func NewGeneration(kind GenerationKind, p *plan.Plan, rateBps int64) Generation {
	return Generation{Kind: kind, Plan: p, RateBps: rateBps, WireBps: plan.ComputeReservedBps(rateBps)}
}

// ReservedBps returns the generation's rate on the wire.
func (g Generation) ReservedBps() int64 {
	return cmp.Or(g.WireBps, computeFormatOneReservedBps(g.RateBps))
}

// ComputeMissingBps returns by how much an earlier release has reserved less than this build needs.
func (g Generation) ComputeMissingBps() int64 {
	return max(0, plan.ComputeReservedBps(g.RateBps)-g.ReservedBps())
}

// MustRaiseReservation reports whether stream's base plan has a ComputeMissingBps that the leader is to add.
// That waits for cluster version 3, so an upgrade that can still be rolled back moves no stream.
func (s *State) MustRaiseReservation(stream *Stream) bool {
	return stream.Base().ComputeMissingBps() > 0 && !stream.IsPreempted() && s.HasClusterVersion(nodeapi.ClusterVersion3)
}

// Definition is the part of a stream that does not depend on its current plan.
type Definition struct {
	// Spec has its defaults filled in. LatencyMs is nil for the automatic latency.
	Spec api.StreamSpec `json:"spec"`
	// MTU and LatencyParts are fixed at admission.
	MTU          int              `json:"mtu"`
	LatencyParts api.LatencyParts `json:"latency_parts"`
	// InputRevision counts the changes of Spec.Input, and BackupInputRevision those of the backup input and Spec.SourceMode.
	InputRevision       uint64 `json:"input_revision,omitempty"`
	BackupInputRevision uint64 `json:"backup_input_revision,omitempty"`
	// SelectionRevision counts an operator's selections of an input, and SelectsBackup is the latest.
	SelectionRevision uint64 `json:"selection_revision,omitempty"`
	SelectsBackup     bool   `json:"selects_backup,omitempty"`
	// UpdateCount counts the operators' updates.
	UpdateCount        uint64   `json:"update_count,omitempty"`
	SuspendedReceivers []string `json:"suspended_receivers,omitempty"`
	// SuspendedSelectors holds the "KEY=VALUE" labels whose sites are suspended when they become receivers,
	// or when they get the label. It is empty below cluster version 4.
	SuspendedSelectors []string `json:"suspended_selectors,omitempty"`
	// ReceiverStarts holds nodeapi.Output.Start by site id, and LatestStart is nodeapi.Stream.LatestStart.
	// These three fields are empty below cluster version 2.
	ReceiverStarts  map[string]nodeapi.Mark `json:"receiver_starts,omitempty"`
	LatestStart     nodeapi.Mark            `json:"latest_start,omitempty"`
	OutputIntervals OutputIntervals         `json:"output_intervals,omitempty"`
	// OutputTemplate gives a receiver that is added later its output. It is empty below cluster version 2.
	OutputTemplate string `json:"output_template,omitempty"`
	// EarlierDrainTimeout is the longest time to drain that the stream needed before its burst or its latency
	// was lowered on air, which leaves the backlog as it is. It is zero below cluster version 3.
	EarlierDrainTimeout time.Duration `json:"earlier_drain_timeout,omitempty"`
	// ChargedTokens names the tokens without selectors against whose max_mbps the stream counts. It is empty below cluster version 4.
	ChargedTokens []string `json:"charged_tokens,omitempty"`
	// Takes holds those of this stream's outputs, in order of site and then of time. TakenSites holds the sites at which this
	// stream is a taker, each with the Take.Links that its plans may use. Both are empty below cluster version 4.
	Takes      []Take              `json:"takes,omitempty"`
	TakenSites map[string][]string `json:"taken_sites,omitempty"`
	// TakeStarts is nodeapi.Stream.TakeStarts. It applies only while TakenSites has a site.
	TakeStarts []nodeapi.Mark `json:"take_starts,omitempty"`
}

// OutputIntervals holds the intervals that are not zero, by the key of api.StreamSpec.Outputs and then by URL.
type OutputIntervals map[string]map[string]nodeapi.OutputInterval

// Set stores interval unless it is zero. It must not be called on the value of a stored stream.
func (o *OutputIntervals) Set(key, url string, interval nodeapi.OutputInterval) {
	if interval == (nodeapi.OutputInterval{}) {
		return
	}
	if *o == nil {
		*o = OutputIntervals{}
	}
	if (*o)[key] == nil {
		(*o)[key] = map[string]nodeapi.OutputInterval{}
	}
	(*o)[key][url] = interval
}

// WaivesProtection reports whether the stream has the protection "none", so that its exposure is no fault.
func (d *Definition) WaivesProtection() bool { return d.Spec.Protection == api.ProtectionNone }

// Burst returns the depth of the source's token bucket.
func (d *Definition) Burst() time.Duration { return ConvertMsToDuration(*d.Spec.BurstMs) }

// ConvertMsToDuration converts a value of the API's millisecond fields.
func ConvertMsToDuration(milliseconds float64) time.Duration {
	return time.Duration(math.Round(milliseconds * float64(time.Millisecond)))
}

// Version identifies one value of one stream. The zero Version stands for an absent stream.
type Version struct {
	// Number identifies the stream on the wire, and is never reused.
	Number uint32 `json:"number"`
	// Revision counts the StreamChanges applied to the stream.
	Revision uint64 `json:"revision"`
}

// Stream is an admitted stream. It is immutable.
type Stream struct {
	ID string `json:"id"`
	Version
	Definition
	Schedule
	// Generations is in order of Number and starts with a base generation.
	Generations []Generation `json:"generations"`
	// IsActive is false from a change until the nodes have installed it and older generations are retired.
	IsActive bool `json:"active,omitempty"`
	// ConfirmedGeneration is the newest generation that is known to carry the stream.
	ConfirmedGeneration uint32 `json:"confirmed_generation,omitempty"`
	// EndpointsChangedAt is the position of new URLs or of the deletion, until the gateways have installed it.
	EndpointsChangedAt nodeapi.Position `json:"endpoints_changed_at,omitzero"`
	// ScheduleChangedAt is the position of a new phase, time or priority, until every node of the plan has installed it.
	ScheduleChangedAt nodeapi.Position `json:"schedule_changed_at,omitzero"`
	// ReplanRefusal says why the last attempt to avoid what is down or drained failed.
	ReplanRefusal string `json:"replan_refusal,omitempty"`
	// UncoveredArcs holds the sorted arcs on which the stream's detours get idle capacity only.
	UncoveredArcs  []topology.ArcIndex `json:"uncovered_arcs,omitempty"`
	LastGeneration uint32              `json:"last_generation"`
	// TableRevision counts the changes that nodes can see.
	TableRevision uint64 `json:"table_revision"`
	// IsDeleted is true from a deletion until the stream has drained. It keeps its reservations and outputs, but not its id or its input.
	IsDeleted bool `json:"deleted,omitempty"`

	addresses addressSet
	exposure  *exposureCache
	timing    *timingCache
	grants    *grantCache
}

// Newest returns the generation with the highest number.
func (s *Stream) Newest() Generation { return s.Generations[len(s.Generations)-1] }

// Base returns the newest generation that is not a Bypass.
func (s *Stream) Base() Generation {
	for _, generation := range slices.Backward(s.Generations[1:]) {
		if generation.Kind != Bypass {
			return generation
		}
	}
	return s.Generations[0]
}

// ListTargets returns the generations that remain once the change in progress
// is complete: the base, and the newest generation if that is a Bypass.
func (s *Stream) ListTargets() []Generation {
	if newest := s.Newest(); newest.Kind == Bypass {
		return []Generation{s.Base(), newest}
	}
	return s.Generations[len(s.Generations)-1:]
}

// ComputeReservations returns what the stream holds in the ledger.
func (s *Stream) ComputeReservations(graph *topology.Graph) plan.Reservations {
	if s.Phase == PhasePreempted {
		return nil
	}
	return plan.ComputeReservations(graph, ListReservedPlans(s.Generations)...)
}

// ListReservedPlans returns the plan and the reserved rate of each generation.
func ListReservedPlans(generations []Generation) []plan.Generation {
	reserved := make([]plan.Generation, len(generations))
	for offset, generation := range generations {
		reserved[offset] = plan.Generation{Plan: generation.Plan, ReservedBps: generation.ReservedBps(), Floor: generation.floor}
	}
	return reserved
}

// ListPlans returns the plan of each generation.
func ListPlans(generations []Generation) []*plan.Plan {
	plans := make([]*plan.Plan, len(generations))
	for offset, generation := range generations {
		plans[offset] = generation.Plan
	}
	return plans
}
