package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// After each round in which every replica has failed, the delay grows by retryDelayStep.
	retryDelayStep = 50 * time.Millisecond
	maxRetryDelay  = 500 * time.Millisecond
)

// watchTable follows one replica after another.
func (a *Agent) watchTable(ctx context.Context) {
	managerCount := len(a.options.ManagerURLs)
	silence := &silenceTimer{replicaCount: managerCount}
	for failureCount := 1; ; failureCount++ {
		err := a.followReplica(ctx, silence)
		if ctx.Err() != nil {
			return
		}
		if a.isConnected.Swap(false) {
			failureCount = 1
		}
		if failureCount <= managerCount {
			a.options.Logger.Warn("watch failed", "manager", a.getManagerURL(), "error", err)
		}
		a.managerIndex.Add(1)
		// A replica that is silent, or that has ended the watch for lack of a leader, also holds up the report.
		isReportBlocked := errors.Is(err, errWatchTimeout) || os.IsTimeout(err) || errors.Is(err, io.EOF)
		if cancelReport := a.cancelReport.Load(); cancelReport != nil && isReportBlocked {
			(*cancelReport)()
		}
		if failureCount%managerCount == 0 {
			delay := min(time.Duration(failureCount/managerCount)*retryDelayStep, maxRetryDelay)
			_ = ctxtime.Sleep(ctx, delay/2+rand.N(delay/2)) // The loop checks ctx.
		}
	}
}

// embeddedUpdate decodes the content of a CBOR byte string without first copying it.
type embeddedUpdate struct{ update *nodeapi.WatchUpdate }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (e *embeddedUpdate) UnmarshalBinary(data []byte) error { return cbor.Unmarshal(data, e.update) }

// followReplica installs the updates of one watch, and returns why it ended.
func (a *Agent) followReplica(ctx context.Context, silence *silenceTimer) error {
	watchCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence.startWatch(cancel)
	if credentials := a.options.Credentials; credentials != nil {
		changed := credentials.Changed()
		go func() { cancel(a.waitUntilTablesAreUntrusted(watchCtx, changed)) }()
	}

	a.mutex.Lock()
	request, err := a.replica.StartWatch()
	a.mutex.Unlock()
	if err != nil {
		return err
	}
	request.AcceptsPending = true
	silence.startWait()
	body, err := a.post(watchCtx, nodeapi.WatchPath, request)
	silence.endWait()
	if err != nil {
		return cmp.Or(context.Cause(watchCtx), err)
	}
	defer body.Close()
	for decoder := cbor.NewDecoder(timedReader{body, silence}); ; {
		update := &nodeapi.WatchUpdate{}
		if err := decoder.Decode(&embeddedUpdate{update}); err != nil {
			return fmt.Errorf("read update: %w", cmp.Or(context.Cause(watchCtx), err))
		}
		if update.IsPending {
			continue
		}
		if err := a.updateReplica(ctx, func(now monotime.Time) error { return a.replica.ApplyWatchUpdate(now, update) }); err != nil {
			return err
		}
		if a.isConnected.Swap(true) {
			continue
		}
		a.options.Logger.Info("watch is open", "manager", a.getManagerURL(), "position", update.Position)
		// A snapshot also follows a change of the node's key, and a restored backup that may lack the key.
		if len(update.Tables) > 0 && !update.Tables[0].IsDelta {
			trySend(a.registrationRequests)
		}
	}
}
