package logqueue

import (
	"io"
	"log/slog"
	"strings"
	"testing"
)

func TestBlockedLogDropsAndCountsRecords(t *testing.T) {
	reader, writer := io.Pipe()
	logger, stop := Start(slog.New(slog.NewTextHandler(writer, nil)))
	logger = logger.With("peer", "chi")
	for range 2 * logQueueLength {
		logger.Info("link is up")
	}
	go func() {
		stop()
		_ = writer.Close()
	}()
	output, _ := io.ReadAll(reader)
	if count := strings.Count(string(output), "peer=chi"); count < logQueueLength || count > logQueueLength+1 {
		t.Errorf("log has %d records, expected the %d that the queue holds", count, logQueueLength)
	}
	if !strings.Contains(string(output), "dropped_record_count=") {
		t.Error("log does not count the dropped records")
	}
}
