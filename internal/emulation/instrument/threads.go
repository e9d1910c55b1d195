package instrument

import (
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// threadMeter reads the scheduler's statistics of the process's threads. It keeps their files open,
// because opening one costs several times as much as reading it. It is safe for concurrent use.
type threadMeter struct {
	mutex sync.Mutex
	// files holds the schedstat file of each thread but the Go runtime's monitor.
	// That thread wakes most often, and delays no packet when it waits.
	files []*os.File
}

// sumRunQueueTimes returns for how long the threads have waited for a core. The process has threadCount threads.
func (m *threadMeter) sumRunQueueTimes(threadCount int) (time.Duration, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if threadCount != len(m.files)+1 {
		if err := m.openFiles(); err != nil {
			return 0, fmt.Errorf("list threads: %w", err)
		}
	}
	var sum time.Duration
	var buffer [64]byte
	for _, file := range m.files {
		var runTime, waitTime time.Duration
		size, _ := file.ReadAt(buffer[:], 0) // The file is shorter than buffer, and empty once its thread has ended.
		_, _ = fmt.Sscan(string(buffer[:size]), &runTime, &waitTime)
		sum += waitTime
	}
	return sum, nil
}

func (m *threadMeter) openFiles() error {
	const monitorThreadIndex = 1 // The kernel lists threads in order of creation.
	for _, file := range m.files {
		_ = file.Close()
	}
	m.files = nil
	threads, err := procfs.AllThreads(os.Getpid())
	for index, thread := range threads {
		if index == monitorThreadIndex {
			continue
		}
		// A thread may have ended, and a kernel may have no such statistics.
		if file, err := os.Open(fmt.Sprintf("/proc/self/task/%d/schedstat", thread.PID)); err == nil {
			m.files = append(m.files, file)
		}
	}
	return err
}
