package leader

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Relay r3 has the capacity for one of the streams that must leave r1.
func TestConcurrentReplansGiveScarceCapacityToTheHighestPriority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := must.Get(topology.Parse("square", []byte(squareTopology)))
		log := &manualLog{test: t, store: store.New(), proposalResults: make(chan error)}
		close(log.proposalResults)
		log.applyRequest(admission.Bootstrap{Topology: network})
		var requests []admission.Request
		for priority := 7; priority >= 0; priority-- {
			create := newCreate(fmt.Sprint("priority-", priority), 3)
			create.Spec.Priority = priority
			log.applyRequest(create)
			requests = append(requests, admission.ReplanStream{ID: create.ID})
		}
		network.Relays = append(network.Relays, api.TopologyNode{ID: "r3"})
		for _, id := range []string{"a", "b", "r2"} {
			network.Links = append(network.Links, api.TopologyLink{A: id, B: "r3", CapacityMbps: 4, DelayMs: 1})
		}
		log.applyRequest(admission.ApplyTopology{Topology: network})
		log.applyRequest(admission.Drain{Target: "r1"})
		log.session = NewSession(Config{ID: "m1", Log: log, Store: log.store, Logger: slog.New(slog.NewTextHandler(t.Output(), nil))})
		close(log.session.begun) // The reconciler does not run.
		log.session.replanPool = newPlannerPool(4, maxReplanQueueDelay)
		go func() { _ = log.session.committer.run(t.Context()) }()
		go func() { _ = log.session.committer.forwardBackgroundWakeups(t.Context()) }()

		planning := newPlanningTasks(t.Context(), log.session)
		planning.startRequests(t.Context(), log.store.Load(), requests)
		planning.tasks.Wait()

		var movedIDs []string
		for _, stream := range log.store.Load().ListStreams() {
			if stream.Newest().Kind != state.Requested {
				movedIDs = append(movedIDs, stream.ID)
			}
		}
		if !slices.Equal(movedIDs, []string{"priority-7"}) {
			t.Errorf("streams %v have moved, expected only priority-7", movedIDs)
		}
	})
}
