// Package agent does the I/O of a node's tablesync.Replica. It watches the node's
// table on any manager, exchanges tables with the neighbours, saves them, and reports
// what the node has installed. A node needs no manager to keep forwarding (P4, I7).
package agent

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/tablesync"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

const (
	maxErrorBodySize = 512
	handshakeTimeout = 5 * time.Second
	// dialTimeout allows one retransmission of the SYN.
	dialTimeout = 1500 * time.Millisecond
	// maxConnectionCount is one each for the watch, reports, registrations and history. Without this limit,
	// each retry starts another TLS handshake on a replica that is already overloaded.
	maxConnectionCount = 4
)

// Node is the data plane that an Agent serves.
type Node interface {
	Apply(ctx context.Context, update *nodeapi.Update) error
	BuildReport(ctx context.Context, hasMeasurements bool) (*nodeapi.Report, error)
	// Changes signals that a new report is due.
	Changes() <-chan struct{}
	// AcceptTableOutput passes output to the node's tablesync.Port.
	AcceptTableOutput(ctx context.Context, output *tablesync.Output) error
}

// Options describes an Agent. All fields but Credentials, Finishes, SetLinkTests, TableEvents and DataDirectory are required.
type Options struct {
	Node    Node
	Replica tablesync.Config
	// Credentials gets the revocations in the table, and its state is added to each report.
	Credentials *pki.Credentials
	// Finishes is the queue that the node's gateway fills.
	Finishes *FinishQueue
	// SetLinkTests, if set, gets each new nodeapi.ReportResponse.LinkTests.
	SetLinkTests func(ctx context.Context, requests []nodeapi.LinkTestRequest) error
	// TableEvents has the events of the node's tablesync.Port.
	TableEvents <-chan []tablesync.Event
	// ManagerURLs has the base URL of each replica.
	ManagerURLs []string
	// Client is the result of NewClient, or another client without a timeout.
	Client *http.Client
	// DataDirectory holds the saved table. If it is empty, no table is saved or loaded.
	DataDirectory string
	Logger        *slog.Logger
}

// NewClient returns the HTTP client of an Agent. credentials authenticates the node to the managers and them to it.
func NewClient(credentials *pki.Credentials) *http.Client {
	transport := credentials.NewTransport(pki.AnyManager, dialTimeout, handshakeTimeout)
	transport.MaxConnsPerHost = maxConnectionCount
	return &http.Client{Transport: transport}
}

// Agent keeps one node in step with the managers and its neighbours.
type Agent struct {
	options Options
	// managerIndex selects the replica that the watch and the reports use.
	managerIndex  atomic.Uint32
	isConnected   atomic.Bool
	watchPosition atomic.Pointer[nodeapi.Position]
	// linkTests is the latest argument of Options.SetLinkTests. Only sendReports uses it and measurements.
	linkTests    []nodeapi.LinkTestRequest
	measurements measurementEncoder
	// cancelReport ends the latest report, which would otherwise wait for a replica that the watch has left.
	cancelReport                       atomic.Pointer[context.CancelFunc]
	saveRequests, registrationRequests chan struct{}
	resolveRequests, installations     chan struct{}
	stepTimer                          *time.Timer
	lookupHost                         func(ctx context.Context, network, host string) ([]netip.Addr, error)
	rejectionLog                       rate.Sometimes

	// mutex guards the following fields and orders the calls of Node.Apply.
	mutex             sync.Mutex
	replica           *tablesync.Replica
	installedPosition nodeapi.Position
	addresses         linkAddresses
}

// New returns an Agent that starts at a random replica, which spreads the watches.
func New(options Options) *Agent {
	if options.Credentials != nil {
		options.Node = credentialedNode{options.Node, options.Credentials}
	}
	if options.Finishes == nil {
		options.Finishes = NewFinishQueue()
	}
	agent := &Agent{
		options: options, replica: tablesync.NewReplica(options.Replica), stepTimer: time.NewTimer(0),
		saveRequests: make(chan struct{}, 1), registrationRequests: make(chan struct{}, 1), installations: make(chan struct{}, 1),
		resolveRequests: make(chan struct{}, 1), lookupHost: net.DefaultResolver.LookupNetIP, addresses: linkAddresses{resolved: map[string]string{}},
		rejectionLog: rate.Sometimes{Interval: time.Second},
	}
	agent.managerIndex.Store(rand.Uint32())
	agent.watchPosition.Store(&nodeapi.Position{})
	return agent
}

// Run serves the node until ctx ends.
func (a *Agent) Run(ctx context.Context) {
	loaded, saved := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(saved)
		a.runStorage(ctx, loaded)
	}()
	// The saved table may say that a manager is revoked, so it comes before the first watch.
	waitForDisk(loaded)
	var group sync.WaitGroup
	for _, task := range []func(context.Context){a.watchTable, a.exchangeTables, a.sendRegistrations, a.sendReports, a.refreshAddresses} {
		group.Go(func() { task(ctx) })
	}
	group.Wait()
	waitForDisk(saved)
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
