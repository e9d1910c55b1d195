package archive

import (
	"fmt"
	"sync"
	"time"
)

// writeErrorHoldTime outlasts the intervals at which failed writes are repeated. It is also the time after which a write has stalled.
const writeErrorHoldTime = 2 * repairInterval

// writeMonitor tracks whether a Database's writes fail. A success proves nothing,
// because a full disk still accepts the small writes that fit the file's free pages.
type writeMonitor struct {
	mutex        sync.Mutex
	err          error
	failedAt     time.Time
	pendingCount int
	// progressAt is when the latest write ended, or when the first of the pending ones began.
	progressAt time.Time
}

func (m *writeMonitor) observeWrite(write func() error) error {
	m.mutex.Lock()
	if m.pendingCount++; m.pendingCount == 1 {
		m.progressAt = time.Now()
	}
	m.mutex.Unlock()

	err := write()

	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.pendingCount, m.progressAt = m.pendingCount-1, time.Now(); err != nil {
		m.err, m.failedAt = err, m.progressAt
	}
	return err
}

// GetWriteError returns an error if a write has recently failed, or has stalled.
func (d *Database) GetWriteError() error {
	m := &d.writes
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case time.Since(m.failedAt) < writeErrorHoldTime:
		return m.err
	case m.pendingCount > 0 && time.Since(m.progressAt) >= writeErrorHoldTime:
		return fmt.Errorf("no write has completed for %v", writeErrorHoldTime)
	}
	return nil
}
