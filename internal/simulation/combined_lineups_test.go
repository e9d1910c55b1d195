package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/simulation/oracle"
)

func TestCombinedSchedulesWithLineups(t *testing.T) {
	runSeeds(t, *combinedScheduleCount, func(t *testing.T, seed uint64) { runCombinedChannels(t, seed, (*process).runProduction) })
}

// production is a lineup of two channels, whose streams have one label.
type production struct {
	name     string
	channels []*channel
	endAt    time.Duration
}

// runProduction is a runChannel in which each request changes two streams, and which draws the fields of a venue.
func (p *process) runProduction() {
	change := drawElement(p.random, (*process).extendProduction, (*process).replaceProduction, (*process).exchangeOutputs, (*process).markBackupCircuit)
	first := p.drawChannel()
	second := p.addChannel(first.spec.Source[:2], "")
	for _, siteID := range first.spec.Receivers {
		p.addReceiver(second, siteID)
	}
	if second.programme.IsUnprotected = p.random.IntN(2) == 0; second.programme.IsUnprotected {
		second.spec.Protection = api.ProtectionNone
	}
	show := &production{name: first.programme.Name, channels: []*channel{first, second}, endAt: oracle.Never}
	for _, c := range show.channels {
		c.spec.Labels = map[string]string{"production": show.name}
		c.spec.LatencyMs = drawElement(p.random, nil, new(0.0), new(400.0))
	}
	change(p, show)
}

// applyProduction creates a stream for each channel, and prunes their earlier streams.
func (p *process) applyProduction(show *production) (isAccepted bool) {
	request := admission.ApplyLineup{PruneSelectors: []string{"production=" + show.name}}
	for _, c := range show.channels {
		entry := api.LineupStream{ID: fmt.Sprint(c.programme.Name, "-", len(c.streams)), StreamSpec: c.spec}
		if show.endAt != oracle.Never {
			entry.EndAt = convertToWallClock(show.endAt)
		}
		request.Lineup.Streams = append(request.Lineup.Streams, entry)
	}
	times, isAccepted := p.sendRequest("apply the lineup "+show.name, request)
	if !isAccepted {
		return false
	}
	for index, c := range show.channels {
		admitted := p.admitted[request.Lineup.Streams[index].ID]
		stream := &oracle.Stream{
			ID: admitted.ID, Programme: c.programme, Outputs: c.outputs, Create: times, Delete: oracle.NoRequest, EndAt: show.endAt,
			TakesOutputs: len(c.streams) > 0, MaxLatency: state.ConvertMsToDuration(admitted.LatencyMs()),
		}
		if len(c.streams) > 0 {
			c.streams[len(c.streams)-1].Delete = times
		}
		p.logStep("%s is stream=%d to %v with the protection %s", stream.ID, admitted.Number, c.spec.Receivers, admitted.Spec.Protection)
		c.streams = append(c.streams, stream)
		p.record.Streams = append(p.record.Streams, stream)
	}
	return true
}

// extendProduction is runExtension for all streams with a label.
func (p *process) extendProduction(show *production) {
	show.endAt = p.drawTime(p.random.IntN(2))
	if !p.applyProduction(show) {
		return
	}
	p.sleepUntil(show.endAt - p.drawMilliseconds(2, drawElement(p.random, 20, 100, 1000)))
	request := admission.UpdateStreams{Selectors: []string{"production=" + show.name}, Extension: p.drawMilliseconds(2000, 5000).Round(time.Millisecond)}
	if times, isAccepted := p.sendRequest(fmt.Sprint("extend ", show.name, " by ", request.Extension), request); isAccepted {
		show.endAt += request.Extension
		for _, c := range show.channels {
			c.streams[0].EndChanges = []oracle.EndChange{{Request: times, EndAt: show.endAt, SetupTime: oracle.ActivationTime}}
		}
	}
	p.sleepUntil(show.endAt + 200*time.Millisecond)
}

// replaceProduction prunes the streams, and gives their addresses to new ones in the same request.
func (p *process) replaceProduction(show *production) {
	if p.applyProduction(show) {
		p.sleepUntil(p.drawTime(0))
		p.applyProduction(show)
	}
}

// exchangeOutputs gives each of the two streams the outputs of the other.
func (p *process) exchangeOutputs(show *production) {
	if !p.applyProduction(show) {
		return
	}
	p.sleepUntil(p.drawTime(0))
	var request admission.ApplyLineup
	for index, c := range show.channels {
		entry := api.LineupStream{ID: c.streams[0].ID, StreamSpec: c.spec}
		entry.Outputs = show.channels[1-index].spec.Outputs
		request.Lineup.Streams = append(request.Lineup.Streams, entry)
	}
	times, isAccepted := p.sendRequest("exchange the outputs of "+show.name, request)
	if !isAccepted {
		return
	}
	for index, c := range show.channels {
		stream, added := c.streams[0], show.channels[1-index].outputs
		stream.Outputs = slices.Concat(c.outputs, added)
		stream.Blackouts = []*oracle.Blackout{{Outputs: c.outputs, Stop: times, Resume: oracle.NoRequest}, {Outputs: added, Resume: times}}
	}
}

// markBackupCircuit makes the link on which a receiver has a primary tree backup_only, so that the tree moves on air.
func (p *process) markBackupCircuit(show *production) {
	if !p.applyProduction(show) {
		return
	}
	p.sleepUntil(p.drawTime(0))
	graph, c := p.network.graph, show.channels[0]
	description := p.network.state.ExportTopology()
	description.Links = slices.Clone(description.Links)
	for _, node := range p.admitted[c.streams[0].ID].Base().Plan.Nodes {
		if graph.LinkCount() == len(description.Links) && slices.Contains(graph.FindGateways(c.spec.Receivers[0]), node.Index) && !graph.IsPairArc(node.PrimaryArc) {
			description.Links[node.PrimaryArc.Link()].BackupOnly = true
		}
	}
	p.sendRequest("make a link of "+c.spec.Receivers[0]+" backup_only", admission.ApplyTopology{Topology: description})
	p.extendObservation(3 * time.Second)
}
