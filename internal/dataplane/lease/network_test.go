package lease

import (
	"bytes"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const tick = time.Millisecond

// network runs one lease on the ring a - ra - rb - b - a. The holder acts once in each tick, and claims the time as its progress.
type network struct {
	t      *testing.T
	now    monotime.Time
	random *rand.Rand
	arcs   []*arc
	a, b   *end

	actor   *end
	actedAt monotime.Time
	// maxRepeat is the longest time for which a holder has acted without its successor's knowledge.
	maxGap, maxRepeat time.Duration
}

type arc struct {
	from, to      string
	delay, jitter time.Duration
	isCut         bool
	queue         []queuedFrame
}

type queuedFrame struct {
	wire.Routed
	dueAt monotime.Time
}

// end is a gateway. It implements Transport.
type end struct {
	network  *network
	id       string
	partner  nodeapi.Partner
	set      *Set
	lease    *Lease
	rank     Rank
	lag      time.Duration
	isPaused bool
}

func newNetwork(t *testing.T, accessDelayA, accessDelayB time.Duration) *network {
	const backboneDelay = 5 * time.Millisecond
	n := &network{t: t, now: monotime.Time(time.Hour), random: rand.New(rand.NewPCG(1, 2))}
	ring := []string{"a", "ra", "rb", "b", "a"}
	for index, delay := range []time.Duration{accessDelayA, backboneDelay, accessDelayB, 0} {
		n.arcs = append(n.arcs, &arc{from: ring[index], to: ring[index+1], delay: delay}, &arc{from: ring[index+1], to: ring[index], delay: delay})
	}
	newEnd := func(id, partnerID string) *end {
		relayed := nodeapi.PartnerPath{Via: []string{"r" + id, "r" + partnerID}, Delay: accessDelayA + backboneDelay + accessDelayB}
		created := &end{network: n, id: id, rank: 2, partner: nodeapi.Partner{ID: partnerID, Paths: []nodeapi.PartnerPath{{}, relayed}}}
		created.restart()
		return created
	}
	n.a, n.b = newEnd("a", "b"), newEnd("b", "a")
	n.advance(500 * time.Millisecond)
	return n
}

// setCut takes arcs in the form "a>b".
func (n *network) setCut(arcIDs string, isCut bool) {
	for _, candidate := range n.arcs {
		if slices.Contains(strings.Fields(arcIDs), candidate.from+">"+candidate.to) {
			candidate.isCut = isCut
		}
	}
}

func (n *network) sendFrame(from, to string, frame wire.Routed) {
	for _, link := range n.arcs {
		if link.from == from && link.to == to && !link.isCut {
			link.queue = append(link.queue, queuedFrame{frame, n.now.Add(link.delay + time.Duration(n.random.Float64()*float64(link.jitter)))})
		}
	}
}

func (n *network) advance(duration time.Duration) {
	ends := map[string]*end{"a": n.a, "b": n.b}
	for deadline := n.now.Add(duration); n.now < deadline; n.now = n.now.Add(tick) {
		for _, link := range n.arcs {
			receiver := ends[link.to]
			for ; len(link.queue) > 0 && link.queue[0].dueAt <= n.now && (receiver == nil || !receiver.isPaused); link.queue = link.queue[1:] {
				frame := link.queue[0].Routed
				if _, next := frame.FindNeighbors(); len(next) > 0 {
					frame.HopIndex++
					n.sendFrame(link.to, string(next), frame)
				} else {
					receiver.set.Receive(n.now, frame.Path, frame.Body)
				}
			}
		}
		n.a.step()
		n.b.step()
	}
}

func (n *network) expectOutcome(term uint32, maxGap, maxRepeat time.Duration) {
	n.t.Helper()
	gap := max(n.maxGap, n.now.Sub(n.actedAt))
	if n.a.lease.GetTerm() != term || n.b.lease.GetTerm() != term || gap > maxGap || n.maxRepeat > maxRepeat {
		n.t.Errorf("terms are %d and %d, gap is %v and repeat is %v, expected term %d and at most %v and %v",
			n.a.lease.GetTerm(), n.b.lease.GetTerm(), gap, n.maxRepeat, term, maxGap, maxRepeat)
	}
}

func (e *end) restart() {
	e.set = NewSet(e)
	e.lease = e.set.NewLease(e.network.now, Key{Stream: 1}, e.partner.ID, e.id == "a", 0)
	e.applyPaths()
}

func (e *end) applyPaths() {
	e.set.SetLeases(e.network.now, func(yield func(*Lease, *nodeapi.Partner) bool) { yield(e.lease, &e.partner) })
}

func (e *end) step() {
	n, rank := e.network, e.rank
	if e.isPaused {
		return
	}
	if e.set.Update(n.now, e.lag); e.lease.IsLagging() {
		rank = 1
	}
	e.lease.Progress.Offset = max(e.lease.Progress.Offset, e.lease.GetPartnerClaim().Progress.Offset)
	if e.lease.Update(n.now, rank) {
		if n.actedAt == n.now {
			n.t.Fatalf("both ends are exclusive, in terms %d and %d", n.a.lease.GetTerm(), n.b.lease.GetTerm())
		}
		if n.actor != nil {
			n.maxGap = max(n.maxGap, n.now.Sub(n.actedAt))
		}
		if n.actor != nil && n.actor != e {
			n.maxRepeat = max(n.maxRepeat, n.actedAt.Sub(monotime.Time(e.lease.Progress.Offset)))
		}
		n.actor, n.actedAt, e.lease.Progress.Offset = e, n.now, uint64(n.now)
	}
	e.set.SendHeartbeats(n.now)
}

func (e *end) GetNodeID() string  { return e.id }
func (e *end) DrawRandom() uint32 { return e.network.random.Uint32() }

func (e *end) IterateNeighbors() iter.Seq2[string, time.Duration] {
	return func(yield func(string, time.Duration) bool) {
		for _, link := range e.network.arcs {
			if link.from == e.id && !yield(link.to, 2*(link.delay+link.jitter)) {
				return
			}
		}
	}
}

func (e *end) SendRouted(_ monotime.Time, firstHopID string, path, body []byte) time.Duration {
	e.network.sendFrame(e.id, firstHopID, wire.Routed{Path: bytes.Clone(path), Body: bytes.Clone(body)})
	return 0
}
