// Package logqueue keeps a stalled disk or a full pipe behind a log from blocking the process that writes to it.
package logqueue

import (
	"context"
	"log/slog"
	"sync/atomic"
)

const logQueueLength = 1024

// logQueue writes log records on its own goroutine. When it is full it drops
// records, and the next record that it writes has their count.
type logQueue struct {
	entries       chan logEntry
	dropCount     atomic.Uint64
	stop, stopped chan struct{}
}

type logEntry struct {
	handler slog.Handler
	record  slog.Record
}

// Start returns a logger that passes its records to target and never blocks.
// stop waits until the queued records are written.
func Start(target *slog.Logger) (queued *slog.Logger, stop func()) {
	queue := &logQueue{entries: make(chan logEntry, logQueueLength), stop: make(chan struct{}), stopped: make(chan struct{})}
	go queue.writeEntries()
	return slog.New(&queuedHandler{Handler: target.Handler(), queue: queue}), queue.close
}

func (q *logQueue) writeEntries() {
	defer close(q.stopped)
	for isStopping := false; !isStopping || len(q.entries) > 0; {
		select {
		case entry := <-q.entries:
			if dropCount := q.dropCount.Swap(0); dropCount > 0 {
				entry.record.AddAttrs(slog.Uint64("dropped_record_count", dropCount))
			}
			_ = entry.handler.Handle(context.Background(), entry.record)
		case <-q.stop:
			isStopping = true
		}
	}
}

func (q *logQueue) close() {
	close(q.stop)
	<-q.stopped
}

// queuedHandler is a slog.Handler that never blocks.
type queuedHandler struct {
	slog.Handler
	queue *logQueue
}

func (h *queuedHandler) Handle(_ context.Context, record slog.Record) error {
	select {
	case h.queue.entries <- logEntry{handler: h.Handler, record: record.Clone()}:
	default:
		h.queue.dropCount.Add(1)
	}
	return nil
}

func (h *queuedHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return &queuedHandler{Handler: h.Handler.WithAttrs(attributes), queue: h.queue}
}

func (h *queuedHandler) WithGroup(name string) slog.Handler {
	return &queuedHandler{Handler: h.Handler.WithGroup(name), queue: h.queue}
}
