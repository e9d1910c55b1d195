package httpapi

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/leader"
	"github.com/palomar-broadcast/treecast/internal/control/replica"
)

// historyCopyTimeout is below the CLI's default timeout, so that the operator learns why a removal waits.
const historyCopyTimeout = 30 * time.Second

type addManagerInput struct {
	IDParameter
	Body api.TopologyManager
}

func (s *Server) registerMemberRoutes() {
	register(s, api.RouteAddManager, "Add manager", s.addManager)
	register(s, api.RouteRemoveManager, "Remove manager", s.removeManager)
	register(s, api.RouteRevokeManager, "Revoke manager", s.revokeManager)
}

func (s *Server) addManager(ctx context.Context, input *addManagerInput) (api.Status, error) {
	if input.Body.ID != input.ID {
		return api.Status{}, api.NewProblem(api.ProblemInvalid, "id is %.80q in the body and %.80q in the path", input.Body.ID, input.ID)
	}
	if err := admission.CheckManagerID(s.config.Store.Load(), input.ID); err != nil {
		return api.Status{}, err
	}
	wasRevoked := s.config.Store.Load().GetRevocations().RejectsNode(input.ID)
	if wasRevoked {
		if err := submitRequest(ctx, admission.ReadmitManager{ID: input.ID, Signer: s.config.Credentials}); err != nil {
			return api.Status{}, err
		}
		// AddMember connects at once, and the credentials follow the state with a short delay.
		s.config.Credentials.EnforceRevocations(s.config.Store.Load().GetRevocations())
	}
	if err := s.config.Replica.AddMember(ctx, input.Body); err != nil {
		if wasRevoked && errors.Is(err, replica.ErrInvalidMembership) && !slices.Contains(s.listMemberIDs(), input.ID) {
			_ = submitRequest(ctx, admission.RevokeManager{ID: input.ID, Signer: s.config.Credentials}) // After a failure, the pending removal does this.
		}
		return api.Status{}, err
	}
	event := admission.RecordEvent{Kind: api.EventManagerAdded, Subject: input.ID, Message: "at " + input.Body.Address}
	if err := submitRequest(ctx, event); err != nil {
		s.config.Logger.Warn("new manager is missing from the event log", "manager", input.ID, "actor", getActor(ctx), "error", err)
	}
	return s.describeMembership(ctx)
}

// removeManager accepts only an id that is or was a member, so that a misspelt one is an error.
func (s *Server) removeManager(ctx context.Context, input *IDParameter) (api.Status, error) {
	cluster, err := s.readView(ctx)
	if err != nil {
		return api.Status{}, err
	}
	wasMember := cluster.State.HasPendingRemoval(input.ID) || cluster.State.GetRevocations().RejectsNode(input.ID)
	if ids := s.listMemberIDs(); !wasMember && !slices.Contains(ids, input.ID) {
		return api.Status{}, api.NewProblem(api.ProblemNotFound, "%.80q is not a manager; the managers are %s", input.ID, strings.Join(ids, ", "))
	}
	if err := s.preserveHistory(ctx, input.ID); err != nil {
		return api.Status{}, err
	}
	return s.removeAndRevoke(ctx, admission.RevokeManager{ID: input.ID, Signer: s.config.Credentials})
}

// preserveHistory waits until the history does not depend on the member removedID, from which nothing can be copied after its removal.
func (s *Server) preserveHistory(ctx context.Context, removedID string) error {
	if !slices.Contains(s.listMemberIDs(), removedID) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, historyCopyTimeout)
	defer cancel()
	if err := s.config.Archive.ReplicateBeforeRemoval(ctx, s.config.Credentials.ID, removedID); err != nil {
		return api.NewProblem(api.ProblemRefused, "manager %s cannot be removed until two others have the whole history; try again later: %v", removedID, err)
	}
	return nil
}

func (s *Server) revokeManager(ctx context.Context, input *IDParameter) (api.Status, error) {
	return s.removeAndRevoke(ctx, admission.RevokeManager{ID: input.ID, IsPermanent: true, Signer: s.config.Credentials})
}

// removeAndRevoke removes a member first, because a revoked member would count in the quorum and never vote.
func (s *Server) removeAndRevoke(ctx context.Context, request admission.RevokeManager) (api.Status, error) {
	if slices.Contains(s.listMemberIDs(), request.ID) {
		if err := submitRequest(ctx, admission.BeginManagerRemoval{ID: request.ID, IsPermanent: request.IsPermanent}); err != nil {
			return api.Status{}, err
		}
		if err := s.config.Replica.RemoveMember(ctx, request.ID); err != nil {
			return api.Status{}, err
		}
	}
	// A leader that has removed itself can commit nothing. The next one revokes it.
	if request.ID != s.config.Credentials.ID {
		if err := submitRequest(ctx, request); err != nil {
			return api.Status{}, err
		}
	}
	return s.describeMembership(ctx)
}

func submitRequest(ctx context.Context, request admission.Request) error {
	return getSession(ctx).Submit(ctx, leader.Change{Request: request, Actor: getActor(ctx)})
}

func (s *Server) describeMembership(ctx context.Context) (api.Status, error) {
	return s.getStatus(getSession(ctx).BuildView(s.config.Store.Load()), nil)
}

func (s *Server) listMemberIDs() []string {
	var ids []string
	for _, member := range s.config.Replica.ListMembers() {
		ids = append(ids, member.ID)
	}
	return ids
}
