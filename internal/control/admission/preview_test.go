package admission_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

var previewSeedCount = flag.Int("preview-seeds", 6, "number of random clusters in TestPreviewsEqualResults")

// previewTrial is a nearly full cluster on which random actions are first previewed and then run.
type previewTrial struct {
	*cluster
	random *rand.Rand
}

func (p previewTrial) drawSpec() api.StreamSpec {
	sites := p.Graph().Topology().Sites
	order := p.random.Perm(len(sites))
	spec := newSpec(float64(1+p.random.IntN(9)), sites[order[0]].ID)
	for _, index := range order[1 : 2+p.random.IntN(len(sites)-1)] {
		spec.Receivers = append(spec.Receivers, sites[index].ID)
	}
	spec.Priority, spec.Preemptible, spec.Labels = p.random.IntN(3), p.random.IntN(4) > 0, map[string]string{"event": fmt.Sprint(p.random.IntN(8))}
	if p.random.IntN(4) == 0 {
		spec.StartAt = p.now.Add(time.Duration(5+p.random.IntN(3)) * time.Hour)
		spec.EndAt = spec.StartAt.Add(90 * time.Minute)
	}
	return spec
}

// runAction submits request, lets the cluster settle, and returns the ids of the streams that got a new base generation.
func (p previewTrial) runAction(request admission.Request) (movedIDs []string) {
	before := p.Clone()
	p.mustSubmit(request)
	p.runFor(20 * time.Second)
	for _, stream := range p.ListStreams() {
		if previous := before.FindStream(stream.ID); previous != nil && previous.Base().Number != stream.Base().Number {
			movedIDs = append(movedIDs, stream.ID)
		}
	}
	return movedIDs
}

func (p previewTrial) drawLinkID() string {
	return p.Graph().LinkID(topology.LinkIndex(p.random.IntN(p.Graph().LinkCount())))
}

func (p previewTrial) checkDrain() int {
	request, before := admission.Drain{Target: p.drawLinkID(), AllowExposed: p.random.IntN(2) == 0}, p.Clone()
	if relays := p.Graph().Topology().Relays; p.random.IntN(2) == 0 {
		request.Target = relays[p.random.IntN(len(relays))].ID
	}
	preview := must.Get(admission.PreviewDrain(p.newInput(), request))
	p.runAction(request)
	result := p.getDrain(request.Target)
	var movedIDs []string
	for _, stream := range p.ListStreams() {
		if p.usesTarget(before.FindStream(stream.ID).Base(), request.Target) && !p.usesTarget(stream.Newest(), request.Target) && !slices.Contains(result.BlockedStreams, stream.ID) {
			movedIDs = append(movedIDs, stream.ID)
		}
	}
	expectIDs(p.t, "streams that a drain moved", movedIDs, preview.MovingStreams...)
	expectIDs(p.t, "streams that a drain exposed", result.ExposedStreams, preview.ExposedStreams...)
	expectIDs(p.t, "streams that block a drain", result.BlockedStreams, preview.BlockedStreams...)
	if result.SafeToPowerOff != preview.SafeToPowerOff || len(result.MovingStreams) > 0 {
		p.t.Errorf("the drain ended as %+v, but its preview was %+v", result, preview)
	}
	p.runAction(admission.Undrain{Target: request.Target})
	return len(movedIDs)
}

func (p previewTrial) checkDerating() int {
	request := admission.DerateLink{Link: p.drawLinkID(), Spec: &api.DeratingSpec{CapacityMbps: float64(5 + p.random.IntN(50))}}
	preview, sequence := must.Get(admission.PreviewDerating(p.newInput(), request)), p.LastEventSequence()
	movedIDs := p.runAction(request)
	for _, event := range p.ListEvents(sequence, state.MaxEventCount) {
		if strings.Contains(event.Message, "to make room") && !slices.Contains(preview.MovingStreams, event.Subject) {
			movedIDs = slices.DeleteFunc(movedIDs, func(id string) bool { return id == event.Subject })
		}
	}
	result := must.Get(admission.DescribeDerating(p.State, request.Link))
	expectIDs(p.t, "streams that a derating moved", movedIDs, preview.MovingStreams...)
	if preview.MovingStreams = []string{}; !reflect.DeepEqual(result, preview) {
		p.t.Errorf("the derating ended as %+v, but its preview was %+v", result, preview)
	}
	p.runAction(admission.DerateLink{Link: request.Link})
	return len(movedIDs)
}

func (p previewTrial) checkPreemption() int {
	request := admission.CreateStream{ID: "urgent", Spec: p.drawSpec(), Preempt: true}
	request.Spec.RateMbps, request.Spec.Priority = float64(30+p.random.IntN(40)), 5
	preview, err := admission.DryRun(p.newInput(), request)
	if err != nil {
		p.expectProblem(request, api.ProblemRefused)
		p.runFor(20 * time.Second)
		return 0
	}
	p.mustSubmit(request)
	victimIDs := admission.ListVictimIDs(p.State, request.ID)
	expectIDs(p.t, "pre-empted streams", victimIDs, admission.ListVictimIDs(preview, request.ID)...)
	p.runAction(admission.DeleteStream{ID: request.ID})
	return len(victimIDs)
}

func (p previewTrial) checkDeletion() int {
	request, count := admission.DeleteStreams{Selectors: []string{fmt.Sprint("event=", p.random.IntN(8))}}, len(p.ListStreams())
	preview := must.Get(admission.DryRun(p.newInput(), request))
	p.runAction(request)
	expectIDs(p.t, "streams after a deletion", listStreamIDs(p.State), listStreamIDs(preview)...)
	return count - len(p.ListStreams())
}

func listStreamIDs(current *state.State) (ids []string) {
	for _, stream := range current.ListStreams() {
		ids = append(ids, stream.ID)
	}
	return ids
}

func TestPreviewsEqualResults(t *testing.T) {
	var affectedCounts [4]int
	for seed := range *previewSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			network := newTransitTopology(100)
			if seed%2 == 1 {
				network = topologytest.BuildTopology(t, "A:a,200 A:b,200 B:c,200 B:d,200 C:e,200 C:f,200 a:b,100 b:c,100 c:d,100 d:e,100 e:f,100 f:a,100 a:d,60 b:e,60 c:f,60")
			}
			p := previewTrial{newCluster(t, network), rand.New(rand.NewPCG(uint64(seed), 0))}
			p.options.DisableRateSearch = true
			for index := range 20 + p.random.IntN(50) {
				if err := p.submitRequest(admission.CreateStream{ID: fmt.Sprint("s", index), Spec: p.drawSpec()}); err != nil && !api.IsProblem(err, api.ProblemRefused) {
					t.Fatal(err)
				}
			}
			p.runFor(5 * time.Second)
			checks := []func() int{p.checkDrain, p.checkDerating, p.checkPreemption, p.checkDeletion}
			for _, index := range p.random.Perm(2 * len(checks)) {
				affectedCounts[index/2] += checks[index/2]()
			}
			p.requireNoOverbooking()
		})
	}
	if t.Logf("streams drained, derated, pre-empted and deleted: %v", affectedCounts); slices.Contains(affectedCounts[:], 0) {
		t.Error("some kind of action affected no stream")
	}
}

func TestDrainOfASitesLastLiveRelayIsBlocked(t *testing.T) {
	for _, homes := range [][2]string{{"e1", "e2"}, {"w2", "w1"}} {
		c := newCluster(t, newTransitTopology(100))
		c.createActiveStream("s", newSpec(8, "west", "east"))
		c.down = homes[:1]
		c.runFor(10 * time.Second)
		request := admission.Drain{Target: homes[1], AllowExposed: true}
		preview := must.Get(admission.PreviewDrain(c.newInput(), request))
		c.mustSubmit(request)
		c.runFor(10 * time.Second)
		for _, drain := range []api.Drain{preview, c.getDrain(request.Target)} {
			if drain.SafeToPowerOff || !slices.Equal(drain.BlockedStreams, []string{"s"}) {
				t.Errorf("the drain is %+v while %s is down, expected a blocked stream", drain, homes[0])
			}
		}
	}
}

func TestDeletionSparesStreamsThatItsPreviewDidNotShow(t *testing.T) {
	c, spec := newCluster(t, newTransitTopology(100)), newSpec(1, "west", "east")
	c.createActiveStream("older", spec)
	spec.Labels = map[string]string{"event": "final"}
	c.createActiveStream("shown", spec)
	request, etag := admission.DeleteStreams{Selectors: []string{"event"}}, c.getStream("shown").ETag
	request.Selection = admission.FormatSelection(request.SelectStreams(c.ListStreams()))
	c.createActiveStream("newer", spec)
	c.mustSubmit(admission.UpdateStream{ID: "older", Patch: api.StreamPatch{Labels: map[string]*string{"event": new("final")}}})
	c.expectProblem(request, api.ProblemPrecondition)
	c.mustSubmit(admission.UpdateStream{ID: "older", Patch: api.StreamPatch{Labels: map[string]*string{"event": nil}}})
	c.mustSubmit(request)
	expectIDs(t, "streams", listStreamIDs(c.State), "older", "newer")

	c.createActiveStream("shown", spec)
	c.mustSubmit(request)
	c.expectProblem(admission.DeleteStream{ID: "shown", IfMatch: etag}, api.ProblemPrecondition)
}
