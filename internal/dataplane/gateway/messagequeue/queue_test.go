package messagequeue

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestQueueMatchesSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var queue Queue[int]
	var expected [][]byte
	for step := range 20000 {
		// The phases alternate between growing and draining.
		if len(expected) == 0 || random.IntN(10) < 3+4*(step/500%2) {
			message := bytes.Repeat([]byte{byte(step)}, random.IntN(chunkSize>>random.IntN(17)+1))
			queue.Push(len(message), message)
			expected = append(expected, message)
			continue
		}
		if size, message := queue.Pop(); size != len(message) || !bytes.Equal(message, expected[0]) {
			t.Fatalf("step %d: got %d bytes with metadata %d, expected %d", step, len(message), size, len(expected[0]))
		}
		if expected = expected[1:]; queue.Len() != len(expected) || (queue.Size() == 0) != (len(expected) == 0) {
			t.Fatalf("step %d: Len is %d and Size %d, expected %d messages", step, queue.Len(), queue.Size(), len(expected))
		}
	}
}

func TestPinnedMessagesStayValidAndTheirMemoryIsReused(t *testing.T) {
	// Each batch fills a chunk, and stays pinned for more batches than minSpareLimit.
	const pinnedCount = 3 * minSpareLimit
	var queue Queue[struct{}]
	var pins [pinnedCount]*Pin
	var messages [pinnedCount][]byte
	message := make([]byte, chunkSize)
	batchIndex := 0
	passBatches := func() {
		for range 2 * pinnedCount {
			slot := batchIndex % pinnedCount
			if pins[slot] != nil {
				if actual, expected := messages[slot][0], byte(batchIndex-pinnedCount); actual != expected {
					t.Fatalf("a pinned message starts with %d, expected %d", actual, expected)
				}
				pins[slot].Release()
			}
			message[0] = byte(batchIndex)
			queue.Push(struct{}{}, message)
			pins[slot] = queue.GetPin()
			_, messages[slot] = queue.Pop()
			pins[slot].Acquire()
			batchIndex++
		}
	}
	if allocationCount := testing.AllocsPerRun(3, passBatches); allocationCount > 0 {
		t.Errorf("%d batches took %v allocations, expected 0", 2*pinnedCount, allocationCount)
	}
}
