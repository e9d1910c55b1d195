package state

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// ErrConflict rejects a command that was decided on another state. The request may be decided again.
var ErrConflict = errors.New("the state changed after the decision")

// Apply checks each command against the state that precedes it, and applies all of them or,
// with an error, nothing. The result depends only on the state and the arguments.
func (s *State) Apply(position nodeapi.Position, commands ...*Command) error {
	s.metadata.Applied = position
	next := s.Clone()
	for _, command := range commands {
		if err := next.applyCommand(command); err != nil {
			return err
		}
	}
	next.ledgerEditor = nil
	*s = *next
	return nil
}

// Stage is the Apply of a leader that has not proposed commands yet. It also checks each command's Precondition,
// and rejects two streams that have one address. Those checks depend on this build, so the replicas must not repeat them.
func (s *State) Stage(commands ...*Command) error {
	next := s.Clone()
	next.metadata.Applied = PendingPosition
	for _, command := range expandSteps(commands) {
		before := next.Clone()
		before.ledger, before.ledgerEditor = nil, nil // The commands share one editor.
		if err := next.applyCommand(command); err != nil {
			return err
		}
		if err := cmp.Or(command.checkPrecondition(before), before.checkAddresses(next, command)); err != nil {
			return err
		}
	}
	next.ledgerEditor = nil
	*s = *next
	return nil
}

func (c *Command) checkPrecondition(before *State) error {
	if c.Precondition != nil {
		if err := c.Precondition(before); err != nil {
			return fmt.Errorf("%w: %s", ErrConflict, err.Error())
		}
	}
	return nil
}

func (s *State) applyCommand(command *Command) error {
	if command.TopologyVersion != s.TopologyVersion() {
		return fmt.Errorf("%w: topology version is %d, expected %d", ErrConflict, s.TopologyVersion(), command.TopologyVersion)
	}
	if command.Topology == nil && !s.HasTopology() {
		return errors.New("the first command must hold a topology")
	}
	for _, applyPart := range []func(*Command) error{s.applyRequest, s.applyTopology, s.applyClusterVersion, s.applyNodeKey, s.applyGrantKey, s.applyExclusions, s.applyDerating, s.applyTokens, s.applyCredentials, s.applyStreams, s.applyOutage} {
		if err := applyPart(command); err != nil {
			return err
		}
	}
	s.skipGenerationsTo(command.SkipGenerationsTo)
	s.skipVersionsTo(command.SkipVersionsTo)
	s.events.lastSequence = max(s.events.lastSequence, command.SkipEventsTo)
	for _, event := range command.Events {
		s.events.appendEvent(event)
	}
	return nil
}

// editLedger replaces s.ledger by a clone, unless this call of Apply has already done so.
func (s *State) editLedger() *ledger.Editor {
	if s.ledgerEditor == nil || s.ledgerEditor.Result != s.ledger {
		s.ledgerEditor = ledger.NewEditor(s.ledger)
		s.ledger = s.ledgerEditor.Result
	}
	return s.ledgerEditor
}

// SkipTo advances the position past a log entry that holds no command. A new
// cluster epoch also skips stream numbers, because nodes may still carry streams
// that were created after the backup, under the numbers that follow it.
func (s *State) SkipTo(position nodeapi.Position) {
	const skippedNumbersPerEpoch, maxSkippedEpochCount = 1 << 20, 64
	if position.Epoch > s.metadata.Applied.Epoch {
		skippedCount := min(position.Epoch-s.metadata.Applied.Epoch, maxSkippedEpochCount) * skippedNumbersPerEpoch
		s.metadata.LastStreamNumber = uint32(min(uint64(s.metadata.LastStreamNumber)+skippedCount, math.MaxUint32))
	}
	s.metadata.Applied = position
}

func (s *State) skipGenerationsTo(number uint32) {
	if number != 0 {
		s.editStreams(func(stream *Stream) { stream.LastGeneration = max(stream.LastGeneration, number) })
	}
}

func (s *State) skipVersionsTo(version uint64) {
	if version != 0 {
		s.metadata.TopologyVersion = max(s.metadata.TopologyVersion, version)
		s.editStreams(func(stream *Stream) { stream.UpdateCount = max(stream.UpdateCount, version) })
	}
}

// editStreams replaces each stream by a copy that edit has modified.
func (s *State) editStreams(edit func(*Stream)) {
	s.streams = slices.Clone(s.streams)
	for offset, previous := range s.streams {
		s.streams[offset] = new(*previous)
		edit(s.streams[offset])
	}
}

func (s *State) applyStreams(command *Command) error {
	if len(command.Streams) == 0 {
		return nil
	}
	s.streams = slices.Clone(s.streams)
	for _, change := range command.Streams {
		if err := s.applyStreamChange(change); err != nil {
			return fmt.Errorf("stream %s: %w", change.ID, err)
		}
	}
	return nil
}

func (c StreamChange) changesReservations() bool {
	return c.Delete || len(c.Add) > 0 || len(c.Retire) > 0 || c.Schedule != nil
}

// releasesTime reports whether previous may hold its capacity for less time after the change.
func (c StreamChange) releasesTime(previous *Stream) bool {
	return c.Schedule != nil && (c.Schedule.Period != previous.Period || c.Schedule.Phase == PhasePreempted)
}

// releasesGeneration reports whether change retires a generation of previous. Below cluster version 3, only the oldest counts.
func (s *State) releasesGeneration(change StreamChange, previous *Stream) bool {
	return slices.Contains(change.Retire, previous.Generations[0].Number) || (len(change.Retire) > 0 && s.HasClusterVersion(nodeapi.ClusterVersion3))
}

func (s *State) applyStreamChange(change StreamChange) error {
	// A new stream gets the highest number, so it follows the deleted streams with its id.
	offset, exists := s.searchStream(change.ID, cmp.Or(change.Expected.Number, math.MaxUint32))
	if !exists {
		if other := s.FindStream(change.ID); other != nil {
			return newVersionConflict(other, change)
		}
		s.streams = slices.Insert(s.streams, offset, &Stream{ID: change.ID})
	}
	previous := s.streams[offset]
	if previous.Version != change.Expected {
		return newVersionConflict(previous, change)
	}
	changesTakes := change.Definition != nil && !AreTakesEqual(change.Definition.Takes, previous.Takes)
	editsLedger := change.changesReservations() || changesTakes
	var held ledger.Holding
	if exists && editsLedger {
		held = previous.ComputeHolding(s.graph)
	}
	releasesTake := changesTakes && len(change.Definition.Takes) < len(previous.Takes)
	if change.Delete || releasesTake || (exists && (s.releasesGeneration(change, previous) || change.releasesTime(previous))) {
		s.metadata.ReleaseCount++
	}
	if change.Delete {
		s.editLedger().RemoveHolding(held)
		s.streams = slices.Delete(s.streams, offset, offset+1)
		s.addresses = s.addresses.replaceHashes(previous, previous.addresses.indexed, nil)
		return nil
	}
	stream, err := s.buildChangedStream(previous, change)
	if err != nil {
		return err
	}
	s.streams[offset] = stream
	s.addresses = s.addresses.replaceHashes(stream, previous.addresses.indexed, stream.addresses.indexed)
	if !editsLedger {
		return nil
	}
	return s.reserveCapacity(previous, stream, stream.buildHolding(s.graph, s.getChangedReservations(stream, change)), held, len(change.Add) > 0)
}

func newVersionConflict(actual *Stream, change StreamChange) error {
	return fmt.Errorf("%w: version is %+v, expected %+v", ErrConflict, actual.Version, change.Expected)
}

// reserveCapacity is the check on apply (I5): whichever leader planned the
// stream, and on whichever state, I3 holds after the command. removed is what the stream has held until now.
func (s *State) reserveCapacity(previous, stream *Stream, added, removed ledger.Holding, hasNewGeneration bool) error {
	needsCheck := hasNewGeneration || len(stream.Takes) > 0 || added.Period != removed.Period || len(removed.Reservations) == 0
	if !s.graph.HasThroughputLimits() { // The check of a node needs all of the stream's arcs.
		removed, added = s.ledger.OmitUnchanged(removed, added)
	}
	s.editLedger().RemoveHolding(removed)
	if !removed.Period.GetReserved().Covers(added.Period.GetReserved()) {
		removed.Reservations = nil // A stream may stay on an overbooked arc, but not for longer.
	}
	if needsCheck {
		for _, part := range added.ListParts() {
			kept := removed.Reservations
			if kept != nil && removed.Reduced != nil && part.Period.GetReserved().End > removed.ReducedAt {
				kept = removed.Reduced
			}
			peak := s.ledger.ComputeBound(part)
			if err := s.checkThroughput(peak, previous, stream, part, kept); err != nil {
				return err
			}
			if shortfalls := peak.CheckReplacement(part.Reservations, kept); len(shortfalls) > 0 {
				return fmt.Errorf("%w: %s", ErrConflict, shortfalls[0].Describe(s.graph))
			}
		}
	}
	s.editLedger().AddHolding(added)
	return nil
}

func (s *State) buildChangedStream(previous *Stream, change StreamChange) (*Stream, error) {
	stream := new(*previous)
	stream.Revision++
	if stream.Number == 0 {
		if s.metadata.LastStreamNumber == math.MaxUint32 {
			return nil, errors.New("the cluster has used every stream number")
		}
		s.metadata.LastStreamNumber++
		stream.Number = s.metadata.LastStreamNumber
	}
	if change.Definition != nil {
		stream.setDefinition(s.graph, *change.Definition)
	}
	stream.Schedule = *cmp.Or(change.Schedule, &stream.Schedule)
	if err := s.changeGenerations(stream, change); err != nil {
		return nil, err
	}
	if err := stream.checkRequiredFields(); err != nil {
		return nil, err
	}
	stream.updateFloor(s.graph)
	stream.updateProgress(previous, change, s.metadata.Applied)
	if s.HasClusterVersion(nodeapi.ClusterVersion4) && stream.hasOtherTimingOptions(previous) {
		stream.TableRevision++
	}
	stream.updateScheduleProgress(previous, s.metadata.Applied)
	return stream, nil
}

func (s *Stream) updateProgress(previous *Stream, change StreamChange, position nodeapi.Position) {
	if change.Confirm {
		s.IsActive, s.ConfirmedGeneration, s.EndpointsChangedAt = true, previous.LastGeneration, nodeapi.Position{}
		s.ScheduleChangedAt = nodeapi.Position{}
	}
	if change.ReplanRefusal != "" {
		s.ReplanRefusal = change.ReplanRefusal
	}
	if len(change.Add) > 0 {
		s.IsActive, s.ReplanRefusal = false, ""
	}
	hasNewEndpoints := s.Spec.Input != previous.Spec.Input || !maps.EqualFunc(s.Spec.Outputs, previous.Spec.Outputs, slices.Equal) ||
		!maps.EqualFunc(s.OutputIntervals, previous.OutputIntervals, maps.Equal) || s.hasOtherTakes(previous) ||
		s.BackupInputRevision != previous.BackupInputRevision || s.SelectionRevision != previous.SelectionRevision ||
		(previous.Number != 0 && (s.LatencyMs() != previous.LatencyMs() || s.Burst() != previous.Burst()))
	s.IsDeleted = s.IsDeleted || change.MarkDeleted
	if hasNewEndpoints || change.MarkDeleted {
		s.IsActive, s.EndpointsChangedAt = false, position
	}
	if hasNewEndpoints || change.MarkDeleted || change.changesReservations() {
		s.TableRevision++
	}
}

// hasOtherTimingOptions reports whether the tables differ in an option that may leave the latency and the plan as they are.
func (s *Stream) hasOtherTimingOptions(previous *Stream) bool {
	return previous.Number != 0 &&
		(!reflect.DeepEqual(s.Spec.MaxSkewMs, previous.Spec.MaxSkewMs) || (s.Spec.MaxLatencyMs == nil) != (previous.Spec.MaxLatencyMs == nil))
}

func (s *State) changeGenerations(stream *Stream, change StreamChange) error {
	stream.Generations = slices.DeleteFunc(slices.Clone(stream.Generations), func(generation Generation) bool {
		return slices.Contains(change.Retire, generation.Number)
	})
	for _, generation := range change.Add {
		analysis := generation.getAnalysis(s.graph)
		if analysis.err != nil {
			return analysis.err
		}
		if err := analysis.plan.CheckSourceSites(s.graph); err != nil {
			return err
		}
		stream.LastGeneration++
		generation.Number, generation.CommittedAt = stream.LastGeneration, s.metadata.Applied
		generation.Plan, generation.IsExposed, generation.analysis = analysis.plan, analysis.isExposed, nil
		stream.Generations = append(stream.Generations, generation)
	}
	return nil
}

func (s *Stream) checkRequiredFields() error {
	if s.Spec.BurstMs == nil || len(s.Generations) == 0 || s.Generations[0].Kind == Bypass {
		return errors.New("the definition or the base generation is missing")
	}
	return nil
}

// setDefinition makes the receiver ids share the graph's strings, which are otherwise most of a stream's memory.
func (s *Stream) setDefinition(graph *topology.Graph, definition Definition) {
	s.Definition = definition
	s.Spec.Receivers = slices.Clone(s.Spec.Receivers)
	for offset, id := range s.Spec.Receivers {
		if site, found := graph.FindSite(id); found {
			s.Spec.Receivers[offset] = graph.Site(site).ID
		}
	}
	s.addresses, s.exposure, s.timing = collectAddresses(graph, s.Spec), new(exposureCache), new(timingCache)
	s.grants = new(grantCache)
}
