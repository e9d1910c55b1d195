package soak

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/generate"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	meanLifetime   = 20 * time.Second
	updateFraction = 0.5
	// A fault lasts faultDuration, and one starts in each faultInterval.
	faultInterval = 30 * time.Second
	faultDuration = 5 * time.Second
)

// buildWorkload creates, updates and deletes streams throughout the run, under one fault after another.
func buildWorkload(network api.Topology, options Options) ([]workload.Event, error) {
	requestRate := float64(options.LiveStreamCount) / meanLifetime.Seconds()
	events, err := generate.BuildWorkload(network, generate.WorkloadOptions{
		Seed: options.Seed, RequestRate: requestRate, MeanLifetime: meanLifetime, UpdateFraction: updateFraction,
		Traffic: generate.Traffic{StreamCount: int(requestRate * options.Duration.Seconds())},
	})
	events = append(workload.ScaleRates(events, options.RateScale), buildFaults(network, options)...)
	slices.SortStableFunc(events, func(a, b workload.Event) int { return cmp.Compare(a.AtSeconds, b.AtSeconds) })
	return events, err
}

// buildFaults kills only the first relay, because a restart would hide a leak in the others.
func buildFaults(network api.Topology, options Options) []workload.Event {
	random := rand.New(rand.NewPCG(options.Seed, 0))
	var events []workload.Event
	for end := faultInterval; end <= options.Duration; end += faultInterval {
		link, relay := network.Links[random.IntN(len(network.Links))], network.Relays[random.IntN(len(network.Relays))]
		faults := []struct {
			start, end workload.Op
			target     string
		}{
			{workload.OpKill, workload.OpRestart, network.Relays[0].ID},
			{workload.OpPause, workload.OpResume, relay.ID},
			{workload.OpCut, workload.OpHeal, topology.FormatLinkID(link)},
		}
		fault := faults[int(end/faultInterval)%len(faults)]
		events = append(events,
			workload.Event{AtSeconds: (end - faultDuration).Seconds(), Op: fault.start, Fault: workload.Fault{Target: fault.target}},
			workload.Event{AtSeconds: end.Seconds(), Op: fault.end, Fault: workload.Fault{Target: fault.target}})
	}
	return events
}
