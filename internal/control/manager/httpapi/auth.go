package httpapi

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// Each token may make maxRequestRate requests a second, in bursts of maxRequestBurst.
const (
	maxRequestRate  = 2_000
	maxRequestBurst = 4_000
)

// requireAccess calls next if the request's token has the role and the scope that route needs, and is within its rate limit.
// If the token is revoked while next runs, the request's context ends. An expiry ends nothing.
func (s *Server) requireAccess(route api.Route, next http.Handler) handlerFunc {
	s.tokenRoutes = append(s.tokenRoutes, route)
	return func(response http.ResponseWriter, request *http.Request) error {
		secret, err := getBearerSecret(request)
		if err != nil {
			return err
		}
		// An old disk may hold revoked tokens and deleted streams (I6).
		if !s.config.Replica.GetRecentRole().HasCaughtUp {
			return api.NewProblem(api.ProblemNoQuorum, "%s has not caught up with a leader since it started", s.config.Credentials.ID)
		}
		token, err := s.authorizeToken(request.Context(), secret, route.Role)
		if err != nil {
			return err
		}
		if err := checkRouteScope(route, token.TokenSpec); err != nil {
			return err
		}
		response.Header().Set("Cache-Control", "no-store")
		ctx, cancel := context.WithCancelCause(context.WithValue(request.Context(), tokenKey{}, token))
		defer cancel(nil)
		go func() { cancel(s.waitForRevocation(ctx, token)) }()
		next.ServeHTTP(response, request.WithContext(ctx))
		return nil
	}
}

// waitForRevocation returns the error of checkRevocation as soon as there is one, or nil when ctx ends.
func (s *Server) waitForRevocation(ctx context.Context, token state.Token) error {
	for {
		changed := s.config.Credentials.Changed()
		if err := s.checkRevocation(token); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *Server) checkRevocation(token state.Token) error {
	if s.config.Credentials.IsTokenRevoked(token.Fingerprint()) {
		return api.NewProblem(api.ProblemUnauthenticated, "token %s is revoked", token.Name)
	}
	return nil
}

func (s *Server) authorizeToken(ctx context.Context, secret string, role api.Role) (state.Token, error) {
	token, found := s.config.Store.Load().FindToken(secret)
	if session := getSession(ctx); !found && session != nil { // A deposed leader lacks the tokens that its successor has created.
		if err := session.ConfirmLeadership(ctx); err != nil {
			return token, err
		}
		token, found = s.config.Store.Load().FindToken(secret)
	}
	switch {
	case !found:
		return token, api.NewProblem(api.ProblemUnauthenticated, "the token is unknown or revoked")
	case token.IsExpired(s.config.Replica.GetTime()):
		return token, api.NewProblem(api.ProblemUnauthenticated, "token %s expired at %s", token.Name, token.ExpiresAt.Format(time.RFC3339))
	case !token.Role.Includes(role):
		return token, api.NewProblem(api.ProblemForbidden, "token %s has role %s, this operation needs %s", token.Name, token.Role, role)
	case !s.rateLimits.allowRequest(token.Name):
		return token, api.NewProblem(api.ProblemRateLimited, "token %s exceeds %d requests a second", token.Name, maxRequestRate)
	}
	return token, nil
}

func getBearerSecret(request *http.Request) (string, error) {
	scheme, secret, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") || secret == "" {
		return "", api.NewProblem(api.ProblemUnauthenticated, "the request needs the header 'Authorization: Bearer TOKEN'")
	}
	return strings.TrimSpace(secret), nil
}

// rateLimits holds a token bucket for each authenticated token name. The zero value is ready to use.
type rateLimits struct {
	mutex    sync.Mutex
	limiters map[string]*rate.Limiter
}

func (r *rateLimits) allowRequest(tokenName string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.limiters == nil {
		r.limiters = map[string]*rate.Limiter{}
	}
	if r.limiters[tokenName] == nil {
		r.limiters[tokenName] = rate.NewLimiter(maxRequestRate, maxRequestBurst)
	}
	return r.limiters[tokenName].Allow()
}
