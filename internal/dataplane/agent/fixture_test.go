package agent

import (
	"bytes"
	"context"
	"crypto/rand"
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

	"github.com/fxamacker/cbor/v2"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/dataplane/tablesync"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/sealedtable"
	"github.com/palomar-broadcast/treecast/internal/sealedtable/sealedtabletest"
)

var nodeCredentials = sealedtabletest.Credentials{ID: "studio"}

// fixture stands in for the node and for every manager. It runs in a synctest bubble.
type fixture struct {
	t         *testing.T
	agent     *Agent
	directory string
	stop      func()

	isDown, isRejectingReports atomic.Bool
	watches                    chan *openWatch
	changes                    chan struct{}
	events                     chan []tablesync.Event
	answeredQuery              atomic.Uint64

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
	return &fixture{t: t, directory: t.TempDir(), watches: make(chan *openWatch), changes: make(chan struct{}, 1), events: make(chan []tablesync.Event)}
}

// startAgent starts the agent of a new process on the fixture's data directory.
func (f *fixture) startAgent() {
	f.runAgent()
	synctest.Wait()
}

func (f *fixture) runAgent() {
	f.agent, f.applied = New(Options{
		Node: f, ManagerURLs: []string{"https://manager-1", "https://manager-2", "https://manager-3"},
		Client: &http.Client{Transport: f}, DataDirectory: f.directory, Logger: slog.New(slog.DiscardHandler),
		Replica: tablesync.Config{NodeID: nodeCredentials.ID, Credentials: nodeCredentials}, TableEvents: f.events,
	}), nil
	ctx, cancel := context.WithCancel(f.t.Context())
	var group sync.WaitGroup
	group.Go(func() { f.agent.Run(ctx) })
	f.stop = func() { cancel(); group.Wait() }
	f.t.Cleanup(f.stop)
}

func (f *fixture) RoundTrip(request *http.Request) (*http.Response, error) {
	switch {
	case f.isDown.Load():
		return nil, errors.New("connection refused")
	case request.URL.Path == nodeapi.WatchPath:
		return f.serveWatch(request)
	case f.isRejectingReports.Load():
		return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
	case request.URL.Path == nodeapi.RegisterPath:
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(must.Get(json.Marshal(newPosition(10)))))}, nil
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

func (w *openWatch) writeUpdate(update *nodeapi.WatchUpdate) error {
	_, err := w.body.Write(encodeUpdate(update))
	return err
}

// sendUpdate returns once the agent has handled update.
func (w *openWatch) sendUpdate(update *nodeapi.WatchUpdate) {
	_ = w.writeUpdate(update)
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

func (f *fixture) AcceptTableOutput(_ context.Context, output *tablesync.Output) error {
	if output.AnsweredQuery != 0 {
		f.answeredQuery.Store(output.AnsweredQuery)
	}
	return nil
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

// sealSnapshot returns a table with one link and one stream.
func sealSnapshot(position nodeapi.Position, peerAddress string) *nodeapi.WatchUpdate {
	privateKey, certificate := sealedtabletest.Credentials{ID: "manager-1"}.GetLinkIdentity()
	key := must.Get(sealedtable.DeriveKey(privateKey, must.Get(sealedtable.ComputePublicKey(nodeCredentials)), nodeCredentials.ID))
	table := nodeapi.SealedTable{Owner: nodeCredentials.ID, Position: position, Certificates: [][]byte{certificate}}
	var digest sealedtable.Digest
	for number, value := range []any{nodeapi.Update{Links: []nodeapi.Link{{Peer: "a", Address: peerAddress}}}, nodeapi.Stream{Number: 1}} {
		version := nodeapi.RecordVersion{Number: uint32(number)}
		key.ToggleVersion(&digest, version)
		table.Manifest = append(table.Manifest, version)
		table.Records = append(table.Records, must.Get(key.SealRecord(rand.Reader, position, version, must.Get(sealedtable.Encode(value)))))
	}
	table.SealedDigest = must.Get(key.SealDigest(rand.Reader, position, digest))
	return &nodeapi.WatchUpdate{Position: position, Tables: []nodeapi.SealedTable{table}}
}

func newSnapshot(index uint64) *nodeapi.WatchUpdate {
	return sealSnapshot(newPosition(index), "127.0.0.1:7000")
}

// newDelta returns a delta that changes only the position, or a heartbeat.
func newDelta(previousIndex, index uint64) *nodeapi.WatchUpdate {
	update := newSnapshot(index)
	table := &update.Tables[0]
	update.Previous, table.IsDelta, table.Manifest, table.Records = newPosition(previousIndex), true, nil, nil
	if index == previousIndex {
		update.Tables = nil
	}
	return update
}

func encodeUpdate(update *nodeapi.WatchUpdate) []byte {
	return must.Get(cbor.Marshal(must.Get(cbor.Marshal(update))))
}
