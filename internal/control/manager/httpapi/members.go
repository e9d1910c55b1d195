package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/leader"
	"github.com/palomar-broadcast/treecast/internal/control/replica"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

// historyCopyTimeout is below the CLI's default timeout, so that the operator learns why a removal waits.
const historyCopyTimeout = 30 * time.Second

const addressCheckTimeout = 5 * time.Second

type addManagerInput struct {
	IDParameter
	Body api.TopologyManager
}

type revokeManagerInput struct {
	IDParameter
	AllowUnknown bool `query:"allow_unknown" doc:"Accept an id of which the cluster has no record."`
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
	if err := s.completePendingRemoval(ctx, input.ID); err != nil {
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
	if err := s.addMember(ctx, input.Body); err != nil {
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

// completePendingRemoval revokes a leader that has removed itself, which would otherwise happen during or after its addition.
func (s *Server) completePendingRemoval(ctx context.Context, id string) error {
	for _, removal := range s.config.Store.Load().ListPendingRemovals() {
		if removal.ID == id && !slices.Contains(s.listMemberIDs(), id) {
			request := admission.RevokeManager{ID: id, IsPermanent: removal.IsPermanent, Signer: s.config.Credentials}
			return getSession(ctx).Submit(ctx, leader.Change{Request: request, Actor: removal.Actor})
		}
	}
	return nil
}

// addMember checks the API address of member, unless it has that one already. Replica.AddMember checks its Raft address.
func (s *Server) addMember(ctx context.Context, member api.TopologyManager) error {
	hasAddress := func(other api.TopologyManager) bool { return other.ID == member.ID && other.Address == member.Address }
	if !slices.ContainsFunc(s.config.Replica.ListMembers(), hasAddress) {
		dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: addressCheckTimeout}, Config: s.config.Credentials.NewClientTLSConfig(pki.FormatServerName(member.ID))}
		connection, err := dialer.DialContext(ctx, "tcp", member.Address)
		if err != nil {
			return fmt.Errorf("%w: manager %s does not respond at the API address %.200q; start it first, or correct the address: %w",
				replica.ErrInvalidMembership, member.ID, member.Address, err)
		}
		_ = connection.Close() // Only the handshake matters.
	}
	return s.config.Replica.AddMember(ctx, member)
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

func (s *Server) revokeManager(ctx context.Context, input *revokeManagerInput) (api.Status, error) {
	cluster, err := s.readView(ctx)
	if err != nil {
		return api.Status{}, err
	}
	_, isNode := cluster.State.Graph().FindNode(input.ID) // RevokeManager has its own error for those.
	if ids := s.listMemberIDs(); !input.AllowUnknown && !isNode && !slices.Contains(ids, input.ID) && !hasManagerRecord(cluster.State, input.ID) {
		return api.Status{}, api.NewProblem(api.ProblemNotFound,
			"the cluster has no record of manager %.80q; the managers are %s; allow_unknown (--allow-unknown) revokes it nonetheless", input.ID, strings.Join(ids, ", "))
	}
	return s.removeAndRevoke(ctx, admission.RevokeManager{ID: input.ID, IsPermanent: true, Signer: s.config.Credentials})
}

// hasManagerRecord also looks for the managers that an earlier release has removed without revoking them.
func hasManagerRecord(current *state.State, id string) bool {
	return current.HasPendingRemoval(id) || current.GetRevocations().RejectsNode(id) ||
		slices.ContainsFunc(current.ExportTopology().Managers, func(founder api.TopologyManager) bool { return founder.ID == id }) ||
		slices.ContainsFunc(current.ListEvents(0, state.MaxEventCount), func(event api.Event) bool {
			return event.Subject == id && (event.Kind == api.EventManagerAdded || event.Kind == api.EventManagerRemoved)
		})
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
	return s.buildStatus(getSession(ctx).BuildView(s.config.Store.Load()), nil), nil
}

func (s *Server) listMemberIDs() []string {
	var ids []string
	for _, member := range s.config.Replica.ListMembers() {
		ids = append(ids, member.ID)
	}
	return ids
}
