package forwarding

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/restoration"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/grant"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// childGraft is the graft that a branch serves. The zero value is none.
type childGraft struct {
	isActive bool
	// serial and grant are those of the latest wire.Graft, which arrived at refreshedAt.
	serial      uint32
	grant       *grant.Grant
	refreshedAt monotime.Time
}

// hasGraftChild reports whether the node serves a graft of child, or with nil of any peer.
func (s *Stream) hasGraftChild(child *peer) bool {
	return slices.ContainsFunc(s.branches, func(b *branch) bool { return b.graft.isActive && (child == nil || b.peer == child) })
}

// getProgressTime returns when upstream last brought a packet, or a marker of a pause. A relay that forwards no packet may still forward markers.
func (s *Stream) getProgressTime(upstream *upstream) monotime.Time {
	return max(upstream.advancedAt, min(upstream.receivedAt, s.pause.confirmedAt))
}

// isFed reports whether the node has the stream from its input or from a parent that it relies on.
func (s *Stream) isFed(now monotime.Time) bool {
	return s.source != nil || (s.epoch != 0 && slices.ContainsFunc(s.upstreams, func(u *upstream) bool {
		return u.isReliedOn && now.Sub(s.getProgressTime(u)) < s.getSilenceTimeout()
	}))
}

func (e *Engine) receiveGraft(now monotime.Time, peer *peer, request wire.Graft) {
	switch stream := e.streams[request.From.Stream]; {
	case request.Distance == 0:
		e.grants.cancelRequest(peer, &request)
		e.answerGraft(now, peer, request, false)
	case !e.grants.hasKeyOf(&request.Grant) || request.Grant.Stream != request.From.Stream&^contributionBit:
		e.answerGraft(now, peer, request, false)
	case stream != nil && stream.knowsGrant(&request.Grant):
		e.answerGraft(now, peer, request, true)
	default:
		e.grants.addRequest(peer, request)
	}
}

// answerGraft takes a request or a cancellation. isAuthentic tells whether the managers' current key has signed its grant for its stream.
func (e *Engine) answerGraft(now monotime.Time, peer *peer, request wire.Graft, isAuthentic bool) {
	var branch *branch
	if stream := e.streams[request.From.Stream]; stream != nil {
		branch = stream.findBranch(peer)
	}
	if branch != nil && branch.graft.isActive && int32(request.Serial-branch.graft.serial) < 0 {
		return
	}
	isKnown := branch != nil && branch.graft.isActive && request.Serial == branch.graft.serial
	if request.Distance == 0 {
		if isKnown {
			branch.endGraft(now)
		}
		return
	}
	switch {
	case isKnown && (!isAuthentic || !branch.stream.getTerms().Accepts(request.Grant.Claims)):
		return // A new key or end reaches the two nodes at different times. The child has until graftTimeout.
	case !isAuthentic:
		e.counters.InvalidGrantCount++
		branch = nil
	case !isKnown:
		replaced := branch
		branch = e.admitGraft(now, peer, request)
		if branch == nil && replaced != nil && replaced.graft.isActive {
			replaced.endGraft(now)
		}
	}
	reply := wire.GraftReply{Stream: request.From.Stream, Serial: request.Serial}
	if branch != nil {
		branch.graft.grant = new(request.Grant)
		branch.graft.refreshedAt = now
		branch.stream.followGrant(now, branch.stream.selectGrant())
		reply.IsAccepted = true
		reply.Terms = branch.stream.getTerms()
	}
	peer.control.enqueue(now, reply.Append(e.sendBuffer[:0]))
}

// admitGraft returns the branch of a new graft, or nil to refuse it. A node that lacks the stream passes the graft on.
func (e *Engine) admitGraft(now monotime.Time, child *peer, request wire.Graft) *branch {
	number := request.From.Stream
	stream := e.streams[number]
	if request.From.Sequence > maxSequence || !child.mayGetGraft(stream) || !child.canCarryGraft() {
		return nil
	}
	if stream != nil {
		stream.checkGraft(now) // The child may have noticed its failure first.
	}
	hasFeed := stream != nil && (stream.isFed(now) || (stream.graft.isPending(now) && stream.graft.distance < request.Distance))
	if stream != nil && (hasFeed || !stream.isGranted) && !stream.getTerms().Accepts(request.Grant.Claims) {
		return nil
	}
	if e.suspectsItself(now) && (stream == nil || !stream.isFed(now)) {
		return nil
	}
	if hasFeed {
		if stream.graft != nil && stream.graft.upstream.peer == child {
			return nil
		}
		return stream.openGraftBranch(now, child, request)
	}
	search := e.searches[number]
	if search == nil {
		return nil
	}
	parent, isFound := search.SelectParent(now, need{Generation: request.Grant.Generation, Child: child, DistanceLimit: request.Distance - 1})
	if !isFound || !parent.Offer.Terms.Accepts(request.Grant.Claims) {
		return nil
	}
	if stream == nil {
		stream = e.addGrantedStream(now, number, &request.Grant)
	}
	opened := stream.openGraftBranch(now, child, request)
	if opened != nil {
		stream.startGraft(now, parent)
	}
	return opened
}

// openGraftBranch returns nil if the link lacks the capacity.
func (s *Stream) openGraftBranch(now monotime.Time, child *peer, request wire.Graft) *branch {
	if !child.hasRoom(s.number, s.getTerms()) {
		return nil
	}
	graft, opened := childGraft{isActive: true, serial: request.Serial, grant: new(request.Grant)}, s.findBranch(child)
	if opened == nil {
		s.followChildEpoch(now, request.From)
		opened = s.openBranch(now, child, request.From, graft)
	} else {
		if opened.flow.Class() == scheduler.Standby {
			opened.resumeFeed(now, wire.Subscribe{From: request.From})
		}
		opened.graft = graft
		opened.sentNotice = restoration.Notice{}
		opened.reconfigure()
		opened.activate(now)
	}
	s.scheduleUpdate(now)
	opened.claimCapacity() // If another shard has just taken it, that update ends the graft.
	if s.epoch != 0 && s.isFed(now) {
		opened.queueGraftMarker(now) // The nodes below must know of the graft before its first packet.
	}
	return opened
}

// checkGraftBranches ends the grafts that have lost their capacity, their grant or their child. It returns when to run again.
func (s *Stream) checkGraftBranches(now monotime.Time) monotime.Time {
	if !s.hasGraftChild(nil) {
		return monotime.Never
	}
	// The detour that has fed the node may have ended, and a standby feed is not repaired.
	hasFeed := s.source != nil || s.graft != nil || slices.ContainsFunc(s.upstreams, func(u *upstream) bool { return u.isReliedOn })
	if !hasFeed || (!s.isFed(now) && s.engine.suspectsItself(now)) {
		s.endGraftBranches(now)
	}
	for _, branch := range slices.Clone(s.branches) {
		graft := &branch.graft
		if !graft.isActive {
			continue
		}
		isGranted := graft.grant.Generation >= s.getTerms().MinGeneration && branch.peer.mayGetGraft(s)
		if now.Sub(graft.refreshedAt) > graftTimeout || !isGranted || !branch.claimCapacity() {
			branch.refuseGraft(now)
		}
	}
	return now.Add(plan.MaxLateness)
}

func (s *Stream) endGraftBranches(now monotime.Time) {
	for _, branch := range slices.Clone(s.branches) {
		if branch.graft.isActive {
			branch.refuseGraft(now)
		}
	}
}

func (b *branch) refuseGraft(now monotime.Time) {
	b.peer.control.enqueue(now, wire.GraftReply{Stream: b.stream.number, Serial: b.graft.serial}.Append(b.stream.engine.sendBuffer[:0]))
	b.endGraft(now)
}

func (b *branch) endGraft(now monotime.Time) {
	b.graft = childGraft{}
	b.peer.lanes.layout.ledger.Release(b.stream.number)
	b.reconfigure()
	b.stream.scheduleUpdate(now)
}
