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
