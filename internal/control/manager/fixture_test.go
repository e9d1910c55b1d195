package manager_test

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/test/managertest"
)

// meshTopology has room for eight streams of 10 Mbit/s from one site.
const meshTopology = `
relays: [{id: r1}, {id: r2}, {id: r3}, {id: r4}]
sites: [{id: studio}, {id: east}, {id: west}]
links:
  - {a: r1, b: r2, capacity_mbps: 1000, delay_ms: 3}
  - {a: r1, b: r3, capacity_mbps: 1000, delay_ms: 4}
  - {a: r2, b: r4, capacity_mbps: 1000, delay_ms: 5}
  - {a: r3, b: r4, capacity_mbps: 1000, delay_ms: 3}
  - {a: studio, b: r1, capacity_mbps: 100, delay_ms: 1}
  - {a: studio, b: r2, capacity_mbps: 100, delay_ms: 2}
  - {a: east, b: r3, capacity_mbps: 1000, delay_ms: 1}
  - {a: east, b: r4, capacity_mbps: 1000, delay_ms: 2}
  - {a: west, b: r1, capacity_mbps: 1000, delay_ms: 2}
  - {a: west, b: r2, capacity_mbps: 1000, delay_ms: 1}
`

const streamJSON = `{"source": "studio", "receivers": ["east"], "rate_mbps": 10}`

func newStreamSpec(receivers ...string) api.StreamSpec {
	return api.StreamSpec{Source: "studio", Receivers: receivers, RateMbps: 10}
}

// fixture is a cluster and a plain HTTP/1.1 client that never retries.
type fixture struct {
	*managertest.Cluster
	test       *testing.T
	httpClient *http.Client
	managerID  string
	token      string
}

func startFixture(t *testing.T, managerCount int) fixture {
	t.Helper()
	return startFixtureWithOptions(t, managertest.Options{ManagerCount: managerCount})
}

func startFixtureWithOptions(t *testing.T, options managertest.Options) fixture {
	t.Helper()
	t.Parallel()
	options.Topology = must.Get(topology.Parse("mesh", []byte(meshTopology)))
	cluster := managertest.StartCluster(t, options)
	transport := &http.Transport{TLSClientConfig: pki.NewAnonymousTLSConfig(must.Get(pki.LoadRoots(cluster.Config.CAFile)), "")}
	t.Cleanup(transport.CloseIdleConnections)
	return fixture{cluster, t, &http.Client{Transport: transport}, "manager-1", must.Get(config.ReadToken(cluster.Config.TokenFile))}
}

type response struct {
	status int
	header http.Header
	body   string
}

// sendRequest takes a request line such as "GET /v1/status".
func (f fixture) sendRequest(requestLine, body string) response {
	method, target, _ := strings.Cut(requestLine, " ")
	request := must.Get(http.NewRequestWithContext(f.test.Context(), method, f.Config.API[f.managerID]+target, strings.NewReader(body)))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded") // as curl sends it
	if f.token != "" {
		request.Header.Set("Authorization", "Bearer "+f.token)
	}
	answer, err := f.httpClient.Do(request)
	if err != nil {
		return response{body: err.Error()}
	}
	defer answer.Body.Close()
	return response{answer.StatusCode, answer.Header, string(must.Get(io.ReadAll(answer.Body)))}
}

func (f fixture) expectResponse(requestLine, body string, status int, fragments ...string) response {
	f.test.Helper()
	actual := f.sendRequest(requestLine, body)
	if actual.status != status {
		f.test.Errorf("%s %.200s: status is %d, expected %d: %.500s", requestLine, body, actual.status, status, actual.body)
	}
	for _, fragment := range fragments {
		if !strings.Contains(actual.body, fragment) {
			f.test.Errorf("%s %.200s: response lacks %q: %.500s", requestLine, body, fragment, actual.body)
		}
	}
	return actual
}

func (f fixture) expectProblem(requestLine, body string, problemType api.ProblemType, fragments ...string) api.Problem {
	f.test.Helper()
	actual := f.expectResponse(requestLine, body, api.NewProblem(problemType, "").Status, fragments...)
	var problem api.Problem
	err := json.Unmarshal([]byte(actual.body), &problem)
	if contentType := actual.header.Get("Content-Type"); err != nil || problem.Type != problemType || contentType != api.ProblemContentType {
		f.test.Errorf("%s %.200s: response is %s %.500s, expected problem %s", requestLine, body, contentType, actual.body, problemType)
	}
	return problem
}

func (f fixture) createActiveStream(id string, spec api.StreamSpec) api.Stream {
	must.Get(f.Client.CreateStream(f.test.Context(), id, spec))
	return f.waitUntilActive(id)
}

func (f fixture) waitUntilActive(id string) (stream api.Stream) {
	f.WaitUntil(id+" is active", func() bool {
		stream = must.Get(f.Client.GetStream(f.test.Context(), id))
		return stream.State == api.StreamActive
	})
	return stream
}

func (f fixture) waitForResponse(requestLine, fragment string) {
	f.test.Helper()
	f.WaitUntil(requestLine+" contains "+fragment, func() bool { return strings.Contains(f.sendRequest(requestLine, "").body, fragment) })
}
