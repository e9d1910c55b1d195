package httpapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/replica"
)

// maxListedErrorCount bounds the validation errors in one problem.
const maxListedErrorCount = 5

// handlerFunc is a handler that returns an error instead of writing a response.
type handlerFunc func(http.ResponseWriter, *http.Request) error

// ServeHTTP writes the handler's error as a problem document.
func (h handlerFunc) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	err := h(response, request)
	if err == nil {
		return
	}
	problem := convertToProblem(err)
	response.Header().Set("Content-Type", api.ProblemContentType)
	setProblemHeaders(problem, response.Header().Set)
	response.WriteHeader(problem.Status)
	_ = json.NewEncoder(response).Encode(problem) // A write fails only if the client has gone.
}

func setProblemHeaders(problem *api.Problem, setHeader func(name, value string)) {
	if problem.IsRetryable() {
		setHeader("Retry-After", "1")
	}
	if problem.Type == api.ProblemUnauthenticated {
		setHeader("WWW-Authenticate", "Bearer")
	}
}

func convertToProblem(err error) *api.Problem {
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
		return problem
	}
	problemType := api.ProblemInternal
	switch {
	case errors.Is(err, replica.ErrUnknownOutcome):
		problemType = api.ProblemUnknownOutcome
	case errors.Is(err, replica.ErrNotLeader):
		problemType = api.ProblemNoQuorum
	case errors.Is(err, replica.ErrInvalidMembership):
		problemType = api.ProblemInvalid
	}
	return api.NewProblem(problemType, "%v", err)
}

// transformProblem is a huma.Transformer that gives huma's own errors the form of all others.
func transformProblem(ctx huma.Context, _ string, body any) (any, error) {
	switch body := body.(type) {
	case *api.Problem:
		setProblemHeaders(body, ctx.SetHeader)
	case *huma.ErrorModel:
		return convertValidationError(body), nil
	}
	return body, nil
}

func convertValidationError(model *huma.ErrorModel) *api.Problem {
	problemType := api.ProblemMalformed
	switch model.Status {
	case http.StatusRequestEntityTooLarge:
		problemType = api.ProblemTooLarge
	case http.StatusUnprocessableEntity:
		problemType = api.ProblemInvalid
	}
	var messages []string
	for _, detail := range model.Errors[:min(len(model.Errors), maxListedErrorCount)] {
		messages = append(messages, formatErrorDetail(detail))
	}
	if len(messages) == 0 {
		messages = []string{model.Detail}
	}
	problem := api.NewProblem(problemType, "%s", strings.Join(messages, "; "))
	problem.Status = model.Status
	return problem
}

// formatErrorDetail omits a value that may hold a passphrase: a URL, an object, an array or the whole body.
func formatErrorDetail(detail *huma.ErrorDetail) string {
	field := strings.TrimPrefix(detail.Location, "body.")
	switch value := detail.Value.(type) {
	case bool, float64:
		return fmt.Sprintf("%.200s is %v: %s", field, value, detail.Message)
	case string:
		if field != "body" && !strings.ContainsAny(value, "?=") {
			return fmt.Sprintf("%.200s is %.80q: %s", field, value, detail.Message)
		}
	}
	return fmt.Sprintf("%.200s: %s", field, detail.Message)
}
