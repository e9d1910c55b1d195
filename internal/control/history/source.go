package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/verdict"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// restartAllowance is how long after its start a gateway may take to carry a stream again.
const restartAllowance = 5 * second

// sourceHistory is what the source gateways recorded about one stream. Its times are those of ingest.
type sourceHistory struct {
	// flowing is the time in which some input had messages, and silent the recorded time in which none had.
	flowing, silent intervalSet
	// stopped is the part of silent that follows messages, and down the time in which a source gateway did not run.
	stopped, down intervalSet
	// sharedIncidents reach every receiver, although none can measure them. redundantIncidents reach none.
	sharedIncidents, redundantIncidents []incident
	// silences, discards and switches, which are sorted, explain the pauses that the receivers have measured.
	silences, discards, switches []incident
	// removals holds the instant at which each input was closed by a gateway that kept running.
	removals []incident
	// outages is keyed by gateway.
	outages map[string]intervalSet
	// spans holds the input spans that have a message rate, in order of their start.
	spans []*record
}

func (b *streamBuilder) buildSourceHistory() (source sourceHistory) {
	source.outages = map[string]intervalSet{}
	var monitored, started intervalSet
	for gateway, records := range b.records {
		var spans, onAir, silences []interval
		for _, stored := range records {
			switch stored.Kind {
			case nodeapi.RecordInputSpan:
				period, _ := b.nodes.getPeriod(stored)
				if spans = append(spans, period); stored.OnAirAt != 0 {
					onAir = append(onAir, interval{stored.OnAirAt, cmp.Or(stored.SilentSince, period.end)})
					started = append(started, interval{stored.OnAirAt, period.end})
				}
				// The upload that closes a gateway's last span is also the last of its run for some seconds.
				if node := b.nodes.getNode(gateway); !stored.IsOpen && node.wasRunningAt(min(stored.EndAt, node.getLastSeen()-int64(plan.DetectionTime))) {
					source.removals = append(source.removals, incident{interval: interval{stored.EndAt, stored.EndAt}, target: gateway})
				}
				if stored.MessageRate > 0 {
					source.spans = append(source.spans, stored)
				}
			case nodeapi.RecordInputIncident:
				if source.addIncident(stored); stored.Cause == api.CauseInputLost {
					silences = append(silences, interval{stored.StartAt, stored.EndAt})
				}
			}
		}
		if len(spans) == 0 {
			continue
		}
		var outages []interval
		for _, outage := range b.listOutages(gateway) {
			outages = append(outages, outage.interval)
		}
		recorded := b.nodes.getNode(gateway).recorded
		source.outages[gateway], monitored = newIntervalSet(outages...), monitored.union(newIntervalSet(spans...).intersect(recorded))
		source.down = source.down.union(outages)
		source.flowing = source.flowing.union(newIntervalSet(onAir...).intersect(recorded).subtract(newIntervalSet(silences...)))
	}
	source.silent = monitored.subtract(source.flowing)
	source.stopped = source.silent.intersect(newIntervalSet(started...))
	slices.SortStableFunc(source.spans, func(a, b *record) int { return cmp.Or(cmp.Compare(a.StartAt, b.StartAt), cmp.Compare(a.Node, b.Node)) })
	sortIncidents(source.removals)
	sortIncidents(source.switches)
	sortIncidents(source.silences)
	sortIncidents(source.discards)
	return source
}

// getMessageRate returns the rate of the latest span that started before the given time, or else of the first.
// It prefers the spans of gateway, because one that ended with its process is never revised.
func (s *sourceHistory) getMessageRate(gateway string, before int64) float32 {
	var own, latest, first float32
	for _, span := range s.spans {
		if first = cmp.Or(first, span.MessageRate); span.StartAt >= before {
			break
		}
		if latest = span.MessageRate; span.Node == gateway {
			own = span.MessageRate
		}
	}
	return cmp.Or(own, latest, first)
}

// measure returns what the records say about the stream's inputs at one instant.
func (s *sourceHistory) measure(at int64, schedule verdict.Schedule) verdict.Gateway {
	switch {
	case s.flowing.containsInstant(at):
		return verdict.Gateway{Flow: verdict.Flowing}
	case s.stopped.containsInstant(at):
		return verdict.Gateway{Flow: verdict.Stopped}
	// A receiver that was on air before has its own record of a source's outage.
	case s.silent.containsInstant(at), schedule != verdict.Booked:
		return verdict.Gateway{Flow: verdict.Idle}
	case s.down.containsInstant(at):
		return verdict.Gateway{Flow: verdict.Down}
	}
	return verdict.Gateway{}
}

func (s *sourceHistory) addIncident(stored *record) {
	switch fault := newIncident(stored); {
	case fault.cause == api.CauseSourceSwitch:
		s.switches = append(s.switches, fault)
		fallthrough
	case stored.IsRedundant:
		s.redundantIncidents = append(s.redundantIncidents, fault)
	case fault.cause == api.CauseInputLost:
		s.silences = append(s.silences, fault)
		if stored.HasPadding {
			s.sharedIncidents = append(s.sharedIncidents, fault)
		}
	case fault.cause == api.CauseNetworkLoss:
		s.discards = append(s.discards, fault)
		fallthrough
	default:
		s.sharedIncidents = append(s.sharedIncidents, fault)
	}
}

// findOutage returns the source gateway that was down in period, and for which part of it.
// One of two gateways is at fault only if period began with its outage.
func (s *sourceHistory) findOutage(period interval) (gateway string, outage interval) {
	for id, outages := range s.outages {
		parts := outages.clip(interval{period.start - second, period.end})
		if len(parts) > 0 && parts[len(parts)-1].end > period.start-deathTolerance &&
			(len(s.outages) == 1 || (parts[0].start > period.start-second && parts[0].start < period.start+second)) {
			return id, interval{parts[0].start, parts[len(parts)-1].end}
		}
	}
	return "", interval{}
}

// explain appends fault, which a receiver saw delay after its ingest, with the cause that the source's records show.
func (s *sourceHistory) explain(incidents []incident, fault incident, delay time.Duration) []incident {
	ingest, isUnclassified := fault.shift(-delay), fault.cause == ""
	gateway, outage := s.findOutage(ingest)
	if fault.cause == api.CauseSourceSwitch {
		if latest := findLatest(s.switches, ingest.end+deathTolerance); latest.end > ingest.start-deathTolerance {
			fault.detail = latest.detail
		} else if gateway != "" && outage.end < ingest.end && !s.flowing.containsInstant(outage.end-1) {
			// No other input has made up for the outage. To a receiver, the higher term of the restarted gateway looks like a switch.
			fault.cause = ""
		}
	}
	switch removal := findLatest(s.removals, ingest.end+deathTolerance); {
	// To a receiver, the epoch with which the remaining input starts looks like a restart.
	case gateway == "" && fault.cause == api.CauseGatewayDown && len(s.outages) > 1 && removal.end > ingest.start-deathTolerance:
		fault.cause, fault.target, fault.lostCount, fault.detail = api.CauseSourceSwitch, removal.target, 0, "the input in use was removed"
	case gateway != "" && fault.cause == api.CauseSourceSwitch:
		fault.target = gateway
	case gateway != "" && (!fault.isNetworkFault() || outage.start < ingest.start+second):
		return s.splitAtOutage(incidents, fault, gateway, outage.shift(delay))
	case isUnclassified && !s.silent.overlaps(interval{ingest.start, ingest.start + second}):
		fault.cause, fault.target, fault.lostCount = api.CauseNetworkLoss, "", estimateLoss(s.getMessageRate("", fault.start), fault.interval)
	case isUnclassified || fault.cause == api.CauseInputLost:
		fault.cause = api.CauseInputLost
		if silence := findLatest(s.silences, ingest.end); silence.touches(ingest) {
			fault.target = silence.target
			fault.detail = silence.paddingDetail
		} else if discard := findLatest(s.discards, ingest.end+restartAllowance); discard.end >= ingest.start {
			fault.cause, fault.target = discard.cause, discard.target
		}
	}
	return append(incidents, fault)
}

// splitAtOutage attributes fault to the outage of a source gateway, except for a silence of the encoder before or after that.
func (s *sourceHistory) splitAtOutage(incidents []incident, fault incident, gateway string, outage interval) []incident {
	whole := fault
	if !fault.isNetworkFault() && outage.start > fault.start+second {
		incidents = append(incidents, incident{interval: interval{fault.start, outage.start}, cause: api.CauseInputLost, target: gateway})
		fault.start = outage.start
	}
	if !fault.isNetworkFault() && fault.end > outage.end+restartAllowance {
		incidents = append(incidents, incident{interval: interval{outage.end, fault.end}, cause: api.CauseInputLost, target: gateway, isOngoing: fault.isOngoing})
		fault.end, fault.isOngoing = outage.end, false
	}
	if whole.cause == "" || (whole.cause == api.CauseGatewayDown && fault.interval != whole.interval) {
		fault.lostCount = estimateLoss(s.getMessageRate(gateway, outage.start), fault.interval)
	}
	fault.cause, fault.target = api.CauseGatewayDown, gateway
	return append(incidents, fault)
}
