package simulated

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

const (
	// rateNoise is the relative error of a measured rate, for a sender with a constant rate.
	rateNoise = 0.003
	// delayNoise bounds the error of a measured delay.
	delayNoise = 100 * time.Microsecond
	// repairProbability is the chance that a receiver has had a repair in one second.
	repairProbability = 0.01
)

func addRateNoise(rateBps int64) int64 {
	return int64(float64(rateBps) * (1 - rateNoise*rand.Float64()))
}

// measureStreams returns what a node reports while each of its streams flows. It requires n.mutex.
func (n *node) measureStreams() *nodeapi.Measurements {
	measured := &nodeapi.Measurements{SentBps: map[string]int64{}, Inputs: map[uint32]api.InputStatus{}}
	for _, link := range n.links {
		measured.SentBps[link.Key()] = addRateNoise(link.CapacityBps / 4)
	}
	for number, installed := range n.streams {
		entry := &installed.entry
		if entry.Input != nil {
			measured.Inputs[number] = api.InputStatus{
				State: api.EndpointOnAir, Health: api.InputHealthGood, OnAirMs: 1 + time.Since(installed.addedAt).Milliseconds(),
				Sender: "192.0.2.1:5000", OfferedBps: addRateNoise(entry.RateBps), MaxBurstMs: 1.25, SocketBufferBytes: 4 << 20,
			}
		}
		if entry.Output == nil {
			continue
		}
		if measured.Receivers == nil {
			measured.Receivers = make(map[uint32]api.ReceiverStatus, len(n.streams))
		}
		measured.Receivers[number] = installed.measureReceiver()
	}
	return measured
}

func (s *stream) measureReceiver() api.ReceiverStatus {
	if rand.Float64() < repairProbability {
		s.repairCount++
	}
	status := api.ReceiverStatus{
		State: api.EndpointOnAir, RateBps: addRateNoise(s.entry.RateBps), Path: "primary", RepairCount: s.repairCount,
		MaxGapMs: 23.456, LowestCleanLatencyMs: 61.5,
	}
	for _, url := range s.entry.Output.URLs {
		status.Outputs = append(status.Outputs, api.OutputStatus{URL: url})
	}
	return status
}

// listDetouredStreams returns, in order, the streams with a primary parent behind one of links that is down. It requires n.mutex.
func (n *node) listDetouredStreams(links []nodeapi.LinkState) (numbers []uint32) {
	for _, link := range links {
		if link.Up {
			continue
		}
		key := link.Key()
		for number, installed := range n.streams {
			if slices.ContainsFunc(installed.entry.Routes, func(route nodeapi.Route) bool { return route.PrimaryParent == key }) {
				numbers = append(numbers, number)
			}
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}
