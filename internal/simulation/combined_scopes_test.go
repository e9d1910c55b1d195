package simulation

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/simulation/oracle"
)

func TestCombinedSchedulesWithScopedTokens(t *testing.T) {
	runSeeds(t, *combinedScheduleCount/2, func(t *testing.T, seed uint64) { runCombinedChannels(t, seed, (*process).runAffiliate) })
}

// runAffiliate is a runChannel in which the token of one receiver leaves the feed and returns.
// The oracle gets no record of its requests for the other receiver, and so requires that they have no effect.
func (p *process) runAffiliate() {
	c := p.drawChannel()
	c.spec.Labels = map[string]string{"feed": c.programme.Name}
	stream := p.createStream(c, 0, oracle.Never, admission.CreateStream{})
	if stream == nil {
		return
	}
	ownIDs, otherIDs := c.spec.Receivers[:1], c.spec.Receivers[1:]
	p.token.TokenSpec = api.TokenSpec{Name: c.programme.Name, Role: api.RoleOperator, Scope: &api.TokenScope{
		Sites: ownIDs, Streams: []string{"feed=" + c.programme.Name}, MaxMbps: &c.spec.RateMbps,
	}}
	p.sleepUntil(p.drawTime(0))
	forbidden := drawElement[admission.Request](p.random,
		admission.DeleteStream{ID: stream.ID},
		admission.DeleteStreams{Selectors: []string{"feed"}},
		admission.UpdateStream{ID: stream.ID, Patch: api.StreamPatch{RemoveReceivers: otherIDs}},
		admission.UpdateStream{ID: stream.ID, Patch: api.StreamPatch{SuspendReceivers: otherIDs}})
	if _, isAccepted := p.sendRequest("reach outside the scope "+p.token.Scope.String(), forbidden); isAccepted {
		p.t.Errorf("the scope %s has permitted %+v", p.token.Scope, forbidden)
	}

	outputs, urls := c.selectOutputs(ownIDs[0])
	removal, isAccepted := p.updateStream(stream, "remove the token's site", api.StreamPatch{RemoveReceivers: ownIDs})
	if !isAccepted {
		return
	}
	blackout := &oracle.Blackout{Outputs: outputs, Stop: removal, Resume: oracle.NoRequest, SetupTime: oracle.ActivationTime}
	stream.Blackouts = append(stream.Blackouts, blackout)
	p.sleepUntil(p.drawTime(1))
	if addition, isAccepted := p.updateStream(stream, "add the token's site", api.StreamPatch{AddReceivers: ownIDs, Outputs: urls}); isAccepted {
		blackout.Resume = addition
	}
	p.extendObservation(time.Second)
}
