package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/mpegts/mpegtstest"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// BenchmarkTransportStreamSource measures a source gateway and its relay with 20 programmes of 10 Mbit/s.
// Set TREECAST_BINARY to compare builds.
func BenchmarkTransportStreamSource(b *testing.B) {
	const streamCount, duration = 20, 8 * time.Second
	stream := mpegtstest.Encode(b, mpegtstest.Television+"-t 14 -vf noise=alls=90:allf=t -s 640x360 -b:v 8M -muxrate 10M")
	cluster := harness.StartCluster(b, `
relays: [{id: r1}]
sites: [{id: studio}, {id: east}]
links: [{a: studio, b: r1, capacity_mbps: 1000, delay_ms: 1}, {a: east, b: r1, capacity_mbps: 1000, delay_ms: 1}]
`)
	var inputs []string
	for index := range streamCount {
		inputs = append(inputs, harness.FindFreeUDPAddress(b))
		cluster.CreateStream(fmt.Sprint("s", index), api.StreamSpec{
			Source: "studio", Receivers: []string{"east"}, RateMbps: 12, AllowExposed: true, Input: "udp://" + inputs[index],
		})
	}
	for _, input := range inputs {
		playTransportStream(b, input, stream, nil)
	}
	time.Sleep(2 * time.Second)
	before := map[string]float64{"studio": readCPUSeconds(b, cluster, "studio"), "r1": readCPUSeconds(b, cluster, "r1")}
	time.Sleep(duration)
	for id, seconds := range before {
		b.ReportMetric((readCPUSeconds(b, cluster, id)-seconds)/duration.Seconds(), id+"-cores")
	}
	b.ReportMetric(float64(must.Get(cluster.Client.GetStream(b.Context(), "s0")).InputStatus.OfferedBps)/1e6, "stream-Mbit/s")
	b.ReportMetric(0, "ns/op")
}
