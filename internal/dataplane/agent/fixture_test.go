package agent

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

// fixture stands in for the node and for every manager. It runs in a synctest bubble.
type fixture struct {
	t         *testing.T
	agent     *Agent
	directory string
	stop      func()

	isDown, isRejectingReports atomic.Bool
	watches                    chan *openWatch
	changes                    chan struct{}

	// reportDelay is the time.Duration that a manager takes to accept a report.
	reportDelay atomic.Int64

	mutex   sync.Mutex
	applied []nodeapi.Update
	reports []nodeapi.Report
}

// openWatch is a manager's end of a watch.
type openWatch struct {
	host    string
	request nodeapi.WatchRequest
	body    *io.PipeWriter
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	return &fixture{t: t, directory: t.TempDir(), watches: make(chan *openWatch), changes: make(chan struct{}, 1)}
}

// startAgent starts the agent of a new process on the fixture's data directory.
func (f *fixture) startAgent() {
	f.agent, f.applied = New(Options{
		Node: f, ManagerURLs: []string{"https://manager-1", "https://manager-2", "https://manager-3"},
		Client: &http.Client{Transport: f}, DataDirectory: f.directory, Logger: slog.New(slog.DiscardHandler),
	}), nil
	ctx, cancel := context.WithCancel(f.t.Context())
	var group sync.WaitGroup
	group.Go(func() { f.agent.Run(ctx) })
	f.stop = func() { cancel(); group.Wait() }
	f.t.Cleanup(f.stop)
	synctest.Wait()
}

func (f *fixture) RoundTrip(request *http.Request) (*http.Response, error) {
	switch {
	case f.isDown.Load():
		return nil, errors.New("connection refused")
	case request.URL.Path == nodeapi.WatchPath:
		return f.serveWatch(request)
	case f.isRejectingReports.Load():
		return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
	}
	if delay := time.Duration(f.reportDelay.Load()); delay > 0 && ctxtime.Sleep(request.Context(), delay) != nil {
		return nil, request.Context().Err()
	}
	var report nodeapi.Report
	err := json.NewDecoder(request.Body).Decode(&report)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.reports = append(f.reports, report)
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, err
}

func (f *fixture) serveWatch(request *http.Request) (*http.Response, error) {
	reader, writer := io.Pipe()
	context.AfterFunc(request.Context(), func() { _ = reader.Close() })
	watch := &openWatch{host: request.URL.Host, body: writer}
	err := json.NewDecoder(request.Body).Decode(&watch.request)
	select {
	case f.watches <- watch:
		return &http.Response{StatusCode: http.StatusOK, Body: reader}, err
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

// sendUpdate returns once the agent has handled update.
func (w *openWatch) sendUpdate(update nodeapi.Update) {
	_ = json.NewEncoder(w.body).Encode(update)
	synctest.Wait()
}

func (f *fixture) Apply(_ context.Context, update *nodeapi.Update) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.applied = append(f.applied, *update)
	return nil
}

func (f *fixture) BuildReport(_ context.Context, hasMeasurements bool) (*nodeapi.Report, error) {
	if hasMeasurements {
		return &nodeapi.Report{Measurements: &nodeapi.Measurements{}}, nil
	}
	return &nodeapi.Report{}, nil
}

func (f *fixture) Changes() <-chan struct{} { return f.changes }

func (f *fixture) listApplied() []nodeapi.Update {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.applied)
}

func (f *fixture) listReports() []nodeapi.Report {
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.reports)
}

func (f *fixture) expectAppliedIndices(expected ...uint64) {
	f.t.Helper()
	var indices []uint64
	for _, update := range f.listApplied() {
		indices = append(indices, update.Position.Index)
	}
	if !slices.Equal(indices, expected) {
		f.t.Fatalf("the node got the updates at %v, expected %v", indices, expected)
	}
}

func newPosition(index uint64) nodeapi.Position { return nodeapi.Position{Term: 1, Index: index} }

func newSnapshot(index uint64, streams ...nodeapi.Stream) nodeapi.Update {
	return nodeapi.Update{Position: newPosition(index), Snapshot: true, Links: []nodeapi.Link{{Peer: "a", Address: "127.0.0.1:7000"}}, Streams: streams}
}

func newDelta(previousIndex, index uint64, streams ...nodeapi.Stream) nodeapi.Update {
	return nodeapi.Update{Previous: newPosition(previousIndex), Position: newPosition(index), Streams: streams}
}
