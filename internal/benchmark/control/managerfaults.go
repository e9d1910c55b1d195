package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/client"
)

// killLeader measures the first acknowledgement after the leader's death, under a steady load, and then starts that manager again.
func (b *benchmark) killLeader(ctx context.Context, result *PhaseResult) error {
	status, err := b.admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	err = b.runUnderLoad(ctx, result, func() error {
		return b.measureFirstAcknowledgement(ctx, result, func() error { return b.killManager(status.Leader) })
	})
	return cmp.Or(err, b.startManager(status.Leader))
}

// restartManagers kills all managers, and measures the first acknowledgement after their start.
func (b *benchmark) restartManagers(ctx context.Context, result *PhaseResult) error {
	if err := b.killManagers(); err != nil {
		return err
	}
	return b.measureFirstAcknowledgement(ctx, result, b.startManagers)
}

// checkStreams returns an error unless the managers list exactly the lasting streams that they have acknowledged.
// A stream whose create or deletion got no answer may exist or not.
func (b *benchmark) checkStreams(ctx context.Context) error {
	streams, err := b.admin.ListStreams(ctx, client.StreamFilter{Summary: true})
	if err != nil {
		return err
	}
	var listedIDs []string
	for _, stream := range streams {
		if _, isUncertain := b.uncertainIDs.Load(stream.ID); !isUncertain {
			listedIDs = append(listedIDs, stream.ID)
		}
	}
	if !slices.Equal(listedIDs, slices.Sorted(slices.Values(b.streamIDs))) {
		return fmt.Errorf("the managers list %d streams, which are not the %d acknowledged ones", len(listedIDs), len(b.streamIDs))
	}
	return nil
}

// measureFirstAcknowledgement measures from the call of begin until a create that follows it succeeds.
func (b *benchmark) measureFirstAcknowledgement(ctx context.Context, result *PhaseResult, begin func() error) error {
	creates, err := b.drawCreates(1, false)
	if err != nil {
		return err
	}
	startedAt := time.Now()
	if err := begin(); err != nil {
		return err
	}
	if _, err := b.admin.CreateStream(ctx, creates[0].ID, creates[0].Spec); err != nil {
		return err
	}
	result.FirstAcknowledgementSeconds = roundResult(time.Since(startedAt).Seconds())
	_, err = b.admin.DeleteStream(ctx, creates[0].ID)
	return err
}
