package runqueue

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

func TestQueueMatchesLinearScan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const taskCount = 12
		var queue Queue[int]
		var tasks [taskCount]Task[int]
		var isReady [taskCount]bool
		deadlines := slices.Repeat([]monotime.Time{monotime.Never}, taskCount)
		for index := range tasks {
			tasks[index].Value = index
		}
		indices := rapid.IntRange(0, taskCount-1)
		times := rapid.SampledFrom([]monotime.Time{1, 2, 3, 4, 5, 6, 7, 8})
		t.Repeat(map[string]func(*rapid.T){
			"wake": func(t *rapid.T) {
				index := indices.Draw(t, "index")
				queue.Wake(&tasks[index])
				isReady[index] = true
			},
			"set deadline": func(t *rapid.T) {
				index := indices.Draw(t, "index")
				deadlines[index] = rapid.OneOf(times, rapid.Just(monotime.Never)).Draw(t, "deadline")
				queue.SetDeadline(&tasks[index], deadlines[index])
			},
			"remove": func(t *rapid.T) {
				index := indices.Draw(t, "index")
				queue.Remove(&tasks[index])
				isReady[index] = false
				deadlines[index] = monotime.Never
			},
			"take": func(t *rapid.T) {
				now := times.Draw(t, "now")
				var actual, expected []int
				for _, task := range queue.TakeDue(now) {
					actual = append(actual, task.Value)
				}
				for index := range tasks {
					if isReady[index] || deadlines[index] <= now {
						expected = append(expected, index)
					}
				}
				clear(isReady[:])
				slices.Sort(actual)
				if !slices.Equal(actual, expected) {
					t.Fatalf("TakeDue returned %v, expected %v", actual, expected)
				}
			},
			"": func(t *rapid.T) {
				if actual, expected := queue.GetDeadline(), slices.Min(deadlines); actual != expected {
					t.Fatalf("GetDeadline returned %v, expected %v", actual, expected)
				}
				if actual, expected := queue.HasReadyTasks(), slices.Contains(isReady[:], true); actual != expected {
					t.Fatalf("HasReadyTasks returned %v, expected %v", actual, expected)
				}
			},
		})
	})
}
