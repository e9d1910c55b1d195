package managertest

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/agent"
	"github.com/palomar-broadcast/treecast/internal/dataplane/tablesync"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/witness"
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
	nodeClient := agent.NewClient(credentials)
	c.test.Cleanup(nodeClient.CloseIdleConnections)
	return nodeClient
}

// StartNode starts a stopped relay or gateway.
func (c *Cluster) StartNode(id string) {
	settings := c.LoadNode(id)
	credentials, err := settings.LoadCredentials()
	c.requireSuccess(err)
	node := &simulatedNode{cluster: c, id: id, changes: make(chan struct{}, 1)}
	options := agent.Options{
		Node: node, ManagerURLs: slices.Collect(maps.Values(c.Config.API)), Logger: slog.New(slog.DiscardHandler),
		Client: agent.NewClient(credentials), Credentials: credentials,
		Replica: tablesync.Config{NodeID: id, IsGateway: settings.Role == pki.RoleGateway, Credentials: credentials},
	}
	c.test.Cleanup(options.Client.CloseIdleConnections)
	if c.options.SavesTables {
		options.DataDirectory = settings.DataDirectory
		c.requireSuccess(os.MkdirAll(settings.DataDirectory, 0o700))
	}
	tasks := []func(context.Context){agent.New(options).Run}
	if c.options.HasRelayWitnesses && settings.Role == pki.RoleRelay {
		server := &http.Server{
			Addr: settings.ListenAddress, Handler: witness.NewHandler(node.getPosition), TLSConfig: credentials.NewServerTLSConfig(pki.RoleManager),
			ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug),
		}
		tasks = append(tasks, func(ctx context.Context) {
			context.AfterFunc(ctx, func() { _ = server.Close() })
			if err := server.ListenAndServeTLS("", ""); ctx.Err() == nil {
				c.test.Errorf("witness %s: %v", id, err)
			}
		})
	}
	c.startTasks(id, tasks...)
}

// simulatedNode is the agent.Node of a node without a forwarding engine. A receiver
// confirms a generation after the round trip to the source, as if a marker had arrived.
type simulatedNode struct {
	cluster *Cluster
	id      string
	changes chan struct{}

	mutex    sync.Mutex
	position nodeapi.Position
	links    []nodeapi.Link
	// newestGenerations is keyed by stream number.
	newestGenerations map[uint32]uint32
	unconfirmed       []nodeapi.StreamGeneration
}

func (n *simulatedNode) Changes() <-chan struct{} { return n.changes }

func (*simulatedNode) AcceptTableOutput(context.Context, *tablesync.Output) error { return nil }

func (n *simulatedNode) signalChange() {
	select {
	case n.changes <- struct{}{}:
	default:
	}
}

func (n *simulatedNode) getPosition() nodeapi.Position {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.position
}

func (n *simulatedNode) Apply(_ context.Context, update *nodeapi.Update) error {
	n.cluster.UpdateCount.Add(1)
	if len(update.Streams) > 0 {
		n.cluster.StreamsChangedAt.Store(new(time.Now()))
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if update.Snapshot {
		n.links, n.newestGenerations = update.Links, map[uint32]uint32{}
	}
	for _, stream := range update.Streams {
		generation := stream.Routes[len(stream.Routes)-1].Generation
		if stream.Output != nil && generation > n.newestGenerations[stream.Number] {
			added := nodeapi.StreamGeneration{Stream: stream.Number, Generation: generation}
			n.unconfirmed = append(n.unconfirmed, added)
			time.AfterFunc(2*stream.Output.PathDelay, func() { n.confirmGeneration(added) })
		}
		n.newestGenerations[stream.Number] = generation
	}
	for _, number := range update.RemovedStreams {
		delete(n.newestGenerations, number)
	}
	n.position = update.Position
	return nil
}

func (n *simulatedNode) confirmGeneration(confirmed nodeapi.StreamGeneration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.unconfirmed = slices.DeleteFunc(n.unconfirmed, func(generation nodeapi.StreamGeneration) bool { return generation == confirmed })
	n.signalChange()
}

func (n *simulatedNode) BuildReport(_ context.Context, hasMeasurements bool) (*nodeapi.Report, error) {
	n.cluster.ReportCount.Add(1)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	report := &nodeapi.Report{Installed: n.position, Unconfirmed: slices.Clone(n.unconfirmed)}
	for _, link := range n.links {
		state := nodeapi.LinkState{Peer: link.Peer, LinkID: link.ID}
		if _, state.Up = n.cluster.stopFuncs.Load(link.Peer); !state.Up {
			state.DownReason = "timeout"
		}
		report.Links = append(report.Links, state)
	}
	value, _ := n.cluster.measurements.Load(n.id)
	if measure, isSet := value.(MeasureFunc); isSet && hasMeasurements {
		report.Measurements = measure(slices.Collect(maps.Keys(n.newestGenerations)))
	}
	return report, nil
}
