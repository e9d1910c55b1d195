package admission_test

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
	"github.com/palomar-broadcast/treecast/internal/control/scope"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

func TestRandomRequestsOfScopedTokensStayWithinTheirScopes(t *testing.T) {
	signer, outcomeCounts := newSigner(t), map[api.ProblemType]int{}
	takeCount := 0
	for seed := range 3 * *requestSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			takeRandom := rand.New(rand.NewPCG(seed, 4))
			g := requestGenerator{newCluster(t, newRandomTestTopology(t)), rand.New(rand.NewPCG(seed, 3)), signer, true}
			var oracles []*scopeOracle
			for index := range 4 {
				spec := api.TokenSpec{Name: fmt.Sprint("scoped-", index), Role: api.RoleOperator, Scope: g.drawScope()}
				g.mustSubmit(admission.CreateToken{Spec: spec, Secret: spec.Name})
				oracles = append(oracles, &scopeOracle{cluster: g.cluster, token: api.Token{TokenSpec: spec}, seenIDs: map[string]bool{}})
			}
			for range 150 {
				g.runRandomStep()
				for _, actor := range oracles {
					for _, oracle := range oracles {
						oracle.recordSeenStreams()
					}
					outcomeCounts[actor.checkRequest(g.drawStreamRequest(actor))]++
					if streams := g.ListStreams(); seed >= 2**requestSeedCount && len(streams) > 0 {
						actor.checkRequest(drawTakeRequest(takeRandom, g.now, streams))
					}
				}
				for _, oracle := range oracles {
					oracle.checkViews()
				}
			}
			takeCount += len(g.listEventSubjects(api.EventStreamTaken))
		})
	}
	if t.Log(outcomeCounts, takeCount); takeCount == 0 {
		t.Error("no token has taken an output")
	}
	for _, outcome := range []api.ProblemType{"", api.ProblemForbidden, api.ProblemNotFound, api.ProblemRefused, api.ProblemAddressInUse} {
		if outcomeCounts[outcome] == 0 {
			t.Errorf("no request had the outcome %q", outcome)
		}
	}
}

func (g requestGenerator) drawScope() *api.TokenScope {
	for {
		limits := &api.TokenScope{
			Sites:       drawElement(g.random, nil, []string{g.drawSite()}, []string{"A", "B", "P"}, []string{"B", "C", "D", "P"}),
			Streams:     drawElement(g.random, nil, nil, []string{"s1*", "s2"}, []string{"event=0", "event=1"}),
			MaxMbps:     drawElement(g.random, nil, new(10.0), new(20.0)),
			MaxPriority: drawElement(g.random, nil, new(1)),
		}
		if limits.String() != "" {
			return limits
		}
	}
}

func (g requestGenerator) drawStreamRequest(actor *scopeOracle) admission.Request {
	if g.random.IntN(5) == 0 {
		limits := scope.New(actor.token, g.Graph())
		switch request := g.drawLineupRequest().(type) {
		case admission.UpdateStreams:
			request.Scope = limits
			return request
		case admission.ApplyLineup:
			request.Scope = limits
			request.Lineup.Streams = slices.DeleteFunc(request.Lineup.Streams, func(entry api.LineupStream) bool {
				return !limits.ControlsStream(entry.ID, &state.Definition{Spec: entry.StreamSpec}) && g.random.IntN(10) > 0
			})
			return request
		}
	}
	for {
		switch request := g.drawAnyRequest(); request.(type) {
		case admission.CreateStream, admission.UpdateStream, admission.DeleteStream, admission.DeleteStreams:
			return request
		}
	}
}

// scopeOracle judges one token by the effects of its requests and the text of its documents, without package scope.
type scopeOracle struct {
	*cluster
	token api.Token
	// seenIDs holds the id of each stream that the token has seen.
	seenIDs map[string]bool
}

func (o *scopeOracle) hasSite(id string) bool {
	if gateways := o.Graph().FindGateways(id); gateways != nil {
		id = o.Graph().Site(o.Graph().NodeSite(gateways[0])).ID
	}
	return o.token.Scope.Sites == nil || slices.Contains(o.token.Scope.Sites, id)
}

func listSites(spec api.StreamSpec) []string {
	return append([]string{spec.Source, cmp.Or(spec.BackupSource, spec.Source)}, spec.Receivers...)
}

func (o *scopeOracle) seesStream(stream *state.Stream) bool {
	if selectors := o.token.Scope.Streams; selectors != nil {
		return slices.Contains(selectors, stream.ID) || slices.Contains(selectors, stream.ID[:2]+"*") || slices.Contains(selectors, "event="+stream.Spec.Labels["event"])
	}
	return slices.ContainsFunc(listSites(stream.Spec), o.hasSite)
}

func (o *scopeOracle) controlsStream(stream *state.Stream) bool {
	limit := o.token.Scope.MaxPriority
	return o.seesStream(stream) && (limit == nil || stream.Spec.Priority <= *limit) &&
		!slices.ContainsFunc(append(listSites(stream.Spec), stream.ListOnDemandSites()...), func(id string) bool { return !o.hasSite(id) })
}

// omitOwnSites returns what the token may not change of stream, which is previous or its next version.
func (o *scopeOracle) omitOwnSites(previous, stream *state.Stream) []any {
	spec := stream.Spec
	if o.seesStream(previous) && o.token.Scope.Sites != nil {
		spec.Receivers, spec.Outputs = slices.DeleteFunc(slices.Clone(spec.Receivers), o.hasSite), maps.Clone(spec.Outputs)
		maps.DeleteFunc(spec.Outputs, func(id string, _ api.URLList) bool { return o.hasSite(id) })
		if o.hasSite(spec.Source) {
			spec.Input = ""
		}
	}
	takes := slices.DeleteFunc(slices.Clone(stream.Takes), func(take state.Take) bool { return o.hasSite(take.Site) })
	return []any{string(formatJSON(spec)), fmt.Sprint(stream.SuspendedReceivers), stream.OutputTemplate, string(formatJSON(append(takes, state.Take{})))}
}

func (o *scopeOracle) sumRates(current *state.State, at time.Time) (totalMbps float64) {
	for _, stream := range current.ListStreams() {
		spec, isCounted := stream.Spec, slices.Contains(stream.ChargedTokens, o.token.Name)
		if o.token.Scope.IsSelective() {
			isCounted = o.seesStream(stream) && slices.ContainsFunc(append(listSites(spec), stream.ListOnDemandSites()...), o.hasSite)
		}
		if isCounted && !at.Before(spec.StartAt) && (spec.EndAt.IsZero() || at.Before(spec.EndAt)) {
			totalMbps += spec.RateMbps
		}
	}
	return totalMbps
}

// checkRequest executes request, and returns the type of its problem or "".
func (o *scopeOracle) checkRequest(request admission.Request) api.ProblemType {
	description := fmt.Sprintf("%T %s with the scope %s", request, formatJSON(request), o.token.Scope)
	for {
		in, before := o.newInput(), o.Clone()
		in.Actor, in.Scope = o.token.Name, scope.New(o.token, o.Graph())
		decision, err := admission.Execute(in, request)
		if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
			problem.StreamID = "" // The request has named that stream.
			if problem.Refusal != nil {
				o.checkText(description, in.Scope.RedactProblem(o.State, problem), false)
			}
			return problem.Type
		}
		o.requireProblem(err)
		o.checkEffect(description, before)
		if take, isTake := request.(admission.TakeRequest); isTake {
			o.checkText(description, take.DescribeResult(in, before, o.State), false)
		}
		if decision.Retry == nil {
			return ""
		}
		o.confirmStreams(decision.Await)
		request = decision.Retry
	}
}

func (o *scopeOracle) checkEffect(description string, before *state.State) {
	for _, previous := range before.ListStreams() {
		next := o.FindStream(previous.ID)
		if o.controlsStream(previous) {
			if next != nil && !o.controlsStream(next) {
				o.t.Fatalf("%s moved stream %s out of the scope", description, previous.ID)
			}
		} else if next == nil || !slices.Equal(o.omitOwnSites(previous, previous), o.omitOwnSites(previous, next)) ||
			(next.PreemptedBy != previous.PreemptedBy && next.PreemptedBy != "") {
			o.t.Fatalf("%s changed %s to %s", description, formatJSON(previous), formatJSON(next))
		}
	}
	for _, stream := range o.ListStreams() {
		if before.FindStream(stream.ID) == nil && !o.controlsStream(stream) {
			o.t.Fatalf("%s created a stream outside the scope", description)
		}
		at := slices.MaxFunc([]time.Time{stream.Spec.StartAt, o.now}, time.Time.Compare)
		if limit := o.token.Scope.MaxMbps; limit != nil && o.sumRates(o.State, at) > max(*limit, o.sumRates(before, at)) {
			o.t.Fatalf("%s raised the total to %v Mbit/s at %v", description, o.sumRates(o.State, at), at)
		}
	}
}

func (o *scopeOracle) recordSeenStreams() {
	for _, stream := range o.ListReservedStreams() {
		o.seenIDs[stream.ID] = o.seenIDs[stream.ID] || o.seesStream(stream)
	}
}

func (o *scopeOracle) checkViews() {
	o.recordSeenStreams()
	limits := scope.New(o.token, o.Graph())
	reader := view.New(o.now, o.State, o.monitor).Restrict(limits)
	documents := []any{reader.BuildStatus(), reader.ListAlarms(view.Managers{}), reader.AssessStreams(), reader.ListNodes()}
	documents = append(documents, view.New(o.now, o.State, o.monitor).ListOutputs(limits, view.OutputFilter{}))
	var listedIDs, expectedIDs []string
	for stream := range reader.IterateStreams(view.StreamFilter{}, false) {
		listedIDs = append(listedIDs, stream.ID)
		documents = append(documents, stream, reader.AssessStream(o.FindStream(stream.ID)))
	}
	for _, stream := range o.ListStreams() {
		if o.seesStream(stream) {
			expectedIDs = append(expectedIDs, stream.ID)
		}
	}
	if !slices.Equal(listedIDs, expectedIDs) {
		o.t.Fatalf("the scope %s lists %v, expected %v", o.token.Scope, listedIDs, expectedIDs)
	}
	o.checkText("a view", documents, false)
	o.checkText("the events", limits.ListNewestEvents(o.State, 20), true)
}

var randomIDPattern = regexp.MustCompile(`\b(s[0-9]+x*|[A-DPQ]2?)\b`)

// checkText fails if document names a site or a stream outside the scope. A document of the past may name a stream that was within it.
func (o *scopeOracle) checkText(description string, document any, isPast bool) {
	if !o.token.Scope.IsSelective() {
		return
	}
	text := string(formatJSON(document))
	for _, id := range randomIDPattern.FindAllString(text, -1) {
		isVisible := o.hasSite(id) || o.Graph().FindGateways(id) == nil
		if id[0] == 's' {
			isVisible = slices.ContainsFunc(o.ListStreamsWithID(id), o.seesStream) || (isPast && o.seenIDs[id])
		}
		if !isVisible {
			o.t.Fatalf("%s reveals %s to the scope %s: %s", description, id, o.token.Scope, text)
		}
	}
}
