package forwarding

import (
	"math"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// Idle capacity may fill idleMarginShare of a window's margin. The rest keeps the window open for the guarantees.
	idleMarginShare = 2.0 / 3
	// A burst may be burstGrowthFactor times the deepest that has passed, so one that meets a policer loses few packets.
	burstGrowthFactor = 1.25
	// shallowPacerTime is how long a link sends no deep burst after one has caused loss.
	shallowPacerTime = 10 * time.Minute
)

// linkWindow is what a peer's branches need of the link's window.
type linkWindow struct {
	// rateBps is the sum of the rates of the branches that need not yield.
	rateBps     int64
	branchCount int
	// isCounted is false after a change of a branch, or of what must yield.
	isCounted bool
	// wasBlocked is set from a full window until the link has made up for that wait.
	wasBlocked bool
	// hasSentPackets is set if the latest run of the scheduler has sent a stream packet.
	hasSentPackets bool
}

func (p *peer) countBranches() {
	w := &p.window
	if w.isCounted {
		return
	}
	w.isCounted = true
	w.rateBps, w.branchCount = 0, 0
	for _, b := range p.branches {
		if b.mustYield() {
			continue
		}
		w.branchCount++
		w.rateBps += b.rateBps
	}
}

// SetReceiveBufferSize tells the engine how many bytes of datagrams the node's socket holds.
func (e *Engine) SetReceiveBufferSize(size int) { e.receiveBufferSize = size }

// ComputeReceiveBufferSize returns the size of a socket buffer that holds the full windows of all the node's parents.
func (e *Engine) ComputeReceiveBufferSize() int {
	var maxDelay time.Duration
	for _, peer := range e.peers {
		maxDelay = max(maxDelay, peer.entry.Delay)
	}
	// Twice that also covers a round trip above the declared one, and the drivers that charge more than a datagram's size.
	return 2 * int(float64(e.inflowBps)/8*(2*maxDelay+link.MaxWindowMargin).Seconds())
}

// computeInflowBps returns the rate that the table plans from the stream's parents. A detour replaces the primary feed.
func (s *Stream) computeInflowBps() (inflowBps int64) {
	for _, route := range s.entry.Routes {
		if route.PrimaryParent != "" || route.BackupParent != "" {
			inflowBps = max(inflowBps, route.ReservedBps)
		}
		if route.PrimaryParent != "" && (route.Hitless || route.StandbyRank > 0) {
			inflowBps = max(inflowBps, 2*route.ReservedBps)
		}
	}
	return inflowBps
}

func (e *Engine) getBufferTime() time.Duration {
	if e.inflowBps == 0 || e.receiveBufferSize == 0 {
		return math.MaxInt64
	}
	return time.Duration(8 * float64(e.receiveBufferSize) / float64(e.inflowBps) * float64(time.Second))
}

// computeWindow returns what the peer can take now.
func (p *peer) computeWindow() scheduler.Window {
	window := scheduler.Window{GuaranteedBytes: math.MaxInt, IdleBytes: math.MaxInt}
	if p.session.HasWindow() && !p.session.AreAcksLost() {
		roundTrip, margin := p.session.GetWindowTime()
		// An Ack's wait on its way back, or in the node's own socket, says nothing about the peer's socket.
		roundTrip += max(p.session.GetReturnDelay(), p.engine.load.workAge)
		p.countBranches()
		rate := float64(min(p.window.rateBps, p.entry.CapacityBps)) / 8
		// The packet of a slow stream can exceed its share of the window.
		packetBytes := (p.window.branchCount + 1) * p.entry.MTU
		openBytes := packetBytes + int(rate*roundTrip.Seconds()) - p.session.GetUnacknowledgedBytes()
		window.GuaranteedBytes = openBytes + int(rate*margin.Seconds())
		window.IdleBytes = openBytes + int(rate*margin.Seconds()*idleMarginShare)
	} else if p.isOverloaded {
		window.IdleBytes = 0
	}
	// The backlog of a stream that returns from deferral would take all that the node has gained.
	if p.load.MinPrecedence > 0 || p.isTestRecovering() {
		window.IdleBytes = 0
	}
	return window
}

// runScheduler queues what the link's capacity and window allow, and returns when it can send more.
func (p *peer) runScheduler(now monotime.Time) monotime.Time {
	p.scheduler.SetCapacity(p.entry.CapacityBps, p.computePacerDepth(now))
	p.scheduler.RecordSendTime(p.engine.sentAt)
	p.window.hasSentPackets = false
	window := p.computeWindow()
	deadline := p.scheduler.Run(now, window)
	if p.scheduler.IsBlocked() || (window.IdleBytes > 0 && p.scheduler.GetWindow().IdleBytes <= 0) {
		p.session.MarkBlocked(now)
	}
	p.window.wasBlocked = p.scheduler.IsBlocked() || (p.window.wasBlocked && p.scheduler.GetLateness() > 0)
	return deadline
}

// flushPackets sends what runScheduler has queued.
func (p *peer) flushPackets() {
	p.scheduler.Charge(p.session.Flush(p.computeIdleDatagramBytes()))
	if burstBytes := p.scheduler.GetBurstBytes(); p.window.hasSentPackets && burstBytes > p.pacerDepth+p.entry.MTU {
		p.session.MarkDeepBurst(burstBytes)
	}
}

// computeIdleDatagramBytes returns the size of the datagrams that fit the idle capacity with their headers and framing.
func (p *peer) computeIdleDatagramBytes() int {
	datagramSize := wire.MaxPlaintextSize(p.entry.MTU)
	return p.scheduler.GetIdleBytes() * datagramSize / (datagramSize + p.session.UDPOverhead() + p.getAssumedFraming())
}

// computePacerDepth lets a busy link make up for a late iteration beyond the bucket that its
// policer is assumed to have. That needs a peer which reports loss, and no declared burst_bytes.
func (p *peer) computePacerDepth(now monotime.Time) int {
	passedBytes, lostAt := p.session.GetBurstResults()
	if p.isShared {
		lostAt = p.exchangeBurstLoss(now, lostAt)
	}
	if !p.window.hasSentPackets || p.entry.BurstBytes > 0 || !p.session.HasWindow() || (lostAt != 0 && now.Sub(lostAt) < shallowPacerTime) {
		return p.pacerDepth
	}
	maxDepth := float64(p.entry.CapacityBps) / 8 * scheduler.MaxBurstTime.Seconds()
	return max(p.pacerDepth, int(min(burstGrowthFactor*float64(max(p.pacerDepth, passedBytes)), maxDepth)))
}

// isLate reports whether the node is behind its guarantees on the link. Waiting for the peer does not count,
// but a full window is the node's own fault if only that end lags: it then gets one window for each time that it runs.
func (p *peer) isLate() bool {
	hasWaitedForPeer := p.window.wasBlocked && (p.engine.load.meanLag < overloadLag || p.session.IsPeerOverloaded())
	return !hasWaitedForPeer && p.scheduler.GetLateness() > plan.MaxLateness
}
