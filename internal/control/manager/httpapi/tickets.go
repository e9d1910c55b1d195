package httpapi

import (
	"context"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

// ticketLifetime is also how far a gateway's wall clock may be ahead of a manager's.
const ticketLifetime = 10 * time.Minute

type createTicketInput struct {
	IDParameter
	Body api.TicketRequest
}

func (s *Server) createTicket(ctx context.Context, input *createTicketInput) (api.Ticket, error) {
	cluster, err := s.readView(ctx)
	if err != nil {
		return api.Ticket{}, err
	}
	stream, err := admission.FindStream(cluster.State, input.ID)
	if err != nil {
		return api.Ticket{}, err
	}
	site, err := selectTicketSite(cluster.State.SummarizeStream(stream), input.Body)
	if err != nil {
		return api.Ticket{}, err
	}
	if cluster.State.IsRevoked(site) {
		return api.Ticket{}, api.NewProblem(api.ProblemInvalid, "site %s is revoked", site)
	}
	ticket := api.Ticket{Site: site, ExpiresAt: time.Now().Add(ticketLifetime).Truncate(time.Second)}
	for _, node := range cluster.State.ExportTopology().Sites {
		if node.ID == site {
			ticket.Address = node.Address
		}
	}
	grant := pki.Grant{Site: site, StreamID: input.ID, Direction: input.Body.Direction, Token: getToken(ctx).Fingerprint()}
	ticket.Secret, err = s.config.Credentials.SignTicket(grant, ticket.ExpiresAt)
	return ticket, err
}

func selectTicketSite(stream api.Stream, request api.TicketRequest) (string, error) {
	sites := stream.Receivers
	if request.Direction == api.DirectionSend {
		if stream.Input != "" {
			return "", api.NewProblem(api.ProblemInvalid, "stream %s has the input %s, sending needs a stream without one", stream.ID, stream.Input)
		}
		sites = []string{stream.Source}
	}
	if request.Site == "" && len(sites) == 1 {
		return sites[0], nil
	}
	if !slices.Contains(sites, request.Site) {
		return "", api.NewProblem(api.ProblemInvalid, "site is %.100q, must be one of %v to %s stream %s", request.Site, sites, request.Direction, stream.ID)
	}
	return request.Site, nil
}
