package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/requestbody"
)

// This file rejects the parts of a request that huma or a handler would ignore.

// maxEmptyBodyBytes bounds the body of an operation that takes none: "{}" and white space.
const maxEmptyBodyBytes = 64

var (
	preconditionHeaders = []string{"If-Match", "If-None-Match", "If-Unmodified-Since"}
)

// validateRequest returns the query. It precedes forwarding, because a leader of an older build rejects less.
func validateRequest(route api.Route, operation *huma.Operation, request *http.Request) (url.Values, error) {
	if err := validatePreconditions(operation, request.Header); err != nil {
		return nil, err
	}
	if operation.RequestBody == nil {
		if err := discardEmptyBody(operation, request); err != nil {
			return nil, err
		}
	}
	return parseQuery(route, request)
}

// parseQuery rejects a second value of a parameter, and a value that equals its absence.
func parseQuery(route api.Route, request *http.Request) (url.Values, error) {
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, api.NewProblem(api.ProblemMalformed, "query: %v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		values := query[name]
		isFirstPage := route == api.RouteGetHistoryBackup && name == api.QueryAfter
		switch isEmpty := slices.Contains(values, ""); {
		case isEmpty && name == api.QueryDryRun:
			return nil, api.NewProblem(api.ProblemInvalid, "query.%s is empty, must be true or false", name)
		case isEmpty && !isFirstPage:
			return nil, api.NewProblem(api.ProblemInvalid, "query.%.80s is empty, must have a value or be omitted", name)
		case len(values) > 1 && name != api.QueryLabel:
			return nil, api.NewProblem(api.ProblemInvalid, "query.%.80s has %d values, must have 1", name, len(values))
		case name == api.QueryEndAt && requestbody.IsZeroTime(values[0]):
			return nil, api.NewProblem(api.ProblemInvalid, "query.%s is %s, must be in the future or be omitted", name, values[0])
		}
	}
	return query, nil
}

// validatePreconditions rejects a condition that a change would not evaluate.
func validatePreconditions(operation *huma.Operation, header http.Header) error {
	for _, name := range preconditionHeaders {
		switch values := header.Values(name); {
		case len(values) == 0 || operation.Method == http.MethodGet:
		case !slices.ContainsFunc(operation.Parameters, func(parameter *huma.Param) bool { return parameter.Name == name }):
			return api.NewProblem(api.ProblemInvalid, "header %s is %.80q, but %s %s does not evaluate it", name, values[0], operation.Method, operation.Path)
		case len(values) > 1 || values[0] == "":
			return api.NewProblem(api.ProblemInvalid, "header %s is %.80q, must be one ETag or be omitted", name, values)
		}
	}
	return nil
}

// discardEmptyBody removes the body of a request for an operation that takes none, and rejects one with content.
func discardEmptyBody(operation *huma.Operation, request *http.Request) error {
	body, err := bufferBody(request, maxEmptyBodyBytes)
	content := string(bytes.Join(bytes.Fields(body), nil))
	if api.IsProblem(err, api.ProblemTooLarge) || !slices.Contains([]string{"", "{}", "null"}, content) {
		return api.NewProblem(api.ProblemInvalid, "the request has a body, but %s %s takes none; pass its parameters in the query", operation.Method, operation.Path)
	}
	request.Body, request.GetBody, request.ContentLength = http.NoBody, nil, 0
	return err
}

// bufferBody reads the whole body of request, and replaces it with one that can be read repeatedly.
func bufferBody(request *http.Request, maxBytes int64) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(request.Body, maxBytes+1))
	if err != nil {
		problem := api.NewProblem(api.ProblemMalformed, "read the body: %v", err)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			problem.Status = http.StatusRequestTimeout
		}
		return nil, problem
	}
	if int64(len(body)) > maxBytes {
		return nil, api.NewProblem(api.ProblemTooLarge, "the body exceeds %d bytes", maxBytes)
	}
	request.Body = io.NopCloser(bytes.NewReader(body))
	request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	return body, nil
}

func (s *Server) validateBodyFields(operation *huma.Operation, body []byte) error {
	var fields map[string]json.RawMessage
	_ = decodeRequestBody(body, &fields) // Huma reports a malformed body.
	if len(fields) == 0 {
		return nil
	}
	bodyType := s.operations.OpenAPI().Components.Schemas.TypeFromRef(operation.RequestBody.Content["application/json"].Schema.Ref)
	if err := requestbody.ValidateFields(fields, bodyType, operation.Method == http.MethodPatch); err != nil {
		return api.NewProblem(api.ProblemInvalid, "%v", err)
	}
	return nil
}
