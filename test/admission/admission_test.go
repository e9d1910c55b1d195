// Package admission_test measures admission on Palomar through the HTTPS API. Three manager
// processes write their logs with fsync. Every relay and gateway is a real agent,
// which holds a watch and sends reports, on a simulated node that carries no stream data.
//
//	go test ./test/admission -bench . -benchtime 1x -timeout 30m
package admission_test

import (
	"flag"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/generate"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/test/harness"
	"github.com/palomar-broadcast/treecast/test/managertest"
)

const palomarRequestInterval = time.Second / 50

var (
	seed            = flag.Uint64("seed", 1, "seed of the week's bookings")
	bookingDuration = flag.Duration("booking-duration", 330*time.Minute, "mean duration of a booking")
)

func TestMain(m *testing.M) { harness.RunTests(m) }

func parsePalomarPeak(b *testing.B) (api.Topology, []workload.Event) {
	network, err := topology.Parse("palomar.topology.json", workload.PalomarTopology)
	requireSuccess(b, err)
	events, err := workload.Parse("palomar-peak.jsonl", workload.PalomarPeak)
	requireSuccess(b, err)
	return network, events
}

// BenchmarkPalomar sends the creates of Palomar's peak open-loop, at 50 a second.
func BenchmarkPalomar(b *testing.B) {
	network, events := parsePalomarPeak(b)
	cluster := startProcessCluster(b, managertest.Options{Topology: network, HasRelayWitnesses: true})
	cluster.measureCreates(events, palomarRequestInterval, len(events))
	cluster.measureMemory()
}

// BenchmarkWeekOfBookings books a week on Palomar in random order, at 50 requests a second. About 330 streams are on air at a time.
func BenchmarkWeekOfBookings(b *testing.B) {
	const bookingCount, week = 10_000, 7 * 24 * time.Hour
	network, _ := parsePalomarPeak(b)
	events, err := generate.BuildWorkload(network, generate.WorkloadOptions{
		Seed: *seed, Traffic: generate.Traffic{StreamCount: bookingCount}, RequestRate: bookingCount / week.Seconds(), MeanLifetime: *bookingDuration, BookingRate: 50,
	})
	requireSuccess(b, err)
	origin := time.Now().Add(time.Minute)
	for index, event := range events {
		events[index] = event.ResolveTimes(origin)
	}
	cluster := startProcessCluster(b, managertest.Options{Topology: network, HasRelayWitnesses: true})
	cluster.measureCreates(events, palomarRequestInterval, len(events))
	cluster.measureMemory()
}

// measureCreates starts a request every interval, with at most maxConcurrency in flight, on each replica in turn.
func (c *processCluster) measureCreates(events []workload.Event, interval time.Duration, maxConcurrency int) {
	b := c.benchmark
	creates := slices.DeleteFunc(events, func(event workload.Event) bool { return event.Op != workload.OpCreate })
	latencies := make([]time.Duration, len(creates))
	var refusedCount atomic.Int64
	var requests errgroup.Group
	requests.SetLimit(maxConcurrency)
	start := time.Now()
	for index, create := range creates {
		time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
		requests.Go(func() error {
			sentAt := time.Now()
			_, err := c.replicaClients[index%len(managerIDs)].CreateStream(b.Context(), create.ID, create.Spec)
			latencies[index] = time.Since(sentAt)
			if api.IsProblem(err, api.ProblemRefused) {
				refusedCount.Add(1)
				return nil
			}
			return err
		})
	}
	requireSuccess(b, requests.Wait())
	end := time.Now()
	c.WaitUntil("every stream is active", func() bool { return c.GetStatus().InstallingStreamCount == 0 })
	b.ReportMetric(time.Since(end).Seconds(), "last-activation-s")
	if actual, expected := c.GetStatus().StreamCount, len(creates)-int(refusedCount.Load()); actual != expected {
		b.Errorf("%d streams exist, but %d were acknowledged", actual, expected)
	}

	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(len(creates))/end.Sub(start).Seconds(), "requests/s")
	b.ReportMetric(1000*latencies[len(latencies)/2].Seconds(), "p50-ms")
	b.ReportMetric(1000*latencies[len(latencies)*99/100].Seconds(), "p99-ms")
	b.ReportMetric(float64(refusedCount.Load()), "refused")
	b.ReportMetric(float64(c.GetStatus().Term-c.initialTerm), "elections")
}

func requireSuccess(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}
