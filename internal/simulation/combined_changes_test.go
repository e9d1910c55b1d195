package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/simulation/oracle"
)

// channel is a programme and its outputs, which one stream after another connects.
type channel struct {
	programme *oracle.Programme
	spec      api.StreamSpec
	outputs   []*oracle.Output
	streams   []*oracle.Stream
}

func (s *combinedSchedule) listGateways(siteID string) (ids []string) {
	for _, index := range s.network.graph.FindGateways(siteID) {
		ids = append(ids, s.network.graph.NodeID(index))
	}
	return ids
}

// addChannel starts the encoders of a programme. The backup input is at backupSiteID, unless that is empty.
func (s *combinedSchedule) addChannel(siteID, backupSiteID string) *channel {
	c := &channel{programme: &oracle.Programme{Name: fmt.Sprint("p", len(s.equipment.Encoders))}}
	c.spec = api.StreamSpec{
		Source: drawElement(s.random, s.listGateways(siteID)...), Input: s.allocateURL(), Outputs: map[string]api.URLList{},
		RateMbps: encoderRateMbps, BurstMs: new(drawElement(s.random, 100.0, 300, 1000)),
	}
	encoder := &Encoder{Programme: c.programme, Ports: [2]uint16{uint16(s.lastPort)}}
	s.equipment.Encoders, c.programme.Gateways = append(s.equipment.Encoders, encoder), []string{c.spec.Source}
	if backupSiteID != "" {
		c.spec.BackupSource = drawPreferredElement(s.random, s.listGateways(backupSiteID), func(id string) bool { return id != c.spec.Source })
		c.spec.BackupInput, c.spec.SourceMode = s.allocateURL(), drawElement(s.random, api.SourceModeMerge, api.SourceModeSwitch)
		encoder.Ports[1], c.programme.Gateways = uint16(s.lastPort), append(c.programme.Gateways, c.spec.BackupSource)
		if c.programme.IsSwitched = c.spec.SourceMode == api.SourceModeSwitch; !c.programme.IsSwitched {
			c.programme.Skew = drawElement(s.random, 0, s.drawMilliseconds(0, 80))
		}
		if s.random.IntN(5) == 0 { // The primary encoder is dead throughout.
			encoder.Ports[0], c.programme.Gateways = 0, c.programme.Gateways[1:]
		}
	}
	s.logStep("%s has the inputs %s %s %s, encoders at %v and a skew of %v", c.programme.Name, c.spec.Source, c.spec.SourceMode, c.spec.BackupSource, c.programme.Gateways, c.programme.Skew)
	return c
}

// addReceiver gives a site an output, and one gateway of a pair another.
func (s *combinedSchedule) addReceiver(c *channel, siteID string) {
	c.spec.Receivers = append(c.spec.Receivers, siteID)
	for _, key := range slices.Compact([]string{siteID, drawElement(s.random, s.listGateways(siteID)...)}) {
		c.spec.Outputs[key] = api.URLList{s.allocateURL()}
		output := &oracle.Output{Name: fmt.Sprint(key, ":", s.lastPort), Gateways: s.listGateways(key)}
		s.equipment.Decoders[uint16(s.lastPort)], s.record.Outputs, c.outputs = output, append(s.record.Outputs, output), append(c.outputs, output)
	}
}

// selectOutputs returns the channel's outputs at a site, and their part of api.StreamSpec.Outputs.
func (c *channel) selectOutputs(siteID string) ([]*oracle.Output, map[string]api.URLList) {
	urls := maps.Clone(c.spec.Outputs)
	maps.DeleteFunc(urls, func(key string, _ api.URLList) bool { return !strings.HasPrefix(key, siteID) })
	return slices.DeleteFunc(slices.Clone(c.outputs), func(o *oracle.Output) bool { return !strings.HasPrefix(o.Name, siteID) }), urls
}

func (p *process) drawChannel() *channel {
	var siteIDs []string
	for _, index := range p.random.Perm(5) {
		siteIDs = append(siteIDs, fmt.Sprint("g", index))
	}
	c := p.addChannel(siteIDs[0], drawElement(p.random, "", siteIDs[0], siteIDs[0], siteIDs[1]))
	p.addReceiver(c, siteIDs[2])
	p.addReceiver(c, siteIDs[3])
	return c
}

// runChannel draws a channel, the life cycle of its streams, and the changes that fall into it.
func (p *process) runChannel() {
	c := p.drawChannel()
	for _, change := range []func(*process, *channel){(*process).runBlackout, (*process).runTake, (*process).changeLatency} {
		if p.random.IntN(5) < 2 {
			p.startProcess(func(p *process) { change(p, c) })
		}
	}
	drawElement(p.random, (*process).runPermanent, (*process).runHandover, (*process).runHandover, (*process).runExtension, (*process).runReplacement, (*process).runPreemption)(p, c)
}

// createStream completes request with an id, the channel's specification and a latency. It returns nil after a refusal.
func (p *process) createStream(c *channel, startAt, endAt time.Duration, request admission.CreateStream) *oracle.Stream {
	request.ID, request.Spec = fmt.Sprint(c.programme.Name, "-", len(c.streams)), c.spec
	request.Spec.LatencyMs = cmp.Or(c.spec.LatencyMs, drawElement(p.random, nil, new(0.0), new(150.0), new(400.0), new(float64(p.highLatency.Milliseconds()))))
	description := "create " + request.ID
	if startAt > 0 {
		request.Spec.StartAt, description = convertToWallClock(startAt), fmt.Sprint(description, " from ", startAt)
	}
	if endAt != oracle.Never {
		request.Spec.EndAt, description = convertToWallClock(endAt), fmt.Sprint(description, " until ", endAt)
	}
	times, isAccepted := p.sendRequest(fmt.Sprintf("%s (take %v, preempt %v)", description, request.TakeOutputs, request.Preempt), request)
	if !isAccepted {
		return nil
	}
	stream := &oracle.Stream{
		ID: request.ID, Programme: c.programme, Outputs: c.outputs, Create: times, Delete: oracle.NoRequest, StartAt: startAt, EndAt: endAt,
		TakesOutputs: request.TakeOutputs, MaxLatency: state.ConvertMsToDuration(p.admitted[request.ID].LatencyMs()),
	}
	p.logStep("%s is stream=%d to %v with a latency of %v", stream.ID, p.admitted[stream.ID].Number, c.spec.Receivers, stream.MaxLatency)
	c.streams, p.record.Streams = append(c.streams, stream), append(p.record.Streams, stream)
	return stream
}

func (p *process) deleteStream(stream *oracle.Stream) {
	if times, isAccepted := p.sendRequest("delete "+stream.ID, admission.DeleteStream{ID: stream.ID}); isAccepted {
		stream.Delete = times
	}
}

func (p *process) updateStream(stream *oracle.Stream, description string, patch api.StreamPatch) (times oracle.Request, isAccepted bool) {
	return p.sendRequest(stream.ID+": "+description, admission.UpdateStream{ID: stream.ID, Patch: patch})
}

func (p *process) runPermanent(c *channel) {
	p.createStream(c, 0, oracle.Never, admission.CreateStream{})
}

// runHandover books two streams of which the second starts when the first ends.
func (p *process) runHandover(c *channel) {
	at := p.drawTime(p.random.IntN(2))
	p.createStream(c, 0, at, admission.CreateStream{})
	p.createStream(c, at, oracle.Never, admission.CreateStream{})
	p.sleepUntil(at)
	p.extendObservation(time.Second)
}

// runExtension extends a booking so late that some gateways may learn of it only after the end.
func (p *process) runExtension(c *channel) {
	endAt := p.drawTime(p.random.IntN(2))
	stream := p.createStream(c, 0, endAt, admission.CreateStream{})
	if stream == nil {
		return
	}
	p.sleepUntil(endAt - p.drawMilliseconds(2, drawElement(p.random, 20, 100, 1000)))
	endAt += p.drawMilliseconds(2000, 5000)
	if times, isAccepted := p.updateStream(stream, fmt.Sprint("extend until ", endAt), api.StreamPatch{EndAt: convertToWallClock(endAt)}); isAccepted {
		stream.EndChanges = append(stream.EndChanges, oracle.EndChange{Request: times, EndAt: endAt, SetupTime: oracle.ActivationTime})
	}
	p.sleepUntil(endAt + 200*time.Millisecond)
}

// runReplacement deletes a stream, and at once creates another with its addresses.
func (p *process) runReplacement(c *channel) {
	if stream := p.createStream(c, 0, oracle.Never, admission.CreateStream{}); stream != nil {
		p.sleepUntil(p.drawTime(0))
		p.deleteStream(stream)
		p.runPermanent(c)
	}
}

// runPreemption displaces a stream, at once or for a later booking, and then deletes the newcomer.
func (p *process) runPreemption(c *channel) {
	const bookingMargins = 6 * time.Second
	if p.hasPreemption { // With two victims, no client could tell when each must return.
		p.runPermanent(c)
		return
	}
	p.hasPreemption, c.spec.RateMbps, c.spec.Preemptible = true, largeRateMbps, true
	victim := p.createStream(c, 0, oracle.Never, admission.CreateStream{})
	if victim == nil {
		return
	}
	sourceSiteID, _, _ := strings.Cut(c.spec.Source, "-")
	urgent, stopAt, startAt := p.addChannel(sourceSiteID, ""), p.drawTime(0), time.Duration(0)
	urgent.spec.RateMbps, urgent.spec.Priority = largeRateMbps, 1
	p.addReceiver(urgent, c.spec.Receivers[0])
	if p.random.IntN(2) == 0 {
		startAt = stopAt + bookingMargins + state.ConvertMsToDuration(*c.spec.BurstMs)
	} else {
		p.sleepUntil(stopAt)
	}
	newcomer := p.createStream(urgent, startAt, oracle.Never, admission.CreateStream{Preempt: true})
	shown := p.network.state.FindStream(victim.ID)
	if newcomer == nil { // The victim may have stopped before the refusal.
		resume := oracle.Request{AnsweredAt: p.network.Elapsed()}
		victim.Blackouts = append(victim.Blackouts, &oracle.Blackout{Outputs: c.outputs, Stop: oracle.Request{SentAt: stopAt, AnsweredAt: oracle.Never}, Resume: resume, SetupTime: oracle.RestorationTime})
		return
	}
	restoredAt := p.watchVictim(victim.ID, urgent.spec.Receivers[0], drawElement(p.random, stopAt+p.drawMilliseconds(-100, 300), p.drawTime(1)))
	p.deleteStream(newcomer)
	p.sleepUntil(p.managerFaultEnd) // Only a manager restores a victim.
	release := oracle.Request{SentAt: min(newcomer.Delete.SentAt, restoredAt), AnsweredAt: min(p.network.Elapsed(), max(restoredAt, p.managerFaultEnd))}
	p.extendObservation(oracle.RestorationTime)
	if shown.IsPreempted() {
		victim.Blackouts = append(victim.Blackouts, &oracle.Blackout{Outputs: c.outputs, Stop: newcomer.Create, Resume: release, SetupTime: oracle.RestorationTime})
	} else if !shown.PreemptAt.IsZero() {
		stopAt = shown.PreemptAt.Sub(convertToWallClock(0))
		p.logStep("%s had a preempt_at of %v", victim.ID, stopAt)
		victim.EndChanges = []oracle.EndChange{{Request: newcomer.Create, EndAt: stopAt}, {Request: release, EndAt: oracle.Never, SetupTime: oracle.RestorationTime}}
	}
}

// watchVictim waits until endAt. It returns when the leader first showed the victim as restored and
// without the receiver sharedSiteID, at which it conflicts with its displacer, or oracle.Never.
func (p *process) watchVictim(id, sharedSiteID string, endAt time.Duration) (restoredAt time.Duration) {
	restoredAt = oracle.Never
	p.waitUntil(func() bool {
		if shown := p.network.state.FindStream(id); !shown.IsPreempted() && shown.PreemptAt.IsZero() && !slices.Contains(shown.Spec.Receivers, sharedSiteID) {
			restoredAt = min(restoredAt, p.network.Elapsed())
		}
		return p.network.Elapsed() >= endAt
	})
	return restoredAt
}

// runBlackout suspends a receiver, or removes it or its outputs, and undoes that.
func (p *process) runBlackout(c *channel) {
	if p.sleepUntil(p.drawTime(0)); len(c.streams) == 0 {
		return
	}
	stream, siteIDs := drawElement(p.random, c.streams...), []string{drawElement(p.random, c.spec.Receivers...)}
	outputs, urls := c.selectOutputs(siteIDs[0])
	blackout := &oracle.Blackout{Outputs: outputs, Resume: oracle.NoRequest}
	action, stop, resume := "suspend ", api.StreamPatch{SuspendReceivers: siteIDs}, api.StreamPatch{ResumeReceivers: siteIDs}
	switch p.random.IntN(4) {
	case 0:
		action, stop, resume = "remove the receiver ", api.StreamPatch{RemoveReceivers: siteIDs}, api.StreamPatch{AddReceivers: siteIDs, Outputs: urls}
		blackout.SetupTime = oracle.ActivationTime
	case 1:
		action, stop, resume = "remove the outputs of ", api.StreamPatch{Outputs: map[string]api.URLList{}}, api.StreamPatch{Outputs: urls}
		for key := range urls {
			stop.Outputs[key] = api.URLList{}
		}
	}
	var isAccepted bool
	if blackout.Stop, isAccepted = p.updateStream(stream, action+siteIDs[0], stop); !isAccepted {
		return
	}
	stream.Blackouts = append(stream.Blackouts, blackout)
	p.sleepUntil(p.drawTime(1))
	if times, isAccepted := p.updateStream(stream, "undo "+action+siteIDs[0], resume); isAccepted {
		blackout.Resume = times
	}
}

// addTakerChannel returns a channel from the receiver of c at index order[0] to the outputs of that at order[1].
func (p *process) addTakerChannel(c *channel, order []int) *channel {
	news := p.addChannel(c.spec.Receivers[order[0]], "")
	news.spec.Receivers = []string{c.spec.Receivers[order[1]]}
	news.outputs, news.spec.Outputs = c.selectOutputs(news.spec.Receivers[0])
	return news
}

// runTake gives the outputs of one site to another programme for a time, by a booking or by two requests.
func (p *process) runTake(c *channel) {
	p.sleepUntil(p.instants[0] - 2500*time.Millisecond)
	news := p.addTakerChannel(c, p.random.Perm(2))
	startAt, endAt := p.drawTime(0), p.drawTime(1)
	if p.random.IntN(2) == 0 {
		endAt = max(endAt, startAt+time.Second)
		p.createStream(news, startAt, endAt, admission.CreateStream{TakeOutputs: true})
		p.sleepUntil(endAt)
	} else {
		p.sleepUntil(startAt)
		if taker := p.createStream(news, 0, oracle.Never, admission.CreateStream{TakeOutputs: true}); taker != nil {
			p.sleepUntil(endAt)
			p.deleteStream(taker)
		}
	}
	p.extendObservation(2 * time.Second)
}

func (p *process) changeLatency(c *channel) {
	if p.sleepUntil(p.drawTime(p.random.IntN(2))); len(c.streams) == 0 {
		return
	}
	stream, latencyMs := drawElement(p.random, c.streams...), drawElement(p.random, 150.0, 400, 1500)
	if _, isAccepted := p.updateStream(stream, fmt.Sprint("set latency_ms to ", latencyMs), api.StreamPatch{LatencyMs: &latencyMs}); isAccepted {
		stream.MaxLatency = max(stream.MaxLatency, state.ConvertMsToDuration(latencyMs))
	}
}
