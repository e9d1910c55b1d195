package httpapi

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/dashboard"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
	"github.com/palomar-broadcast/treecast/internal/control/scope"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

const (
	// dashboardPathPrefix starts the paths of the reads that only the page uses. They change with it, so they are not part of the API.
	dashboardPathPrefix = "/dashboard/v1/"
	// maxAssessmentAge is how long all open pages share one assessment of an unchanged state.
	maxAssessmentAge = 500 * time.Millisecond
)

type overviewInput struct {
	ReadParameters
	Search string `query:"search" maxLength:"200"`
	Offset int    `query:"offset" minimum:"0"`
	Limit  int    `query:"limit" minimum:"0" maximum:"500"`
}

type scheduleInput struct {
	ReadParameters
	From   time.Time `query:"from"`
	Hours  int       `query:"hours" default:"24" minimum:"1" maximum:"8784"`
	Link   string    `query:"link"`
	Search string    `query:"search" maxLength:"200"`
}

// overview is what the page reads every second.
type overview struct {
	// Time lets the page correct the clock of its own machine.
	Time    time.Time       `json:"time"`
	Token   api.TokenSpec   `json:"token"`
	Status  api.Status      `json:"status"`
	Drains  []api.Drain     `json:"drains"`
	Streams view.StreamPage `json:"streams"`
	Alarms  alarmPage       `json:"alarms"`
}

// alarmPage holds the most severe of Count active alarms.
type alarmPage struct {
	Rows          []api.Alarm `json:"rows"`
	Count         int         `json:"count"`
	CriticalCount int         `json:"critical_count"`
}

func newAlarmPage(alarms []api.Alarm) alarmPage {
	const maxRowCount = 200
	page := alarmPage{Rows: alarms[:min(len(alarms), maxRowCount)], Count: len(alarms)}
	for _, alarm := range alarms {
		if alarm.Severity == api.SeverityCritical {
			page.CriticalCount++
		}
	}
	return page
}

// assessment is the part of an overview that visits every stream, and is the same for all users. It is immutable.
type assessment struct {
	createdAt time.Time
	status    api.Status
	drains    []api.Drain
	rows      []view.StreamRow
	alarms    alarmPage
}

// listRows returns the rows as token may see them. Redaction must precede a search, whose result would otherwise reveal a secret.
func (a assessment) listRows(token state.Token) []view.StreamRow {
	if token.Role.Includes(api.RoleOperator) {
		return a.rows
	}
	return convertItems(a.rows, redactRow)
}

// overviewHandler answers the reads that share an assessment.
type overviewHandler struct {
	server *Server
	// mutex guards latest. It is held during an assessment, so that only one runs at a time.
	mutex  sync.Mutex
	latest assessment
}

func (s *Server) registerDashboard() {
	dashboard.Register(s.mux)
	handler := &overviewHandler{server: s}
	registerDashboardRead(s, "overview", "Get dashboard overview", handler.getOverview)
	registerDashboardRead(s, "streams/{id}", "Get dashboard stream", assessStream)
	registerDashboardRead(s, "schedule", "Get dashboard schedule", handler.getSchedule)
}

func newDashboardRoute(path string) api.Route {
	return api.Route{Method: http.MethodGet, Path: dashboardPathPrefix + path, Role: api.RoleViewer}
}

func registerDashboardRead[Input, Body any](s *Server, path, summary string, describe func(view.View, state.Token, *Input) (Body, error)) {
	route := newDashboardRoute(path)
	operation := s.describeOperation(route, summary)
	operation.Hidden = true
	// The body's type is any, which keeps Body out of the OpenAPI document's schemas.
	registerOperation(s, route, operation, func(ctx context.Context, input *Input) (*output[any], error) {
		cluster, err := s.readView(ctx)
		if err != nil {
			return nil, err
		}
		body, err := describe(cluster, getToken(ctx), input)
		return &output[any]{Status: http.StatusOK, Body: body}, err
	})
}

func (h *overviewHandler) getOverview(cluster view.View, token state.Token, input *overviewInput) (overview, error) {
	shared, err := h.assessForToken(cluster, token)
	return overview{
		Time: h.server.config.Replica.GetTime(), Token: token.TokenSpec, Status: shared.status, Drains: shared.drains, Alarms: shared.alarms,
		Streams: view.SelectPage(shared.listRows(token), input.Search, input.Offset, input.Limit),
	}, err
}

// assessForToken shares nothing with a token that sees only some streams, and visits only those.
func (h *overviewHandler) assessForToken(cluster view.View, token state.Token) (assessment, error) {
	limits := scope.New(token.Token, cluster.State.Graph())
	if !limits.IsSelective() {
		return h.assessCluster(cluster)
	}
	reader := cluster.Restrict(limits)
	return assessment{
		rows: reader.AssessStreams(), status: h.server.buildStatus(cluster, limits), drains: []api.Drain{},
		alarms: newAlarmPage(reader.ListAlarms(view.Managers{})),
	}, nil
}

func (h *overviewHandler) assessCluster(cluster view.View) (_ assessment, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.latest.createdAt) < maxAssessmentAge && h.latest.status.AppliedIndex >= cluster.State.Position().Index {
		return h.latest, nil
	}
	rows := cluster.AssessStreams() // This fills the streams' caches in parallel, so it precedes their other uses.
	status := h.server.buildStatus(cluster, nil)
	drains := make([]api.Drain, len(cluster.State.ListDrains()))
	for offset, drain := range cluster.State.ListDrains() {
		if drains[offset], err = cluster.DescribeDrain(drain.Target, &drain.StartAt); err != nil {
			return assessment{}, err
		}
	}
	h.latest = assessment{status: status, drains: drains, rows: rows, alarms: newAlarmPage(cluster.ListAlarms(h.server.describeManagers())), createdAt: time.Now()}
	return h.latest, nil
}

func assessStream(cluster view.View, token state.Token, input *objectRead) (view.StreamAssessment, error) {
	limits := scope.New(token.Token, cluster.State.Graph())
	stream, err := admission.FindVisibleStream(cluster.State, limits, input.ID)
	if err != nil {
		return view.StreamAssessment{}, err
	}
	result := cluster.Restrict(limits).AssessStream(stream)
	if !token.Role.Includes(api.RoleOperator) {
		result.Stream, result.Row = redactStreamIDs(result.Stream), redactRow(result.Row)
		result.Inputs, result.Receivers = convertItems(result.Inputs, redactCondition), convertValues(result.Receivers, redactCondition)
	}
	return result, nil
}

func redactCondition(condition view.Condition) view.Condition {
	condition.Reason = endpoint.RedactStreamIDs(condition.Reason)
	return condition
}

func redactRow(row view.StreamRow) view.StreamRow { return row.RedactReasons(endpoint.RedactStreamIDs) }

func (h *overviewHandler) getSchedule(cluster view.View, token state.Token, input *scheduleInput) (view.Schedule, error) {
	shared, err := h.assessForToken(cluster, token)
	if input.From.After(time.Now().AddDate(admission.MaxBookingYears, 0, 0)) {
		return view.Schedule{}, api.NewProblem(api.ProblemInvalid, "query.from is %s, must be at most %d years ahead", input.From.Format(time.RFC3339), admission.MaxBookingYears)
	}
	duration := time.Duration(input.Hours) * time.Hour
	reader := cluster.Restrict(scope.New(token.Token, cluster.State.Graph()))
	return reader.BuildSchedule(view.ScheduleFilter{From: input.From, Duration: duration, Link: input.Link, Search: input.Search, Rows: shared.listRows(token)}), err
}
