package test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"net"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

const (
	uplinkRateMbps     = 8
	uplinkCapacityMbps = 20
	uplinkLatency      = 2 * time.Second
)

var (
	uplinkDelayMs  = flag.Int("uplink-delay-ms", 30, "one-way delay of the uplinks in BenchmarkLossyUplinks")
	uplinkDuration = flag.Duration("uplink-duration", 20*time.Second, "how long BenchmarkLossyUplinks sends")
)

// BenchmarkLossyUplinks reports the share of a stream that arrives over a site's two lossy uplinks,
// and the share that srt-live-transmit delivers over one such link. The loss is in both directions.
func BenchmarkLossyUplinks(b *testing.B) {
	for _, lossPercent := range []int{10, 15} {
		b.Run(fmt.Sprint("treecast/loss=", lossPercent), func(b *testing.B) {
			input, output := harness.FindFreeUDPAddress(b), harness.FindFreeUDPAddress(b)
			cluster := harness.StartCluster(b, fmt.Sprintf(`
relays: [{id: r1}, {id: r2}]
sites: [{id: venue}, {id: studio}]
links:
  - {a: r1, b: r2, capacity_mbps: 100, delay_ms: 1}
  - {a: studio, b: r1, capacity_mbps: 100, delay_ms: 1}
  - {a: studio, b: r2, capacity_mbps: 100, delay_ms: 1}
  - {a: venue, b: r1, capacity_mbps: %[1]d, delay_ms: %[2]d}
  - {a: venue, b: r2, capacity_mbps: %[1]d, delay_ms: %[2]d}
`, uplinkCapacityMbps, *uplinkDelayMs))
			cluster.CreateStream("feed", api.StreamSpec{
				Source: "venue", Receivers: []string{"studio"}, RateMbps: uplinkRateMbps, LatencyMs: new(float64(uplinkLatency.Milliseconds())),
				Input: "udp://" + input, Outputs: map[string]api.URLList{"studio": {"udp://" + output}},
			})
			cluster.WaitUntilActive("feed")
			for _, linkID := range []string{"venue:r1", "venue:r2"} {
				cluster.ApplyFault("cut", linkID, "--loss-percent", fmt.Sprint(lossPercent))
			}
			measureDeliveredShare(b, input, output)
		})
		b.Run(fmt.Sprint("srt-live-transmit/loss=", lossPercent), func(b *testing.B) {
			input, output, listener := harness.FindFreeUDPAddress(b), harness.FindFreeUDPAddress(b), harness.FindFreeUDPAddress(b)
			proxy, links := startLinkProxy(b, listener)
			options := fmt.Sprint("&latency=", uplinkLatency.Milliseconds())
			for _, urls := range [][]string{{"srt://" + listener + "?mode=listener" + options, "udp://" + output}, {"udp://" + input, "srt://" + proxy + "?mode=caller" + options}} {
				command := exec.CommandContext(b.Context(), "srt-live-transmit", "-q", urls[0], urls[1])
				if err := command.Start(); err != nil {
					b.Fatal(err)
				}
				b.Cleanup(func() { _ = command.Wait() }) // The end of the context kills it.
			}
			time.Sleep(2 * time.Second) // srt-live-transmit discards its input until it has connected.
			for _, link := range links {
				link.SetConditions(wan.Conditions{LossPercent: float64(lossPercent)})
			}
			measureDeliveredShare(b, input, output)
		})
	}
}

// startLinkProxy passes UDP between one client and serverAddress over an emulated uplink.
func startLinkProxy(b *testing.B, serverAddress string) (address string, links [2]*wan.Link) {
	address = harness.FindFreeUDPAddress(b)
	socket := must.Get(net.ListenUDP("udp", must.Get(net.ResolveUDPAddr("udp", address))))
	b.Cleanup(func() { _ = socket.Close() })
	destinations := [2]*net.UDPAddr{must.Get(net.ResolveUDPAddr("udp", serverAddress))}
	for index := range links {
		properties := nodeapi.Link{CapacityBps: uplinkCapacityMbps * 1e6, Delay: time.Duration(*uplinkDelayMs) * time.Millisecond, MTU: 1500}
		links[index] = wan.NewLink(properties, uint64(index))
	}
	go func() {
		buffer := make([]byte, 1500)
		for socket.SetReadDeadline(time.Now().Add(time.Millisecond)) == nil {
			size, sender, err := socket.ReadFromUDP(buffer)
			now := monotime.Time(monotime.ReadHostClock())
			switch {
			case err != nil:
			case sender.Port == destinations[0].Port:
				links[1].Enqueue(now, buffer[:size])
			default:
				destinations[1] = sender
				links[0].Enqueue(now, buffer[:size])
			}
			for index, link := range links {
				for datagram, ok := link.Dequeue(now); ok; datagram, ok = link.Dequeue(now) {
					_, _ = socket.WriteToUDP(datagram, destinations[index])
				}
			}
		}
	}()
	return address, links
}

// measureDeliveredShare counts the datagrams that arrive in order, and at most 500 ms after uplinkLatency.
func measureDeliveredShare(b *testing.B, input, output string) {
	const datagramSize, maxAge = 1316, uplinkLatency + 500*time.Millisecond
	const spacing = datagramSize * 8 * time.Microsecond / uplinkRateMbps
	decoder := must.Get(new(net.ListenConfig).ListenPacket(b.Context(), "udp", output))
	encoder := must.Get(new(net.Dialer).DialContext(b.Context(), "udp", input))
	defer decoder.Close()
	defer encoder.Close()
	startedAt := time.Now()
	var deliveredCount atomic.Int64
	go func() {
		buffer, previousOffset := make([]byte, datagramSize), time.Duration(-1)
		for _, _, err := decoder.ReadFrom(buffer); err == nil; _, _, err = decoder.ReadFrom(buffer) {
			if offset := time.Duration(binary.BigEndian.Uint64(buffer)); offset > previousOffset && time.Since(startedAt)-offset <= maxAge {
				previousOffset = offset
				deliveredCount.Add(1)
			}
		}
	}()
	datagram, sentCount := make([]byte, datagramSize), 0
	for offset := time.Duration(0); offset < *uplinkDuration; offset += spacing {
		time.Sleep(time.Until(startedAt.Add(offset)))
		binary.BigEndian.PutUint64(datagram, uint64(offset))
		must.Get(encoder.Write(datagram))
		sentCount++
	}
	time.Sleep(maxAge)
	b.ReportMetric(100*float64(deliveredCount.Load())/float64(sentCount), "delivered-%")
	b.ReportMetric(float64(int64(sentCount)-deliveredCount.Load()), "lost")
	b.ReportMetric(0, "ns/op")
}
