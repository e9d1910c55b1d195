package generate

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

const (
	minRequestRate, maxRequestRate = 0.001, 100_000.0
	maxIntervalSeconds             = 86_400.0
	// updateWindowSeconds bounds the time from create to update for a stream that is never deleted.
	updateWindowSeconds = 10
	overloadFactor      = 10
	// At burstyFactor times its rate, a sender refills the default token bucket in burstIntervalSeconds.
	burstyFactor, burstIntervalSeconds = 0.5, 2
)

// WorkloadOptions describes a workload to generate.
type WorkloadOptions struct {
	Seed    uint64
	Traffic Traffic
	// RequestRate is the number of creates per second.
	RequestRate float64
	// MeanLifetime, if not zero, gives each stream an exponentially distributed lifetime, and makes
	// the creates a Poisson process. Streams that outlive the last create are not deleted.
	MeanLifetime time.Duration
	// BookingRate, if not zero, makes each stream a booking. They are requested first, in random order, this many per second.
	BookingRate float64
	// PreemptibleFraction is the fraction of the streams that the others may pre-empt.
	PreemptibleFraction float64
	// UpdateFraction is the fraction of the streams that get one update.
	UpdateFraction float64
	// BurstFraction is the fraction of the senders that use their whole burst repeatedly.
	BurstFraction float64
	// AllowExposed sets allow_exposed in each create.
	AllowExposed bool
	// FaultInterval, if not zero, adds a fault schedule with this time between its steps.
	FaultInterval time.Duration
}

// BuildWorkload generates a workload for the sites of network.
func BuildWorkload(network api.Topology, options WorkloadOptions) ([]workload.Event, error) {
	if err := cmp.Or(
		checkRange("request rate", options.RequestRate, minRequestRate, maxRequestRate),
		checkRange("booking rate", cmp.Or(options.BookingRate, minRequestRate), minRequestRate, maxRequestRate),
		checkRange("preemptible fraction", options.PreemptibleFraction, 0, 1),
		checkRange("update fraction", options.UpdateFraction, 0, 1),
		checkRange("burst fraction", options.BurstFraction, 0, 1),
		checkRange("mean lifetime in seconds", options.MeanLifetime.Seconds(), 0, maxIntervalSeconds),
		checkRange("fault interval in seconds", options.FaultInterval.Seconds(), 0, maxIntervalSeconds),
	); err != nil {
		return nil, err
	}
	sampler, err := newStreamSampler(options.Traffic, len(network.Sites), rand.New(rand.NewPCG(options.Seed, workloadRandomStream)))
	if err != nil {
		return nil, err
	}
	builder := workloadBuilder{options: options, sites: network.Sites, streamSampler: sampler}
	createTimes := builder.drawCreateTimes()
	endSeconds := createTimes[len(createTimes)-1]
	for index, seconds := range createTimes {
		builder.addStream(formatStreamID(index), seconds, endSeconds)
	}
	if options.FaultInterval > 0 {
		builder.addFaults(endSeconds)
	}
	if options.PreemptibleFraction > 0 {
		builder.assignPriorities()
	}
	if options.BookingRate > 0 {
		builder.bookAhead()
	}
	slices.SortStableFunc(builder.events, func(a, b workload.Event) int { return cmp.Compare(a.AtSeconds, b.AtSeconds) })
	return builder.events, nil
}

func formatStreamID(index int) string { return fmt.Sprintf("s%d", index) }

type workloadBuilder struct {
	*streamSampler
	options WorkloadOptions
	sites   []api.TopologyNode
	events  []workload.Event
}

// addEvent appends event at a time rounded to 1 ms.
func (b *workloadBuilder) addEvent(seconds float64, event workload.Event) {
	event.AtSeconds = math.Round(seconds*1000) / 1000
	b.events = append(b.events, event)
}

func (b *workloadBuilder) drawCreateTimes() []float64 {
	times := make([]float64, b.StreamCount)
	for index := 1; index < len(times); index++ {
		interval := 1 / b.options.RequestRate
		if b.options.MeanLifetime > 0 {
			interval *= b.random.ExpFloat64()
		}
		times[index] = times[index-1] + interval
	}
	return times
}

// addStream appends the create of one stream, and its update and delete if it has them.
func (b *workloadBuilder) addStream(id string, createSeconds, endSeconds float64) {
	stream := b.drawStream()
	spec := api.StreamSpec{Source: b.sites[stream.source].ID, RateMbps: stream.rateMbps, Mode: stream.mode, AllowExposed: b.options.AllowExposed}
	for _, receiver := range stream.receivers {
		spec.Receivers = append(spec.Receivers, b.sites[receiver].ID)
	}
	b.addEvent(createSeconds, workload.Event{Op: workload.OpCreate, ID: id, Spec: spec})
	if b.options.BurstFraction > 0 && b.random.Float64() < b.options.BurstFraction {
		b.addEvent(createSeconds, workload.Event{Op: workload.OpOverload, ID: id, Factor: burstyFactor})
		b.addEvent(createSeconds, workload.Event{Op: workload.OpBurst, ID: id, IntervalSeconds: burstIntervalSeconds})
	}

	lifetimeSeconds := b.options.MeanLifetime.Seconds() * b.random.ExpFloat64()
	isDeleted := lifetimeSeconds > 0 && createSeconds+lifetimeSeconds < endSeconds
	if !isDeleted {
		lifetimeSeconds = updateWindowSeconds
	}
	if b.random.Float64() < b.options.UpdateFraction {
		b.addEvent(createSeconds+lifetimeSeconds*b.random.Float64(), workload.Event{Op: workload.OpUpdate, ID: id, Patch: b.drawPatch(stream)})
	}
	if isDeleted {
		b.addEvent(createSeconds+lifetimeSeconds, workload.Event{Op: workload.OpDelete, ID: id})
	}
}

// drawPatch adds or removes a random site. In one case of three, or if that is impossible, it changes the rate.
func (b *workloadBuilder) drawPatch(stream sampledStream) api.StreamPatch {
	site := b.random.IntN(len(b.sites))
	isReceiver := slices.Contains(stream.receivers, site)
	switch {
	case b.random.IntN(3) == 0 || site == stream.source || (isReceiver && len(stream.receivers) == 1):
		return api.StreamPatch{RateMbps: new(b.drawRateMbps())}
	case isReceiver:
		return api.StreamPatch{RemoveReceivers: []string{b.sites[site].ID}}
	default:
		return api.StreamPatch{AddReceivers: []string{b.sites[site].ID}}
	}
}

// addFaults kills the leader halfway through the creates, and applies the other faults after them.
func (b *workloadBuilder) addFaults(endSeconds float64) {
	b.addEvent(endSeconds/2, workload.Event{Op: workload.OpKill, Fault: workload.Fault{Target: workload.TargetLeader}})
	overloadedID := formatStreamID(b.StreamCount - 1) // the last stream is never deleted
	schedule := []workload.Event{
		{Op: workload.OpOverload, ID: overloadedID, Factor: overloadFactor},
		{Op: workload.OpKill, Fault: workload.Fault{Target: workload.TargetBusiestRelay}},
		{Op: workload.OpRestart, Fault: workload.Fault{Target: workload.TargetLast, Disk: workload.DiskEmpty}},
		{Op: workload.OpOverload, ID: overloadedID, Factor: 1},
		{Op: workload.OpCut, Fault: workload.Fault{Target: workload.TargetBusiestLink}},
		{Op: workload.OpHeal, Fault: workload.Fault{Target: workload.TargetLast}},
	}
	for index, event := range schedule {
		b.addEvent(endSeconds+float64(index+1)*b.options.FaultInterval.Seconds(), event)
	}
}
