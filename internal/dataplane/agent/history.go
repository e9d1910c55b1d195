package agent

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// UploadHistory sends records to the current replica. It succeeds once the managers have stored them.
func (a *Agent) UploadHistory(ctx context.Context, records []nodeapi.HistoryRecord) (response nodeapi.HistoryResponse, err error) {
	body, err := a.post(ctx, nodeapi.HistoryPath, records)
	if err != nil {
		return response, err
	}
	defer body.Close()
	if err := json.NewDecoder(body).Decode(&response); err != nil {
		return response, fmt.Errorf("decode the response to an upload: %w", err)
	}
	return response, nil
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
