package httpapi

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"strconv"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/fence"
)

type requestIDKey struct{}

// isChange reports whether request can change the replicated state.
func isChange(route api.Route, request *http.Request) bool {
	isDryRun, _ := strconv.ParseBool(request.URL.Query().Get(api.QueryDryRun))
	return route.Method != http.MethodGet && route != api.RouteCreateTicket && route != api.RouteTestLink && !isDryRun
}

// rejectAbandonedAttempt returns an error if request has no deadline, and its client has left before all of it arrived.
func (s *Server) rejectAbandonedAttempt(response http.ResponseWriter, request *http.Request, maxBytes int64) error {
	if fence.HasDeadline(request.Header) {
		return nil
	}
	if err := s.bufferAuthenticatedBody(request, maxBytes); err != nil {
		return err
	}
	return fence.ConfirmPresence(response, request)
}

// bufferAuthenticatedBody calls bufferBody once, and only for a token that this replica knows, because the body uses memory.
func (s *Server) bufferAuthenticatedBody(request *http.Request, maxBytes int64) (err error) {
	secret, _ := getBearerSecret(request)
	if _, isKnown := s.config.Store.Load().FindToken(secret); isKnown && request.GetBody == nil {
		_, err = bufferBody(request, maxBytes)
	}
	return err
}

// serveAttempt executes one attempt of a change on the leader, unless it has expired. body is the request's whole body.
func (s *Server) serveAttempt(response http.ResponseWriter, request *http.Request, body []byte) error {
	ctx := request.Context()
	digest := computeDigest(request.Method, request.URL.Path, request.URL.Query().Encode(), request.Header.Get("If-Match"), string(body))
	endAttempt, err := getSession(ctx).BeginAttempt(ctx, digest)
	if err != nil {
		return err
	}
	defer endAttempt()
	clock := getSession(ctx).GetClock()
	clock.WriteTime(response.Header())
	if err := clock.CheckDeadline(request.Header); err != nil {
		return err
	}
	if key := request.Header.Get(api.HeaderIdempotencyKey); key != "" {
		request = addContextValue(request, requestIDKey{}, computeDigest(getActor(ctx), key, digest))
	}
	s.operations.Adapter().ServeHTTP(response, request)
	return nil
}

// getRequestID returns the id that all attempts of a change share, or "" if the client has sent no key.
func getRequestID(ctx context.Context) string {
	id, _ := ctx.Value(requestIDKey{}).(string)
	return id
}

func computeDigest(parts ...string) string {
	const digestBytes = 15
	hash := sha256.New()
	for _, part := range parts {
		fmt.Fprintf(hash, "%d:%s", len(part), part)
	}
	return base64.RawURLEncoding.EncodeToString(hash.Sum(nil)[:digestBytes])
}
