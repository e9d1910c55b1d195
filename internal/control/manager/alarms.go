package manager

import (
	"context"
	"fmt"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/clocksync"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/leader"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const alarmReviewInterval = 500 * time.Millisecond

// listOwnAlarms returns the faults that only this manager can observe. The others fetch them with its summary.
func (m *manager) listOwnAlarms() (alarms []api.Alarm) {
	if err := m.database.GetWriteError(); err != nil {
		alarms = append(alarms, api.Alarm{Kind: api.AlarmHistoryFailed, Target: m.Node.ID, Message: "it cannot store the history: " + err.Error()})
	}
	if oldestAt := m.database.GetTruncation(); !oldestAt.IsZero() {
		message := "its history has reached history_max_mb, and starts at " + oldestAt.UTC().Format(time.RFC3339)
		alarms = append(alarms, api.Alarm{Kind: api.AlarmHistoryTruncated, Target: m.Node.ID, Message: message})
	}
	if clock := m.replica.ReadClock(); clock.HostClockError.Abs() > clocksync.Tolerance {
		message := fmt.Sprintf("its clock has an offset of %v from the managers' time", clock.HostClockError.Round(time.Second))
		if !clock.IsAgreed {
			message += ", which no majority of the clocks supports"
		}
		alarms = append(alarms, api.Alarm{Kind: api.AlarmManagerClock, Target: m.Node.ID, Message: message})
	}
	return alarms
}

func (m *manager) describeManagers() view.Managers {
	return view.Managers{OwnID: m.Node.ID, Statuses: m.replica.GetStatus().Members, Alarms: m.consistency.ListAlarms()}
}

// reviewAlarms commits the events that start and end alarms, from when a new leader has every report until ctx ends.
func (m *manager) reviewAlarms(ctx context.Context, session *leader.Session) {
	for delay := admission.InstallationTimeout; ctxtime.Sleep(ctx, delay) == nil; delay = alarmReviewInterval {
		// The verdicts precede the request, so that they delay no admission.
		cluster := session.BuildView(m.store.Load())
		active := cluster.ListLoggedAlarms(m.describeManagers())
		session.SubmitPeriodicRequest(ctx, admission.CommandFunc(func(in admission.Input) *state.Command {
			events := append(cluster.DiffAlarmEvents(in.State, active), session.BuildView(in.State).ListSwitchEvents()...)
			if len(events) == 0 {
				return nil
			}
			return &state.Command{Events: events}
		}))
	}
}
