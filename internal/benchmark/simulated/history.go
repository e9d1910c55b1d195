package simulated

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/dataplane/agent"
	"github.com/palomar-broadcast/treecast/internal/dataplane/spool"
)

// A node uploads its run in each busyUploadInterval while it has open records, and otherwise in each idleUploadInterval.
const (
	busyUploadInterval = time.Second
	idleUploadInterval = 5 * time.Second
)

// spanRevisionAges are the ages at which package recording revises the span of a stream that flows.
var spanRevisionAges = []time.Duration{0, 2 * time.Second, 16 * time.Second, 128 * time.Second, 1024 * time.Second}

// recordSource holds the records of one process that belong to no stream.
type recordSource struct {
	run          nodeapi.HistoryRecord
	lastSequence uint64
	// linkFaults holds the open record of each link that is down, by its key.
	linkFaults map[string]nodeapi.HistoryRecord
}

func (s *recordSource) openRecord(kind nodeapi.RecordKind, startAt time.Time) nodeapi.HistoryRecord {
	s.lastSequence++
	id := nodeapi.RecordID{Boot: s.run.Boot, Sequence: s.lastSequence}
	return nodeapi.HistoryRecord{RecordID: id, Kind: kind, IsOpen: true, StartAt: startAt.UnixNano()}
}

// reviseRecord returns the next revision of record, which ends at now.
func reviseRecord(record *nodeapi.HistoryRecord, now time.Time) nodeapi.HistoryRecord {
	record.Revision++
	record.EndAt = now.UnixNano()
	return *record
}

// uploadHistory uploads a run, a span for each input and receiver, and a record for each fault of a link, until ctx ends.
func (n *node) uploadHistory(ctx context.Context, nodeAgent *agent.Agent) {
	records := spool.New(spool.Options{Upload: nodeAgent.UploadHistory, Logger: discardLogger})
	var spooling sync.WaitGroup
	defer spooling.Wait()
	spooling.Go(func() { records.Run(ctx) })
	source := &recordSource{linkFaults: map[string]nodeapi.HistoryRecord{}}
	source.run.Boot = rand.Uint64()
	source.run = source.openRecord(nodeapi.RecordRun, time.Now())
	source.run.IsOpen = false
	var uploadedAt time.Time
	for delay := rand.N(busyUploadInterval); ctxtime.Sleep(ctx, delay) == nil; delay = busyUploadInterval {
		now := time.Now()
		changed, hasOpenRecords := n.takeRecords(now, source)
		if len(changed) > 0 || hasOpenRecords || now.Sub(uploadedAt) >= idleUploadInterval {
			uploadedAt = now
			records.Add(append(changed, reviseRecord(&source.run, now)))
			records.RequestUpload()
		}
	}
}

// takeRecords returns the records that have changed since the last call.
func (n *node) takeRecords(now time.Time, source *recordSource) (changed []nodeapi.HistoryRecord, hasOpenRecords bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	changed, n.endedSpans = n.endedSpans, nil
	for _, link := range n.links {
		fault, wasDown := source.linkFaults[link.Key()]
		switch isUp := n.network.isLinkUp(n.id, link.Peer); {
		case !isUp && !wasDown:
			fault = source.openRecord(nodeapi.RecordLinkDown, now)
			fault.Link, fault.Detail = link.Key(), "timeout"
			changed = append(changed, reviseRecord(&fault, now))
			source.linkFaults[link.Key()] = fault
		case isUp && wasDown:
			fault.IsOpen = false
			changed = append(changed, reviseRecord(&fault, now))
			delete(source.linkFaults, link.Key())
		}
	}
	hasOpenRecords = len(source.linkFaults) > 0
	for _, installed := range n.streams {
		if installed.entry.Input == nil && installed.entry.Output == nil {
			continue
		}
		hasOpenRecords = true
		revision := int(installed.span.Revision)
		if revision == 0 {
			installed.span = installed.openSpan(source)
		}
		if revision < len(spanRevisionAges) && now.Sub(installed.addedAt) >= spanRevisionAges[revision] {
			changed = append(changed, reviseRecord(&installed.span, now))
		}
	}
	return changed, hasOpenRecords
}

func (s *stream) openSpan(source *recordSource) nodeapi.HistoryRecord {
	const messageBits = 8 * 1316
	span := source.openRecord(nodeapi.RecordInputSpan, s.addedAt)
	span.StreamID, span.StreamNumber = s.entry.ID, s.entry.Number
	span.OnAirAt, span.MessageRate = span.StartAt, float32(s.entry.RateBps)/messageBits
	if s.entry.Output != nil {
		span.Kind, span.PlayoutDelay = nodeapi.RecordReceiverSpan, s.entry.Output.Latency
	}
	return span
}

// endSpan requires n.mutex. removed may be nil.
func (n *node) endSpan(now time.Time, removed *stream) {
	if removed != nil && removed.span.IsOpen {
		removed.span.IsOpen = false
		n.endedSpans = append(n.endedSpans, reviseRecord(&removed.span, now))
	}
}
