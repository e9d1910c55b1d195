package httpapi

import (
	"bytes"
	"context"
	"encoding/hex"
	"net/http"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/buildinfo"
	"github.com/palomar-broadcast/treecast/internal/control/certificate"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
	"github.com/palomar-broadcast/treecast/internal/control/scope"
)

type backupOutput struct {
	ContentType string `header:"Content-Type"`
	Body        []byte `contentType:"application/octet-stream"`
}

type historyBackupInput struct {
	After string `query:"after" doc:"The hexadecimal key with which the previous page ends."`
}

func (s *Server) registerClusterRoutes() {
	register(s, api.RouteGetStatus, "Get status", s.getStatus)
	registerOperation(s, api.RouteGetBackup, s.describeOperation(api.RouteGetBackup, "Get backup"), s.getBackup)
	registerOperation(s, api.RouteGetHistoryBackup, s.describeOperation(api.RouteGetHistoryBackup, "Get history backup"), s.getHistoryBackup)
	registerRead(s, api.RouteListCertificates, "List certificates", s.listCertificates)
	s.addRoute(http.MethodGet, nodeapi.CredentialsPath, s.config.Credentials.NewReportHandler())
}

func (s *Server) getStatus(ctx context.Context, _ *ReadParameters) (api.Status, error) {
	cluster, err := s.readView(ctx)
	if err != nil {
		return api.Status{}, err
	}
	return s.buildStatus(cluster, getScope(ctx, cluster.State)), nil
}

func (s *Server) buildStatus(cluster view.View, limits *scope.Scope) api.Status {
	status, local := cluster.Restrict(limits).BuildStatus(), s.config.Replica.GetStatus()
	leader, _ := s.config.Replica.GetLeader()
	status.Leader, status.Replica, status.Managers = leader.ID, s.config.Credentials.ID, s.config.Replica.ListMembers()
	status.Version, status.Epoch, status.Term = buildinfo.GetVersion(), local.Epoch, local.Term
	status.ManagerStates = local.Members
	if limits.IsSelective() {
		return status
	}
	status.Warnings = append(status.Warnings, certificate.ListExpiryWarnings(certificate.List(cluster.State, s.listMemberIDs()), s.config.Replica.GetTime())...)
	status.Warnings = append(status.Warnings, s.config.Consistency.ListWarnings(s.listMemberIDs())...)
	status.Builds = cluster.CountBuilds(s.config.Consistency.CollectBuilds(s.listMemberIDs()))
	return status
}

// getBackup buffers the backup, so that a failure is an error response and not a truncated file.
func (s *Server) getBackup(ctx context.Context, _ *struct{}) (*backupOutput, error) {
	var backup bytes.Buffer
	err := s.config.Replica.Backup(ctx, &backup)
	return &backupOutput{ContentType: "application/octet-stream", Body: backup.Bytes()}, err
}

func (s *Server) getHistoryBackup(ctx context.Context, input *historyBackupInput) (*backupOutput, error) {
	afterKey, err := hex.DecodeString(input.After)
	if err != nil {
		return nil, api.NewProblem(api.ProblemInvalid, "query.after is %.80q, must be hexadecimal", input.After)
	}
	page, err := s.config.Archive.ExportPage(ctx, string(afterKey))
	return &backupOutput{ContentType: "application/octet-stream", Body: page}, err
}

func (s *Server) listCertificates(cluster view.View, _ *ReadParameters) (api.CertificateList, error) {
	return api.CertificateList{Certificates: certificate.List(cluster.State, s.listMemberIDs())}, nil
}
