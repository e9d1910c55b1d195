package httpapi

import (
	"bytes"
	"context"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/buildinfo"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/leader"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
)

type addManagerInput struct {
	IDParameter
	Body api.TopologyManager
}

type backupOutput struct {
	ContentType string `header:"Content-Type"`
	Body        []byte `contentType:"application/octet-stream"`
}

func (s *Server) registerClusterRoutes() {
	registerRead(s, api.RouteGetStatus, "Get status", s.getStatus)
	registerOperation(s, api.RouteGetBackup, s.describeOperation(api.RouteGetBackup, "Get backup"), s.getBackup)
	register(s, api.RouteAddManager, "Add manager", s.addManager)
	register(s, api.RouteRemoveManager, "Remove manager", s.removeManager)
}

func (s *Server) getStatus(cluster view.View, _ *ReadParameters) (api.Status, error) {
	status, local := cluster.BuildStatus(), s.config.Replica.GetStatus()
	leader, _ := s.config.Replica.GetLeader()
	status.Leader, status.Replica, status.Managers = leader.ID, s.config.Credentials.ID, s.config.Replica.ListMembers()
	status.Version, status.Epoch, status.Term = buildinfo.GetVersion(), local.Epoch, local.Term
	return status, nil
}

// getBackup buffers the backup, so that a failure is an error response and not a truncated file.
func (s *Server) getBackup(ctx context.Context, _ *struct{}) (*backupOutput, error) {
	var backup bytes.Buffer
	err := s.config.Replica.Backup(ctx, &backup)
	return &backupOutput{ContentType: "application/octet-stream", Body: backup.Bytes()}, err
}

func (s *Server) addManager(ctx context.Context, input *addManagerInput) (api.Status, error) {
	if input.Body.ID != input.ID {
		return api.Status{}, api.NewProblem(api.ProblemInvalid, "id is %.80q in the body and %.80q in the path", input.Body.ID, input.ID)
	}
	if err := s.config.Replica.AddMember(ctx, input.Body); err != nil {
		return api.Status{}, err
	}
	return s.recordMembershipChange(ctx, admission.RecordEvent{Kind: api.EventManagerAdded, Subject: input.ID, Message: "at " + input.Body.Address})
}

func (s *Server) removeManager(ctx context.Context, input *IDParameter) (api.Status, error) {
	if err := s.config.Replica.RemoveMember(ctx, input.ID); err != nil {
		return api.Status{}, err
	}
	return s.recordMembershipChange(ctx, admission.RecordEvent{Kind: api.EventManagerRemoved, Subject: input.ID, Message: "is not a member"})
}

// recordMembershipChange succeeds without the event, because a leader that has removed itself cannot commit it.
func (s *Server) recordMembershipChange(ctx context.Context, event admission.RecordEvent) (api.Status, error) {
	if err := getSession(ctx).Submit(ctx, leader.Change{Request: event, Actor: getActor(ctx)}); err != nil {
		s.config.Logger.Warn("membership change is missing from the event log",
			"kind", event.Kind, "manager", event.Subject, "actor", getActor(ctx), "error", err)
	}
	return s.getStatus(getSession(ctx).BuildView(s.config.Store.Load()), nil)
}
