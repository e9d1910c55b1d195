package control

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	flappingLinkPercent = 5
	// A flapping link stays in each state for between half and one and a half times these means.
	flapDownTime, flapUpTime = 2 * time.Second, 8 * time.Second
)

// measureRate sends count creates as fast as the managers answer, and returns the ids of those that they admit.
func (b *benchmark) measureRate(ctx context.Context, result *PhaseResult, count int, isBooked bool) (admittedIDs []string, err error) {
	creates, err := b.drawCreates(count, isBooked)
	if err != nil {
		return nil, err
	}
	sending, cancel := context.WithTimeout(ctx, b.options.Timeout)
	defer cancel()
	result.Requests, admittedIDs = b.sendCreates(ctx, creates, load{end: sending.Done()})
	return admittedIDs, nil
}

// runUnderLoad calls task while creates arrive at Options.RequestRate. They go on for at least Options.Duration.
func (b *benchmark) runUnderLoad(ctx context.Context, result *PhaseResult, task func() error) error {
	creates, err := b.drawCreates(1+int(b.options.RequestRate*b.options.Timeout.Seconds()), false)
	if err != nil {
		return err
	}
	end, minEndAt := make(chan struct{}), time.Now().Add(b.options.Duration)
	var sending sync.WaitGroup
	defer sending.Wait()
	defer close(end)
	sending.Go(func() { result.Requests, _ = b.sendCreates(ctx, creates, load{rate: b.options.RequestRate, end: end}) })
	if err := task(); err != nil {
		return err
	}
	return ctxtime.Sleep(ctx, time.Until(minEndAt))
}

func (b *benchmark) createStreams(ctx context.Context, result *PhaseResult) (err error) {
	b.streamIDs, err = b.measureRate(ctx, result, b.options.StreamCount, false)
	return err
}

func (b *benchmark) bookWeek(ctx context.Context, result *PhaseResult) error {
	_, err := b.measureRate(ctx, result, b.options.StreamCount, true)
	return err
}

func (b *benchmark) stayIdle(ctx context.Context, _ *PhaseResult) error {
	return ctxtime.Sleep(ctx, b.options.Duration)
}

func (b *benchmark) sendSteadyRequests(ctx context.Context, result *PhaseResult) error {
	return b.runUnderLoad(ctx, result, func() error { return nil })
}

// createDuringFlaps deletes half of the streams, and creates as many while links flap.
func (b *benchmark) createDuringFlaps(ctx context.Context, result *PhaseResult) error {
	var deletions errgroup.Group
	deletions.SetLimit(b.options.ClientCount)
	keptCount := len(b.streamIDs) / 2
	for _, id := range b.streamIDs[keptCount:] {
		deletions.Go(func() error {
			_, err := b.admin.DeleteStream(ctx, id)
			return err
		})
	}
	if err := deletions.Wait(); err != nil {
		return err
	}
	flapContext, stopFlaps := context.WithCancel(ctx)
	var flaps sync.WaitGroup
	defer flaps.Wait()
	defer stopFlaps()
	links := b.topology.Links
	for _, index := range rand.New(rand.NewPCG(b.options.Seed, 0)).Perm(len(links))[:len(links)*flappingLinkPercent/100] {
		random := rand.New(rand.NewPCG(b.options.Seed, uint64(index)))
		flaps.Go(func() { b.flapLink(flapContext, random, links[index].A, links[index].B) })
	}
	if err := ctxtime.Sleep(ctx, flapUpTime); err != nil { // By then each link has been down.
		return err
	}
	admittedIDs, err := b.measureRate(ctx, result, len(b.streamIDs)-keptCount, false)
	b.streamIDs = append(b.streamIDs[:keptCount], admittedIDs...)
	return err
}

func (b *benchmark) flapLink(ctx context.Context, random *rand.Rand, nodeID, peerID string) {
	drawTime := func(mean time.Duration) time.Duration { return mean/2 + time.Duration(random.Int64N(int64(mean))) }
	for delay := drawTime(flapUpTime) - flapUpTime/2; ctxtime.Sleep(ctx, delay) == nil; delay = drawTime(flapUpTime) {
		b.network.SetLinkState(nodeID, peerID, false)
		_ = ctxtime.Sleep(ctx, drawTime(flapDownTime)) // The loop checks ctx.
		b.network.SetLinkState(nodeID, peerID, true)
	}
}
