package simulation

import (
	"encoding/json"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/control/tablediff"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/simulation/oracle"
)

var restoreScheduleCount = flag.Uint64("restore-schedules", 6, "number of schedules that restore a backup after random changes")

// restoreObservationTime exceeds the time until a change has reached the outputs, by at least a second.
const restoreObservationTime = 5 * time.Second

type nullSigner struct{}

func (nullSigner) SignRevocations(list nodeapi.Revocations) (nodeapi.Revocations, error) {
	return list, nil
}
func (nullSigner) VerifyRevocations(nodeapi.Revocations) error { return nil }

func formatRequest(request admission.Request) []byte { return must.Get(json.Marshal(request)) }

func TestRestoreChangesExactlyThePreviewedOutputs(t *testing.T) {
	runSeeds(t, *restoreScheduleCount, func(t *testing.T, seed uint64) { runRestoreSchedule(t, seed, false) })
	t.Run("a receiver has resumed since the backup", func(t *testing.T) { runRestoreSchedule(t, 16, false) })
}

func TestRestoreAfterOtherKindsOfChange(t *testing.T) {
	runSeeds(t, *restoreScheduleCount, func(t *testing.T, seed uint64) { runRestoreSchedule(t, seed, true) })
	t.Run("a gateway becomes its partner's parent again", func(t *testing.T) { runRestoreSchedule(t, 156, true) })
}

func runRestoreSchedule(t *testing.T, seed uint64, drawsOtherKinds bool) {
	s := &restoreSchedule{decoders: map[string]*oracle.Output{}, drawsOtherKinds: drawsOtherKinds}
	s.wideSchedule, s.equipment.Decoders = wideSchedule{t: t, random: rand.New(rand.NewPCG(seed, 7)), lastPort: 10_000}, map[uint16]*oracle.Output{}
	s.network = startNetworkWithOptions(t, s.generateWheel(), Options{Seed: seed, Equipment: &s.equipment})
	for range 2 {
		submitRequest(t, s.network, s.drawCreate())
	}
	s.makeChanges(3)
	backup := s.takeBackupBeforeBooking()
	s.makeChanges(6)

	must.Get(admission.Execute(admission.Input{State: backup, Now: s.network.readWallClock()}, admission.BeginEpoch{Epoch: 1, Signer: nullSigner{}}))
	preview := s.previewState(backup)
	s.logStep("restore with the preview %+v", preview)
	restoredAt := s.network.Elapsed()
	backup.SkipTo(nodeapi.Position{Epoch: 1, Index: backup.Position().Index})
	s.network.state, s.network.snapshot = backup, nil
	s.network.trackStreams()
	s.network.StartManager()
	// A replica serves its first tables before its leader has reconciled anything.
	for _, node := range s.network.nodes {
		node.agent.watched = nil
		if s.random.IntN(2) == 0 {
			node.agent.receiveWatchUpdate(node.readClock())
		}
	}
	s.network.Run(restoreObservationTime)

	for url, decoder := range s.decoders {
		isNamed := slices.ContainsFunc(preview.OutputChanges, func(change tablediff.OutputChange) bool { return change.URL == url })
		before, after := findProgramme(decoder, restoredAt), findProgramme(decoder, s.network.Elapsed())
		if isNamed != (before != after) || (!isNamed && !isContinuous(decoder, restoredAt-time.Second)) {
			t.Errorf("%s had the programme %q, and then %q; is_named=%v, expected true for a change and otherwise no loss", url, before, after, isNamed)
			s.logDeliveries(decoder)
		}
	}
}

// takeBackupBeforeBooking books a stream that starts at once, and returns the state as it would have been hours earlier.
func (s *restoreSchedule) takeBackupBeforeBooking() *state.State {
	booking := s.drawCreate()
	booking.Spec.StartAt, booking.Spec.AllowExposed = s.network.readWallClock().Add(time.Second), s.drawsOtherKinds
	backup := s.network.state.Clone()
	if err := s.network.Submit(booking); api.IsProblem(err, api.ProblemRefused) {
		return backup // An earlier change has drained or derated what the booking needs.
	} else if err != nil {
		s.t.Fatal(err)
	}
	must.Get(admission.Execute(admission.Input{State: backup, Now: booking.Spec.StartAt.Add(-2 * time.Hour)}, booking))
	return backup
}

func (s *restoreSchedule) previewState(restored *state.State) tablediff.Preview {
	network := tablediff.Network{Gateways: map[string]nodeapi.Update{}, Relays: map[string]nodeapi.Update{}, Stored: s.network.state}
	for _, node := range s.network.nodes {
		tables := network.Relays
		if node.gateway != nil {
			tables = network.Gateways
		}
		tables[node.id] = *node.agent.replica.BuildTable()
	}
	return network.PreviewState(s.network.readWallClock(), restored)
}

// findProgramme returns the name of the programme that decoder got just before at, or "".
func findProgramme(decoder *oracle.Output, at time.Duration) (name string) {
	for _, delivery := range decoder.Deliveries {
		if delivery.At < at && delivery.At > at-10*encoderSpacing {
			name = delivery.Programme.Name
		}
	}
	return name
}

// isContinuous reports whether decoder has got consecutive messages of one programme since start.
func isContinuous(decoder *oracle.Output, start time.Duration) bool {
	for index := 1; index < len(decoder.Deliveries); index++ {
		previous, next := decoder.Deliveries[index-1], decoder.Deliveries[index]
		if next.At >= start && (next.Programme != previous.Programme || next.Index != previous.Index+1) {
			return false
		}
	}
	return true
}
