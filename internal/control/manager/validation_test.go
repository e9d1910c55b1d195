package manager_test

import (
	"encoding/json"
	"maps"
	"net/http"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/must"
)

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// withHeader returns a copy of f that adds header to each request.
func (f fixture) withHeader(header http.Header) fixture {
	transport := f.httpClient.Transport
	f.httpClient = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		maps.Copy(request.Header, header)
		return transport.RoundTrip(request)
	})}
	return f
}

func TestEveryRouteRefusesWhatItWouldIgnore(t *testing.T) {
	f := startFixture(t, 1)
	var description struct {
		Paths map[string]map[string]struct {
			Parameters  []struct{ Name, In string }
			RequestBody any
		}
	}
	if err := json.Unmarshal([]byte(f.sendRequest("GET "+api.OpenAPIPath, "").body), &description); err != nil || len(description.Paths) == 0 {
		t.Fatalf("the OpenAPI document has %d paths: %v", len(description.Paths), err)
	}
	for path, operations := range description.Paths {
		for method, operation := range operations {
			requestLine := strings.ToUpper(method) + " " + strings.ReplaceAll(path, "{id}", "r1")
			f.expectProblem(requestLine, `{"dry_run": true}`, api.ProblemInvalid)
			f.expectProblem(requestLine+"?dryrun=true", "{}", api.ProblemInvalid, "dryrun")
			if operation.RequestBody == nil {
				f.expectProblem(requestLine, "dry_run=true", api.ProblemInvalid, "takes none")
				f.expectProblem(requestLine, strings.Repeat(" ", 1000), api.ProblemInvalid, "takes none")
			}
			for _, parameter := range operation.Parameters {
				if parameter.In == "query" && path != api.RouteGetHistoryBackup.Path {
					f.expectProblem(requestLine+"?"+parameter.Name+"=", "", api.ProblemInvalid, parameter.Name+" is empty")
				}
			}
			if method != "get" {
				f.withHeader(http.Header{"If-Match": {""}}).expectProblem(requestLine, "", api.ProblemInvalid, "If-Match")
				f.withHeader(http.Header{"If-None-Match": {"*"}}).expectProblem(requestLine, "", api.ProblemInvalid, "If-None-Match")
			}
		}
	}
}

func TestEmptyValuesAndUnusedConditionsAreRefused(t *testing.T) {
	f := startFixture(t, 1)
	stream := f.createActiveStream("news", newStreamSpec("east"))
	for _, patch := range []string{`{"end_at": null}`, `{"labels": null}`, `{"select_input": ""}`, `{"end_at": "0001-01-01T00:00:00Z"}`} {
		f.expectProblem("PATCH /v1/streams/news", patch, api.ProblemInvalid, "must have a value or be omitted")
	}
	f.expectProblem("PUT /v1/streams/other", strings.Replace(streamJSON, "{", `{"protection": "",`, 1), api.ProblemInvalid, "protection")
	f.expectProblem("PUT /v1/nodes/r1/drain?end_at=0001-01-01T00:00:00Z", "", api.ProblemInvalid, "end_at")
	conditional := f.withHeader(http.Header{"If-Match": {stream.ETag}})
	conditional.expectProblem("DELETE /v1/streams?label=event", "", api.ProblemInvalid, "does not evaluate")

	conditional.expectResponse("PATCH /v1/streams/news", `{"input": "", "add_receivers": null, "labels": {"event": null}}`, http.StatusOK)
	f.expectResponse("DELETE /v1/streams/news", "{ }\n", http.StatusOK)
	must.Get(f.Client.GetHistoryBackupPage(t.Context(), ""))
}
