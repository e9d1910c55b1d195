package admission_test

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var bookingSeedCount = flag.Uint64("booking-seeds", 3, "number of runs of TestRandomBookingsNeverOverbook")

// The oracle reads only times, rates and plans in their API form. It calls nothing of the ledger.

// oracleCell is one direction of a link under the failure of a node, of a link, or of nothing.
type oracleCell struct{ from, to, failure string }

// oracleStream may load its cells from start until end, which include the documented margins.
type oracleStream struct {
	// sender is the same for the streams of one input, which never send together.
	sender     string
	start, end time.Time
	loadsBps   map[oracleCell]int64
}

func (c *cluster) listOracleStreams() (streams []oracleStream) {
	for _, stream := range c.ListReservedStreams() {
		if stream.Phase == state.PhasePreempted {
			continue
		}
		// A node that has not yet removed a stopping stream has the times of its last entry.
		if stream.Phase != state.PhaseStopping || c.lastEntries[stream.Number] == nil {
			c.lastEntries[stream.Number] = stream
		}
		entry := c.lastEntries[stream.Number]
		end := cmp.Or(entry.GetEndAt(), c.now.AddDate(1, 0, 0)).Add(4*time.Second + stream.Burst())
		s := oracleStream{cmp.Or(stream.Spec.Input, fmt.Sprint(stream.Number)) + stream.Spec.Source, entry.Spec.StartAt.Add(-2 * time.Second), end, map[oracleCell]int64{}}
		for _, generation := range stream.Generations {
			for _, cell := range listOracleCells(generation.Plan.ToAPI(c.Graph()), stream.Spec.Source, generation.Plan.Hitless) {
				if !c.isOnDemand(generation, cell.to) {
					s.loadsBps[cell] = max(s.loadsBps[cell], generation.RateBps*1175/1000)
				}
			}
		}
		c.addTakerLoads(stream, s.loadsBps)
		streams = append(streams, s)
	}
	return streams
}

func (c *cluster) isOnDemand(generation state.Generation, nodeID string) bool {
	node, _ := c.Graph().FindNode(nodeID)
	return generation.Plan.IsOnDemand(node)
}

// addTakerLoads adds the streams that a site may receive in place of owner.
func (c *cluster) addTakerLoads(owner *state.Stream, loadsBps map[oracleCell]int64) {
	for _, take := range owner.Takes {
		taker := c.FindTaker(take)
		if taker == nil || taker.Phase == state.PhasePreempted || take.Phase == state.TakeEnded {
			continue
		}
		for _, generation := range taker.Generations {
			for _, cell := range listOracleCells(generation.Plan.ToAPI(c.Graph()), taker.Spec.Source, generation.Plan.Hitless) {
				if cell.to == take.Site && c.isOnDemand(generation, cell.to) {
					loadsBps[cell] = max(loadsBps[cell], generation.RateBps*1175/1000)
				}
			}
		}
	}
}

func listOracleCells(trees api.Plan, source string, isHitless bool) (cells []oracleCell) {
	for node, parent := range trees.Backup {
		if isHitless {
			cells = append(cells, oracleCell{parent, node, ""})
		}
	}
	for node, parent := range trees.Primary {
		cells = append(cells, oracleCell{parent, node, ""})
		for hop, head := 0, node; hop < trees.DetourHops[node] && !isHitless; hop, head = hop+1, trees.Backup[head] {
			if cells = append(cells, oracleCell{trees.Backup[head], head, min(node, parent) + ":" + max(node, parent)}); parent != source {
				cells = append(cells, oracleCell{trees.Backup[head], head, parent})
			}
		}
	}
	return cells
}

// findPeakUtilization returns the highest share of a link's capacity, without the control share, at any future instant under any failure.
func (c *cluster) findPeakUtilization() (peak float64) {
	capacitiesBps, streams := map[[2]string]float64{}, c.listOracleStreams()
	for _, link := range c.ExportTopology().Links {
		capacityBps := link.CapacityMbps*1e6 - max(0.02*link.CapacityMbps*1e6, 160e3)
		capacitiesBps[[2]string{link.A, link.B}], capacitiesBps[[2]string{link.B, link.A}] = capacityBps, capacityBps
	}
	instants := map[time.Time]bool{}
	for _, stream := range streams {
		instants[slices.MaxFunc([]time.Time{stream.start, c.now}, time.Time.Compare)] = true
	}
	for at := range instants {
		live := slices.DeleteFunc(slices.Clone(streams), func(s oracleStream) bool { return s.start.After(at) || !s.end.After(at) })
		cells, sendersBps := map[oracleCell]int64{}, map[string]int64{}
		for _, stream := range live {
			maps.Copy(cells, stream.loadsBps)
		}
		for cell := range cells {
			var totalBps int64
			clear(sendersBps)
			for _, stream := range live {
				loadBps := max(sendersBps[stream.sender], stream.loadsBps[cell], stream.loadsBps[oracleCell{cell.from, cell.to, ""}])
				totalBps, sendersBps[stream.sender] = totalBps+loadBps-sendersBps[stream.sender], loadBps
			}
			peak = max(peak, float64(totalBps)/capacitiesBps[[2]string{cell.from, cell.to}])
		}
	}
	return peak
}

func (c *cluster) requireNoOverbooking() float64 {
	c.t.Helper()
	utilization := c.findPeakUtilization()
	if utilization > 1 {
		c.t.Fatalf("a link is booked to %.3f of its capacity", utilization)
	}
	return utilization
}

func TestOracleFindsAnOverbooking(t *testing.T) {
	c := newFullCluster(t)
	c.mustSubmit(c.newBooking("first", 10, 2*time.Hour, 3*time.Hour))
	c.mustSubmit(c.newBooking("second", 10, 4*time.Hour, 5*time.Hour))
	c.requireNoOverbooking()
	if c.FindStream("first").Spec.EndAt = c.now.Add(4*time.Hour - 6*time.Second); c.findPeakUtilization() <= 1 {
		t.Error("the oracle missed an overlap of one second")
	}
}

// drawRequest puts its times on a grid of half an hour, so that many bookings abut.
func (c *cluster) drawRequest(random *rand.Rand, id string) admission.Request {
	network, streams := c.ExportTopology(), c.ListStreams()
	drawTime := func(after time.Time, slotCount int) time.Time {
		return after.Truncate(30 * time.Minute).Add(time.Duration(1+random.IntN(slotCount)) * 30 * time.Minute)
	}
	rateMbps, startAt := float64(2+random.IntN(20)), drawTime(c.now, 6)
	choice, endAt := random.IntN(20), drawTime(startAt, 3)
	if choice < 11 || len(streams) == 0 {
		spec := api.StreamSpec{Source: network.Sites[random.IntN(3)].ID, RateMbps: rateMbps, Priority: random.IntN(3), Preemptible: random.IntN(2) == 0}
		for _, index := range random.Perm(len(network.Sites) - 3)[:1+random.IntN(3)] {
			spec.Receivers = append(spec.Receivers, network.Sites[3+index].ID)
		}
		spec.StartAt, spec.EndAt = []time.Time{{}, startAt, startAt}[random.IntN(3)], []time.Time{{}, endAt}[min(1, random.IntN(8))]
		spec.Input = []string{"", "udp://127.0.0.1:5000"}[random.IntN(2)]
		return admission.CreateStream{ID: id, Spec: spec, Preempt: random.IntN(2) == 0}
	}
	id = streams[random.IntN(len(streams))].ID
	if patches := []api.StreamPatch{{EndAt: startAt}, {EndAt: endAt}, {EndAt: endAt}, {StartAt: startAt, EndAt: endAt}, {RateMbps: &rateMbps}, {OpenEnded: true}}; choice-11 < len(patches) {
		return admission.UpdateStream{ID: id, Patch: patches[choice-11], Preempt: random.IntN(2) == 0}
	}
	if choice == 19 {
		return admission.Drain{Target: network.Relays[random.IntN(2)].ID, StartAt: startAt, EndAt: endAt}
	}
	return admission.DeleteStream{ID: id}
}

// restartFromSnapshot replaces the leader by one that has read a snapshot.
func (c *cluster) restartFromSnapshot() {
	var snapshot bytes.Buffer
	if err := c.WriteSnapshot(&snapshot); err != nil {
		c.t.Fatal(err)
	}
	restored, err := state.ReadSnapshot(&snapshot)
	if err != nil || must.Get(restored.ComputeHash()) != must.Get(c.ComputeHash()) {
		c.t.Fatalf("the snapshot gives another state, or the error %v", err)
	}
	c.State = restored
	c.replaceLeader()
}

func TestRandomBookingsNeverOverbook(t *testing.T) {
	eventCounts, peakUtilization := map[api.EventKind]int{}, 0.0
	for seed := range *bookingSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, random := newCluster(t, topology.ScaleCapacities(parseTopology(t, workload.SmallTopology), 0.3)), rand.New(rand.NewPCG(seed, 0))
			for step := range 250 {
				c.applyRandomStep(random, c.drawRequest(random, fmt.Sprint("s", step)))
				peakUtilization = max(peakUtilization, c.requireNoOverbooking())
			}
			for _, event := range c.ListEvents(0, state.MaxEventCount) {
				eventCounts[event.Kind]++
			}
			for _, stream := range c.ListStreams() {
				c.mustSubmit(admission.DeleteStream{ID: stream.ID})
			}
			c.runUntil(time.Second, "an empty ledger", func() bool { return c.Ledger().IsEmpty() })
		})
	}
	t.Logf("peak utilization %.3f, events %v", peakUtilization, eventCounts)
	if peakUtilization < 0.95 || min(eventCounts[api.EventStreamPreempted], eventCounts[api.EventStreamRestored], eventCounts[api.EventStreamEnded]) == 0 {
		t.Error("the runs did not fill a link, or lack a pre-emption, a restoration or an end")
	}
}

func (c *cluster) applyRandomStep(random *rand.Rand, request admission.Request) {
	var err error
	switch relays := c.ExportTopology().Relays; random.IntN(20) {
	case 0, 1: // The leader dies after the first command of the request.
		_, err = admission.Execute(c.newInput(), request)
		c.restartFromSnapshot()
	case 2:
		c.jumpTo(c.now.Truncate(10 * time.Minute).Add(10 * time.Minute))
	case 3:
		c.down = []string{relays[random.IntN(len(relays))].ID}[:random.IntN(2)]
		c.runFor(3 * time.Second)
	default:
		c.runStep()
		err = c.submitRequest(request)
	}
	if _, isProblem := errors.AsType[*api.Problem](err); err != nil && !isProblem {
		c.t.Fatalf("the state rejected the command for %+v: %v", request, err)
	}
	for _, stream := range c.ListStreams() {
		if stream.PreemptedBy != "" && !stream.Spec.Preemptible {
			c.t.Fatalf("stream %s is not preemptible, but %s displaced it", stream.ID, stream.PreemptedBy)
		}
	}
}
