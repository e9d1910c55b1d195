package control

import (
	"cmp"
	"context"
	"time"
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
func (b *benchmark) restartManagers(ctx context.Context, result *PhaseResult) (err error) {
	for _, member := range b.topology.Managers {
		err = cmp.Or(err, b.killManager(member.ID))
	}
	return b.measureFirstAcknowledgement(ctx, result, func() error {
		for _, member := range b.topology.Managers {
			err = cmp.Or(err, b.startManager(member.ID))
		}
		return err
	})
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
