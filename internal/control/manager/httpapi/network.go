package httpapi

import (
	"context"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/leader"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
)

type drainInput struct {
	IDParameter
	ChangeParameters
	AllowExposed bool      `query:"allow_exposed" doc:"Also move the streams that lose protection without the target."`
	StartAt      time.Time `query:"start_at" doc:"Start of a maintenance window. Default: now."`
	EndAt        time.Time `query:"end_at" doc:"End of a maintenance window. Default: the undrain."`
	IfExists     bool      `query:"if_exists" doc:"Change the drain only if it exists."`
}

// DrainParameters selects one of the drains of a target.
type DrainParameters struct {
	IDParameter
	// StartAt is text, because the zero time differs from no value: it selects the drain without a start.
	StartAt string `query:"start_at" format:"date-time" doc:"Start of the maintenance window, or 0001-01-01T00:00:00Z for the drain without one. Default: the drain in force."`
}

func (p DrainParameters) parseStart() (*time.Time, error) {
	if p.StartAt == "" {
		return nil, nil
	}
	startAt, err := time.Parse(time.RFC3339, p.StartAt)
	if err != nil {
		return nil, api.NewProblem(api.ProblemInvalid, "query.start_at is %.80q, must be an RFC 3339 time", p.StartAt)
	}
	return &startAt, nil
}

type getDrainInput struct {
	DrainParameters
	ReadParameters
}

type undrainInput struct {
	DrainParameters
	ChangeParameters
}

type listLinksInput struct {
	ReadParameters
	At time.Time `query:"at" doc:"Show the reservations at this time. Default: now."`
}

type applyTopologyInput struct {
	ChangeParameters
	Body api.Topology
}

func (s *Server) registerNetworkRoutes() {
	registerScopedRead(s, api.RouteListLinks, "List links", listLinks)
	registerRead(s, api.RouteGetLinkDrain, "Get link drain", getDrain)
	register(s, api.RouteDrainLink, "Drain link", startDrain)
	register(s, api.RouteUndrainLink, "Undrain link", endDrain)
	registerScopedRead(s, api.RouteListNodes, "List nodes", listNodes)
	registerRead(s, api.RouteGetNodeDrain, "Get node drain", getDrain)
	register(s, api.RouteDrainNode, "Drain node", startDrain)
	register(s, api.RouteUndrainNode, "Undrain node", endDrain)
	register(s, api.RouteRevokeNode, "Revoke node", s.revokeNode)
	register(s, api.RouteGetTopology, "Get topology", s.getTopology)
	register(s, api.RouteApplyTopology, "Apply topology", applyTopology)
	register(s, api.RouteGetWhatIf, "Predict failure", s.predictFailure)
}

func listLinks(cluster view.Reader, input *listLinksInput) (api.LinkList, error) {
	return api.LinkList{Links: cluster.ListLinksAt(input.At)}, nil
}

func listNodes(cluster view.Reader, _ *ReadParameters) (api.NodeList, error) {
	return api.NodeList{Nodes: cluster.ListNodes()}, nil
}

func getDrain(cluster view.View, input *getDrainInput) (api.Drain, error) {
	startAt, err := input.parseStart()
	if err != nil {
		return api.Drain{}, err
	}
	return cluster.DescribeDrain(input.ID, startAt)
}

func startDrain(ctx context.Context, input *drainInput) (preview api.Drain, err error) {
	request := admission.Drain{Target: input.ID, AllowExposed: input.AllowExposed, StartAt: input.StartAt, EndAt: input.EndAt}
	if !input.DryRun {
		var change admission.Request = request
		if input.IfExists {
			change = admission.UpdateDrain{Drain: request}
		}
		return submitChange(ctx, false, change, func(outcome leader.Outcome) api.Drain {
			return describeChangedDrain(ctx, outcome, input.ID, new(request.FindStart(outcome.After)))
		})
	}
	err = getSession(ctx).Preview(ctx, func(in admission.Input) (err error) {
		if err := request.RequireExisting(in.State); err != nil && input.IfExists {
			return err
		}
		preview, err = admission.PreviewDrain(in, request)
		return err
	})
	return preview, err
}

func endDrain(ctx context.Context, input *undrainInput) (api.Drain, error) {
	startAt, err := input.parseStart()
	if err != nil {
		return api.Drain{}, err
	}
	return submitChange(ctx, input.DryRun, admission.Undrain{Target: input.ID, StartAt: startAt}, func(outcome leader.Outcome) api.Drain {
		return describeChangedDrain(ctx, outcome, input.ID, nil)
	})
}

func describeChangedDrain(ctx context.Context, outcome leader.Outcome, target string, startAt *time.Time) api.Drain {
	drain, _ := getSession(ctx).BuildView(outcome.After).DescribeDrain(target, startAt) // The accepted request has validated target.
	return drain
}

func (s *Server) revokeNode(ctx context.Context, input *objectChange) (api.Node, error) {
	return submitChange(ctx, input.DryRun, admission.RevokeNode{ID: input.ID, Signer: s.config.Credentials}, func(outcome leader.Outcome) api.Node {
		index, found := outcome.After.Graph().FindNode(input.ID)
		if !found {
			return api.Node{TopologyNode: api.TopologyNode{ID: input.ID}} // It was removed after an earlier attempt of this request.
		}
		return getSession(ctx).BuildView(outcome.After).ListNodes()[index]
	})
}

// getTopology lists the current replicas in place of those that founded the cluster.
func (s *Server) getTopology(ctx context.Context, _ *ReadParameters) (api.Topology, error) {
	cluster, err := s.readView(ctx)
	if err != nil {
		return api.Topology{}, err
	}
	exported := getScope(ctx, cluster.State).RedactTopology(cluster.State.ExportTopology())
	exported.Managers = s.config.Replica.ListMembers()
	return exported, nil
}

func applyTopology(ctx context.Context, input *applyTopologyInput) (api.TopologyDiff, error) {
	return submitChange(ctx, input.DryRun, admission.ApplyTopology{Topology: input.Body}, func(outcome leader.Outcome) api.TopologyDiff {
		return admission.DiffTopology(outcome.Before, outcome.After)
	})
}

// predictFailure answers one request at a time, because each may plan for hundreds of streams.
func (s *Server) predictFailure(ctx context.Context, input *objectRead) (api.WhatIf, error) {
	if err := s.predictions.Acquire(ctx, 1); err != nil {
		return api.WhatIf{}, api.NewProblem(api.ProblemOverloaded, "the request ended while it waited for other predictions: %v", err)
	}
	defer s.predictions.Release(1)
	cluster, err := s.readView(ctx)
	if err != nil {
		return api.WhatIf{}, err
	}
	return admission.PredictFailures(admission.Input{State: cluster.State, Now: s.config.Replica.GetTime(), GetCancellation: ctx.Err}, input.ID)
}
