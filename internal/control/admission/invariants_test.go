package admission_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func TestRandomRequestsKeepEveryInvariant(t *testing.T) {
	eventCounts, signer := map[api.EventKind]int{}, newSigner(t)
	seeds := []uint64{9, 38, 44} // These have found defects.
	for seed := range *requestSeedCount {
		seeds = append(seeds, seed)
	}
	slices.Sort(seeds)
	for _, seed := range slices.Compact(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := requestGenerator{newCluster(t, newRandomTestTopology(t)), rand.New(rand.NewPCG(seed, 1)), signer, false}
			g.runRandomSteps()
			for event := range g.IterateEvents() {
				eventCounts[event.Kind]++
			}
		})
	}
	if t.Log(eventCounts); min(eventCounts[api.EventStreamPreempted], eventCounts[api.EventStreamRestored], eventCounts[api.EventLinkOverbooked], eventCounts[api.EventDrainBooked]) == 0 {
		t.Error("the runs lack a pre-emption, a restoration, an overbooked link or a window")
	}
}

func formatJSON(value any) []byte { return must.Get(json.Marshal(value)) }

func (g requestGenerator) runRandomSteps() {
	for range 300 {
		previous := g.Clone()
		g.runRandomStep()
		g.readEveryView()
		g.checkSnapshotLedger()
		g.checkTableDiffs(previous)
	}
}

func (g requestGenerator) runRandomStep() {
	switch g.random.IntN(30) {
	case 0: // The leader dies after the first command of a request.
		_, err := admission.Execute(g.newInput(), g.drawAnyRequest())
		g.requireProblem(err)
		g.restartFromSnapshot()
	case 1:
		g.jumpTo(g.now.Truncate(10 * time.Minute).Add(10 * time.Minute))
	case 2:
		g.down = drawElement(g.random, nil, nil, []string{"a"}, []string{"b:c"})
		g.runFor(3 * time.Second)
	case 3, 4:
		g.checkGroup()
	default:
		g.runFor(time.Duration(g.random.IntN(4)) * stepInterval)
		g.checkRequest(g.drawAnyRequest())
	}
	if shared := g.ListSharedOutputs(g.now); len(shared) > 0 {
		g.t.Fatalf("stream %s: %s", shared[0].Stream.ID, shared[0].Describe())
	}
}

// checkGroup stages the requests that are accepted on one state, on a copy of it.
func (g requestGenerator) checkGroup() {
	var requests []admission.Request
	for range 6 {
		request := g.drawAnyRequest()
		if decision, err := admission.Decide(g.newInput(), request); err == nil && decision.Command != nil {
			requests = append(requests, request)
		}
	}
	if err := g.stageConcurrently(requests...); err != nil && !errors.Is(err, state.ErrConflict) {
		g.t.Fatalf("Stage returned %v, expected nil or a conflict", err)
	}
}

// requireProblem returns the zero Problem for a nil error, and fails on any error that is no problem.
func (c *cluster) requireProblem(err error) api.Problem {
	c.t.Helper()
	problem, isProblem := errors.AsType[*api.Problem](err)
	if err != nil && !isProblem {
		c.t.Fatalf("the error %v is not a problem", err)
	}
	return *cmp.Or(problem, new(api.Problem))
}

func (c *cluster) checkRequest(request admission.Request) {
	description, hash := fmt.Sprintf("%T %s", request, formatJSON(request)), must.Get(c.ComputeHash())
	_, err := admission.DryRun(c.newInput(), request)
	preview := c.requireProblem(err)
	c.checkRemedies(request, preview, description)
	decision, err := admission.Execute(c.newInput(), request)
	if (err != nil || decision.Retry == nil) && c.requireProblem(err).Type != preview.Type {
		c.t.Fatalf("%s returned %v, but its dry run %q", description, err, preview.Detail)
	}
	if decision.Command == nil && must.Get(c.ComputeHash()) != hash {
		c.t.Fatalf("%s has no command, but it or its dry run changed the state", description)
	}
	hasCommitted := false
	for ; err == nil && decision.Retry != nil; decision, err = admission.Execute(c.newInput(), decision.Retry) {
		hasCommitted = hasCommitted || decision.Command != nil
		c.confirmStreams(decision.Await)
	}
	if c.requireProblem(err); err != nil && hasCommitted {
		c.t.Fatalf("%s committed a command, and then returned %v", description, err)
	}
}

// confirmStreams is runStep without the Reconciler's plans, which a leader holds back if they violate a request's claim.
func (c *cluster) confirmStreams(ids []string) {
	c.defersPlanning = true
	c.runUntil(time.Minute, "settled streams", func() bool { return c.IsSettled(ids) })
	c.defersPlanning = false
}

// checkRemedies requires that a refused create is admitted with each change that its refusal suggests.
func (c *cluster) checkRemedies(request admission.Request, problem api.Problem, description string) {
	create, isCreate := request.(admission.CreateStream)
	if !isCreate || problem.Type != api.ProblemRefused || problem.Refusal == nil {
		return
	}
	refusal, slower, shorter, shifted, urgent := problem.Refusal, create, create, create, create
	slower.Spec.RateMbps, shorter.Spec.EndAt, shifted.Spec.StartAt = refusal.MaxRateMbps, refusal.LatestEndAt, refusal.NearestStartAt
	if urgent.Preempt, urgent.Spec.Priority = true, refusal.PreemptPriority; !create.Spec.EndAt.IsZero() {
		shifted.Spec.EndAt = refusal.NearestStartAt.Add(create.Spec.EndAt.Sub(cmp.Or(create.Spec.StartAt, c.now)))
	}
	for field, remedy := range map[string]struct {
		isSuggested bool
		request     admission.Request
	}{
		"max_rate_mbps": {refusal.MaxRateMbps > 0, slower}, "latest_end_at": {!refusal.LatestEndAt.IsZero(), shorter},
		"nearest_start_at": {!refusal.NearestStartAt.IsZero(), shifted}, "preempt_priority": {len(refusal.PreemptibleStreams) > 0, urgent},
	} {
		if !remedy.isSuggested {
			continue
		}
		if _, err := admission.DryRun(c.newInput(), remedy.request); err != nil {
			c.t.Errorf("the suggested %s gives %v after %s: %s", field, err, description, problem.Detail)
		}
	}
}

func (c *cluster) readEveryView() {
	v, graph := view.New(c.now, c.State, c.monitor), c.Graph()
	documents := []any{
		v.BuildStatus(), v.ListLinks(), v.ListLinksAt(c.now.Add(time.Hour)), v.ListNodes(), v.ListAlarms(view.Managers{}), v.AssessStreams(),
		v.BuildSchedule(view.ScheduleFilter{}), v.ListSwitchEvents(), v.ListOutputs(nil, view.OutputFilter{}),
	}
	for _, stream := range c.ListStreams() {
		documents = append(documents, v.DescribeStream(stream))
	}
	for _, drain := range c.ListDrains() {
		document, _ := v.DescribeDrain(drain.Target, &drain.StartAt)
		documents = append(documents, document)
	}
	for _, derating := range c.ListDeratings() {
		documents = append(documents, must.Get(admission.DescribeDerating(c.State, derating.Link)))
	}
	for node := range topology.NodeIndex(graph.NodeCount()) {
		c.BuildTable(graph.NodeID(node))
	}
	must.Get(json.Marshal(append(documents, must.Get(admission.PredictFailures(c.newInput(), "a")))))
}
