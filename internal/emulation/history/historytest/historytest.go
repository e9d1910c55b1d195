// Package historytest records histories in virtual time for tests. Real probes
// send and receive, over a path that the test controls.
package historytest

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// The properties of the recorded run.
const (
	RunDuration = 30 * time.Second
	Spacing     = 10 * time.Millisecond
	RateMbps    = 1.0528 // one probe.MessageSize in each Spacing

	streamKey, subscriptionKey = 1, 2
)

// Path returns the arrival time of each copy of a message. It may modify the message.
type Path func(sentAt time.Duration, message []byte) (arrivals []time.Duration)

// NewFault returns a fault without options.
func NewFault(at time.Duration, op workload.Op, target string) history.Fault {
	return history.Fault{At: at, Op: op, Fault: workload.Fault{Target: target}}
}

// RecordHistory returns a run of the reliable stream "news" from "studio" to
// "east", with the primary relay "r1" and the backup "r2" on 10 Mbit/s links.
// The relay "r3" is unused. The managers are "m1" to "m3".
func RecordHistory(t testing.TB, path Path, faults ...history.Fault) *history.History {
	t.Helper()
	run := history.Interval{End: RunDuration}
	spec := api.StreamSpec{Source: "studio", Receivers: []string{"east"}, RateMbps: RateMbps}
	listed := api.Stream{ID: "news", StreamSpec: spec, ReservedBps: 1_300_000, Plan: api.Plan{
		Primary: map[string]string{"r1": "studio", "east": "r1"}, Backup: map[string]string{"r2": "studio", "east": "r2"}, DetourHops: map[string]int{"east": 2},
	}}
	h := &history.History{
		Topology: buildTopology(), RateScale: 1, Run: run, Faults: faults,
		Requests: []history.Request{{Op: workload.OpCreate, StreamID: listed.ID, Outcome: history.Acknowledged, RateMbps: RateMbps, Receivers: spec.Receivers}},
		Streams: []*history.Stream{{Key: streamKey, ID: listed.ID, Spec: spec, Subscriptions: []*history.Subscription{
			{Key: subscriptionKey, Site: "east", Active: run, FirstRequired: history.Position{Epoch: 1}},
		}}},
		Snapshots: []history.Snapshot{{Interval: history.Interval{Start: time.Second, End: time.Second}, Streams: []api.Stream{listed}}},
	}
	set := runProbes(t, path)
	h.ProbeRecords = set.CopyRecords()
	h.Observations = set.TakeObservations()
	return h
}

func buildTopology() api.Topology {
	network := api.Topology{
		Managers: []api.TopologyManager{{ID: "m1"}, {ID: "m2"}, {ID: "m3"}},
		Relays:   []api.TopologyNode{{ID: "r1"}, {ID: "r2"}, {ID: "r3"}},
		Sites:    []api.TopologyNode{{ID: "studio"}, {ID: "east"}},
	}
	for _, relay := range network.Relays {
		for _, site := range network.Sites {
			network.Links = append(network.Links, api.TopologyLink{A: site.ID, B: relay.ID, CapacityMbps: 10})
		}
	}
	return network
}

type delivery struct {
	at      time.Duration
	message []byte
}

// pathIngress collects what a Path delivers. The probe's sender calls only Offer.
type pathIngress struct {
	driver.Ingress
	path       Path
	origin     monotime.Time
	deliveries []delivery
}

func (p *pathIngress) Offer(sentAt monotime.Time, message []byte) bool {
	message = bytes.Clone(message)
	for _, at := range p.path(sentAt.Sub(p.origin), message) {
		p.deliveries = append(p.deliveries, delivery{at, message})
	}
	return true
}

func runProbes(t testing.TB, path Path) *probe.Set {
	t.Helper()
	clock := probe.NewClock(monotime.ReadHostClock())
	set, ingress := probe.NewSet(clock), &pathIngress{path: path, origin: monotime.Time(-clock.ConvertTime(0))}
	set.SetRates(probe.Rates{streamKey: {StreamBps: RateMbps * 1e6, Factor: 1}})
	address, addressErr := endpoint.ParseOutput(probe.FormatOutputURL(streamKey, subscriptionKey))
	input, inputErr := set.OpenInput(ingress.origin, nil, address)
	output, outputErr := set.OpenOutput(ingress.origin, nil, address)
	if err := cmp.Or(addressErr, inputErr, outputErr); err != nil {
		t.Fatal(err)
	}
	for now := ingress.origin; now < ingress.origin.Add(RunDuration); {
		now = input.Poll(now, ingress)
	}
	slices.SortStableFunc(ingress.deliveries, func(a, b delivery) int { return cmp.Compare(a.at, b.at) })
	for _, delivered := range ingress.deliveries {
		output.Write(ingress.origin.Add(delivered.at), delivered.message)
	}
	return set
}

// PathDelay is the latency of the paths below.
const PathDelay = 20 * time.Millisecond

// DeliverAll is the Path without a defect.
func DeliverAll(sentAt time.Duration, _ []byte) []time.Duration {
	return []time.Duration{sentAt + PathDelay}
}

// HoldMessages returns a Path that delivers what is sent in the duration from start only after that time.
func HoldMessages(start, duration time.Duration) Path {
	return func(sentAt time.Duration, _ []byte) []time.Duration {
		if sentAt >= start {
			sentAt = max(sentAt, start+duration)
		}
		return DeliverAll(sentAt, nil)
	}
}

// DropMessages returns a Path that loses what is sent in the duration from start.
func DropMessages(start, duration time.Duration) Path {
	return func(sentAt time.Duration, _ []byte) []time.Duration {
		if sentAt >= start && sentAt < start+duration {
			return nil
		}
		return DeliverAll(sentAt, nil)
	}
}
