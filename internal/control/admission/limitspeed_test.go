package admission_test

import (
	"flag"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
	"github.com/palomar-broadcast/treecast/internal/control/scope"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var limitStreamCount = flag.Int("limit-streams", 4000, "number of streams in BenchmarkLimits")

func measureCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func runCPUBenchmark(b *testing.B, name string, operation func(index int)) {
	b.Run(name, func(b *testing.B) {
		startedAt, index := measureCPUTime(), 0
		for b.Loop() {
			operation(index)
			index++
		}
		b.ReportMetric(float64(measureCPUTime()-startedAt)/1e6/float64(index), "cpu-ms/op")
	})
}

// BenchmarkLimits measures what a token's scope and the relays' throughput_mbps cost on Palomar.
// The streams are those of its peak at a twentieth of their rates, and every second one is a booking with its own times.
func BenchmarkLimits(b *testing.B) {
	c := newCluster(b, parseTopology(b, workload.PalomarTopology))
	var specs []api.StreamSpec
	for _, event := range must.Get(workload.Parse("peak", workload.PalomarPeak)) {
		if event.Op == workload.OpCreate {
			specs = append(specs, newSpec(event.Spec.RateMbps/20, event.Spec.Source, event.Spec.Receivers...))
		}
	}
	newCreate := func(id string, index int) admission.Request {
		spec := specs[index%len(specs)]
		spec.Labels = map[string]string{"tier": fmt.Sprint(index % 10)}
		if index%2 == 0 {
			spec.StartAt = c.now.Add(time.Hour + time.Duration(index*7%1440)*time.Minute)
			spec.EndAt = spec.StartAt.Add(2 * time.Hour)
		}
		return admission.CreateStream{ID: id, Spec: spec}
	}
	for index := range *limitStreamCount {
		c.mustSubmit(newCreate(fmt.Sprint("s", index), index))
	}
	runCreates := func(name string, limits *api.TokenScope) {
		runCPUBenchmark(b, name, func(index int) {
			in := c.newInput()
			in.Scope = scope.New(api.Token{TokenSpec: api.TokenSpec{Scope: limits}}, c.Graph())
			if decision, err := admission.Decide(in, newCreate("new", index)); err == nil {
				must.Get(0, c.Clone().Stage(decision.Command))
			} else if !api.IsProblem(err, api.ProblemRefused) {
				b.Fatal(err)
			}
		})
	}
	runCreates("create", nil)
	var sites []string
	for _, site := range c.ExportTopology().Sites {
		sites = append(sites, site.ID)
	}
	runCreates("create-max-mbps", &api.TokenScope{Sites: sites, MaxMbps: new(1e6)})

	cache := new(view.Cache)
	for _, limits := range []*api.TokenScope{nil, {Sites: sites[:1]}, {Sites: sites[:1], Streams: []string{"tier=1"}}, {Sites: sites[:1], Streams: []string{"*"}}} {
		newScope := func() *scope.Scope { return scope.New(api.Token{TokenSpec: api.TokenSpec{Scope: limits}}, c.Graph()) }
		runCPUBenchmark(b, "overview "+limits.String(), func(int) {
			reader := cache.NewView(c.now, c.State, c.monitor).Restrict(newScope())
			_, _, _ = reader.AssessStreams(), reader.BuildStatus(), reader.ListAlarms(view.Managers{})
		})
		runCPUBenchmark(b, "events "+limits.String(), func(int) { newScope().ListNewestEvents(c.State, 200) })
	}

	limitsMbps := map[string]float64{}
	for _, relay := range c.ExportTopology().Relays {
		limitsMbps[relay.ID] = 1e6
	}
	c.mustSubmit(admission.ApplyTopology{Topology: limitThroughput(c.ExportTopology(), limitsMbps)})
	runCreates("create-ample-throughput", nil)
	peak := c.Ledger().ComputePeak(ledger.Period{})
	for index, limit := range c.Graph().ListThroughputLimits() {
		limitsMbps[c.Graph().NodeID(limit.Node)] = 1.2*topology.ConvertBpsToMbps(peak.ComputeNodeLoadBps(index)) + 50
	}
	c.mustSubmit(admission.ApplyTopology{Topology: limitThroughput(c.ExportTopology(), limitsMbps)})
	runCreates("create-every-relay-at-83%", nil)
}
