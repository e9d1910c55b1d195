package forwarding

import (
	"crypto/ed25519"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/grant"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// maxUnverifiedGraftCount bounds, for each peer, the work by which forged grants can delay the grafts of others.
	maxUnverifiedGraftCount = 256
	verdictPollInterval     = time.Millisecond
)

// grantVerifier holds each request for a graft whose grant is new to the node, while its signature is verified outside the event loop.
type grantVerifier struct {
	// keyID is zero without a key.
	key   ed25519.PublicKey
	keyID uint32
	// requests is in order of arrival. The first batchSize are with the background task, which sets isBatchDone.
	requests    []*unverifiedGraft
	batchSize   int
	isBatchDone atomic.Bool
}

type unverifiedGraft struct {
	peer        *peer
	request     wire.Graft
	isCancelled bool
	// isAuthentic belongs to the background task until its batch is done.
	isAuthentic bool
}

func (v *grantVerifier) setKey(key ed25519.PublicKey) {
	v.key = key
	v.keyID = 0
	if len(key) == ed25519.PublicKeySize {
		v.keyID = grant.GetKeyID(key)
	}
}

// hasKeyOf reports whether presented names the current key.
func (v *grantVerifier) hasKeyOf(presented *grant.Grant) bool {
	return v.keyID != 0 && presented.KeyID == v.keyID
}

// addRequest ignores a repetition, and a request beyond the peer's limit, which the peer repeats.
func (v *grantVerifier) addRequest(peer *peer, request wire.Graft) {
	count := 0
	for _, other := range v.requests {
		if other.isSameGraft(peer, &request) {
			return
		}
		if other.peer == peer {
			count++
		}
	}
	if count < maxUnverifiedGraftCount {
		v.requests = append(v.requests, &unverifiedGraft{peer: peer, request: request})
	}
}

func (v *grantVerifier) cancelRequest(peer *peer, cancellation *wire.Graft) {
	for _, other := range v.requests {
		other.isCancelled = other.isCancelled || other.isSameGraft(peer, cancellation)
	}
}

func (g *unverifiedGraft) isSameGraft(peer *peer, request *wire.Graft) bool {
	return g.peer == peer && g.request.Serial == request.Serial && g.request.From.Stream == request.From.Stream
}

// verifyGrants answers the requests that have a verdict, starts the next batch, and returns when to run again.
func (e *Engine) verifyGrants(now monotime.Time) monotime.Time {
	v := &e.grants
	for len(v.requests) > 0 {
		if v.batchSize == 0 {
			e.startGrantBatch()
		}
		if !v.isBatchDone.Swap(false) {
			return now.Add(verdictPollInterval)
		}
		for _, verified := range v.requests[:v.batchSize] {
			request := &verified.request
			// The key and the shards may have changed meanwhile.
			if !verified.isCancelled && wire.SelectLane(request.From.Stream, e.shard.count) == e.shard.index {
				e.answerGraft(now, verified.peer, *request, verified.isAuthentic && v.hasKeyOf(&request.Grant))
			}
		}
		v.requests = slices.Delete(v.requests, 0, v.batchSize)
		v.batchSize = 0
	}
	return monotime.Never
}

func (e *Engine) startGrantBatch() {
	v := &e.grants
	key, hasKey := v.key, v.keyID != 0
	batch := slices.Clone(v.requests)
	v.batchSize = len(batch)
	e.counters.GrantVerificationCount += uint64(len(batch))
	e.config.RunInBackground(func() {
		for _, unverified := range batch {
			unverified.isAuthentic = hasKey && unverified.request.Grant.Verify(key)
		}
		v.isBatchDone.Store(true)
	})
}
