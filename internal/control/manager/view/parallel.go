package view

import (
	"runtime"
	"sync"

	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// convertStreams is convertInParallel for a function that judges the stream. It first decodes the receivers' reports in
// parallel, because the streams visit their sites in the same order, so all workers would wait for one report at a time.
func convertStreams[Result any](v View, streams []*state.Stream, convert func(*state.Stream) Result) []Result {
	var nodes []topology.NodeIndex
	isListed := make([]bool, v.State.Graph().NodeCount())
	for _, stream := range streams {
		for _, node := range stream.Newest().Plan.Nodes {
			if !isListed[node.Index] {
				isListed[node.Index], nodes = true, append(nodes, node.Index)
			}
		}
	}
	convertInParallel(nodes, v.getReceivers)
	return convertInParallel(streams, convert)
}

// convertInParallel returns the result of convert for each item. It leaves half of the cores to admission.
func convertInParallel[Item, Result any](items []Item, convert func(Item) Result) []Result {
	results, workerCount := make([]Result, len(items)), max(1, runtime.GOMAXPROCS(0)/2)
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
