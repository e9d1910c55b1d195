// Package agent connects a node to the managers. It watches the node's table on
// any replica, saves it, and reports what the node has installed. A node forwards
// with its last table for as long as no manager answers (P4, I7).
package agent

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

const (
	maxErrorBodySize = 512
	handshakeTimeout = 5 * time.Second
	// maxConnectionCount is one for the watch and one for reports. Without this limit,
	// each retry starts another TLS handshake on a replica that is already overloaded.
	maxConnectionCount = 2
)

// Node is the data plane that an Agent serves.
type Node interface {
	Apply(ctx context.Context, update *nodeapi.Update) error
	BuildReport(ctx context.Context, hasMeasurements bool) (*nodeapi.Report, error)
	// Changes signals that a new report is due.
	Changes() <-chan struct{}
}

// Options describes an Agent. All fields but DataDirectory are required.
type Options struct {
	Node Node
	// ManagerURLs has the base URL of each replica.
	ManagerURLs []string
	// Client is the result of NewClient, or another client without a timeout.
	Client *http.Client
	// DataDirectory holds the saved table. If it is empty, no table is saved or loaded.
	DataDirectory string
	Logger        *slog.Logger
}

// NewClient returns the HTTP client of an Agent. tlsConfig authenticates the node to the managers and them to it.
func NewClient(tlsConfig *tls.Config) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext: (&net.Dialer{Timeout: watchTimeout}).DialContext, MaxConnsPerHost: maxConnectionCount,
		TLSClientConfig: tlsConfig, TLSHandshakeTimeout: handshakeTimeout,
	}}
}

// Agent keeps one node in step with the managers.
type Agent struct {
	options   Options
	tablePath string
	// managerIndex selects the replica that the watch and the reports use.
	managerIndex atomic.Uint32
	isConnected  atomic.Bool
	saveRequests chan struct{}
	// canResume is false until a manager has sent a table, because another version may have saved one. Only watchTable uses it.
	canResume bool
	// cancelReport ends the latest report, which would otherwise wait for a replica that the watch has left.
	cancelReport atomic.Pointer[context.CancelFunc]

	// mutex guards the following fields and orders the calls of Node.Apply.
	mutex sync.Mutex
	// table is nil until the first snapshot is installed.
	table *table
	// resolvedAddresses maps each link's host:port to an ip:port.
	resolvedAddresses map[string]string
}

// New returns an Agent that starts at a random replica, which spreads the watches.
func New(options Options) *Agent {
	agent := &Agent{
		options: options, tablePath: filepath.Join(options.DataDirectory, tableFileName),
		saveRequests: make(chan struct{}, 1), resolvedAddresses: map[string]string{},
	}
	agent.managerIndex.Store(rand.Uint32())
	return agent
}

// Run serves the node until ctx ends.
func (a *Agent) Run(ctx context.Context) {
	var group sync.WaitGroup
	for _, task := range []func(context.Context){a.watchTable, a.sendReports, a.saveTables, a.refreshAddresses} {
		group.Go(func() { task(ctx) })
	}
	group.Wait()
}

// IsConnected reports whether the node receives from a replica that is in contact with a leader.
func (a *Agent) IsConnected() bool { return a.isConnected.Load() }

func (a *Agent) getManagerURL() string {
	urls := a.options.ManagerURLs
	return urls[a.managerIndex.Load()%uint32(len(urls))]
}

// post sends document to the current replica and returns the body of a successful response.
func (a *Agent) post(ctx context.Context, path string, document any) (io.ReadCloser, error) {
	body, err := json.Marshal(document)
	if err != nil {
		return nil, fmt.Errorf("encode request for %s: %w", path, err)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, a.getManagerURL()+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := a.options.Client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		defer response.Body.Close()
		detail, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodySize))
		return nil, fmt.Errorf("POST %s: %s: %s", request.URL, response.Status, bytes.TrimSpace(detail))
	}
	return response.Body, nil
}
