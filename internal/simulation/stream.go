package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const drainTimeout = 5 * time.Second

// stream is the sender of an admitted stream, and the receivers that check it.
type stream struct {
	sender
	network *Network
	id      string
	number  uint32
	// backup is nil without a backup input.
	source, backup *node
	// committed is nil once the stream is deleted, and spec then keeps its last value.
	committed *state.Stream
	spec      *api.StreamSpec
	// receivers holds every output that the stream has ever had, by the result of formatOutputID.
	receivers map[string]*receiver
	isExempt  bool
	// hasBrokenPromise is set after a breach of P2 or P3, which is a violation unless mayBreakPromises.
	hasBrokenPromise, mayBreakPromises bool
	// activateAt is when an acknowledged change counts as active, if no manager has said so before.
	activateAt monotime.Time

	// generations holds every generation so far by its number, and reservations caches getReservations.
	generations  map[uint32]state.Generation
	reservations map[string]plan.Reservations
}

// Exempt waives P2 and P3 for a stream that overloads, or that several failures
// hit. Its receivers must still see no duplicate, reordering or silent gap.
func (n *Network) Exempt(streamID string) { n.getStream(streamID).isExempt = true }

// AllowBrokenPromises is Exempt, except that HasBrokenPromise tells whether the stream needed it.
func (n *Network) AllowBrokenPromises(streamID string) { n.getStream(streamID).mayBreakPromises = true }

// HasBrokenPromise reports whether a stream has lost a message, or has delivered one too late.
func (n *Network) HasBrokenPromise(streamID string) bool {
	return n.getStream(streamID).hasBrokenPromise
}

func (s *stream) recordBrokenPromise(kind, format string, arguments ...any) {
	if s.hasBrokenPromise = true; !s.mayBreakPromises {
		s.network.recordViolation(kind, format, arguments...)
	}
}

// Reinstate ends the exemption of a stream, from its next message on.
func (n *Network) Reinstate(streamID string) {
	stream := n.getStream(streamID)
	stream.isExempt = false
	for _, receiver := range stream.receivers {
		receiver.requireNextMessage()
	}
}

// ExemptSite is Exempt for the streams that start at a site, and for the site's own receivers.
func (n *Network) ExemptSite(siteID string) { n.getNode(siteID).isExempt = true }

// ReinstateSite ends the exemption of a site, from the next messages on.
func (n *Network) ReinstateSite(siteID string) {
	site := n.getNode(siteID)
	site.isExempt = false
	for _, stream := range n.streams {
		for _, receiver := range stream.receivers {
			if (stream.source == site && cmp.Or(stream.backup, site) == site) || (receiver.site == site && receiver.partner == nil) {
				receiver.requireNextMessage()
			}
		}
	}
}

func (s *stream) isSourceExempt() bool { return s.isExempt || areExempt(s.source, s.backup) }

// Finish stops the senders, checks that every receiver gets the rest, and returns Violations.
func (n *Network) Finish() []string {
	var receivers []*receiver
	for _, number := range slices.Sorted(maps.Keys(n.streams)) {
		stream := n.streams[number]
		if stream.loadFactor, stream.pendingCount = 0, 0; stream.sentCount == 0 && !stream.isExempt && stream.committed != nil {
			n.recordViolation("never started", "stream %s", stream.id)
		}
		for _, id := range slices.Sorted(maps.Keys(stream.receivers)) {
			receivers = append(receivers, stream.receivers[id])
		}
	}
	n.RunUntil(drainTimeout, func() bool {
		receivers = slices.DeleteFunc(receivers, (*receiver).isComplete)
		return len(receivers) == 0
	})
	for _, receiver := range receivers {
		receiver.recordBrokenPromise("stalled", "has %d of %d messages", receiver.nextIndex, receiver.stream.sentCount)
	}
	return n.violations
}

func (n *Network) getStream(id string) *stream { return n.streams[n.state.FindStream(id).Number] }

// trackStreams follows the committed state. A receiver must get every message that
// is sent after its stream became active with it.
func (n *Network) trackStreams() {
	for _, stream := range n.streams {
		if current := n.state.FindStream(stream.id); current == nil || current.Number != stream.number {
			stream.committed, stream.isSending = nil, false
		}
	}
	for _, committed := range n.state.ListStreams() {
		tracked := n.streams[committed.Number]
		if tracked == nil {
			tracked = n.addStream(committed)
		}
		if tracked.committed != committed {
			tracked.trackChange(committed)
			n.trackTakes(committed)
			if n.OnStreamChange != nil {
				n.OnStreamChange(committed)
			}
		}
	}
}

func (n *Network) addStream(committed *state.Stream) *stream {
	source, _ := n.graph.ResolveSources(committed.Spec.Source, committed.Spec.BackupSource)
	added := &stream{
		sender: sender{loadFactor: 1}, network: n, id: committed.ID, number: committed.Number, source: n.nodes[source],
		receivers: map[string]*receiver{}, generations: map[uint32]state.Generation{}, activateAt: monotime.Never,
	}
	for index := range added.payload {
		added.payload[index] = byte(n.random.Uint32())
	}
	n.streams[committed.Number], added.source.senders = added, append(added.source.senders, added)
	return added
}

func (s *stream) trackChange(committed *state.Stream) {
	s.committed, s.spec, s.reservations = committed, &committed.Spec, map[string]plan.Reservations{}
	for _, generation := range committed.Generations {
		for _, routed := range generation.ListRouted() {
			s.generations[routed.Number] = generation
		}
	}
	// A sender slows down, or leaves its input, before the change. It uses the new settings only after it.
	s.acknowledgedBps = min(s.acknowledgedBps, committed.Newest().RateBps)
	if input := newInputKey(s.number, must.Get(endpoint.ParseInput(s.spec.Input))); input != s.input {
		s.input, s.isSending = input, false
	}
	s.trackBackupInput()
	s.trackOutputs()
	if committed.IsActive {
		s.activateChange()
	}
}

func (s *stream) trackOutputs() {
	for _, receiver := range s.receivers {
		receiver.isListed = false
	}
	for _, siteID := range s.spec.Receivers {
		s.trackSiteOutputs(siteID)
	}
	for _, receiver := range s.receivers {
		receiver.isRequired = receiver.isRequired && receiver.isListed
	}
}

func (s *stream) trackOutput(siteID string, address endpoint.Endpoint) *receiver {
	id := formatOutputID(siteID, address)
	if s.receivers[id] == nil {
		s.receivers[id] = &receiver{stream: s, site: s.network.getNode(siteID), id: id}
	}
	s.receivers[id].isListed, s.receivers[id].removedAt = true, monotime.Never
	return s.receivers[id]
}

// activateChange starts the sender, and requires its further messages at every output.
func (s *stream) activateChange() {
	s.isSending, s.activateAt = true, monotime.Never
	for _, receiver := range s.receivers {
		if receiver.isListed && !receiver.isRequired {
			receiver.isRequired = true
			receiver.requireNextMessage()
		}
	}
}

func (s *stream) step() {
	if s.network.now >= s.activateAt && s.committed != nil {
		s.activateChange()
	}
	if s.isSending {
		s.sendMessages()
	}
}

// getReservations returns what the generations in a node's entry reserve. The node may carry only their contributions.
func (s *stream) getReservations(entry nodeapi.Stream) plan.Reservations {
	var numbers []uint32
	for _, route := range slices.Concat(entry.Routes, entry.ContributionRoutes) {
		numbers = append(numbers, route.Generation)
	}
	slices.Sort(numbers)
	var key string
	var generations []state.Generation
	for _, number := range slices.Compact(numbers) {
		key, generations = fmt.Sprint(key, " ", number), append(generations, s.generations[number])
	}
	if _, isCached := s.reservations[key]; !isCached {
		s.reservations[key] = plan.ComputeReservations(s.network.graph, state.ListReservedPlans(generations)...)
	}
	return s.reservations[key]
}
