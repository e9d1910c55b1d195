package httpapi

import (
	"context"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/history"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

type listEventsInput struct {
	ReadParameters
	After       int64     `query:"after" default:"-1" minimum:"-1" doc:"List the events after this sequence number. With -1, list the newest."`
	Limit       int       `query:"limit" default:"100" minimum:"1" doc:"The maximum number of events."`
	WaitSeconds float64   `query:"wait_s" minimum:"0" maximum:"60" doc:"How long to wait for an event when there is none to list."`
	Stream      string    `query:"stream" doc:"Select the events of this stream. Each filter searches the last 90 days."`
	Target      string    `query:"target" doc:"Select the events of this node, link, manager or token."`
	Since       time.Time `query:"since" doc:"List the first events from this time on. after then applies only to the events of exactly this time."`
	Until       time.Time `query:"until" doc:"List the first events before this time."`
}

func (s *Server) registerEventRoutes() {
	register(s, api.RouteListEvents, "List events", s.listEvents)
}

func (s *Server) listEvents(ctx context.Context, input *listEventsInput) (api.EventList, error) {
	cluster, err := s.readView(ctx)
	if err != nil {
		return api.EventList{}, err
	}
	if filter := (api.EventFilter{Stream: input.Stream, Target: input.Target, Since: input.Since, Until: input.Until}); filter != (api.EventFilter{}) {
		return s.searchEvents(ctx, cluster.State, filter, input)
	}
	if input.After < 0 {
		return api.EventList{Events: getScope(ctx, cluster.State).ListNewestEvents(cluster.State, input.Limit)}, nil
	}
	// Waiting would skip the events up to after. Only a replica that may lag must expect a reader that is ahead of it.
	after, last := uint64(input.After), cluster.State.LastEventSequence()
	if after > last && getSession(ctx) != nil {
		return api.EventList{}, api.NewProblem(api.ProblemStaleVersion,
			"after is %d, but the newest event is %d, so it is from another cluster or epoch; list the events again", after, last)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(input.WaitSeconds*float64(time.Second)))
	defer cancel()
	for {
		current, _ := s.config.Store.WaitUntil(ctx, func(current *state.State) bool { return current.LastEventSequence() > after })
		events := getScope(ctx, current).ListEvents(current, after, input.Limit)
		if len(events) > 0 || ctx.Err() != nil {
			return api.EventList{Events: events}, s.checkRevocation(getToken(ctx))
		}
		after = max(after, current.LastEventSequence()) // The events so far are outside the token's scope.
	}
}

func (s *Server) searchEvents(ctx context.Context, current *state.State, filter api.EventFilter, input *listEventsInput) (list api.EventList, err error) {
	if input.WaitSeconds > 0 || (filter.Stream != "" && filter.Target != "") {
		return list, api.NewProblem(api.ProblemInvalid, "query.stream and query.target exclude each other, and no filter allows query.wait_s")
	}
	if link, isLink := current.Graph().FindLink(filter.Target); isLink {
		filter.Target = current.Graph().LinkID(link) // The request may name its ends in either order.
	}
	visible := getScope(ctx, current).NewEventFilter(current)
	events, err := history.ListEvents(ctx, s.config.Archive, current, history.EventQuery{
		EventFilter: filter, After: uint64(max(input.After, 0)), Limit: min(input.Limit, state.MaxEventCount),
		SelectsNewest: input.After < 0 && filter.Since.IsZero() && filter.Until.IsZero(), OrdersBySequence: input.After >= 0 && filter.Since.IsZero(),
		IsVisible: visible.SeesEvent,
	})
	return api.EventList{Events: convertItems(events, visible.RedactEvent)}, err
}
