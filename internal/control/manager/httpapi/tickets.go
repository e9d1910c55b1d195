package httpapi

import (
	"context"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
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
	stream, err := findVisibleStream(ctx, cluster, input.ID)
	if err != nil {
		return api.Ticket{}, err
	}
	limits := getScope(ctx, cluster.State)
	if err := limits.CheckTicket(stream, input.Body); err != nil {
		return api.Ticket{}, err
	}
	site, err := selectTicketSite(limits.SummarizeStream(cluster.State, stream), input.Body)
	if err != nil {
		return api.Ticket{}, err
	}
	graph := cluster.State.Graph()
	gateways := graph.FindGateways(site)
	if input.Body.Direction == api.DirectionSend {
		gateways = stream.Base().Plan.ListOrigins(graph)
	}
	ticket := api.Ticket{ExpiresAt: s.config.Replica.GetTime().Add(ticketLifetime).Truncate(time.Second)}
	for _, index := range gateways {
		gateway := graph.Node(index)
		if cluster.State.IsRevoked(gateway.ID) {
			continue
		}
		grant := pki.Grant{Site: gateway.ID, StreamID: input.ID, Direction: input.Body.Direction, Token: getToken(ctx).Fingerprint(), TokenName: getToken(ctx).Name}
		switch secret, err := s.config.Credentials.SignTicket(grant, ticket.ExpiresAt); {
		case err != nil:
			return api.Ticket{}, err
		case ticket.Site == "":
			ticket.Site, ticket.Address, ticket.Secret = gateway.ID, gateway.Address, secret
		default:
			ticket.Partner = &api.PartnerTicket{Gateway: gateway.ID, Address: gateway.Address, Secret: secret}
		}
	}
	if ticket.Site == "" {
		return api.Ticket{}, api.NewProblem(api.ProblemInvalid, "site %s is revoked", site)
	}
	return ticket, nil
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
