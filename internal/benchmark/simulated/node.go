package simulated

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/tablesync"
)

// MeasureFunc returns a node's measurements, given the numbers of the streams in its table.
type MeasureFunc func(streamNumbers []uint32) *nodeapi.Measurements

// node is an agent.Node. A receiver confirms a generation after the round trip to the source, as if a marker had arrived.
type node struct {
	network *Network
	id      string
	isOnAir bool
	changes chan struct{}
	// stallMutex is held exclusively while isStalled is set.
	stallMutex sync.RWMutex
	isStalled  atomic.Bool

	mutex    sync.Mutex
	position nodeapi.Position
	links    []nodeapi.Link
	// streams is keyed by stream number.
	streams     map[uint32]*stream
	unconfirmed []nodeapi.StreamGeneration
	// endedSpans holds the spans of removed streams until the next upload.
	endedSpans []nodeapi.HistoryRecord
}

// stream is one entry of a node's table.
type stream struct {
	entry nodeapi.Stream
	// addedAt is when the node got the stream, and generationAddedAt when it got the newest generation.
	addedAt, generationAddedAt time.Time
	repairCount                uint64
	span                       nodeapi.HistoryRecord
}

func (s *stream) getNewestGeneration() uint32 {
	if len(s.entry.Routes) == 0 {
		return 0
	}
	return s.entry.Routes[len(s.entry.Routes)-1].Generation
}

func (n *node) Changes() <-chan struct{} { return n.changes }

func (*node) AcceptTableOutput(context.Context, *tablesync.Output) error { return nil }

func (n *node) signalChange() {
	select {
	case n.changes <- struct{}{}:
	default:
	}
}

func (n *node) signalNeighbors() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, link := range n.links {
		n.network.signalChange(link.Peer)
	}
}

func (n *node) getPosition() nodeapi.Position {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.position
}

func (n *node) Apply(_ context.Context, update *nodeapi.Update) error {
	n.stallMutex.RLock()
	defer n.stallMutex.RUnlock()
	now := time.Now()
	n.network.UpdateCount.Add(1)
	if len(update.Streams) > 0 {
		n.network.StreamsChangedAt.Store(new(now))
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	previous := n.streams
	if update.Snapshot {
		n.links, n.streams = update.Links, map[uint32]*stream{}
	}
	for _, entry := range update.Streams {
		n.installEntry(now, previous[entry.Number], entry)
	}
	for _, number := range update.RemovedStreams {
		n.endSpan(now, n.streams[number])
		delete(n.streams, number)
	}
	n.position = update.Position
	return nil
}

// installEntry requires n.mutex. installed is nil for a new stream.
func (n *node) installEntry(now time.Time, installed *stream, entry nodeapi.Stream) {
	if installed == nil {
		installed = &stream{addedAt: now}
	}
	n.streams[entry.Number] = installed
	previousGeneration := installed.getNewestGeneration()
	installed.entry = entry
	added := nodeapi.StreamGeneration{Stream: entry.Number, Generation: installed.getNewestGeneration()}
	if added.Generation <= previousGeneration {
		return
	}
	installed.generationAddedAt = now
	if entry.Output != nil {
		n.unconfirmed = append(n.unconfirmed, added)
		time.AfterFunc(2*entry.Output.PathDelay, func() { n.confirmGeneration(added) })
	}
}

func (n *node) confirmGeneration(confirmed nodeapi.StreamGeneration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.unconfirmed = slices.DeleteFunc(n.unconfirmed, func(generation nodeapi.StreamGeneration) bool { return generation == confirmed })
	n.signalChange()
}

func (n *node) BuildReport(_ context.Context, hasMeasurements bool) (*nodeapi.Report, error) {
	n.stallMutex.RLock()
	defer n.stallMutex.RUnlock()
	n.network.ReportCount.Add(1)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	report := &nodeapi.Report{Installed: n.position, Unconfirmed: slices.Clone(n.unconfirmed)}
	for _, link := range n.links {
		state := nodeapi.LinkState{Peer: link.Peer, LinkID: link.ID, Up: n.network.isLinkUp(n.id, link.Peer)}
		if !state.Up {
			state.DownReason = "timeout"
		} else if n.isOnAir {
			state.Delay = link.Delay + rand.N(delayNoise)
			state.DegradeReason = n.network.getDegradeReason(n.id, link.Peer)
		}
		report.Links = append(report.Links, state)
	}
	if n.isOnAir {
		report.DetouredStreams = n.listDetouredStreams(report.Links)
	}
	value, _ := n.network.measurements.Load(n.id)
	switch measure, isSet := value.(MeasureFunc); {
	case hasMeasurements && isSet:
		report.Measurements = measure(slices.Collect(maps.Keys(n.streams)))
	case hasMeasurements && n.isOnAir:
		report.Measurements = n.measureStreams()
	}
	return report, nil
}
