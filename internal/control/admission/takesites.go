package admission

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/scope"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// resolveSites returns the sorted sites that ids, the value of field, name or select. A selector omits the site of sourceID.
func resolveSites(current *state.State, limits *scope.Scope, field string, ids []string, sourceID string) ([]string, error) {
	ids, err := limits.ResolveSites(field, ids, sourceID)
	if err != nil {
		return nil, err
	}
	if ids, err = expandSelectors(current, field, ids, sourceID); err != nil {
		return nil, err
	}
	for _, id := range ids {
		if siteID := findSiteID(current.Graph(), id); siteID != id {
			return nil, newInvalidProblem("%s: %q is a gateway, must be its site %q", field, id, siteID)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(ids))), validateSites(current, field+":", ids)
}

// ValidateSiteFilter refuses an element of ids that names or selects no site within limits.
func ValidateSiteFilter(current *state.State, limits *scope.Scope, ids []string) error {
	_, err := resolveSites(current, limits, "query.site", ids, "")
	return err
}

func (in Input) resolveTakeSites(taker *state.Stream, ids []string) ([]string, error) {
	return resolveSites(in.State, in.Scope, "receivers", ids, taker.Spec.Source)
}

// findOwners returns, by site, the stream whose outputs r takes. It also returns the sites of a selector that have none.
func (r TakeStream) findOwners(in Input, taker *state.Stream) (owners map[string]*state.Stream, skipped []string, err error) {
	sites, err := in.resolveTakeSites(taker, r.Spec.Receivers)
	if err != nil {
		return nil, nil, err
	}
	candidates := in.Scope.SelectStreams(in.State.ListStreams())
	if r.Spec.From != "" {
		from, err := FindVisibleStream(in.State, in.Scope, r.Spec.From)
		if err != nil {
			return nil, nil, err
		}
		candidates = []*state.Stream{from}
	}
	startAt := slices.MaxFunc([]time.Time{r.getStart(in), taker.Spec.StartAt}, time.Time.Compare)
	candidatesBySite := indexOutputSites(in.State, slices.DeleteFunc(candidates, func(stream *state.Stream) bool {
		hasEnded := !stream.GetEndAt().IsZero() && !stream.GetEndAt().After(startAt)
		return stream == taker || stream.IsPreempted() || stream.Spec.StartAt.After(startAt) || hasEnded
	}))
	owners = map[string]*state.Stream{}
	for _, site := range sites {
		switch found := candidatesBySite[site]; {
		case len(found) == 1:
			owners[site] = found[0]
		case len(found) > 1:
			return nil, nil, newInvalidProblem("site %s has outputs of the streams %s; name one of them in from", site, formatStreamIDs(found))
		case slices.Contains(r.Spec.Receivers, site):
			return nil, nil, r.explainMissingOutputs(site, startAt)
		default:
			skipped = append(skipped, site)
		}
	}
	if len(owners) == 0 {
		return nil, nil, r.explainMissingOutputs(formatIDs(r.Spec.Receivers), startAt)
	}
	return owners, skipped, nil
}

func (r TakeStream) explainMissingOutputs(sites string, startAt time.Time) error {
	if r.Spec.From != "" {
		return newInvalidProblem("stream %s has no output at %.200s at %s", r.Spec.From, sites, formatTime(startAt))
	}
	return newInvalidProblem("no other stream than %s has an output at %.200s at %s; a release returns outputs to the stream that has them",
		r.ID, sites, formatTime(startAt))
}

// indexOutputSites returns, by site, those of streams that have an output URL there.
func indexOutputSites(current *state.State, streams []*state.Stream) map[string][]*state.Stream {
	streamsBySite := map[string][]*state.Stream{}
	for _, stream := range streams {
		for key, urls := range stream.Spec.Outputs {
			if site := findSiteID(current.Graph(), key); len(urls) > 0 && !slices.Contains(streamsBySite[site], stream) {
				streamsBySite[site] = append(streamsBySite[site], stream)
			}
		}
	}
	return streamsBySite
}

func formatStreamIDs(streams []*state.Stream) string {
	ids := make([]string, len(streams))
	for index, stream := range streams {
		ids[index] = stream.ID
	}
	return formatIDs(ids)
}

// checkTakenSites refuses a site of draft at which its taker cannot have the outputs.
func (in Input) checkTakenSites(draft takeDraft) error {
	graph, taker, sites := in.State.Graph(), draft.taker, draft.listSites()
	suspended := slices.Concat(taker.SuspendedReceivers, state.SelectSites(graph, subtractIDs(sites, taker.ListAllReceivers()), taker.SuspendedSelectors))
	withOutputs := taker.Spec
	withOutputs.Outputs = maps.Collect(maps.All(taker.Spec.Outputs))
	for _, site := range sites {
		owner := draft.owners[site]
		isSource := site == findSiteID(graph, taker.Spec.Source) || site == findSiteID(graph, taker.Spec.BackupSource)
		_, isOwnerTaker := owner.TakenSites[site]
		switch {
		case isSource && !slices.Contains(taker.Spec.Receivers, site):
			return newInvalidProblem("site %s is a source of stream %s, so it can take that stream only as one of its receivers", site, taker.ID)
		case slices.Contains(suspended, site):
			return newInvalidProblem("stream %s is suspended at site %s; resume it first", taker.ID, site)
		case isOwnerTaker || len(taker.ListSiteTakes(site)) > 0:
			return newInvalidProblem("at site %s, stream %s or %s would both take outputs and lose its own; release the other take first", site, taker.ID, owner.ID)
		}
		if err := in.Scope.CheckTake(owner); err != nil {
			return err
		}
		for _, key := range in.listSiteKeys(site) {
			withOutputs.Outputs[key] = slices.Concat(withOutputs.Outputs[key], owner.Spec.Outputs[key])
		}
	}
	return cmp.Or(validateNotRevoked(in.State, sites...), in.hideLoop(checkNewLoop(in.State, taker.ID, taker.Spec, withOutputs)))
}

// checkReplacedTakes refuses added if it overlaps a take of owner that the token could not release.
func (in Input) checkReplacedTakes(owner *state.Stream, added state.Take) error {
	for _, take := range owner.ListSiteTakes(added.Site) {
		other := in.State.FindTaker(take)
		if other != nil && !other.IsDeleted && isLive(take, in.Now) && take.GetInterval().Overlaps(added.GetInterval()) && !in.Scope.MayEditSites(other.ID, &other.Spec) {
			return api.NewProblem(api.ProblemForbidden, "the take would replace one at site %s by a stream outside the token's scope", added.Site)
		}
	}
	return nil
}
