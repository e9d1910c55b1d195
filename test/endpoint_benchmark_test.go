package test

import (
	"bytes"
	"flag"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/gatewaytest"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/srtio"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/udpio"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/test/harness"
)

const benchmarkDuration = 5 * time.Second

var benchmarkRateMbps = flag.Float64("endpoint-rate-mbps", 200, "rate of the stream in BenchmarkEndpoints")

var benchmarkMessage = []byte(gatewaytest.BuildMessages("benchmark", 1, 1316)[0])

// benchmarkPeers is the encoder and the decoder of a benchmark. It implements driver.Ingress.
type benchmarkPeers struct {
	gatewaytest.Recorder
	// exchange sends messages and takes those that have arrived.
	exchange      func(messages [][]byte)
	receivedCount atomic.Int64
}

func (p *benchmarkPeers) Offer(_ monotime.Time, message []byte) bool {
	if bytes.Equal(message, benchmarkMessage) {
		p.receivedCount.Add(1)
	}
	return true
}

// BenchmarkEndpoints reports the payload that a whole gateway process moves for
// each second of its CPU time, for each kind of input and output.
func BenchmarkEndpoints(b *testing.B) {
	const listener, caller = "?mode=listener&passphrase=" + srtPassphrase, "?mode=caller&passphrase=" + srtPassphrase
	srtDriver := srtio.NewDriver(slog.New(slog.DiscardHandler))
	for _, kind := range []struct {
		name    string
		connect peerConnector
	}{
		{"udp", newSocketConnector(udpio.NewDriver(), "udp://127.0.0.1", "", "")},
		{"multicast", newSocketConnector(udpio.NewDriver(), "udp://239.255.77.1", "?interface=lo", "?interface=lo")},
		{"srt-listener", newSocketConnector(srtDriver, "srt://127.0.0.1", listener, caller)},
		{"srt-caller", newSocketConnector(srtDriver, "srt://127.0.0.1", caller, listener)},
		{"native", connectNativePeers},
	} {
		b.Run(kind.name, func(b *testing.B) {
			cluster, peers := harness.StartCluster(b, gigabitTopology), &benchmarkPeers{}
			kind.connect(b, cluster, peers)
			inputStart, outputStart := readCPUSeconds(b, cluster, "studio"), readCPUSeconds(b, cluster, "east")
			gigabits := peers.sendAtRate(b, cluster)
			b.ReportMetric(gigabits/(readCPUSeconds(b, cluster, "studio")-inputStart), "input-Gbit/s/core")
			b.ReportMetric(gigabits/(readCPUSeconds(b, cluster, "east")-outputStart), "output-Gbit/s/core")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// sendAtRate returns the gigabits sent, once all of them have arrived.
func (p *benchmarkPeers) sendAtRate(b *testing.B, cluster *harness.Cluster) float64 {
	interval := time.Duration(float64(len(benchmarkMessage)) * 8e3 / *benchmarkRateMbps)
	totalCount := int(benchmarkDuration / interval)
	for startedAt, sentCount := time.Now(), 0; int(p.receivedCount.Load()) < totalCount; time.Sleep(time.Millisecond) {
		if time.Since(startedAt) > 2*benchmarkDuration {
			b.Fatalf("%d of %d messages arrived: %s", p.receivedCount.Load(), totalCount, strings.Fields(cluster.RunCommand("stream", "list", "--json")))
		}
		dueCount := min(int(time.Since(startedAt)/interval), totalCount)
		p.exchange(slices.Repeat([][]byte{benchmarkMessage}, dueCount-sentCount))
		sentCount = dueCount
	}
	return float64(totalCount*len(benchmarkMessage)) * 8e-9
}

type peerConnector func(*testing.B, *harness.Cluster, *benchmarkPeers)

func newSocketConnector(driver driver.Driver, schemeAndHost, gatewayOptions, peerOptions string) peerConnector {
	return func(b *testing.B, cluster *harness.Cluster, peers *benchmarkPeers) {
		newURL := func() string { return strings.Replace(harness.FindFreeUDPAddress(b), "127.0.0.1", schemeAndHost, 1) }
		input, output := newURL(), newURL()
		spec := newEastSpec(*benchmarkRateMbps, input+gatewayOptions, output+gatewayOptions)
		spec.LatencyMs = new(400.0)
		cluster.CreateStream("benchmark", spec)
		encoder, decoder := gatewaytest.OpenOutput(b, driver, input+peerOptions), gatewaytest.OpenInput(b, driver, output+peerOptions)
		harness.WaitUntil(b, "both peers are connected", func() bool {
			encoder.WriteMessages("probe")
			decoder.PollStatus()
			return len(decoder.Messages) > 0
		})
		peers.exchange = func(messages [][]byte) {
			now := monotime.Now()
			for _, message := range messages {
				encoder.Write(now, message)
				encoder.Flush(now) // an ordinary encoder does not use GSO
			}
			decoder.Poll(now, peers)
		}
	}
}

func connectNativePeers(b *testing.B, cluster *harness.Cluster, peers *benchmarkPeers) {
	stream := startNativeStream(b, cluster, *benchmarkRateMbps)
	sender := stream.openAndSend("probe")
	go func() {
		for message, err := stream.receiver.Receive(); err == nil; message, err = stream.receiver.Receive() {
			peers.Offer(0, message)
		}
	}()
	peers.exchange = func(messages [][]byte) {
		if err := sender.Send(messages...); err != nil {
			b.Fatal(err)
		}
	}
}

func readCPUSeconds(b *testing.B, cluster *harness.Cluster, id string) float64 {
	process, err := procfs.NewProc(cluster.ReadPID(id))
	if err != nil {
		b.Fatal(err)
	}
	status, err := process.Stat()
	if err != nil {
		b.Fatal(err)
	}
	return status.CPUTime()
}
