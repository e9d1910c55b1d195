// Package consistency finds replicas whose states have diverged. Each manager fetches the others'
// summaries and compares the hashes that belong to one log position. No replica is trusted more than
// another: a hash in the log would let one faulty leader stop every other replica.
package consistency

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/buildinfo"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// hashReuseFactor bounds the CPU time of hashing: a hash is reused for this multiple of the time that it took.
const hashReuseFactor = 50

// Summary is what one replica tells the others.
type Summary struct {
	Build api.Build `json:"build"`
	// Hash is the result of State.ComputeHash at Position.
	Position nodeapi.Position `json:"position"`
	Hash     string           `json:"hash"`
	// Alarms holds the faults that only this replica can observe.
	Alarms []api.Alarm `json:"alarms,omitempty"`
}

// Checker holds one replica's summary and its knowledge of the others. It is safe for concurrent use.
type Checker struct {
	id        string
	loadState func() *state.State

	summaryMutex sync.Mutex
	summary      Summary
	reusedUntil  time.Time

	mutex                  sync.Mutex
	builds                 map[string]api.Build
	ownAlarms, otherAlarms []api.Alarm
	// divergedAt maps each manager whose last comparison failed to the log index of that comparison.
	divergedAt map[string]uint64
}

// NewChecker returns the Checker of manager id. loadState returns its applied state.
func NewChecker(id string, loadState func() *state.State) *Checker {
	return &Checker{id: id, loadState: loadState, builds: map[string]api.Build{id: buildinfo.GetBuild()}, divergedAt: map[string]uint64{}}
}

// GetSummary returns this replica's summary of a recent state.
func (c *Checker) GetSummary() (Summary, error) {
	c.summaryMutex.Lock()
	defer c.summaryMutex.Unlock()
	if applied, start := c.loadState(), time.Now(); c.summary.Hash == "" || (applied.Position() != c.summary.Position && !start.Before(c.reusedUntil)) {
		hash, err := applied.ComputeHash()
		if err != nil {
			return Summary{}, fmt.Errorf("hash the state: %w", err)
		}
		c.summary, c.reusedUntil = Summary{buildinfo.GetBuild(), applied.Position(), hash, nil}, start.Add(hashReuseFactor*time.Since(start))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.summary.Alarms = c.ownAlarms
	return c.summary, nil
}

// SetAlarms replaces the alarms in this replica's summary.
func (c *Checker) SetAlarms(alarms []api.Alarm) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ownAlarms = alarms
}

// ListAlarms returns the alarms of this replica, and of each other one that answered the last time.
func (c *Checker) ListAlarms() []api.Alarm {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Concat(c.ownAlarms, c.otherAlarms)
}

// Compare records the summaries of the other managers that have answered, by id. It returns an
// error if a majority of the memberCount managers agree on a state other than that of own.
func (c *Checker) Compare(own Summary, others map[string]Summary, memberCount int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.builds, c.otherAlarms = map[string]api.Build{c.id: own.Build}, nil
	idsByHash := map[string][]string{}
	for _, id := range slices.Sorted(maps.Keys(others)) {
		other := others[id]
		c.builds[id], c.otherAlarms = other.Build, append(c.otherAlarms, other.Alarms...)
		switch {
		case other.Position != own.Position:
		case other.Hash == own.Hash:
			delete(c.divergedAt, id)
		default:
			c.divergedAt[id], idsByHash[other.Hash] = own.Position.Index, append(idsByHash[other.Hash], id)
		}
	}
	for _, ids := range idsByHash {
		if len(ids) > memberCount/2 {
			return fmt.Errorf("the state of %s at log index %d differs from that of %v; install their build, empty the data directory and start again", c.id, own.Position.Index, ids)
		}
	}
	return nil
}

// CollectBuilds returns the build of each of the given managers. It is zero for one that did not answer the last time.
func (c *Checker) CollectBuilds(memberIDs []string) map[string]api.Build {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	builds := map[string]api.Build{}
	for _, id := range memberIDs {
		builds[id] = c.builds[id]
	}
	return builds
}

// ListWarnings names each of the given managers whose state differed from this replica's when they were last compared.
func (c *Checker) ListWarnings(memberIDs []string) []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var warnings []string
	for _, id := range memberIDs {
		if index, hasDiverged := c.divergedAt[id]; hasDiverged {
			warnings = append(warnings, fmt.Sprintf("the states of %s and %s differ at log index %d", id, c.id, index))
		}
	}
	return warnings
}
