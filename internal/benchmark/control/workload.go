package control

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/generate"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

const (
	minReceiverCount, maxReceiverCount = 10, 120
	// One stream in networkFeedInterval goes to nine sites in ten.
	networkFeedInterval = 400
	// firstPort starts the ports of the URLs, which the simulated nodes never open.
	firstPort, portCount = 10_000, 50_000

	week = 7 * 24 * time.Hour
	// minWeeklyBookingCount meets the generator's lowest request rate. A smaller run books a part of them.
	minWeeklyBookingCount = 1000
	// bookingDuration is the mean. With it, 3% of a week's bookings are on air at a time.
	bookingDuration = 330 * time.Minute
)

func (o Options) describeTraffic(streamCount int) generate.Traffic {
	return generate.Traffic{
		StreamCount: streamCount, MinReceiverCount: min(minReceiverCount, o.SiteCount/2), MaxReceiverCount: min(maxReceiverCount, o.SiteCount-1),
	}
}

func buildTopology(options Options) (api.Topology, error) {
	return generate.BuildTopology(generate.TopologyOptions{
		Seed: options.Seed, Shape: generate.ShapeMesh, RelayCount: options.RelayCount, LinkCount: 3 * options.RelayCount,
		SiteCount: options.SiteCount, HomeCounts: []int{2}, Traffic: options.describeTraffic(options.StreamCount),
	})
}

// drawCreates returns count creates that no earlier call has returned. With isBooked, they are spread over the next week.
func (b *benchmark) drawCreates(count int, isBooked bool) ([]workload.Event, error) {
	seed := b.options.Seed + uint64(b.drawnCount)
	options := generate.WorkloadOptions{Seed: seed, Traffic: b.options.describeTraffic(count), RequestRate: 500}
	if isBooked {
		options.Traffic.StreamCount = max(count, minWeeklyBookingCount)
		options.RequestRate = float64(options.Traffic.StreamCount) / week.Seconds()
		options.MeanLifetime, options.BookingRate = bookingDuration, 500
	}
	events, err := generate.BuildWorkload(b.topology, options)
	if err != nil {
		return nil, err
	}
	var creates []workload.Event
	random, origin := rand.New(rand.NewPCG(seed, 0)), time.Now().Add(2*time.Hour)
	for _, event := range events {
		if event.Op != workload.OpCreate || len(creates) == count {
			continue
		}
		b.drawnCount++
		event = event.ResolveTimes(origin)
		event.ID = fmt.Sprintf("s%d", b.drawnCount)
		port := firstPort + b.drawnCount%portCount
		event.Spec.Input = fmt.Sprintf("udp://:%d", port)
		event.Spec.OutputTemplate = fmt.Sprintf("udp://{site}.invalid:%d", port)
		if b.drawnCount%networkFeedInterval == networkFeedInterval/2 {
			event.Spec.Receivers = b.drawNetworkFeedReceivers(random, event.Spec.Source)
		}
		creates = append(creates, event)
	}
	return creates, nil
}

func (b *benchmark) drawNetworkFeedReceivers(random *rand.Rand, sourceID string) (ids []string) {
	sites := b.topology.Sites
	for _, index := range random.Perm(len(sites))[:len(sites)*9/10] {
		if sites[index].ID != sourceID {
			ids = append(ids, sites[index].ID)
		}
	}
	return ids
}
