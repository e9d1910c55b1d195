package managertest

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

// These intervals equal those of a real node, so that a simulated one puts the same load on the managers.
const (
	minReportInterval = 50 * time.Millisecond
	maxReportInterval = time.Second
	watchRetryDelay   = 100 * time.Millisecond
)

// MeasureFunc returns a node's measurements, given the numbers of the streams in its table.
type MeasureFunc func(streamNumbers []uint32) *nodeapi.Measurements

// SetMeasurements makes node id add the result of measure to its reports.
func (c *Cluster) SetMeasurements(id string, measure MeasureFunc) { c.measurements.Store(id, measure) }

// NewNodeClient returns an HTTP client with the certificate of node id.
func (c *Cluster) NewNodeClient(id string) *http.Client {
	c.test.Helper()
	credentials, err := c.LoadNode(id).LoadCredentials()
	c.requireSuccess(err)
	transport := &http.Transport{TLSClientConfig: credentials.NewClientTLSConfig(pki.AnyManager), ForceAttemptHTTP2: true}
	c.test.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// simulatedNode watches its table and reports each update as installed and confirmed.
type simulatedNode struct {
	cluster *Cluster
	id      string
	client  *http.Client
	changes chan struct{}

	mutex         sync.Mutex
	position      nodeapi.Position
	links         []nodeapi.Link
	streamNumbers map[uint32]bool
}

func newSimulatedNode(cluster *Cluster, id string) *simulatedNode {
	return &simulatedNode{cluster: cluster, id: id, client: cluster.NewNodeClient(id), changes: make(chan struct{}, 1)}
}

func (n *simulatedNode) run(ctx context.Context) {
	managerURLs := slices.Collect(maps.Values(n.cluster.Config.API))
	for attempt := rand.IntN(len(managerURLs)); ctx.Err() == nil; attempt++ {
		n.followReplica(ctx, managerURLs[attempt%len(managerURLs)])
		waitForSignal(ctx, nil, watchRetryDelay)
	}
}

func (n *simulatedNode) followReplica(ctx context.Context, managerURL string) {
	body, isAccepted := n.post(ctx, managerURL+nodeapi.WatchPath, nodeapi.WatchRequest{Position: n.position})
	if !isAccepted {
		return
	}
	defer body.Close()
	var reporter sync.WaitGroup
	defer reporter.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reporter.Go(func() { n.sendReports(ctx, managerURL) })
	for decoder := json.NewDecoder(body); ; {
		var update nodeapi.Update
		if decoder.Decode(&update) != nil {
			return
		}
		n.installUpdate(update)
	}
}

func (n *simulatedNode) installUpdate(update nodeapi.Update) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if update.Position.Compare(n.position) < 0 || (!update.Snapshot && update.Previous != n.position) {
		n.cluster.test.Errorf("%s at %+v received an update from %+v to %+v", n.id, n.position, update.Previous, update.Position)
	}
	if update.Snapshot {
		n.links, n.streamNumbers = update.Links, map[uint32]bool{}
	}
	for _, stream := range update.Streams {
		n.streamNumbers[stream.Number] = true
	}
	for _, number := range update.RemovedStreams {
		delete(n.streamNumbers, number)
	}
	if (update.Snapshot || update.Position != n.position) && len(n.changes) == 0 {
		n.changes <- struct{}{}
	}
	n.position = update.Position
}

func (n *simulatedNode) sendReports(ctx context.Context, managerURL string) {
	for ctx.Err() == nil {
		waitForSignal(ctx, n.changes, maxReportInterval-minReportInterval)
		if body, isAccepted := n.post(ctx, managerURL+nodeapi.ReportPath, n.buildReport()); isAccepted {
			_ = body.Close()
		}
		waitForSignal(ctx, nil, minReportInterval)
	}
}

func (n *simulatedNode) buildReport() nodeapi.Report {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	report := nodeapi.Report{Installed: n.position}
	for _, link := range n.links {
		state := nodeapi.LinkState{Peer: link.Peer}
		if _, state.Up = n.cluster.stopFuncs.Load(link.Peer); !state.Up {
			state.DownReason = "timeout"
		}
		report.Links = append(report.Links, state)
	}
	value, _ := n.cluster.measurements.Load(n.id)
	if measure, isSet := value.(MeasureFunc); isSet {
		report.Measurements = measure(slices.Collect(maps.Keys(n.streamNumbers)))
	}
	return report
}

func (n *simulatedNode) post(ctx context.Context, url string, document any) (body io.ReadCloser, isAccepted bool) {
	encoded, _ := json.Marshal(document) // The documents of nodeapi always encode.
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(encoded))
	response, err := n.client.Do(request)
	if err != nil {
		return nil, false
	}
	if response.StatusCode != http.StatusOK {
		_ = response.Body.Close()
	}
	return response.Body, response.StatusCode == http.StatusOK
}

func waitForSignal(ctx context.Context, signals <-chan struct{}, timeout time.Duration) {
	select {
	case <-signals:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
}
