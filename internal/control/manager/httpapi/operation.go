package httpapi

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/leader"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
)

const (
	maxBodyBytes         = 1 << 20
	maxTopologyBodyBytes = 16 << 20
	// requestTimeout bounds an API request, a wait for events included.
	requestTimeout = 2 * time.Minute
)

// IDParameter is the path parameter of the routes that name one object. Huma reads only exported embedded structs.
type IDParameter struct {
	ID string `path:"id"`
}

// ReadParameters is embedded in the input of each read. routeRequest acts on it.
type ReadParameters struct {
	Stale bool `query:"stale" doc:"Answer from this replica's state, without a quorum."`
}

// ChangeParameters is embedded in the input of each change.
type ChangeParameters struct {
	DryRun bool `query:"dry_run" doc:"Report the result and commit nothing."`
}

type objectRead struct {
	IDParameter
	ReadParameters
}

type objectChange struct {
	IDParameter
	ChangeParameters
}

// output is a response in the form that huma expects.
type output[Body any] struct {
	Status int
	Body   Body
}

// register adds an operation that answers with status 200.
func register[Input, Body any](s *Server, route api.Route, summary string, handle func(context.Context, *Input) (Body, error)) {
	registerOperation(s, route, s.describeOperation(route, summary), func(ctx context.Context, input *Input) (*output[Body], error) {
		body, err := handle(ctx, input)
		return &output[Body]{Status: http.StatusOK, Body: body}, err
	})
}

// registerRead adds an operation whose answer is a function of the cluster's view.
func registerRead[Input, Body any](s *Server, route api.Route, summary string, describe func(view.View, *Input) (Body, error)) {
	register(s, route, summary, func(ctx context.Context, input *Input) (body Body, err error) {
		cluster, err := s.readView(ctx)
		if err != nil {
			return body, err
		}
		return describe(cluster, input)
	})
}

func registerOperation[Input, Output any](
	s *Server, route api.Route, operation huma.Operation, handle func(context.Context, *Input) (*Output, error),
) {
	// Huma adds the parameters and the body of Input to its own copy of operation.
	s.operations.OpenAPI().OnAddOperation = []huma.AddOpFunc{func(_ *huma.OpenAPI, completed *huma.Operation) { operation = *completed }}
	huma.Register(s.operations, operation, func(ctx context.Context, input *Input) (*Output, error) {
		result, err := handle(ctx, input)
		if err == nil {
			return result, nil
		}
		problem := convertToProblem(err)
		if problem.Type == api.ProblemInternal {
			s.config.Logger.Error("request failed", "operation", operation.OperationID, "error", err)
		}
		return nil, s.redactProblem(ctx, problem)
	})
	handler := s.routeRequest(route, &operation, s.requireAccess(route, s.serveOperation(route, &operation)))
	s.addRoute(route.Method, route.Path, s.config.Metrics.InstrumentHandler(operation.OperationID, handler))
}

// addRoute also answers the other methods of path with a problem.
func (s *Server) addRoute(method, path string, handler http.Handler) {
	s.mux.Handle(method+" "+path, handler)
	if s.allowedMethods[path] == nil {
		s.mux.Handle(path, handlerFunc(func(response http.ResponseWriter, request *http.Request) error {
			allowed := strings.Join(s.allowedMethods[path], ", ")
			response.Header().Set("Allow", allowed)
			return api.NewProblem(api.ProblemMethodNotAllowed, "method is %.20q, must be one of %s", request.Method, allowed)
		}))
	}
	s.allowedMethods[path] = append(s.allowedMethods[path], method)
}

// routeRequest calls next on this replica for a stale read, and for a read of the history while
// it has no leader. It calls next on the leader for any other request.
func (s *Server) routeRequest(route api.Route, operation *huma.Operation, next handlerFunc) handlerFunc {
	return func(response http.ResponseWriter, request *http.Request) error {
		if _, err := getBearerSecret(request); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
		defer cancel()
		request = request.WithContext(ctx)
		query, err := validateRequest(route, operation, request)
		if err != nil {
			return err
		}
		// Every body is JSON, although 'curl --data' labels it as a form.
		request.Header.Del("Content-Type")
		if isStale, _ := strconv.ParseBool(query.Get(api.QueryStale)); isStale && request.Method == http.MethodGet {
			return next(response, request)
		}
		if slices.Contains(historyRoutes, route) && !s.config.Replica.IsCurrent() {
			response.Header().Set(api.HeaderStale, "true")
			return next(response, request)
		}
		if isChange(route, request) {
			if err := s.rejectAbandonedAttempt(response, request, operation.MaxBodyBytes); err != nil {
				return err
			}
			return s.routeToLeader(next, s.newChangeForwarder(operation.MaxBodyBytes))(response, request)
		}
		return s.routeToLeader(next, s.newForwarder(s.readTransport))(response, request)
	}
}

// serveOperation reads the whole request, and passes it to huma.
func (s *Server) serveOperation(route api.Route, operation *huma.Operation) handlerFunc {
	return func(response http.ResponseWriter, request *http.Request) error {
		body, err := bufferBody(request, operation.MaxBodyBytes)
		if err != nil {
			return err
		}
		if err := s.validateBodyFields(operation, body); err != nil {
			return err
		}
		if isChange(route, request) {
			return s.serveAttempt(response, request, body)
		}
		s.operations.Adapter().ServeHTTP(response, request)
		return nil
	}
}

// readView is linearizable except in a stale read.
func (s *Server) readView(ctx context.Context) (view.View, error) {
	if session := getSession(ctx); session != nil {
		if err := session.ConfirmLeadership(ctx); err != nil {
			return view.View{}, err
		}
	}
	if session := s.config.GetSession(); session != nil {
		return session.BuildView(s.config.Store.Load()), nil
	}
	// Only the leader has the nodes' reports.
	return view.New(s.config.Replica.GetTime(), s.config.Store.Load(), &admission.Monitor{}), nil
}

// submitChange commits or previews request, and returns what describe makes of the states before and after it.
func submitChange[Result any](
	ctx context.Context, isDryRun bool, request admission.Request, describe func(leader.Outcome) Result,
) (result Result, err error) {
	return submitDescribedChange(ctx, leader.Change{Request: request, IsDryRun: isDryRun}, describe)
}

// submitDescribedChange sets the id, the actor and the Describe function of change, and submits it.
func submitDescribedChange[Result any](ctx context.Context, change leader.Change, describe func(leader.Outcome) Result) (result Result, err error) {
	change.ID, change.Actor = getRequestID(ctx), getActor(ctx)
	change.Token = getToken(ctx).Token
	change.Describe = func(outcome leader.Outcome) { result = describe(outcome) }
	err = getSession(ctx).Submit(ctx, change)
	return result, err
}
