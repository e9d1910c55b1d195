package admission

import (
	"maps"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// measurementRecord holds a node's latest measurements. It is immutable.
type measurementRecord struct {
	// id is the nodeapi.Report.MeasurementID that they came with.
	id         uint64
	receivedAt time.Time
	// values lacks its Receivers.
	values    nodeapi.Measurements
	receivers map[uint32]*receiverRecord
}

// receiverRecord is shared by all records until the node reports a change of the receiver.
type receiverRecord struct {
	status     api.ReceiverStatus
	receivedAt time.Time
}

// mergeReport returns the measurements after report. That is r itself if report has none, or has changes to other ones.
func (r *measurementRecord) mergeReport(now time.Time, report *nodeapi.Report, changedStreams *[]uint32) *measurementRecord {
	merged := &measurementRecord{id: report.MeasurementID, receivedAt: now}
	switch changes := report.MeasurementChanges; {
	case report.Measurements != nil:
		merged.values = *report.Measurements
		merged.receivers = make(map[uint32]*receiverRecord, len(merged.values.Receivers))
		for number := range r.receivers {
			if _, isKept := merged.values.Receivers[number]; !isKept {
				*changedStreams = append(*changedStreams, number)
			}
		}
	case changes == nil || r.id == 0 || changes.BaseID != r.id:
		return r
	case len(changes.Receivers) == 0 && len(changes.RemovedReceivers) == 0:
		merged.values, merged.receivers = changes.Measurements, r.receivers
	default:
		merged.values, merged.receivers = changes.Measurements, maps.Clone(r.receivers)
		for _, number := range changes.RemovedReceivers {
			delete(merged.receivers, number)
			*changedStreams = append(*changedStreams, number)
		}
	}
	for number, status := range merged.values.Receivers {
		merged.receivers[number] = &receiverRecord{status, now}
		if previous := r.receivers[number]; previous == nil || !differOnlyInCounters(previous.status, status) {
			*changedStreams = append(*changedStreams, number)
		}
	}
	merged.values.Receivers = nil
	return merged
}

// differOnlyInCounters reports whether two statuses are equal but for figures on which no verdict depends.
func differOnlyInCounters(a, b api.ReceiverStatus) bool {
	a.RateBps, a.MaxGapMs, a.LowestCleanLatencyMs = b.RateBps, b.MaxGapMs, b.LowestCleanLatencyMs
	a.RepairCount, a.DiscontinuityCount, a.LateCount = b.RepairCount, b.DiscontinuityCount, b.LateCount
	ignoreFigures := func(_, _ api.SRTConnection) bool { return true }
	return a.FaultMs == 0 && nodeapi.AreReceiversEqual(&a, &b, ignoreFigures) // Equal ages in two reports are those of two faults.
}

// receiverChanges records when the receivers of each stream last changed in more than their counters.
type receiverChanges struct {
	// revision counts the changes. Monitor.mutex guards it.
	revision uint64
	// streamRevisions holds the revision of the last change, by stream number modulo its length.
	// That bounds its size whatever the nodes report, and streams that share an element only seem to change more often.
	streamRevisions [1 << 14]atomic.Uint64
}

func (c *receiverChanges) markStream(number uint32) {
	c.revision++
	c.streamRevisions[number%uint32(len(c.streamRevisions))].Store(c.revision)
}

// HaveReceiversChanged reports whether more than the counters of a stream's receivers may have changed since a Health had revision.
func (m *Monitor) HaveReceiversChanged(streamNumber uint32, revision uint64) bool {
	revisions := &m.receiverChanges.streamRevisions
	return revisions[streamNumber%uint32(len(revisions))].Load() > revision
}

// GetReceiverRevision returns the argument for Monitor.HaveReceiversChanged.
func (h *Health) GetReceiverRevision() uint64 { return h.receiverRevision }

// GetMeasurements returns the node's latest measurements without their Receivers, whatever their age.
func (h *Health) GetMeasurements(node topology.NodeIndex) nodeapi.Measurements {
	if record := h.records[node]; record != nil {
		return record.measurements.values
	}
	return nodeapi.Measurements{}
}

// GetReceiver returns the status of a stream in the node's latest measurements, whatever their age. Without one, its State is empty.
func (h *Health) GetReceiver(node topology.NodeIndex, streamNumber uint32) (status api.ReceiverStatus) {
	if record := h.records[node]; record != nil {
		if receiver := record.measurements.receivers[streamNumber]; receiver != nil {
			status = receiver.status
			if status.FaultMs != 0 {
				status.FaultMs = nodeapi.AdvanceFaultMs(status.FaultMs, record.measurements.receivedAt.Sub(receiver.receivedAt))
			}
		}
	}
	return status
}
