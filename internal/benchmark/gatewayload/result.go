package gatewayload

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
)

// Result describes a run. Rates count payload. The counts cover the whole run, and the other figures the measured interval.
type Result struct {
	StreamCount int     `json:"stream_count"`
	OutputCount int     `json:"output_count"`
	OutputGbps  float64 `json:"output_gbps"`
	// CPUCores is the CPU time of the receiving gateway's process, including the kernel's delivery to the decoders' sockets.
	CPUCores float64 `json:"cpu_cores"`
	// LostCount counts each message that a decoder lacks. DecoderOverflowCount is the part that the decoders' sockets dropped.
	LostCount            uint64 `json:"lost_count"`
	DecoderOverflowCount uint64 `json:"decoder_overflow_count"`
	// InvalidCount counts the messages that were corrupt, repeated, reordered or of another stream.
	InvalidCount uint64 `json:"invalid_count"`
	// Lateness is a message's latency above the lowest of its output. The quantiles are over the
	// highest lateness in each history.BucketDuration. They include the encoders' batches of 1 ms.
	LatenessP50Ms float64 `json:"lateness_p50_ms"`
	LatenessP99Ms float64 `json:"lateness_p99_ms"`
	LatenessMaxMs float64 `json:"lateness_max_ms"`
	// The port queue is what waits at a port with portFactor times an output's rate. The quantiles are over each output's seconds.
	PortQueueP50KiB float64 `json:"port_queue_p50_kib"`
	PortQueueMaxKiB float64 `json:"port_queue_max_kib"`
	// StealPercent is the share of the cores' time that a hypervisor withheld.
	StealPercent float64 `json:"steal_percent"`
}

func (r *Result) addBuckets(buckets []history.Bucket, duration time.Duration) {
	maxima := map[time.Duration]time.Duration{}
	for _, bucket := range buckets {
		r.OutputGbps += float64(bucket.DeliveredBytes) * 8e-9 / duration.Seconds()
		maxima[bucket.Start] = max(maxima[bucket.Start], bucket.MaxExtraLatency)
	}
	var latenessMs []float64
	for _, lateness := range maxima {
		latenessMs = append(latenessMs, float64(lateness.Microseconds())/1000)
	}
	if count := len(latenessMs); count > 0 {
		slices.Sort(latenessMs)
		r.LatenessP50Ms = latenessMs[count/2]
		r.LatenessP99Ms = latenessMs[count*99/100]
		r.LatenessMaxMs = latenessMs[count-1]
	}
}

func (r *Result) addPortMaxima(maxima []float64) {
	const kibibyte = 1 << 10
	if count := len(maxima); count > 0 {
		slices.Sort(maxima)
		r.PortQueueP50KiB = math.Ceil(maxima[count/2] / kibibyte)
		r.PortQueueMaxKiB = math.Ceil(maxima[count-1] / kibibyte)
	}
}

// addRecords takes the records of stopped encoders. outputStreams holds the stream of each subscription.
func (r *Result) addRecords(records history.ProbeRecords, outputStreams []uint32) {
	sentCounts := map[uint32]uint64{}
	for _, transmission := range records.Transmissions {
		sentCounts[transmission.Stream] = transmission.Next.Sequence
	}
	for _, reception := range records.Receptions {
		r.LostCount += sentCounts[outputStreams[reception.Subscription]] - reception.MessageCount
		r.InvalidCount += reception.CorruptCount + reception.DuplicateCount + reception.ReorderedCount + reception.ForeignCount
	}
}

func (r *Result) checkDelivery() error {
	if r.LostCount+r.InvalidCount > 0 || r.OutputGbps == 0 {
		return fmt.Errorf("the outputs delivered %.3f Gbit/s, with %d lost and %d invalid messages", r.OutputGbps, r.LostCount, r.InvalidCount)
	}
	return nil
}
