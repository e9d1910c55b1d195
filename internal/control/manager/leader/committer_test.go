package leader

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/testwait"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func TestGroupOfCreatesRejectsOnlyThoseThatDoNotFit(t *testing.T) {
	for _, test := range []struct {
		ratesMbps     []float64
		rejectedIndex int
	}{
		{[]float64{20, 20, 20}, -1},
		{[]float64{50, 50, 20}, 1},
	} {
		log := &manualLog{test: t, store: store.New(), proposalResults: make(chan error, 1)}
		log.applyRequest(admission.Bootstrap{Topology: must.Get(topology.Parse("square", []byte(squareTopology)))})
		c, errs := newCommitter(log, log.store), make([]error, len(test.ratesMbps))
		var calls sync.WaitGroup
		c.mutex.Lock()
		for index, rateMbps := range test.ratesMbps {
			decision := must.Get(admission.Decide(admission.Input{State: log.store.Load()}, newCreate(fmt.Sprint("s", index), rateMbps)))
			calls.Go(func() { _, _, errs[index] = c.stageCommand(decision.Command, nil, false) })
			testwait.PollUntil(t, time.Minute, time.Millisecond, "the create is queued", func() bool { return len(c.queuedCreates) > index })
		}
		c.mutex.Unlock()
		calls.Wait()
		log.proposalResults <- nil
		if err := c.commitOpenBatch(t.Context()); err != nil {
			t.Fatal(err)
		}
		for index, err := range errs {
			exists, expected := log.store.Load().FindStream(fmt.Sprint("s", index)) != nil, index != test.rejectedIndex
			if exists != expected || (err == nil) != expected || errors.Is(err, state.ErrConflict) == expected {
				t.Errorf("create %d of %v returned %v, and exists is %v", index, test.ratesMbps, err, exists)
			}
		}
	}
}
