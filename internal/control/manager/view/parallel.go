package view

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// convertInParallel returns the result of convert for each item. It leaves half of the cores to admission.
func convertInParallel[Item, Result any](items []Item, convert func(Item) Result) []Result {
	const itemsPerTask = 8
	results := make([]Result, len(items))
	var workers sync.WaitGroup
	var takenCount atomic.Int64
	for range max(1, runtime.GOMAXPROCS(0)/2) {
		workers.Go(func() {
			for end := int(takenCount.Add(itemsPerTask)); end-itemsPerTask < len(items); end = int(takenCount.Add(itemsPerTask)) {
				for index := end - itemsPerTask; index < min(end, len(items)); index++ {
					results[index] = convert(items[index])
				}
			}
		})
	}
	workers.Wait()
	return results
}
