package agent

import (
	"context"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// UploadHistory sends records to the current replica. It returns nil once the managers have stored them.
func (a *Agent) UploadHistory(ctx context.Context, records []nodeapi.HistoryRecord) error {
	body, err := a.post(ctx, nodeapi.HistoryPath, records)
	if err != nil {
		return err
	}
	return body.Close()
}

// MeasureClockError returns how far the node's wall clock is behind the managers' time, or zero while that is unknown.
func (a *Agent) MeasureClockError() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if managerTime := a.replica.GetManagerTime(monotime.Now()); !managerTime.IsZero() {
		return time.Until(managerTime)
	}
	return 0
}
