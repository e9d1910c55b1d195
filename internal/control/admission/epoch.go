package admission

import (
	"fmt"
	"math"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// eventsPerEpoch separates the sequence numbers of two epochs. It lasts six years at 50 events
// a second, and keeps the numbers of the highest epoch exact in JavaScript.
const eventsPerEpoch = 10_000_000_000

// generationsPerEpoch keeps a stream from reusing the number of a generation that a restore has undone. A node
// that still held that generation would take the new one for it, and would not subscribe to its parent again.
const generationsPerEpoch = 100_000

// versionsPerEpoch keeps an ETag or a topology version that a restore has undone from matching a later value.
const versionsPerEpoch = 1_000_000_000

// BeginEpoch amends a state that was recovered from a backup or from one disk, before any manager
// serves it. That state may lack changes whose effects must not be undone: it gets the revocations
// that the nodes report, and its event log and versions continue above every number that a reader has seen.
type BeginEpoch struct {
	Epoch uint64
	// Reports is keyed by node id.
	Reports map[string]nodeapi.CredentialReport
	Signer  RevocationSigner
	// AdminSecret becomes a new admin token if each one in the state expires or has been revoked.
	AdminSecret string
	// IsAbsent, if set, reports whether the nodes are known to lack a booking.
	IsAbsent func(*state.Stream) bool
}

func (r BeginEpoch) decide(in Input) (Decision, error) {
	lost, revocationEvents := in.findLostRevocations(r.Signer, r.Reports)
	decision, err := in.commitRevocations(r.Signer, lost, in.newEvent(api.EventClusterRestored, "",
		"epoch %d starts with the state after event %d; later changes are undone, except revocations", r.Epoch, in.State.LastEventSequence()))
	if err != nil {
		return Decision{}, err
	}
	command := decision.Command
	command.Events = append(command.Events, revocationEvents...)
	for _, drain := range in.State.ListDrains() {
		if !drain.IsPending { // The history may have a later event that ended it.
			command.Events = append(command.Events, in.newEvent(api.EventDrained, drain.Target, "drain is in force in epoch %d", r.Epoch))
		}
	}
	command.SkipEventsTo, command.Credentials.CancelRemovals = r.Epoch*eventsPerEpoch, true
	command.SkipGenerationsTo = uint32(min(r.Epoch, math.MaxUint32/generationsPerEpoch-1) * generationsPerEpoch)
	command.SkipVersionsTo, command.Streams = r.Epoch*versionsPerEpoch, r.publishDueBookings(in)
	if !in.keepsPermanentAdmin(lost) {
		spec := api.TokenSpec{Name: fmt.Sprintf("admin-epoch-%d", r.Epoch), Role: api.RoleAdmin}
		command.CreateToken = in.newToken(spec, state.HashSecret(r.AdminSecret))
		command.Events = append(command.Events, in.newTokenEvent(spec))
	}
	return decision, nil
}

// publishDueBookings puts the bookings that the nodes may already have into the epoch's first tables. It leaves
// the later transitions to the leader, because they cannot be undone and in.Now is the clock of only one host.
func (r BeginEpoch) publishDueBookings(in Input) (changes []state.StreamChange) {
	for _, stream := range in.State.ListStreams() {
		if next := stream.Schedule; next.Phase == state.PhaseDeferred && in.hasPassed(stream.Spec.StartAt, -publicationLead) && (r.IsAbsent == nil || !r.IsAbsent(stream)) {
			next.Phase = state.PhaseScheduled
			changes = append(changes, state.StreamChange{ID: stream.ID, Expected: stream.Version, Schedule: &next})
		}
	}
	return changes
}
