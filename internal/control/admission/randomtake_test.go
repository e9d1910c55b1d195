package admission_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// drawTakeRequest draws a take or a release of one of streams, which must not be empty.
func drawTakeRequest(random *rand.Rand, now time.Time, streams []*state.Stream) admission.Request {
	taker, owner := drawElement(random, streams...), drawElement(random, streams...)
	if sites := taker.ListOnDemandSites(); len(sites) > 0 && random.IntN(4) == 0 {
		return admission.ReleaseStream{ID: taker.ID, Spec: api.ReleaseSpec{Receivers: sites[:random.IntN(2)]}}
	}
	unit := drawElement(random, time.Second, 10*time.Second, 30*time.Minute)
	startAt := now.Truncate(unit).Add(time.Duration(1+random.IntN(4)) * unit)
	endAt := startAt.Add(time.Duration(1+random.IntN(3)) * unit)
	return admission.TakeStream{ID: taker.ID, Spec: api.TakeSpec{
		Receivers: owner.Spec.Receivers[random.IntN(len(owner.Spec.Receivers)):], From: drawElement(random, "", owner.ID, owner.ID),
		StartAt: drawElement(random, time.Time{}, startAt), EndAt: drawElement(random, time.Time{}, endAt),
	}}
}

func TestRandomRequestsWithTakesKeepEveryInvariant(t *testing.T) {
	signer, eventCounts := newSigner(t), map[api.EventKind]int{}
	for seed := range *requestSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := requestGenerator{newCluster(t, newRandomTestTopology(t)), rand.New(rand.NewPCG(seed, 5)), signer, true}
			for range 300 {
				previous := g.Clone()
				g.runRandomStep()
				for range min(len(g.ListStreams()), 2) {
					g.checkRequest(drawTakeRequest(g.random, g.now, g.ListStreams()))
				}
				g.checkTakeCapacity()
				g.readEveryView()
				g.checkSnapshotLedger()
				g.checkTableDiffs(previous)
			}
			for event := range g.IterateEvents() {
				eventCounts[event.Kind]++
			}
			g.requireRemovalOfTakes()
		})
	}
	t.Log(eventCounts)
	if min(eventCounts[api.EventStreamTaken], eventCounts[api.EventTakeBooked], eventCounts[api.EventStreamReleased]) == 0 {
		t.Error("the runs lack a take, a booked take or a release")
	}
}

// checkTakeCapacity requires that each plan of a taker has a reservation, of its own or of the owner, on each arc into a taken site.
func (c *cluster) checkTakeCapacity() {
	c.t.Helper()
	graph := c.Graph()
	for _, owner := range c.ListStreams() {
		held := owner.ComputeReservations(graph)
		for _, take := range owner.Takes {
			taker := c.FindTaker(take)
			if take.Phase == state.TakeEnded || owner.IsPreempted() || taker == nil || taker.IsDeleted || taker.IsPreempted() {
				continue
			}
			if !slices.Contains(taker.ListAllReceivers(), take.Site) {
				c.t.Fatalf("stream %s does not reach the site of its take %+v", taker.ID, take)
			}
			for _, generation := range taker.ListTargets() {
				for _, gateway := range graph.FindGateways(take.Site) {
					node, _ := generation.Plan.FindNode(gateway)
					for _, arc := range []topology.ArcIndex{node.PrimaryArc, node.BackupArc} {
						if reservation, _ := held.FindArc(arc); node.IsOnDemand && arc >= 0 && reservation.PrimaryBps < generation.ReservedBps() {
							c.t.Fatalf("stream %s holds %d bit/s on link %s for the take %+v, expected %d",
								owner.ID, reservation.PrimaryBps, graph.LinkID(arc.Link()), take, generation.ReservedBps())
						}
					}
				}
			}
		}
	}
}

// requireRemovalOfTakes releases every take, and requires that no stream keeps a part of one.
func (c *cluster) requireRemovalOfTakes() {
	c.down = nil
	for _, stream := range c.ListStreams() {
		c.mustSubmit(admission.ReleaseStream{ID: stream.ID})
	}
	c.runUntil(time.Minute, "the removal of each take", func() bool {
		return !slices.ContainsFunc(c.ListStreams(), func(stream *state.Stream) bool { return len(stream.Takes)+len(stream.TakenSites) > 0 })
	})
}

func TestRandomBookingsWithTakesNeverOverbook(t *testing.T) {
	takeCount, peakUtilization := 0, 0.0
	for seed := range *bookingSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newCluster(t, topology.ScaleCapacities(parseTopology(t, workload.SmallTopology), 0.3))
			random := rand.New(rand.NewPCG(seed, 1))
			for step := range 150 {
				request := c.drawRequest(random, fmt.Sprint("s", step))
				if create, isCreate := request.(admission.CreateStream); isCreate {
					create.Spec.OutputTemplate = fmt.Sprint("udp://192.0.2.1:", 6000+step)
					request = create
				}
				c.applyRandomStep(random, request)
				if streams := c.ListStreams(); len(streams) > 0 {
					c.applyRandomStep(random, drawTakeRequest(random, c.now, streams))
				}
				peakUtilization = max(peakUtilization, c.requireNoOverbooking())
				c.checkTakeCapacity()
			}
			takeCount += len(c.listEventSubjects(api.EventStreamTaken))
			c.requireRemovalOfTakes()
		})
	}
	if t.Logf("peak utilization %.3f, %d takes", peakUtilization, takeCount); peakUtilization < 0.95 || takeCount == 0 {
		t.Error("the runs did not fill a link, or lack a take")
	}
}
