package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/simulation/oracle"
)

var outputScheduleCount = flag.Uint64("output-schedules", 8, "number of combined schedules in which each channel has a take or a change of an output's key")

func TestCombinedSchedulesWithOutputChanges(t *testing.T) {
	runSeeds(t, *outputScheduleCount, runOutputSchedule)
}

var transferScheduleCount = flag.Uint64("transfer-schedules", 3, "number of combined schedules in which a URL moves between the keys of two gateways")

func TestCombinedSchedulesWithOutputTransfers(t *testing.T) {
	runSeeds(t, *transferScheduleCount, func(t *testing.T, seed uint64) { runCombinedChannels(t, seed, (*process).runKeyTransfer) })
}

func TestOutputSeedsThatFoundDefects(t *testing.T) {
	for defect, seed := range map[string]uint64{
		"a gateway restarts while a URL moves to its key":           17,
		"a gateway that was cut off sends under the old key":        28,
		"a take cuts while it waits for an earlier booking":         117,
		"the second take of a chain cuts before the first":          175,
		"a running taker cuts before its source has the table":      390,
		"a slow gateway repeats what it gets from its site's key":   479,
		"a slow holder keeps sending what it gives to its site":     389,
		"a standby adopts the latency of a holder that restarted":   1169,
		"a gateway is drained while its URL moves to the site":      1012,
		"a gateway is drained while the site's URL moves to it":     1762,
		"a moved URL skips what the previous holder has sent":       1342,
		"a take cuts early at a gateway that has paused":            1751,
		"the URL of a drained standby moves to the site":            600,
		"the URL of a slow gateway moves to the site":               21119,
		"the second taker's source reads slowly":                    1711,
		"the second taker's source is paused":                       612,
		"the second taker's source is dead":                         21322,
		"the first taker's source cannot receive":                   20886,
		"a URL moves to a drained standby over a link that is down": 21347,
		"the URL of a gateway that cannot send moves to the site":   593,
		"the site's only URL moves to a paused gateway":             1249,
		"the site's URL moves to a holder that reads slowly":        606,
	} {
		t.Run(defect, func(t *testing.T) {
			t.Parallel()
			runOutputSchedule(t, seed)
		})
	}
}

func TestTransferSeedsThatFoundDefects(t *testing.T) {
	for defect, seed := range map[string]uint64{
		"a URL moves to a gateway that is catching up":          234,
		"a transfer ends before the source has the update":      294,
		"a URL moves from a gateway that gets the update late":  146,
		"a URL moves to a gateway that gets the update late":    176,
		"the gateway that has a URL is killed during its move":  623,
		"the gateway that has a URL is paused during its move":  607,
		"the gateway that has a URL is catching up at its move": 403,
	} {
		t.Run(defect, func(t *testing.T) {
			t.Parallel()
			runCombinedChannels(t, seed, (*process).runKeyTransfer)
		})
	}
}

func TestHolderThatIsCutOffDuringAMoveToItsPartnerRepeatsNothing(t *testing.T) {
	t.Parallel()
	runOutputSchedule(t, 30022)
}

func runOutputSchedule(t *testing.T, seed uint64) {
	runCombinedChannels(t, seed, (*process).runOutputChanges)
}

// runOutputChanges is a runChannel with other changes. Adding them there would change the schedule of each recorded seed.
func (p *process) runOutputChanges() {
	c := p.drawChannel()
	if p.random.IntN(5) < 2 {
		p.startProcess(func(p *process) { p.changeLatency(c) })
	}
	if p.random.IntN(3) == 0 {
		p.runKeyChange(c)
		return
	}
	take := drawElement(p.random, (*process).runTakeByRunningStream, (*process).runTakeChain)
	p.startProcess(func(p *process) { take(p, c) })
	drawElement(p.random, (*process).runPermanent, (*process).runHandover, (*process).runHandoverToTaker)(p, c)
}

// bookLaterTake books the outputs of c for a time after the run, which raises the rank of the next open-ended take.
func (p *process) bookLaterTake(c *channel) {
	request := admission.CreateStream{ID: c.programme.Name + "-later", Spec: c.spec, TakeOutputs: true}
	request.Spec.Input, request.Spec.StartAt = p.allocateURL(), convertToWallClock(10*time.Minute)
	request.Spec.BackupSource, request.Spec.BackupInput, request.Spec.SourceMode = "", "", ""
	p.sendRequest("create "+request.ID, request)
}

// runHandoverToTaker is runHandover with a second booking that takes its outputs from a third, and so displaces nothing in the run.
func (p *process) runHandoverToTaker(c *channel) {
	at := p.drawTime(p.random.IntN(2))
	p.createStream(c, 0, at, admission.CreateStream{})
	p.bookLaterTake(c)
	if next := p.createStream(c, at, oracle.Never, admission.CreateStream{TakeOutputs: true}); next != nil {
		next.TakesOutputs = false
	}
	p.sleepUntil(at)
	p.extendObservation(time.Second)
}

// runTakeByRunningStream adds the outputs of one site to a stream that already has other outputs there.
func (p *process) runTakeByRunningStream(c *channel) {
	order := p.random.Perm(2)
	news, siteID := p.addChannel(c.spec.Receivers[order[0]], ""), c.spec.Receivers[order[1]]
	p.addReceiver(news, siteID)
	preview := p.createStream(news, 0, oracle.Never, admission.CreateStream{})
	if preview == nil {
		return
	}
	taken, urls := c.selectOutputs(siteID)
	for key := range urls {
		urls[key] = slices.Concat(urls[key], news.spec.Outputs[key])
	}
	p.sleepUntil(p.drawTime(0))
	times, isAccepted := p.sendRequest(preview.ID+": take the outputs of "+c.programme.Name,
		admission.UpdateStream{ID: preview.ID, Patch: api.StreamPatch{Outputs: urls}, TakeOutputs: true})
	if !isAccepted {
		return
	}
	taker := *preview
	taker.Outputs, taker.Create, taker.TakesOutputs = taken, times, true
	p.sleepUntil(p.drawTime(1))
	p.deleteStream(preview)
	taker.Delete, p.record.Streams = preview.Delete, append(p.record.Streams, &taker)
	p.extendObservation(max(2*time.Second, p.highLatency))
}

// runTakeChain books two takes of one site's outputs, of which the second starts when the first ends.
func (p *process) runTakeChain(c *channel) {
	p.sleepUntil(p.instants[0] - 2500*time.Millisecond)
	order := p.random.Perm(2)
	first, second := p.addTakerChannel(c, order), p.addTakerChannel(c, order)
	// The second latency is not the higher one, because that handover pauses the output by design.
	latenciesMs, index := []float64{0, 150, 400, float64(p.highLatency.Milliseconds())}, p.random.IntN(4)
	first.spec.LatencyMs, second.spec.LatencyMs = &latenciesMs[index], &latenciesMs[p.random.IntN(index+1)]
	startAt := p.drawTime(0)
	handoverAt := max(p.drawTime(1), startAt+time.Second)
	p.createStream(first, startAt, handoverAt, admission.CreateStream{TakeOutputs: true})
	if p.random.IntN(2) == 0 {
		p.bookLaterTake(second)
	}
	if taker := p.createStream(second, handoverAt, oracle.Never, admission.CreateStream{TakeOutputs: true}); taker != nil {
		p.sleepUntil(handoverAt + time.Second)
		p.deleteStream(taker)
	}
	p.extendObservation(max(2*time.Second, p.highLatency))
}

// runKeyChange moves a URL from the key of one gateway of a pair to that of its site, or the reverse.
func (p *process) runKeyChange(c *channel) {
	stream := p.createStream(c, 0, oracle.Never, admission.CreateStream{})
	siteID := drawPreferredElement(p.random, c.spec.Receivers, func(id string) bool { return len(p.listGateways(id)) == 2 })
	outputs, urls := c.selectOutputs(siteID)
	if stream == nil || len(outputs) < 2 {
		return
	}
	from, to := outputs[1].Gateways[0], siteID
	if p.random.IntN(2) == 0 {
		from, to, outputs[0].Gateways = to, from, outputs[1].Gateways
	}
	urls[from], urls[to] = api.URLList{}, slices.Concat(urls[to], urls[from])
	p.sleepUntil(p.drawTime(p.random.IntN(2)))
	p.updateStream(stream, fmt.Sprint("move the output of ", from, " to ", to), api.StreamPatch{Outputs: urls})
}

// runKeyTransfer moves a URL from the key of one gateway of a pair to that of the other. The latency must exceed the time between their tables.
func (p *process) runKeyTransfer() {
	c := p.drawChannel()
	c.spec.LatencyMs = new(drawElement(p.random, 150, 400, float64(p.highLatency.Milliseconds())))
	stream := p.createStream(c, 0, oracle.Never, admission.CreateStream{})
	siteID := drawPreferredElement(p.random, c.spec.Receivers, func(id string) bool { return len(p.listGateways(id)) == 2 })
	outputs, urls := c.selectOutputs(siteID)
	if stream == nil || len(outputs) < 2 {
		return
	}
	gatewayIDs, from := p.listGateways(siteID), outputs[1].Gateways[0]
	to := gatewayIDs[1-slices.Index(gatewayIDs, from)]
	if urls[from], urls[to] = (api.URLList{}), urls[from]; p.random.IntN(2) == 0 {
		p.startProcess(func(p *process) { p.changeLatency(c) })
	}
	p.sleepUntil(p.drawTime(p.random.IntN(2)))
	if move, isAccepted := p.updateStream(stream, fmt.Sprint("move the output of ", from, " to ", to), api.StreamPatch{Outputs: urls}); isAccepted {
		outputs[1].Transfer = &oracle.Transfer{Request: move, Gateway: to}
	}
	p.sleepUntil(p.instants[1] + 5*time.Second)
}
