package probe

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Rates maps a stream's key to the rate of its sender. A sender without an entry is stopped.
type Rates map[uint32]Rate

// Set holds the senders and receivers of one process, closed ones included.
// SetRates is safe for concurrent use; one goroutine calls all other methods.
type Set struct {
	clock        Clock
	rates        atomic.Pointer[Rates]
	pollers      sync.Map // *sender to driver.Poller
	senders      map[uint32]*sender
	receivers    []*receiver
	buckets      []history.Bucket
	localMaxGaps []history.LocalMaxGap
	buffer       [MaxMessageSize]byte
}

// NewSet returns an empty Set whose records have the times of clock.
func NewSet(clock Clock) *Set { return &Set{clock: clock, senders: map[uint32]*sender{}} }

// SetRates replaces the rates of all senders, also of those that open later.
// The caller must not modify rates afterwards.
func (s *Set) SetRates(rates Rates) {
	s.rates.Store(&rates)
	for _, poller := range s.pollers.Range {
		poller.(driver.Poller).Wake()
	}
}

// GetNextPosition returns the position of a stream's next message, or zero if it has no sender.
func (s *Set) GetNextPosition(stream uint32) history.Position {
	if found := s.senders[stream]; found != nil {
		return found.record.Next
	}
	return history.Position{}
}

// CopyRecords returns the records of all senders and receivers.
func (s *Set) CopyRecords() history.ProbeRecords {
	var records history.ProbeRecords
	for _, sender := range s.senders {
		records.Transmissions = append(records.Transmissions, sender.record)
	}
	for _, receiver := range s.receivers {
		records.Receptions = append(records.Receptions, receiver.copyRecord())
	}
	return records
}

// TakeObservations returns the buckets and the gaps since the previous call. The next
// call may return a further bucket with the same start as the last one.
func (s *Set) TakeObservations() history.Observations {
	observations := history.Observations{Buckets: s.buckets, LocalMaxGaps: s.localMaxGaps}
	s.buckets = nil
	s.localMaxGaps = make([]history.LocalMaxGap, 0, len(s.localMaxGaps))
	return observations
}

func (s *Set) openSender(now monotime.Time, stream uint32) *sender {
	if s.senders[stream] == nil {
		epoch := uint32(s.clock.ConvertTime(now).Milliseconds()) + 1
		s.senders[stream] = &sender{set: s, record: history.Transmission{Stream: stream, Next: history.Position{Epoch: epoch}}}
	}
	return s.senders[stream]
}

func (s *Set) openReceiver(stream, subscription uint32) *receiver {
	opened := &receiver{set: s, stream: stream, record: history.Reception{Subscription: subscription}}
	s.receivers = append(s.receivers, opened)
	return opened
}

// findBucket returns the bucket for a delivery. A time before the latest bucket counts in that bucket.
func (s *Set) findBucket(at time.Duration) *history.Bucket {
	if count := len(s.buckets); count == 0 || at >= s.buckets[count-1].Start+history.BucketDuration {
		s.buckets = append(s.buckets, history.Bucket{Start: at.Truncate(history.BucketDuration)})
	}
	return &s.buckets[len(s.buckets)-1]
}
