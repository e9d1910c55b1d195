package httpapi

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestReportsShareOneBatchInEachPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type sentBatch struct {
			at          time.Duration
			reportCount int
		}
		var sent []sentBatch
		var sentMutex sync.Mutex
		startedAt := time.Now()
		batcher := &reportBatcher{getPeriod: func() time.Duration { return 20 * time.Millisecond }}
		batcher.send = func(reports []forwardedReport) (answers []reportAnswer, _ error) {
			sentMutex.Lock()
			defer sentMutex.Unlock()
			sent = append(sent, sentBatch{time.Since(startedAt), len(reports)})
			for _, report := range reports {
				answers = append(answers, reportAnswer{Body: []byte(report.NodeID)})
			}
			return answers, nil
		}
		var nodes sync.WaitGroup
		for index, size := range []int{1, 1, 1, 1, 1, fullBatchBytes, 1} {
			nodes.Go(func() {
				time.Sleep(time.Duration(index) * 6 * time.Millisecond)
				id := string(rune('a' + index))
				batch, offset := batcher.addReport(forwardedReport{NodeID: id, Body: make([]byte, size)})
				<-batch.done
				if actual := string(batch.answers[offset].Body); actual != id {
					t.Errorf("node %s got the answer of %s", id, actual)
				}
			})
		}
		nodes.Wait()
		expected := []sentBatch{{0, 1}, {20 * time.Millisecond, 3}, {30 * time.Millisecond, 2}, {50 * time.Millisecond, 1}}
		if !slices.Equal(sent, expected) {
			t.Errorf("the batches are %v, expected %v", sent, expected)
		}
	})
}
