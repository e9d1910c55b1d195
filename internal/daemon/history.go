package daemon

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/agent"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/node"
	"github.com/palomar-broadcast/treecast/internal/dataplane/recording"
	"github.com/palomar-broadcast/treecast/internal/dataplane/spool"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	spoolFileName = "history.cbor"
	// A gateway's sample interval is the resolution of an output's failure and of the gateway's death.
	gatewaySampleInterval = 100 * time.Millisecond
	relaySampleInterval   = busyUploadInterval
	// A node uploads its run in each busyUploadInterval while it has open records, and otherwise in each idleUploadInterval.
	busyUploadInterval = time.Second
	idleUploadInterval = 5 * time.Second
	// A link that is down at two polls in a row has a record, even if it has never been up.
	linkPollInterval = 3 * time.Second
	// switchReportTime keeps a change of input in the reports through an election.
	switchReportTime = 30 * time.Second
	// A wall clock within clockTolerance of the managers' time is probably synchronized, and then more exact than the node's estimate of that time.
	clockTolerance = 500 * time.Millisecond
)

// historyRecorder connects a node's event loop to its spool. It is also the agent.Node that adds the input faults and the alarms to each report.
type historyRecorder struct {
	*node.Node
	agent *agent.Agent
	spool *spool.Spool
	// faults holds the InputFaults and the InputSwitches of the latest sample.
	faults atomic.Pointer[nodeapi.Report]
	// samples leads from the event loop to run, and clockError, a time.Duration, back.
	samples    chan historySample
	clockError atomic.Int64
	loopAlarm  loopAlarm

	// Only the event loop uses the remaining fields. gateway is nil for a relay.
	log           *recording.Log
	gateway       *gateway.Gateway
	inputSwitches []nodeapi.HistoryRecord
	startedAt     monotime.Time
	nextSampleAt  monotime.Time
	// linkKeys and downSince, which is keyed by link, are from the poll at linksPolledAt.
	linkKeys      []string
	downSince     map[string]monotime.Time
	linksPolledAt monotime.Time
}

// historySample holds the records that have changed since the previous one.
type historySample struct {
	records        []nodeapi.HistoryRecord
	hasOpenRecords bool
}

func newHistoryRecorder() *historyRecorder {
	now := monotime.Now()
	return &historyRecorder{log: recording.NewLog(now, rand.Uint64()), startedAt: now, samples: make(chan historySample, 1)}
}

// observeNode makes the node that options describes report its stalls and its links' faults.
func (h *historyRecorder) observeNode(options *node.Options) {
	options.OnIteration = h.sampleIfDue
	next := options.OnEvent
	options.OnStall, options.OnEvent = h.log.RecordStall, func(event forwarding.Event) {
		if h.recordLinkEvent(event); next != nil {
			next(event)
		}
	}
}

func (h *historyRecorder) recordLinkEvent(event forwarding.Event) {
	setFault := func(kind nodeapi.RecordKind, reason string) {
		h.log.SetLinkFault(event.Time, kind, nodeapi.FormatLinkKey(event.Peer, event.LinkID), reason)
		h.nextSampleAt = event.Time
	}
	switch event.Kind {
	case forwarding.LinkDown:
		if setFault(nodeapi.RecordLinkDegraded, ""); event.Reason == string(link.ReasonTimeout) {
			event.Time = event.Time.Add(-plan.DetectionTime)
		}
		setFault(nodeapi.RecordLinkDown, event.Reason)
	case forwarding.LinkUp:
		setFault(nodeapi.RecordLinkDown, "")
	case forwarding.LinkDegraded:
		setFault(nodeapi.RecordLinkDegraded, event.Reason)
	case forwarding.LinkRestored:
		setFault(nodeapi.RecordLinkDegraded, "")
	}
}

// pollLinks finds the changes that have no event: a link that never comes up, and one that leaves the table.
func (h *historyRecorder) pollLinks(now monotime.Time) {
	downReasons := map[string]string{}
	var keys []string
	for _, status := range h.ListLinks() {
		key := nodeapi.FormatLinkKey(status.Peer, status.LinkID)
		if keys = append(keys, key); !status.Up {
			downReasons[key] = status.DownReason
		}
	}
	h.recordLinkPoll(now, keys, downReasons)
}

// recordLinkPoll takes the keys of all links, and the reasons of those that are down.
func (h *historyRecorder) recordLinkPoll(now monotime.Time, keys []string, downReasons map[string]string) {
	downSince := map[string]monotime.Time{}
	for key, reason := range downReasons {
		if since, wasDown := h.downSince[key]; wasDown {
			h.log.SetLinkFault(since, nodeapi.RecordLinkDown, key, reason)
		}
		// A new link may have been in the table since the previous poll.
		if downSince[key] = now; !slices.Contains(h.linkKeys, key) {
			downSince[key] = max(h.linksPolledAt, h.startedAt)
		}
	}
	h.log.RetainLinks(now, keys)
	h.linkKeys, h.downSince, h.linksPolledAt = keys, downSince, now
}

// run moves records from the event loop to the spool, until the loop has ended and its last records are saved.
func (h *historyRecorder) run(ctx context.Context) {
	spoolContext, stopSpool := context.WithCancel(context.WithoutCancel(ctx))
	var spooling sync.WaitGroup
	spooling.Go(func() { h.spool.Run(spoolContext) })
	h.spoolUntilStopped()
	if len(h.samples) > 0 {
		h.spool.Add((<-h.samples).records)
	}
	h.spool.Add(h.log.TakeRecords(monotime.Now(), time.Now()))
	stopSpool()
	spooling.Wait()
}

func (h *historyRecorder) spoolUntilStopped() {
	for uploadedAt := time.Now(); ; {
		var sample historySample
		select {
		case sample = <-h.samples:
		case <-h.Stopped():
			return
		}
		h.spool.Add(sample.records)
		uploadInterval := idleUploadInterval
		if sample.hasOpenRecords {
			uploadInterval = busyUploadInterval
		}
		if len(sample.records) > 1 || time.Since(uploadedAt) >= uploadInterval {
			uploadedAt = time.Now()
			h.spool.RequestUpload()
		}
		clockError := h.agent.MeasureClockError()
		if clockError.Abs() <= clockTolerance {
			clockError = 0
		}
		h.clockError.Store(int64(clockError))
	}
}

// sampleIfDue runs on the event loop, so a sample costs no wake-up of its own.
func (h *historyRecorder) sampleIfDue(now monotime.Time) {
	if now < h.nextSampleAt || len(h.samples) > 0 {
		return
	}
	interval := relaySampleInterval
	if h.gateway != nil {
		interval = gatewaySampleInterval
	}
	h.nextSampleAt = now.Add(interval).Truncate(interval)
	records := h.takeSample(now, time.Duration(h.clockError.Load()))
	h.samples <- historySample{records: records, hasOpenRecords: h.log.HasOpenRecords()}
}

func (h *historyRecorder) takeSample(now monotime.Time, clockError time.Duration) []nodeapi.HistoryRecord {
	if h.gateway != nil {
		h.gateway.SampleStreams(now)
	}
	if now.Sub(h.linksPolledAt) >= linkPollInterval {
		h.pollLinks(now)
	}
	wallTime := time.Now().Add(clockError + now.Sub(monotime.Now()))
	records := h.log.TakeRecords(now, wallTime)
	if h.gateway != nil {
		h.inputSwitches = slices.DeleteFunc(slices.Concat(h.inputSwitches, records), func(record nodeapi.HistoryRecord) bool {
			return record.Kind != nodeapi.RecordInputIncident || record.Cause != api.CauseSourceSwitch || wallTime.Sub(time.Unix(0, record.EndAt)) > switchReportTime
		})
		h.faults.Store(&nodeapi.Report{InputFaults: h.gateway.ListInputFaults(now), InputSwitches: h.inputSwitches})
	}
	return records
}

// BuildReport implements agent.Node.
func (h *historyRecorder) BuildReport(ctx context.Context, hasMeasurements bool) (*nodeapi.Report, error) {
	report, err := h.Node.BuildReport(ctx, hasMeasurements)
	report.Alarms = append(report.Alarms, h.loopAlarm.listAlarms()...)
	if faults := h.faults.Load(); faults != nil {
		report.InputFaults, report.InputSwitches = faults.InputFaults, faults.InputSwitches
	}
	return report, err
}
