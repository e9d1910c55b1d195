package history

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/verdict"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// gatewayHistory is one stream at one receiving gateway. Its times are those of the outputs.
type gatewayHistory struct {
	id      string
	builder *streamBuilder
	// spans and pathFaults are in order of their start.
	spans      []*record
	pathFaults []incident
	// known is the time that records account for. It includes onAir, which includes the incidents.
	known, onAir intervalSet
	// waiting is the time before a span's first message arrived, and finished the part of it that follows a native sender's end.
	waiting, finished intervalSet
	// unused is the time in which only the site's other gateway had output URLs, or in which the site lacked this gateway.
	unused intervalSet
	// down is the time of the gateway's outages, whether or not the stream was flowing.
	down      intervalSet
	incidents []incident
	// faults holds the time of the incidents by kind, in the order of precedence.
	faults []faultPeriods
}

// faultPeriods is the time in which a gateway that was on air had one kind of fault.
type faultPeriods struct {
	measured verdict.Gateway
	periods  intervalSet
}

func (b *streamBuilder) buildGatewayHistory(id string, expected intervalSet) *gatewayHistory {
	g := &gatewayHistory{id: id, builder: b, pathFaults: b.pathFaults[id]}
	for _, stored := range b.records[id] {
		if stored.Kind == nodeapi.RecordReceiverSpan {
			g.spans = append(g.spans, stored)
		}
	}
	var absent intervalSet
	for index, v := range b.versions {
		if period := b.versions.getPeriod(index, b.end); slices.Contains(v.UnusedGateways, id) {
			g.unused = g.unused.appendInterval(period)
		} else if v.hasSiteWithout(b.sites[id], id) {
			g.unused, absent = g.unused.appendInterval(period), absent.appendInterval(period)
		}
	}
	g.addSpans()
	outages := g.addOutages(expected.union(g.findFinalPlayout(expected)).subtract(absent))
	for _, stored := range b.records[id] {
		if stored.Kind == nodeapi.RecordReceiverIncident {
			g.addMeasuredIncident(newIncident(stored))
		}
	}
	g.addSourceIncidents()
	g.attributeNetworkFaults(outages)
	g.addFailovers()
	g.incidents = mergeIncidents(g.incidents, func(a, b uint64) uint64 { return a + b })
	g.onAir = g.onAir.union(outages)
	g.known = g.known.union(g.onAir)
	g.indexFaults()
	return g
}

// isOwnFault reports whether the site's other gateway can make up for fault.
func (g *gatewayHistory) isOwnFault(fault *incident) bool {
	return fault.isNetworkFault() || (fault.cause == api.CauseGatewayDown && fault.target == g.id)
}

func (g *gatewayHistory) indexFaults() {
	classify := func(fault *incident) verdict.Gateway {
		isOutputFault := fault.cause == api.CauseOutputFailed || fault.cause == api.CauseNoOutput
		return verdict.Gateway{Flow: verdict.Flowing, Fault: fault.cause, IsSourceFault: !isOutputFault && !g.isOwnFault(fault)}
	}
	for index := range g.incidents {
		kind := classify(&g.incidents[index])
		if kind.Fault == api.CauseFailover || slices.ContainsFunc(g.faults, func(other faultPeriods) bool { return other.measured == kind }) {
			continue
		}
		fault := faultPeriods{kind, collectPeriods(g.incidents, func(other *incident) bool { return classify(other) == kind })}
		if kind.Fault == api.CauseNoOutput { // Without an output, no other fault reaches a decoder.
			g.faults = slices.Insert(g.faults, 0, fault)
		} else {
			g.faults = append(g.faults, fault)
		}
	}
}

// measure returns what the records say about the stream at one instant.
func (g *gatewayHistory) measure(at int64) verdict.Gateway {
	switch {
	case g.onAir.containsInstant(at):
		for _, fault := range g.faults {
			if fault.periods.containsInstant(at) {
				return fault.measured
			}
		}
		return verdict.Gateway{Flow: verdict.Flowing}
	case g.down.containsInstant(at):
		return verdict.Gateway{Flow: verdict.Down}
	case g.finished.containsInstant(at):
		return verdict.Gateway{Flow: verdict.Finished}
	case g.known.containsInstant(at):
		// The remaining time is that in which the first message waits in the playout buffer.
		return verdict.Gateway{Flow: verdict.Idle, IsSettling: !g.waiting.containsInstant(at)}
	}
	return verdict.Gateway{}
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

// measureFirstBacklog returns by how much a first message that arrived at the given time was later than the latest ones of its span.
func (g *gatewayHistory) measureFirstBacklog(arrivedAt int64) time.Duration {
	count := g.countSpansBefore(arrivedAt)
	if count == 0 {
		return 0
	}
	span := g.spans[count-1]
	backlog, isComparable := span.FirstIngest.ComputeAddedDelay(span.MarkIngest, time.Duration(span.OnAirAt-span.MarkAt))
	if !isComparable || span.MarkAt == 0 || span.OnAirAt-int64(span.PlayoutDelay) > arrivedAt+lossTolerance {
		return 0
	}
	return backlog
}

func (g *gatewayHistory) addSpans() {
	var known, onAir, waiting, continued []interval
	for index, span := range g.spans {
		period, isOngoing := g.builder.nodes.getPeriod(span)
		// Only the end of a native sender closes one span and opens the next at once.
		if index > 0 && !g.spans[index-1].IsOpen && g.spans[index-1].Boot == span.Boot && span.StartAt <= g.spans[index-1].EndAt+lossTolerance {
			continued = append(continued, period)
		}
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
	g.waiting = newIntervalSet(waiting...).intersect(recorded)
	g.finished = newIntervalSet(continued...).intersect(g.waiting)
}

// findFinalPlayout returns the time after the end of due in which the site's outputs still had messages to send.
// A suspension, a removal of the site and a pre-emption discard those.
func (g *gatewayHistory) findFinalPlayout(due intervalSet) intervalSet {
	b, latest := g.builder, g.builder.versions.getLatestLive()
	if len(due) == 0 || latest.PreemptedBy != "" || !slices.ContainsFunc(latest.Hops, func(node hop) bool { return node.Node == g.id && node.Site != "" }) {
		return nil
	}
	endAt := due[len(due)-1].end
	delay := int64(g.getDelay(endAt))
	ingested := b.source.flowing.clip(interval{endAt - delay, endAt})
	if len(ingested) == 0 {
		return nil
	}
	playout := interval{endAt, min(ingested[len(ingested)-1].end+delay, b.query.Now.UnixNano())}
	for id, site := range b.sites {
		if site != b.sites[g.id] {
			continue
		}
		for _, span := range b.records[id] {
			// A gateway that closed its span and kept running has sent the last message.
			if span.Kind == nodeapi.RecordReceiverSpan && !span.IsOpen && span.OnAirAt != 0 && span.EndAt > endAt-delay && b.nodes.getNode(id).wasRunningAt(span.EndAt) {
				playout.end = min(playout.end, span.EndAt)
			}
		}
	}
	return newIntervalSet(playout)
}

// addOutages adds an incident for each outage of the gateway that kept the stream off air, and returns their time.
func (g *gatewayHistory) addOutages(expected intervalSet) intervalSet {
	var offAir, known []interval
	flowing := expected.intersect(g.builder.source.flowing)
	for _, outage := range g.builder.listOutages(g.id) {
		if !expected.overlaps(outage.interval) {
			continue
		}
		effect := outageEffect{end: outage.end, detail: "the gateway was stalled"} // The receiver has counted a stall's loss itself.
		if !outage.isStall {
			effect = g.assessRestart(outage.end)
		}
		template := incident{cause: api.CauseGatewayDown, target: g.id, detail: effect.detail, isOngoing: outage.isOngoing}
		periods := expected.clip(interval{outage.start, effect.end})
		if known = append(known, periods...); !g.onAir.overlaps(interval{outage.start - 2*second, outage.start}) {
			periods = periods.intersect(flowing)
		}
		for _, period := range periods.subtract(g.collectPartnerLatencies(flowing)) {
			template.interval, template.lostCount = period, estimateLoss(effect.messageRate, interval{period.start, period.end - int64(effect.recovered)})
			g.incidents, offAir = append(g.incidents, template), append(offAir, period)
		}
	}
	g.down = newIntervalSet(known...)
	g.known = g.known.union(g.down)
	return newIntervalSet(offAir...)
}

// collectPartnerLatencies returns the times from the start of each part of flowing until its first message left the site's other gateway.
// No output was due then. flowing is the time in which the site was a receiver and the source had messages.
func (g *gatewayHistory) collectPartnerLatencies(flowing intervalSet) intervalSet {
	var periods []interval
	for id, site := range g.builder.sites {
		if id == g.id || site != g.builder.sites[g.id] {
			continue
		}
		for _, span := range g.builder.records[id] {
			if span.Kind != nodeapi.RecordReceiverSpan || span.OnAirAt == 0 {
				continue
			}
			earliest := span.OnAirAt - int64(span.PlayoutDelay+verdict.SettleTime)
			for _, part := range flowing.clip(interval{earliest, span.OnAirAt}) {
				if latency := (interval{part.start, span.OnAirAt}); part.start > earliest && !g.onAir.overlaps(latency) {
					periods = append(periods, latency)
				}
			}
		}
	}
	return newIntervalSet(periods...)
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
	effect, index := outageEffect{end: startedAt, messageRate: g.builder.source.getMessageRate("", startedAt)}, g.countSpansBefore(startedAt)
	if index > 0 { // The source still revises its rate, and the process that has ended does not.
		effect.messageRate = cmp.Or(g.spans[index-1].MessageRate, effect.messageRate)
	}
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
	if fault.cause == api.CauseOutputFailed || fault.cause == api.CauseNoOutput {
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

// findTimeAfterPlayout returns the time from which g had sent the last message of a stream that ended with due.
func (g *gatewayHistory) findTimeAfterPlayout(due intervalSet) intervalSet {
	if len(due) == 0 || len(g.spans) == 0 {
		return nil
	}
	last := g.spans[len(g.spans)-1]
	if last.IsOpen || last.EndAt < due[len(due)-1].end || !g.builder.nodes.getNode(g.id).wasRunningAt(last.EndAt) {
		return nil
	}
	return intervalSet{{last.EndAt, math.MaxInt64}}
}
