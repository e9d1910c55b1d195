package httpapi

import (
	"context"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

type listEventsInput struct {
	ReadParameters
	After       int64   `query:"after" default:"-1" minimum:"-1" doc:"List the events after this sequence number. With -1, list the newest."`
	Limit       int     `query:"limit" default:"100" minimum:"1" doc:"The maximum number of events."`
	WaitSeconds float64 `query:"wait_s" minimum:"0" maximum:"60" doc:"How long to wait for an event when there is none to list."`
}

func (s *Server) registerEventRoutes() {
	register(s, api.RouteListEvents, "List events", s.listEvents)
}

func (s *Server) listEvents(ctx context.Context, input *listEventsInput) (api.EventList, error) {
	cluster, err := s.readView(ctx)
	if err != nil {
		return api.EventList{}, err
	}
	if input.After < 0 {
		return api.EventList{Events: cluster.State.ListNewestEvents(input.Limit)}, nil
	}
	// Waiting would skip the events up to after. Only a replica that may lag must expect a reader that is ahead of it.
	after, last := uint64(input.After), cluster.State.LastEventSequence()
	if after > last && getSession(ctx) != nil {
		return api.EventList{}, api.NewProblem(api.ProblemStaleVersion,
			"after is %d, but the newest event is %d, so it is from another cluster or epoch; list the events again", after, last)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(input.WaitSeconds*float64(time.Second)))
	defer cancel()
	current, _ := s.config.Store.WaitUntil(ctx, func(current *state.State) bool { return current.LastEventSequence() > after })
	return api.EventList{Events: current.ListEvents(after, input.Limit)}, s.checkRevocation(getToken(ctx))
}
