package agent

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/sealedtable"
)

// registrationTimeout covers an election and a commit.
const registrationTimeout = 5 * time.Second

// sendRegistrations registers the node after each request, until a leader has answered. That gives
// the managers the node's key, and tells the node which position it needs to be current.
func (a *Agent) sendRegistrations(ctx context.Context) {
	var retry <-chan time.Time
	for {
		select {
		case <-a.registrationRequests:
		case <-retry:
		case <-ctx.Done():
			return
		}
		retry = nil
		if err := a.sendRegistration(ctx); err != nil {
			a.options.Logger.Debug("registration failed", "error", err)
			retry = time.After(reportRetryDelay)
		}
	}
}

func (a *Agent) sendRegistration(ctx context.Context) error {
	if !a.IsConnected() {
		return errors.New("no watch is open")
	}
	publicKey, err := sealedtable.ComputePublicKey(a.options.Replica.Credentials)
	if err != nil {
		return err
	}
	a.mutex.Lock()
	query := a.replica.GetQuery()
	a.mutex.Unlock()

	requestCtx, cancel := context.WithTimeout(ctx, registrationTimeout)
	defer cancel()
	body, err := a.post(requestCtx, nodeapi.RegisterPath, nodeapi.Registration{PublicKey: publicKey})
	if err != nil {
		return err
	}
	defer body.Close()
	var position nodeapi.Position
	if err := json.NewDecoder(body).Decode(&position); err != nil {
		return err
	}
	return a.updateReplica(ctx, func(monotime.Time) error {
		a.replica.ReceiveManagerAnswer(query, position)
		return nil
	})
}
