package httpapi

import (
	"net/http"
	"strings"
	"sync"

	"golang.org/x/time/rate"

	"github.com/palomar-broadcast/treecast/api"
)

// Each token may make maxRequestRate requests a second, in bursts of maxRequestBurst.
const (
	maxRequestRate  = 2_000
	maxRequestBurst = 4_000
)

// requireRole calls next if the request's token includes role and is within its rate limit.
func (s *Server) requireRole(role api.Role, next http.Handler) handlerFunc {
	return func(response http.ResponseWriter, request *http.Request) error {
		secret, err := getBearerSecret(request)
		if err != nil {
			return err
		}
		// An old disk may hold revoked tokens and deleted streams (I6).
		if !s.config.Replica.HasCaughtUp() {
			return api.NewProblem(api.ProblemNoQuorum, "%s has not caught up with a leader since it started", s.config.Credentials.ID)
		}
		token, err := s.authorizeToken(secret, role)
		if err != nil {
			return err
		}
		response.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(response, addContextValue(request, actorKey{}, token.Name))
		return nil
	}
}

func (s *Server) authorizeToken(secret string, role api.Role) (api.Token, error) {
	token, found := s.config.Store.Load().FindToken(secret)
	switch {
	case !found:
		return token, api.NewProblem(api.ProblemUnauthenticated, "the token is unknown or revoked")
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
