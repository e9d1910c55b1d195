package udpio

import (
	"cmp"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// unreachableHoldTime is how long an ICMP error stays in an output's status. A host limits
// those errors to one a second, and a router repeats a failed address resolution every 3 s.
const unreachableHoldTime = 4 * time.Second

// outputStatus passes the results of each Flush to the event loop, which must not wait for a send.
type outputStatus struct {
	mutex sync.Mutex
	flushResult
	unreachableAt monotime.Time
	refusals      refusalCounter
}

// flushResult describes an output after a Flush.
type flushResult struct {
	destination netip.AddrPort
	dropCount   uint64
	isRouteLost bool
	reopenErr   error
	// sendErr and unreachableErr are nil unless the Flush has found a new error.
	sendErr, unreachableErr error
}

// recordFlush takes a batch of messageCount messages, which has revealed errorCount ICMP errors.
func (s *outputStatus) recordFlush(result flushResult, messageCount, errorCount uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unreachableErr == nil {
		s.refusals.endSeries()
	}
	s.refusals.batchCount = messageCount
	s.refusals.endBatch(errorCount)
	if result.unreachableErr != nil {
		s.unreachableAt = monotime.Now()
	}
	result.sendErr = cmp.Or(result.sendErr, s.sendErr)
	result.unreachableErr = cmp.Or(result.unreachableErr, s.unreachableErr)
	s.flushResult = result
}

// FillStatus reports a send error only once.
func (s *outputStatus) FillStatus(status *api.OutputStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status.DropCount = s.dropCount
	if s.unreachableErr != nil && monotime.Now().Sub(s.unreachableAt) > unreachableHoldTime {
		s.unreachableErr = nil
	}
	if err := cmp.Or(s.reopenErr, s.sendErr, s.unreachableErr); err != nil {
		status.Error = fmt.Sprintf("send to %s: %v", s.destination, err)
	}
	s.sendErr = nil
}

// HasRoute implements gateway.RoutedOutput.
func (s *outputStatus) HasRoute() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.isRouteLost
}

// GetRefusalTime implements gateway.RefusableOutput.
func (s *outputStatus) GetRefusalTime() monotime.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unreachableErr == nil {
		return 0
	}
	return s.unreachableAt
}

// TakeRefusedCount implements gateway.RefusableOutput.
func (s *outputStatus) TakeRefusedCount() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := s.refusals.unreportedCount
	s.refusals.unreportedCount = 0
	return count
}
