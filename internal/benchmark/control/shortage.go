package control

import (
	"bytes"
	"context"
	"math/rand/v2"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/control/replica"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

const shortageSampleSize = 16

// ShortageCheck compares streams that the managers report as lacking capacity with a search for new trees that has no limit on its work.
type ShortageCheck struct {
	ReportedCount int `json:"reported_count"`
	SampledCount  int `json:"sampled_count"`
	// ConfirmedCount counts the sampled streams for which that search does no better.
	ConfirmedCount int `json:"confirmed_count"`
}

// checkShortages sets the checks of recovery from a backup of the managers' state.
func (b *benchmark) checkShortages(ctx context.Context, recovery *Recovery) error {
	backup, err := b.admin.GetBackup(ctx)
	if err != nil {
		return err
	}
	restored := store.New()
	if _, err := replica.ReadBackup(bytes.NewReader(backup), restored); err != nil {
		return err
	}
	in := admission.Input{State: restored.Load(), Now: time.Now()}
	in.Options.Planner.Method = planner.MethodFull
	var refused, partial []*state.Stream
	for _, stream := range in.State.ListStreams() {
		if stream.ReplanRefusal != "" && in.State.Outage().Intersects(stream.Newest().Plan) {
			refused = append(refused, stream)
		} else if stream.Newest().IsPartial && !admission.IsReconnection(stream.Newest()) {
			partial = append(partial, stream)
		}
	}
	recovery.RefusalCheck = b.checkSample(refused, func(stream *state.Stream) bool {
		_, err := admission.SearchForBypass(in, stream)
		return err != nil
	})
	recovery.PartialCheck = b.checkSample(partial, func(stream *state.Stream) bool {
		bypass, err := admission.SearchForBypass(in, stream)
		return err != nil || bypass.IsPartial
	})
	return nil
}

func (b *benchmark) checkSample(reported []*state.Stream, isConfirmed func(*state.Stream) bool) *ShortageCheck {
	sample := rand.New(rand.NewPCG(b.options.Seed, 0)).Perm(len(reported))[:min(len(reported), shortageSampleSize)]
	results := make([]bool, len(sample))
	store.RunInParallel(len(sample), func(index int) { results[index] = isConfirmed(reported[sample[index]]) })
	check := &ShortageCheck{ReportedCount: len(reported), SampledCount: len(sample)}
	for _, result := range results {
		if result {
			check.ConfirmedCount++
		}
	}
	return check
}
