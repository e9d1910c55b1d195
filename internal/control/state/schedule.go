package state

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Phase tells whether a stream holds capacity and whether the nodes have it. Only commands change it, because Apply reads no clock.
type Phase string

// Phases.
const (
	// PhaseDeferred is a booking whose start is so far ahead that no node has it.
	PhaseDeferred Phase = "deferred"
	// PhaseScheduled is a booking that the nodes have, and start by themselves.
	PhaseScheduled Phase = "scheduled"
	// PhaseStarted is also the phase of a stream without a start.
	PhaseStarted Phase = ""
	// PhaseStopping is a pre-empted stream that has left the tables, but holds its capacity until the nodes have stopped it.
	PhaseStopping Phase = "stopping"
	// PhasePreempted holds only its id and its addresses.
	PhasePreempted Phase = "preempted"
)

// Schedule is the part of a stream that depends on time and on pre-emption. It is zero for a permanent stream.
type Schedule struct {
	Phase  Phase         `json:"phase,omitempty"`
	Period ledger.Period `json:"period,omitzero"`
	// IsEndAnnounced is true once an event has warned of the current Spec.EndAt.
	IsEndAnnounced bool `json:"end_announced,omitempty"`
	// PreemptedBy is the id of the displacing stream. If that starts later, this one runs until PreemptAt.
	PreemptedBy string    `json:"preempted_by,omitempty"`
	PreemptAt   time.Time `json:"preempt_at,omitzero"`
}

// IsInTables reports whether the nodes of the stream's plans have entries for it.
func (s *Schedule) IsInTables() bool { return s.Phase == PhaseStarted || s.Phase == PhaseScheduled }

// IsDormant reports whether the stream has no effect on any node, so that its changes need no confirmation.
func (s *Schedule) IsDormant() bool { return s.Phase == PhaseDeferred || s.Phase == PhasePreempted }

// IsPreempted reports whether a pre-emption has taken the stream off air.
func (s *Schedule) IsPreempted() bool { return s.Phase == PhaseStopping || s.Phase == PhasePreempted }

// GetEndAt returns when the nodes end the stream, or the zero Time.
func (s *Stream) GetEndAt() time.Time {
	if !s.PreemptAt.IsZero() && (s.Spec.EndAt.IsZero() || s.PreemptAt.Before(s.Spec.EndAt)) {
		return s.PreemptAt
	}
	return s.Spec.EndAt
}

// GetState returns the state that the API shows.
func (s *Stream) GetState() api.StreamState {
	switch {
	case s.IsPreempted():
		return api.StreamPreempted
	case s.Phase != PhaseStarted:
		return api.StreamScheduled
	case s.IsActive:
		return api.StreamActive
	}
	return api.StreamInstalling
}

// FormatETag returns the stream's entity tag, with its quotation marks.
func (s *Stream) FormatETag() string { return fmt.Sprintf(`"%d-%d"`, s.Number, s.UpdateCount) }

// ComputeHolding returns what the stream holds in the ledger, and when. s may be nil.
func (s *Stream) ComputeHolding(graph *topology.Graph) ledger.Holding {
	if s == nil {
		return ledger.Holding{}
	}
	return s.buildHolding(graph, s.ComputeReservations(graph))
}

// buildHolding is ComputeHolding with the result of ComputeReservations.
func (s *Stream) buildHolding(graph *topology.Graph, reservations plan.Reservations) ledger.Holding {
	holding := s.NewHolding(reservations)
	if offset := s.findRateLimit(); offset > 0 && len(reservations) > 0 {
		plans := ListReservedPlans(s.pruneGenerations(graph))
		for earlier := range offset {
			plans[earlier].ReservedBps = min(plans[earlier].ReservedBps, plans[offset].ReservedBps)
		}
		holding.ReducedAt, holding.Reduced = s.Generations[offset].LimitsRateFrom, plan.ComputeReservations(graph, plans...)
	}
	return holding
}

// findRateLimit returns the offset of the first generation that limits the rate of earlier ones within the stream's period, or zero.
func (s *Stream) findRateLimit() int {
	for offset, generation := range s.Generations {
		if offset > 0 && generation.LimitsRateFrom != 0 && generation.LimitsRateFrom < s.Period.GetReserved().End {
			return offset
		}
	}
	return 0
}

// NewHolding returns the holding that the stream would have with reservations.
func (s *Stream) NewHolding(reservations plan.Reservations) ledger.Holding {
	return ledger.Holding{Key: s.Number, Period: s.Period, Reservations: reservations}
}

// AreConcurrent reports whether the streams with the specifications a and b are ever on air together.
func AreConcurrent(a, b *api.StreamSpec) bool {
	return ledger.NewInterval(a.StartAt, a.EndAt).Overlaps(ledger.NewInterval(b.StartAt, b.EndAt))
}

// updateScheduleProgress is the part of updateProgress for phases, times, priorities and suspensions.
func (s *Stream) updateScheduleProgress(previous *Stream, position nodeapi.Position) {
	switch {
	case s.IsDormant():
		s.Generations, s.IsActive, s.ConfirmedGeneration = s.ListTargets(), true, s.LastGeneration
		s.EndpointsChangedAt, s.ScheduleChangedAt = nodeapi.Position{}, nodeapi.Position{}
		return
	case previous.Number == 0:
		return
	case s.IsInTables() && !previous.IsInTables():
		s.IsActive, s.ConfirmedGeneration = false, 0
		for offset := range s.Generations {
			s.Generations[offset].CommittedAt = position
		}
	}
	if s.Phase != previous.Phase || s.Spec.Priority != previous.Spec.Priority ||
		!s.Spec.StartAt.Equal(previous.Spec.StartAt) || !s.GetEndAt().Equal(previous.GetEndAt()) {
		s.IsActive, s.ScheduleChangedAt = false, position
		s.TableRevision++
	}
	if !slices.Equal(s.SuspendedReceivers, previous.SuspendedReceivers) {
		s.IsActive, s.EndpointsChangedAt = false, position
		s.TableRevision++
	}
}

// fillSchedule sets the priority and the times of one of the stream's table entries.
func (s *Stream) fillSchedule(entry *nodeapi.Stream) {
	entry.Priority, entry.EndAt = s.Spec.Priority, s.GetEndAt()
	if s.Phase == PhaseScheduled {
		entry.StartAt = s.Spec.StartAt
	}
}

// checkCapacity returns an error if I3 does not hold at some instant.
func (s *State) checkCapacity() error {
	shortfalls := s.ledger.ComputePeak(ledger.Period{}).ListShortfalls()
	if len(shortfalls) == 0 {
		return nil
	}
	description := shortfalls[0].Describe(s.ledger.Graph())
	if instant := s.ledger.FindPeakInstant(ledger.Period{}, shortfalls[0]); instant != ledger.AllTime.Start {
		description += ", from " + instant.ToTime().Format(time.RFC3339)
	}
	return errors.New(description)
}

// completeOutput gives a source that receives its own stream an output, and sets the intervals of a gateway's entry.
func (s *State) completeOutput(entry *nodeapi.Stream, stream *Stream, node topology.NodeIndex) {
	if s.graph.IsRelay(node) {
		return
	}
	siteID := s.graph.Site(s.graph.NodeSite(node)).ID
	if entry.Input != nil && slices.Contains(stream.Spec.Receivers, siteID) {
		s.addOutput(entry, stream, node)
	}
	if entry.Input != nil || entry.BackupInput != nil {
		entry.LatestStart = stream.LatestStart
		if len(stream.TakenSites) > 0 {
			entry.TakeStarts = stream.TakeStarts
		}
	}
	output := entry.Output
	if output == nil {
		return
	}
	output.IsSuspended, output.Start = slices.Contains(stream.SuspendedReceivers, siteID), stream.ReceiverStarts[siteID]
	if ofSite, ofGateway := stream.OutputIntervals[siteID], stream.OutputIntervals[s.graph.NodeID(node)]; len(ofSite)+len(ofGateway) > 0 {
		output.Intervals = maps.Collect(maps.All(ofSite))
		maps.Copy(output.Intervals, ofGateway)
	}
	if stream.Phase != PhaseScheduled {
		entry.BookedStartAt = stream.Spec.StartAt
	}
	s.addMoves(entry, stream, node)
	stream.addTakes(output, node, siteID)
}

// addMoves gives both gateways of a pair each output that has moved between their keys, and its lease.
// A gateway that receives without its partner sends its outputs alone.
func (s *State) addMoves(entry *nodeapi.Stream, stream *Stream, gateway topology.NodeIndex) {
	output := entry.Output
	partner, isPaired := s.graph.FindPartner(gateway)
	isLeased := isPaired && entry.Input == nil && stream.Base().Plan.IncludesNode(partner)
	if isLeased {
		partnerID := s.graph.NodeID(partner)
		for _, url := range GetOwnOutputs(s.graph, stream, partner) {
			if interval := stream.OutputIntervals[partnerID][url]; interval.Move.LeaseID != 0 {
				if output.Intervals == nil {
					output.Intervals = map[string]nodeapi.OutputInterval{}
				}
				output.PartnerURLs = append(output.PartnerURLs, url)
				output.Intervals[url] = interval
				output.Latency = ConvertMsToDuration(stream.LatencyMs())
			}
		}
	}
	for url, interval := range output.Intervals {
		switch {
		case !isLeased:
			interval.Move = nodeapi.OutputMove{}
			output.Intervals[url] = interval
		case interval.Move.LeaseID != 0 && entry.Partner == nil:
			entry.Partner = s.buildPartner(gateway)
		}
	}
}
