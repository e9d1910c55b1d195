package control

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

// temporaryStreamTime is how long a stream of a steady load exists, so that such a load takes no lasting capacity.
const temporaryStreamTime = time.Second

// Latencies summarizes the times of requests, including those that failed.
type Latencies struct {
	Count       int     `json:"count"`
	FailedCount int     `json:"failed_count,omitempty"`
	FirstError  string  `json:"first_error,omitempty"`
	MedianMs    float64 `json:"p50_ms"`
	P99Ms       float64 `json:"p99_ms"`
}

// RequestResult describes the creates of one phase.
type RequestResult struct {
	Latencies
	RefusedCount int     `json:"refused_count,omitempty"`
	AdmittedRate float64 `json:"admitted_per_second"`
}

// latencyRecorder is safe for concurrent use.
type latencyRecorder struct {
	mutex        sync.Mutex
	milliseconds []float64
	errs         []error
}

func (r *latencyRecorder) recordRequest(startedAt time.Time, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.milliseconds = append(r.milliseconds, 1000*time.Since(startedAt).Seconds())
	if err != nil {
		r.errs = append(r.errs, err)
	}
}

// summarize must follow the last call of recordRequest.
func (r *latencyRecorder) summarize() Latencies {
	result := Latencies{
		Count: len(r.milliseconds), FailedCount: len(r.errs),
		MedianMs: computeQuantile(r.milliseconds, 0.5), P99Ms: computeQuantile(r.milliseconds, 0.99),
	}
	if len(r.errs) > 0 {
		result.FirstError = r.errs[0].Error()
	}
	return result
}

// computeQuantile sorts values, and returns the lowest one that fraction of them do not exceed, or zero without values.
func computeQuantile(values []float64, fraction float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return roundResult(values[int(math.Ceil(fraction*float64(len(values))))-1])
}

func roundResult(value float64) float64 { return math.Round(100*value) / 100 }

// load describes how sendCreates sends.
type load struct {
	// rate, unless zero, starts that many creates a second whatever their latency, and deletes each stream after temporaryStreamTime.
	// Otherwise Options.ClientCount creates are in progress at a time.
	rate float64
	// end is closed when no further create may start.
	end <-chan struct{}
}

// sendCreates sends to each manager in turn. It returns the ids of the streams that were admitted.
func (b *benchmark) sendCreates(ctx context.Context, creates []workload.Event, offered load) (*RequestResult, []string) {
	var requests, deletions errgroup.Group
	if offered.rate == 0 {
		requests.SetLimit(b.options.ClientCount)
	}
	var recorder latencyRecorder
	outcomes, startedAt := make([]error, len(creates)), time.Now()
	sentCount := 0
	for ; sentCount < len(creates) && ctx.Err() == nil && !isClosed(offered.end); sentCount++ {
		index, create := sentCount, creates[sentCount]
		if offered.rate > 0 {
			_ = ctxtime.Sleep(ctx, time.Until(startedAt.Add(time.Duration(float64(index)/offered.rate*float64(time.Second))))) // The loop checks ctx.
		}
		requests.Go(func() error {
			sentAt := time.Now()
			_, err := b.replicaClients[index%managerCount].CreateStream(ctx, create.ID, create.Spec)
			outcomes[index] = err
			if api.IsProblem(err, api.ProblemRefused) {
				recorder.recordRequest(sentAt, nil)
				return nil
			}
			recorder.recordRequest(sentAt, err)
			if err != nil {
				b.uncertainIDs.Store(create.ID, true)
			}
			if offered.rate > 0 {
				deletions.Go(func() error { return b.deleteLater(ctx, create.ID) })
			}
			return nil
		})
	}
	_ = requests.Wait() // No task returns an error.
	elapsed := time.Since(startedAt)
	_ = deletions.Wait() // The stream of a create that failed may not exist.
	result := &RequestResult{Latencies: recorder.summarize()}
	var admittedIDs []string
	for index, err := range outcomes[:sentCount] {
		if err == nil {
			admittedIDs = append(admittedIDs, creates[index].ID)
		}
	}
	result.RefusedCount = sentCount - len(admittedIDs) - result.FailedCount
	result.AdmittedRate = roundResult(float64(len(admittedIDs)) / elapsed.Seconds())
	return result, admittedIDs
}

func (b *benchmark) deleteLater(ctx context.Context, id string) error {
	_ = ctxtime.Sleep(ctx, temporaryStreamTime) // DeleteStream checks ctx.
	_, err := b.admin.DeleteStream(ctx, id)
	if err != nil {
		b.uncertainIDs.Store(id, true)
	}
	return err
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
