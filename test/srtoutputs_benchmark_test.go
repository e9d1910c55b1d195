package test

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"net"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/prometheus/procfs"

	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

var (
	srtOutputCount    = flag.Int("srt-outputs", 150, "number of streams in BenchmarkSRTOutputs")
	srtOutputRateMbps = flag.Float64("srt-output-rate-mbps", 4, "mean rate of the streams in BenchmarkSRTOutputs")
	srtOutputDuration = flag.Duration("srt-output-duration", 10*time.Second, "length of each measurement of BenchmarkSRTOutputs")
)

// srtOutputFlow is one stream from a UDP encoder to a calling SRT decoder.
type srtOutputFlow struct {
	inputAddress, outputAddress string
	rateMbps                    float64
	encoder                     net.Conn
	sentCount                   uint64
	// receivedCount counts the messages that have arrived intact and in order.
	receivedCount atomic.Uint64
}

func (f *srtOutputFlow) formatOutputURL() string {
	return "srt://" + f.outputAddress + "?mode=listener&latency=400&passphrase=" + srtPassphrase
}

// BenchmarkSRTOutputs reports the cores that a receiving gateway needs for many encrypted
// SRT outputs, and those that one srt-live-transmit for each stream needs for the same traffic.
func BenchmarkSRTOutputs(b *testing.B) {
	b.Run("gateway", func(b *testing.B) {
		cluster, flows := harness.StartCluster(b, gigabitTopology), newSRTOutputFlows(b)
		for index, flow := range flows {
			spec := newEastSpec(1.05*flow.rateMbps, "udp://"+flow.inputAddress, flow.formatOutputURL())
			spec.LatencyMs = new(400.0)
			must.Get(cluster.Client.CreateStream(b.Context(), fmt.Sprint("stream-", index), spec))
		}
		for index := range flows {
			cluster.WaitUntilActive(fmt.Sprint("stream-", index))
		}
		measureSRTOutputs(b, flows, []int{cluster.ReadPID("east")})
	})
	b.Run("srt-live-transmit", func(b *testing.B) {
		flows := newSRTOutputFlows(b)
		var processIDs []int
		for _, flow := range flows {
			command := exec.CommandContext(b.Context(), "srt-live-transmit", "-q", "udp://"+flow.inputAddress+"?rcvbuf=4000000", flow.formatOutputURL())
			if err := command.Start(); err != nil {
				b.Fatal(err)
			}
			b.Cleanup(func() { _ = command.Wait() }) // The end of the context kills it.
			processIDs = append(processIDs, command.Process.Pid)
		}
		measureSRTOutputs(b, flows, processIDs)
	})
}

func newSRTOutputFlows(b *testing.B) (flows []*srtOutputFlow) {
	rateFactors := []float64{0.25, 0.5, 0.5, 0.75, 1, 3}
	for index := range *srtOutputCount {
		flow := &srtOutputFlow{inputAddress: harness.FindFreeUDPAddress(b), outputAddress: harness.FindFreeUDPAddress(b)}
		flow.rateMbps = *srtOutputRateMbps * rateFactors[index%len(rateFactors)]
		flow.encoder = must.Get(new(net.Dialer).DialContext(b.Context(), "udp", flow.inputAddress))
		b.Cleanup(func() { _ = flow.encoder.Close() })
		flows = append(flows, flow)
	}
	return flows
}

func (f *srtOutputFlow) startDecoder(b *testing.B) {
	config := srt.DefaultConfig()
	config.Passphrase = srtPassphrase
	var decoder srt.Conn
	harness.WaitUntil(b, "the decoder is connected", func() bool {
		decoder, _ = srt.Dial("srt", f.outputAddress, config)
		return decoder != nil
	})
	b.Cleanup(func() { _ = decoder.Close() })
	go func() {
		for received, err := decoder.ReadPacket(); err == nil; received, err = decoder.ReadPacket() {
			message := received.Data()
			if binary.BigEndian.Uint64(message) == f.receivedCount.Load() && bytes.Equal(message[8:], benchmarkMessage[8:]) {
				f.receivedCount.Add(1)
			}
			received.Decommission()
		}
	}()
}

// sendSRTOutputFlows paces every flow evenly for duration.
func sendSRTOutputFlows(flows []*srtOutputFlow, duration time.Duration) (sentGigabits float64) {
	message, sentCounts := bytes.Clone(benchmarkMessage), make([]int, len(flows))
	messageBits := float64(8 * len(message))
	for startedAt := time.Now(); time.Since(startedAt) < duration; time.Sleep(time.Millisecond) {
		for index, flow := range flows {
			phase := float64(index) / float64(len(flows))
			dueCount := int(time.Since(startedAt).Seconds()*flow.rateMbps*1e6/messageBits + phase)
			for ; sentCounts[index] < dueCount; sentCounts[index]++ {
				binary.BigEndian.PutUint64(message, flow.sentCount)
				_, _ = flow.encoder.Write(message) // The decoder's count shows a failure.
				flow.sentCount++
				sentGigabits += messageBits / 1e9
			}
		}
	}
	return sentGigabits
}

func measureSRTOutputs(b *testing.B, flows []*srtOutputFlow, processIDs []int) {
	const warmUpDuration = 2 * time.Second
	sumCPUSeconds := func() (seconds float64) {
		for _, processID := range processIDs {
			seconds += must.Get(must.Get(procfs.NewProc(processID)).Stat()).CPUTime()
		}
		return seconds
	}
	for _, flow := range flows {
		flow.startDecoder(b)
	}
	time.Sleep(time.Second) // srt-live-transmit discards its input until it has noticed the decoder.
	sendSRTOutputFlows(flows, warmUpDuration)
	initialSeconds := sumCPUSeconds()
	gigabits := sendSRTOutputFlows(flows, *srtOutputDuration)
	cpuSeconds := sumCPUSeconds() - initialSeconds
	b.ReportMetric(cpuSeconds/srtOutputDuration.Seconds(), "cores")
	b.ReportMetric(gigabits/cpuSeconds, "Gbit/s/core")
	b.ReportMetric(0, "ns/op")
	for index, flow := range flows {
		harness.WaitUntil(b, fmt.Sprintf("decoder %d has every message", index), func() bool { return flow.receivedCount.Load() == flow.sentCount })
	}
}
