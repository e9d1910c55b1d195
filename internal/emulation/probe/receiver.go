package probe

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// maxLossCount bounds the losses in a record. Later ones extend the last.
const maxLossCount = 1000

// receiver verifies the messages of one subscription.
type receiver struct {
	set    *Set
	stream uint32
	// isGapAnnounced is true if a discontinuity followed the latest message in order.
	isGapAnnounced bool
	isDelayed      bool
	// replayLatency is the latency at record.LatestMaxGap.ReplayedAt.
	replayLatency time.Duration
	// record is last, because a gateway prefetches only the start of an output.
	record history.Reception
}

func (r *receiver) receiveMessage(now monotime.Time, message []byte) {
	var fields header
	switch {
	case !decodeMessage(message, &fields):
		r.record.CorruptCount++
	case fields.stream != r.stream:
		r.record.ForeignCount++
	case fields.position != r.record.Next && fields.position.Compare(r.record.Next) < 0:
		r.recordOldMessage(fields.position)
	default:
		r.recordNewMessage(r.set.clock.ConvertTime(now), &fields, len(message))
	}
}

func (r *receiver) recordOldMessage(position history.Position) {
	index := slices.IndexFunc(r.record.Losses, func(loss history.Loss) bool {
		return loss.Count > 0 && position.Compare(loss.First) >= 0 && position.Compare(loss.End) < 0
	})
	switch {
	case index >= 0:
		r.record.Losses[index].Count--
		r.record.ReorderedCount++
	case position.Compare(r.record.First) < 0:
		r.record.ReorderedCount++
	default:
		r.record.DuplicateCount++
	}
}

func (r *receiver) recordNewMessage(at time.Duration, fields *header, size int) {
	record := &r.record
	if record.MessageCount == 0 {
		record.First, record.FirstAt, record.LastAt, record.MinLatency = fields.position, at, at, at-fields.sentAt
	} else if fields.position != record.Next {
		r.recordSkip(fields)
	}
	bucket := r.set.findBucket(at)
	bucket.DeliveredBytes += uint64(size)
	gap := history.Interval{Start: record.LastAt, End: at}
	r.recordGap(gap, bucket)
	r.trackLocalMaxGap(gap, at-fields.sentAt)
	r.recordLatency(at, fields, bucket)

	record.MessageCount++
	record.Next = history.Position{Epoch: fields.position.Epoch, Sequence: fields.position.Sequence + 1}
	record.LastAt, record.LastSentAt, r.isGapAnnounced = at, fields.sentAt, false
}

func (r *receiver) recordSkip(fields *header) {
	record := &r.record
	if !r.isGapAnnounced && !record.IsOutside {
		record.SilentGapCount++
	}
	if fields.position.Epoch != record.Next.Epoch {
		return
	}
	if len(record.Losses) < maxLossCount {
		record.Losses = append(record.Losses, history.Loss{First: record.Next, Sent: history.Interval{Start: record.LastSentAt}})
	}
	loss := &record.Losses[len(record.Losses)-1]
	loss.End, loss.Sent.End = fields.position, fields.sentAt
	loss.Count += fields.position.Sequence - record.Next.Sequence
}

func (r *receiver) recordGap(gap history.Interval, bucket *history.Bucket) {
	if gap.Duration() > bucket.MaxGap.Duration() {
		bucket.MaxGap = gap
	}
	if gap.Duration() > r.record.MaxGap.Duration() {
		r.record.MaxGap = gap
	}
	if gap.Duration() > history.MaxGap {
		r.record.LongGaps = append(r.record.LongGaps, gap)
	}
}

func (r *receiver) recordLatency(at time.Duration, fields *header, bucket *history.Bucket) {
	record, latency := &r.record, at-fields.sentAt
	record.MinLatency, record.MaxLatency = min(record.MinLatency, latency), max(record.MaxLatency, latency)
	extraLatency := latency - record.MinLatency
	if !fields.isOverload {
		bucket.MaxExtraLatency = max(bucket.MaxExtraLatency, extraLatency)
	}
	wasDelayed := r.isDelayed
	if r.isDelayed = extraLatency > history.MaxGap; !r.isDelayed {
		return
	}
	// A latency that hovers around the limit continues the previous delay.
	if count := len(record.Delays); !wasDelayed && (count == 0 || at-record.Delays[count-1].End > history.MaxGap) {
		record.Delays = append(record.Delays, history.Delay{Interval: history.Interval{Start: at}})
	}
	delay := &record.Delays[len(record.Delays)-1]
	delay.End, delay.MaxExtraLatency = at, max(delay.MaxExtraLatency, extraLatency)
}

// copyRecord returns a record that later messages do not modify.
func (r *receiver) copyRecord() history.Reception {
	record := r.record
	record.LongGaps, record.Losses, record.Delays = slices.Clone(record.LongGaps), slices.Clone(record.Losses), slices.Clone(record.Delays)
	return record
}
