package history

import (
	"cmp"
	"sort"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A receiver that has had no message while the source has sent for minMissedTime is cut off.
const minMissedTime = 2 * time.Second

// gatewayHistory is one stream at one receiving gateway. Its times are those of the outputs.
type gatewayHistory struct {
	id      string
	builder *streamBuilder
	// spans and pathFaults are in order of their start.
	spans      []*record
	pathFaults []incident
	// known is the time that records account for. It includes onAir, which includes the incidents.
	known, onAir intervalSet
	incidents    []incident
}

func (b *streamBuilder) buildGatewayHistory(id string, expected intervalSet) *gatewayHistory {
	g := &gatewayHistory{id: id, builder: b, pathFaults: b.pathFaults[id]}
	for _, stored := range b.records[id] {
		if stored.Kind == nodeapi.RecordReceiverSpan {
			g.spans = append(g.spans, stored)
		}
	}
	waiting := g.addSpans()
	outages := g.addOutages(expected)
	missed := waiting.intersect(b.source.flowing).subtract(outages).selectLong(minMissedTime)
	for _, period := range missed {
		g.incidents = append(g.incidents, incident{interval: period, cause: api.CauseNetworkLoss, lostCount: estimateLoss(b.source.messageRate, period)})
	}
	for _, stored := range b.records[id] {
		if stored.Kind == nodeapi.RecordReceiverIncident {
			g.addMeasuredIncident(newIncident(stored))
		}
	}
	g.addSourceIncidents()
	g.attributeNetworkFaults(outages)
	g.addFailovers()
	g.incidents = mergeIncidents(g.incidents, func(a, b uint64) uint64 { return a + b })
	g.onAir = g.onAir.union(outages).union(missed)
	g.known = g.known.union(g.onAir)
	return g
}

// countSpansBefore returns the number of spans that start before the given time.
func (g *gatewayHistory) countSpansBefore(at int64) int {
	return sort.Search(len(g.spans), func(index int) bool { return g.spans[index].StartAt >= at })
}

// getDelay returns the playout delay at the given time.
func (g *gatewayHistory) getDelay(at int64) time.Duration {
	if count := g.countSpansBefore(at); count > 0 {
		return g.spans[count-1].PlayoutDelay
	}
	return 0
}

// addSpans returns the time in which the gateway waited for its first message.
func (g *gatewayHistory) addSpans() intervalSet {
	var known, onAir, waiting []interval
	for _, span := range g.spans {
		period, isOngoing := g.builder.nodes.getPeriod(span)
		if known = append(known, period); span.OnAirAt == 0 {
			waiting = append(waiting, period)
			continue
		}
		onAir, waiting = append(onAir, interval{span.OnAirAt, period.end}), append(waiting, interval{period.start, span.OnAirAt - int64(span.PlayoutDelay)})
		if span.SilentSince != 0 {
			g.addMeasuredIncident(incident{interval: interval{span.SilentSince, period.end}, isOngoing: isOngoing})
		}
	}
	recorded := g.builder.nodes.getNode(g.id).recorded
	g.known, g.onAir = newIntervalSet(known...).intersect(recorded), newIntervalSet(onAir...).intersect(recorded)
	return newIntervalSet(waiting...).intersect(recorded)
}

// addOutages adds an incident for each outage of the gateway that kept the stream off air, and returns their time.
func (g *gatewayHistory) addOutages(expected intervalSet) intervalSet {
	var offAir, known []interval
	for _, outage := range g.builder.listOutages(g.id) {
		effect := outageEffect{end: outage.end, detail: "the gateway was stalled"} // The receiver has counted a stall's loss itself.
		if !outage.isStall {
			effect = g.assessRestart(outage.end)
		}
		template := incident{cause: api.CauseGatewayDown, target: g.id, detail: effect.detail, isOngoing: outage.isOngoing}
		periods := expected.clip(interval{outage.start, effect.end})
		if known = append(known, periods...); !g.onAir.overlaps(interval{outage.start - 2*second, outage.start}) {
			periods = periods.intersect(g.builder.source.flowing)
		}
		for _, period := range periods {
			template.interval, template.lostCount = period, estimateLoss(effect.messageRate, interval{period.start, period.end - int64(effect.recovered)})
			g.incidents, offAir = append(g.incidents, template), append(offAir, period)
		}
	}
	g.known = g.known.union(known)
	return newIntervalSet(offAir...)
}

// outageEffect is what an outage of the gateway did to the stream.
type outageEffect struct {
	// end is when the outputs resumed.
	end         int64
	messageRate float32
	// recovered is the part of the outage whose messages the new process still got.
	recovered time.Duration
	detail    string
}

// assessRestart compares the spans before and after the start of a new process.
func (g *gatewayHistory) assessRestart(startedAt int64) outageEffect {
	effect, index := outageEffect{end: startedAt, messageRate: g.builder.source.messageRate}, g.countSpansBefore(startedAt)
	if index == len(g.spans) || g.spans[index].StartAt >= startedAt+restartAllowance {
		return effect
	}
	// The outputs are silent until the new process has filled its playout buffer.
	next := g.spans[index]
	if effect.end = next.StartAt; next.OnAirAt != 0 && next.OnAirAt-int64(next.PlayoutDelay) < next.StartAt+restartAllowance {
		effect.end = next.OnAirAt
	}
	if previous := g.spans[max(index-1, 0)]; index > 0 && previous.MarkAt != 0 && previous.SilentSince == 0 && effect.end == next.OnAirAt {
		if addedDelay, isComparable := next.FirstIngest.ComputeAddedDelay(previous.MarkIngest, time.Duration(next.OnAirAt-previous.MarkAt)); isComparable {
			effect.recovered = addedDelay
		}
	}
	if effect.messageRate = cmp.Or(effect.messageRate, next.MessageRate); next.IsResumed {
		effect.messageRate, effect.detail = 0, "the gateway was restarted, and continued from its checkpoint"
	}
	return effect
}

func (g *gatewayHistory) addMeasuredIncident(fault incident) {
	if fault.cause == api.CauseOutputFailed {
		g.incidents = append(g.incidents, fault)
		return
	}
	if fault.target = ""; !fault.isNetworkFault() {
		fault.target = g.builder.versions.getLatestLive().Source
	}
	g.incidents = g.builder.source.explain(g.incidents, fault, g.getDelay(fault.start))
}

// addSourceIncidents adds the faults that the source recorded while this gateway was on air.
func (g *gatewayHistory) addSourceIncidents() {
	source := &g.builder.source
	for _, fault := range source.sharedIncidents {
		// The socket buffer of a stalled gateway overflows through no fault of the encoder.
		if gateway, _ := source.findOutage(interval{fault.start, fault.start}); gateway != "" && fault.lostCount > 0 && fault.cause != api.CauseOverRate {
			fault.cause, fault.target = api.CauseGatewayDown, gateway
		}
		if fault.interval = fault.shift(g.getDelay(fault.start)); g.onAir.overlaps(interval{fault.start, fault.end + 1}) {
			g.incidents = append(g.incidents, fault)
		}
	}
}

// attributeNetworkFaults names what made messages late or lost: a stall of this gateway, or the latest failure on its path.
func (g *gatewayHistory) attributeNetworkFaults(outages intervalSet) {
	for index := range g.incidents {
		fault := &g.incidents[index]
		if !fault.isNetworkFault() || fault.target != "" {
			continue
		}
		origin := interval{fault.start - int64(g.getDelay(fault.start)) - deathTolerance, fault.end}
		if outages.overlaps(interval{fault.start - deathTolerance, fault.start + deathTolerance}) {
			fault.cause, fault.target = api.CauseGatewayDown, g.id
		} else if failure := findLatest(g.pathFaults, fault.start+deathTolerance); failure.touches(origin) {
			fault.target, fault.detail = failure.target, failure.detail
		} else {
			fault.target = g.findFailedLink(origin)
		}
	}
}

// findFailedLink returns the gateway's own link that failed last, among those that were faulty during period, or "".
func (g *gatewayHistory) findFailedLink(period interval) (linkID string) {
	var failedAt int64
	for neighbor, records := range g.builder.nodes.getNode(g.id).neighborFaults {
		for _, stored := range records {
			if faulty, _ := g.builder.nodes.getPeriod(stored); faulty.touches(period) && faulty.start > failedAt {
				_, explicitID := nodeapi.SplitLinkKey(stored.Link)
				failedAt, linkID = faulty.start, cmp.Or(explicitID, g.builder.formatLinkID(g.id, neighbor))
			}
		}
	}
	return linkID
}

// addFailovers adds each failure on the path that did not reach the outputs.
func (g *gatewayHistory) addFailovers() {
	visible := collectPeriods(g.incidents, func(fault *incident) bool {
		return fault.isNetworkFault() || fault.cause == api.CauseGatewayDown || fault.cause == api.CauseSourceSwitch
	})
	for _, failure := range g.pathFaults {
		at := failure.start + int64(g.getDelay(failure.start))
		if g.onAir.overlaps(interval{failure.start, at + 1}) && !visible.overlaps(interval{at - int64(plan.MaxGap), at + int64(plan.MaxGap)}) {
			failure.interval = interval{failure.start, failure.start}
			g.incidents = append(g.incidents, failure)
		}
	}
}
