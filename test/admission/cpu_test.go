package admission_test

import (
	"cmp"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/test/managertest"
)

const (
	// phaseDuration is the time allowed for re-protection. Equal durations give each phase the same idle cost.
	phaseDuration   = 10 * time.Second
	tableStableTime = time.Second
)

// BenchmarkControlCPU measures the CPU time of the managers and the agents in each phase of Palomar's peak.
func BenchmarkControlCPU(b *testing.B) {
	network, events := parsePalomarPeak(b)
	c := startProcessCluster(b, managertest.Options{Topology: network, HasRelayWitnesses: true, SavesTables: true})
	for _, site := range network.Sites {
		c.SetMeasurements(site.ID, measureReceivers)
	}
	c.measurePhase("create", func() { c.measureCreates(events, palomarRequestInterval, len(events)) })
	c.measurePhase("idle", func() {})

	nodes, err := c.Client.ListNodes(b.Context())
	requireSuccess(b, err)
	busiestID := slices.MaxFunc(nodes, func(a, b api.Node) int { return cmp.Compare(a.StreamCount, b.StreamCount) }).ID
	c.measurePhase("reprotect", func() { c.Stop(busiestID) })
	b.ReportMetric(float64(c.countBypasses()), "bypasses")
	c.measurePhase("return", func() { c.StartNode(busiestID) })
	if count := c.countBypasses(); count > 0 {
		b.Errorf("%d streams have a bypass after the recovery, expected 0", count)
	}
}

func measureReceivers(streamNumbers []uint32) *nodeapi.Measurements {
	receivers := make(map[uint32]api.ReceiverStatus, len(streamNumbers))
	for _, number := range streamNumbers {
		receivers[number] = api.ReceiverStatus{State: api.EndpointOnAir, RateBps: 8_000_000 + int64(number), Path: "primary", MaxGapMs: 23.456789}
	}
	return &nodeapi.Measurements{Receivers: receivers}
}

// measurePhase calls start, and reports the usage until phaseDuration has passed and the tables are stable.
func (c *processCluster) measurePhase(name string, start func()) {
	before, startedAt := c.readUsage(), time.Now()
	start()
	c.WaitUntil("phase "+name+" is complete", func() bool {
		return time.Since(startedAt) >= phaseDuration && time.Since(*c.StreamsChangedAt.Load()) >= tableStableTime
	})
	c.benchmark.ReportMetric(max(0, c.StreamsChangedAt.Load().Sub(startedAt).Seconds()), name+"-s")
	c.reportUsage(name, before)
}

// reportUsage reports the rise of each counter since readUsage returned before.
func (c *processCluster) reportUsage(name string, before map[string]float64) {
	for unit, value := range c.readUsage() {
		c.benchmark.ReportMetric(value-before[unit], name+"-"+unit)
	}
}

// readUsage returns cumulative counters, keyed by unit.
func (c *processCluster) readUsage() map[string]float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return map[string]float64{
		"manager-cpu-s": c.sumCPUSeconds(c.pids...), "agent-cpu-s": c.sumCPUSeconds(os.Getpid()),
		"updates": float64(c.UpdateCount.Load()), "reports": float64(c.ReportCount.Load()),
	}
}

func (c *processCluster) sumCPUSeconds(pids ...int) (seconds float64) {
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		requireSuccess(c.benchmark, err)
		stat, err := process.Stat()
		requireSuccess(c.benchmark, err)
		seconds += stat.CPUTime()
	}
	return seconds
}

func (c *processCluster) countBypasses() int {
	streams, err := c.Client.ListStreams(c.benchmark.Context(), client.StreamFilter{Summary: true})
	requireSuccess(c.benchmark, err)
	return len(slices.DeleteFunc(streams, func(stream api.Stream) bool { return stream.Generation == stream.BaseGeneration }))
}
