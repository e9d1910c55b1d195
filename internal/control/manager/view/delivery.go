package view

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/alarm"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/control/verdict"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// delivery is what the lists of streams, the alarms and the metrics show of the verdicts on one stream's receivers. It is immutable.
type delivery struct {
	// row has only the receivers' conditions and counts.
	row      StreamRow
	dueCount int
	// failovers holds the conditions of deliveringIDs that depend on the links.
	failovers     []Condition
	deliveringIDs []string
	// onAirCount and erroredCounts are those of an api.Stream.
	onAirCount    int
	erroredCounts map[api.Cause]int
	alarms        []api.Alarm
	sourceVerdict verdict.Verdict

	basis   deliveryBasis
	version state.Version
	// steadyGateways is parallel to receiverIDs. It has the only gateway of each site that is on air without any condition, and otherwise topology.NoNode.
	receiverIDs    []string
	steadyGateways []topology.NodeIndex
	// network is the one that the verdicts rest on, and gateways lists those of the receivers.
	network  *networkConditions
	gateways []topology.NodeIndex
	// receiverRevision is that of the Health that the verdicts rest on.
	receiverRevision uint64
}

// deliveryBasis holds everything but the stream's version, the receivers' statuses and the network on which a delivery depends.
type deliveryBasis struct {
	streamNumber           uint32
	schedule               verdict.Schedule
	source                 gatewayMeasurement
	isSettling, isOverRate bool
}

// networkConditions holds the states of the nodes and links on which the verdicts depend. It is immutable.
type networkConditions struct {
	graph *topology.Graph
	// linkFailures is the result of listLinkFailures.
	linkFailures []string
	// gateways is indexed by node, less the number of relays.
	gateways []gatewayCondition
	// revision counts the changes. linkRevisions and gatewayRevisions hold the last one of each element of linkFailures and gateways.
	revision                        uint64
	linkRevisions, gatewayRevisions []uint64
}

type gatewayCondition struct {
	flow            verdict.Flow
	hasRecentReport bool
}

// Cache holds the verdicts on each stream's receivers until a report, the stream or the network changes them, so that
// a read only formats them (I18). It serves the views of one Monitor. The zero value is ready to use, and it is safe for concurrent use.
type Cache struct {
	mutex   sync.Mutex
	network *networkConditions
	// deliveries is indexed by stream number modulo its length.
	deliveries [1 << 14]atomic.Pointer[delivery]
	alarmLog   alarm.Log
}

// assessNetwork returns the same pointer for as long as the conditions stay the same.
func (v View) assessNetwork() *networkConditions {
	graph := v.State.Graph()
	network := &networkConditions{graph: graph, linkFailures: v.listLinkFailures()}
	for node := topology.NodeIndex(graph.RelayCount()); int(node) < graph.NodeCount(); node++ {
		network.gateways = append(network.gateways, gatewayCondition{v.measureNode(node).Flow, v.hasRecentReport(node)})
	}
	v.cache.mutex.Lock()
	defer v.cache.mutex.Unlock()
	latest := cmp.Or(v.cache.network, new(networkConditions))
	if latest.graph != graph || !slices.Equal(latest.linkFailures, network.linkFailures) || !slices.Equal(latest.gateways, network.gateways) {
		network.revision = latest.revision + 1
		if latest.graph != graph {
			latest = new(networkConditions)
		}
		network.linkRevisions = markChanges(latest.linkRevisions, latest.linkFailures, network.linkFailures, network.revision)
		network.gatewayRevisions = markChanges(latest.gatewayRevisions, latest.gateways, network.gateways, network.revision)
		v.cache.network = network
	}
	return v.cache.network
}

// markChanges returns the revisions of the elements of after: revision where before lacks one or differs, and otherwise that of before.
func markChanges[Value comparable](beforeRevisions []uint64, before, after []Value, revision uint64) []uint64 {
	revisions := slices.Repeat([]uint64{revision}, len(after))
	for index := range before {
		if before[index] == after[index] {
			revisions[index] = beforeRevisions[index]
		}
	}
	return revisions
}

// hasSameGateways reports whether network is at least as new as that of d, and has the same conditions at the receivers' gateways.
func (d *delivery) hasSameGateways(network *networkConditions) bool {
	if d.network == network {
		return true
	}
	return d.network.revision < network.revision && d.network.graph == network.graph && !slices.ContainsFunc(d.gateways, func(gateway topology.NodeIndex) bool {
		return network.gatewayRevisions[int(gateway)-network.graph.RelayCount()] > d.network.revision
	})
}

// updateFailovers returns cached, or a copy with new failovers if a link of the primary tree of stream has changed. cached.hasSameGateways must hold.
func (v View) updateFailovers(cached *delivery, stream *state.Stream) *delivery {
	network := v.getNetwork()
	if cached.network == network || !slices.ContainsFunc(stream.Base().Plan.Nodes, func(node plan.Node) bool {
		return node.PrimaryArc != topology.NoArc && network.linkRevisions[node.PrimaryArc.Link()] > cached.network.revision
	}) {
		return cached
	}
	updated := new(*cached)
	updated.network = network
	updated.failovers = v.describeFailovers(stream, cached.deliveringIDs)
	return updated
}

// describeFailovers returns a condition for each failure on the primary path of one of siteIDs.
func (v View) describeFailovers(stream *state.Stream, siteIDs []string) []Condition {
	failures := v.findFailovers(stream)
	if len(failures) == 0 {
		return nil
	}
	var row StreamRow
	for _, id := range siteIDs {
		if failure := failures[id]; failure != "" {
			row.addCondition(badgeFailover.withReason("rerouted around "+failure), id)
		}
	}
	return row.Conditions
}

// judgeDelivery returns the verdicts on the stream's inputs, without sites, and the summary of those on its receivers.
func (v View) judgeDelivery(stream *state.Stream) (*streamVerdict, *delivery) {
	verdicts := v.judgeInputs(stream)
	basis := deliveryBasis{
		streamNumber: stream.Number, schedule: verdicts.schedule, source: verdicts.source.gatewayMeasurement,
		isSettling: verdicts.isSettling(v.now), isOverRate: verdicts.source.status != nil && verdicts.source.status.ExcessBps > 0,
	}
	slot := &v.cache.deliveries[stream.Number%uint32(len(v.cache.deliveries))]
	cached := slot.Load()
	switch {
	case cached == nil || cached.basis != basis || v.monitor.HaveReceiversChanged(stream.Number, cached.receiverRevision):
		v.judgeSites(verdicts)
	case cached.version != stream.Version || !cached.hasSameGateways(v.getNetwork()):
		v.judgeChangedSites(verdicts, cached)
	default:
		updated := v.updateFailovers(cached, stream)
		slot.CompareAndSwap(cached, updated)
		verdicts.sourceVerdict = cached.sourceVerdict
		return verdicts, updated
	}
	summary := v.summarizeSites(verdicts)
	summary.basis, summary.receiverRevision = basis, v.health.GetReceiverRevision()
	summary.version = stream.Version
	summary.network = v.getNetwork()
	if !slices.ContainsFunc(verdicts.sites, siteVerdict.dependsOnTime) {
		slot.Store(summary)
	}
	verdicts.sites = nil
	verdicts.omittedGateways = nil
	return verdicts, summary
}

// judgeChangedSites is judgeSites that omits the sites which were steady in cached, if their gateways' conditions are the same.
// Most streams have a site behind one of many flapping gateways, and a bypass changes the verdict on none (I18).
func (v View) judgeChangedSites(s *streamVerdict, cached *delivery) {
	network, spec := v.getNetwork(), &s.stream.Spec
	if cached.network.graph != network.graph || cached.network.revision > network.revision || !slices.Equal(cached.receiverIDs, spec.Receivers) {
		v.judgeSites(s)
		return
	}
	s.omittedGateways = slices.Clone(cached.steadyGateways)
	for index, gateway := range cached.steadyGateways {
		if gateway == topology.NoNode || network.gatewayRevisions[int(gateway)-network.graph.RelayCount()] > cached.network.revision ||
			slices.Contains(s.stream.SuspendedReceivers, spec.Receivers[index]) {
			s.omittedGateways[index] = topology.NoNode
			s.sites = append(s.sites, v.judgeSite(s, spec.Receivers[index]))
		}
	}
	v.judgeTakenSites(s)
	s.sourceVerdict = s.findSourceVerdict()
}

// dependsOnTime reports whether the verdict may change without a change of a report.
func (s siteVerdict) dependsOnTime() bool {
	return slices.ContainsFunc(s.gateways, func(gateway receiverVerdict) bool { return isRecent(gateway.status.FaultMs) })
}

func (v View) summarizeSites(s *streamVerdict) *delivery {
	receiverIDs := s.stream.Spec.Receivers
	summary := &delivery{dueCount: len(receiverIDs), alarms: s.listReceiverAlarms(), sourceVerdict: s.sourceVerdict, receiverIDs: receiverIDs}
	summary.steadyGateways = slices.Repeat([]topology.NodeIndex{topology.NoNode}, len(receiverIDs))
	summary.deliveringIDs = make([]string, 0, len(receiverIDs))
	summary.gateways = make([]topology.NodeIndex, 0, len(receiverIDs))
	input, judged := s.describeInput(), s.sites
	for index := range receiverIDs {
		if s.omittedGateways != nil && s.omittedGateways[index] != topology.NoNode {
			summary.addSteadySite(index, s.omittedGateways[index])
			continue
		}
		site := &judged[0]
		judged = judged[1:]
		isOnAir := s.buildReceiverStatus(site.selectReportedGateway()).State == api.EndpointOnAir
		if isOnAir && s.isSteady(site) {
			summary.addSteadySite(index, site.nodes[0])
			continue
		}
		summary.gateways = append(summary.gateways, site.nodes...)
		summary.addSiteConditions(s, site, input)
		if isOnAir {
			summary.onAirCount++
		}
		summary.countError(site)
	}
	for index := range judged { // These sites have the stream for a take, and are not in its counts of receivers.
		site := &judged[index]
		summary.gateways = append(summary.gateways, site.nodes...)
		summary.countError(site)
		if site.IsErrored() && !site.IsSourceFault {
			summary.row.addCondition(s.describeReceiver(&site.receiverVerdict), site.id)
		}
	}
	summary.failovers = v.describeFailovers(s.stream, summary.deliveringIDs)
	return summary
}

func (d *delivery) countError(site *siteVerdict) {
	if site.IsErrored() {
		if d.erroredCounts == nil {
			d.erroredCounts = map[api.Cause]int{}
		}
		d.erroredCounts[site.Cause]++
	}
}

func (s *streamVerdict) isSteady(site *siteVerdict) bool {
	return len(site.nodes) == 1 && site.Verdict == verdict.Verdict{State: verdict.OnAir} && !site.dependsOnTime() &&
		s.describeReceiver(&site.receiverVerdict).Badge == badgeOnAir
}

func (d *delivery) addSteadySite(index int, gateway topology.NodeIndex) {
	d.steadyGateways[index] = gateway
	d.gateways = append(d.gateways, gateway)
	d.deliveringIDs = append(d.deliveringIDs, d.receiverIDs[index])
	d.row.OnAirCount++
	d.onAirCount++
}

func (d *delivery) addSiteConditions(s *streamVerdict, site *siteVerdict, input Condition) {
	condition := s.describeReceiver(&site.receiverVerdict)
	switch {
	case site.IsDelivering():
		d.row.OnAirCount++
		d.deliveringIDs = append(d.deliveringIDs, site.id)
		s.addRedundancyConditions(&d.row, site)
	case site.State == verdict.Unknown:
		d.row.UnknownCount++
	case condition.Badge == badgeSuspended, condition.Badge == badgeTaken:
		d.dueCount--
	}
	// The input's condition explains a receiver that shares it.
	if !site.IsSourceFault && condition.Badge != badgeOnAir && (condition.Badge != badgeWaiting || input.Badge == badgeOnAir || input.Badge == badgeUnknown) {
		d.row.addCondition(condition, site.id)
	}
}
