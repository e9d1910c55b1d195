package view

import (
	"runtime"
	"sync"
)

// convertInParallel returns the result of convert for each item. It leaves three quarters of the cores to admission.
func convertInParallel[Item, Result any](items []Item, convert func(Item) Result) []Result {
	results, workerCount := make([]Result, len(items)), max(1, runtime.GOMAXPROCS(0)/4)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for index := worker; index < len(items); index += workerCount {
				results[index] = convert(items[index])
			}
		})
	}
	workers.Wait()
	return results
}
