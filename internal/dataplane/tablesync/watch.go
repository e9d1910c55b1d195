package tablesync

import (
	"fmt"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/sealedtable"
)

// watchState describes the node's watch on a manager.
type watchState struct {
	// position is that of the last update, and minPosition the lowest that the next one may have.
	position, minPosition nodeapi.Position
	receivedAt            monotime.Time
	// canResume is true while the node has every table of the watch at position.
	canResume bool
	// certificates has those of the managers that have sealed these tables, as keys.
	certificates map[string]bool
}

// StartWatch returns the request for a new watch, whose updates go to ApplyWatchUpdate.
func (r *Replica) StartWatch() (nodeapi.WatchRequest, error) {
	r.watch.canResume = !r.HasUntrustedTables() && r.watch.canResume
	if r.watch.minPosition = r.watch.position; !r.watch.canResume {
		r.watch.minPosition = selectLater(r.position, r.own.getPosition())
	}
	publicKey, err := sealedtable.ComputePublicKey(r.config.Credentials)
	return nodeapi.WatchRequest{Position: r.watch.minPosition, Resume: r.watch.canResume, PublicKey: publicKey}, err
}

// HasUntrustedTables verifies the tables of the watch again. It reports true after the
// node's key has changed, or a manager that has sealed one is no longer trusted.
func (r *Replica) HasUntrustedTables() bool {
	r.resetOpener()
	return r.watch.canResume && !r.canOpenWatchedTables()
}

func (r *Replica) canOpenWatchedTables() bool {
	for certificate := range r.watch.certificates {
		if _, err := r.config.Credentials.VerifyManager([]byte(certificate)); err != nil {
			return false
		}
	}
	return r.opener.VerifyManifest(r.own.watched) == nil
}

// GetWatchPosition returns the position up to which a manager has sent the copies of the neighbours' tables.
func (r *Replica) GetWatchPosition() nodeapi.Position { return r.watch.position }

// ApplyWatchUpdate takes the next update of the watch. After an error, the caller starts another watch.
func (r *Replica) ApplyWatchUpdate(now monotime.Time, update *nodeapi.WatchUpdate) error {
	r.clock.addWatchSample(now, update)
	switch {
	case update.Position.Compare(r.watch.minPosition) < 0:
		return fmt.Errorf("update at %+v is older than the table at %+v", update.Position, r.watch.minPosition)
	case len(update.Tables) == 0 && r.watch.canResume && update.Position == r.watch.position:
		r.watch.receivedAt = now
		return nil
	case len(update.Tables) == 0 || update.Tables[0].Owner != r.config.NodeID:
		return fmt.Errorf("update at %+v lacks the table of %s", update.Position, r.config.NodeID)
	}
	r.watch.canResume = false
	if err := r.applyOwnTable(update.Previous, &update.Tables[0]); err != nil {
		return err
	}
	for index := range update.Tables {
		sealed := &update.Tables[index]
		r.output.NeedsSave = r.output.NeedsSave || len(sealed.Manifest)+len(sealed.Removed) > 0
		if index == 0 {
			continue
		}
		held := r.held[sealed.Owner]
		if err := held.applyWatched(update.Previous, sealed); err != nil {
			return fmt.Errorf("table of %s: %w", sealed.Owner, err)
		}
		held.setMerged(held.merged)
		r.held[sealed.Owner] = held
	}
	r.watch.position, r.watch.minPosition, r.watch.receivedAt, r.watch.canResume = update.Position, update.Position, now, true
	return nil
}

func (r *Replica) applyOwnTable(previous nodeapi.Position, sealed *nodeapi.SealedTable) error {
	// The manager may have been revoked since the watch opened.
	if err := r.opener.VerifySender(r.own.watched, sealed); err != nil {
		return err
	}
	if err := r.own.applyWatched(previous, sealed); err != nil {
		return err
	}
	if sealed.IsDelta && r.own.merged == nil {
		r.installed.markDelta(sealed)
	} else {
		r.installed.markTable(r.own.watched)
	}
	if !sealed.IsDelta {
		r.watch.certificates = map[string]bool{}
	}
	for _, certificate := range sealed.Certificates {
		r.watch.certificates[string(certificate)] = true
	}
	r.own.setMerged(r.own.merged)
	r.position = selectLater(r.position, sealed.Position)
	return nil
}
