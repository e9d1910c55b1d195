package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/replica"
)

const (
	// reportBatchPath takes the reports that a follower has received, from cluster version 4 on.
	reportBatchPath = "/replica/v1/reports"
	// A follower sends a batch at most once in delayPerWatch times its number of watches. That delays no report in a small cluster.
	delayPerWatch = 50 * time.Microsecond
	// A batch that reaches fullBatchBytes is sent at once, so that the leader decodes large ones in parallel.
	fullBatchBytes = 256 << 10
	// reportBatchTimeout ends a request to a leader that is still in contact, but does not answer.
	reportBatchTimeout = 10 * time.Second
)

// forwardedReport is an element of the request to reportBatchPath, and reportAnswer is its element of the response.
type (
	forwardedReport struct {
		_      struct{} `cbor:",toarray"`
		NodeID string
		Body   []byte
	}
	reportAnswer struct {
		_       struct{} `cbor:",toarray"`
		Body    []byte
		Problem *api.Problem
	}
)

// reportBatch is one request to the leader.
type reportBatch struct {
	reports   []forwardedReport
	byteCount int
	timer     *time.Timer
	// answers and err are set before done is closed.
	answers []reportAnswer
	err     error
	done    chan struct{}
}

// reportBatcher joins the reports of a follower's nodes, because a request costs the leader more than a report does.
type reportBatcher struct {
	getPeriod func() time.Duration
	send      func([]forwardedReport) ([]reportAnswer, error)

	mutex sync.Mutex
	// open is nil unless a batch waits for sendAt.
	open   *reportBatch
	sendAt time.Time
}

// addReport returns the batch of report and its index in it.
func (b *reportBatcher) addReport(report forwardedReport) (*reportBatch, int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.open == nil {
		opened, now := &reportBatch{done: make(chan struct{})}, time.Now()
		delay := max(0, b.sendAt.Add(b.getPeriod()).Sub(now))
		opened.timer = time.AfterFunc(delay, func() { b.sendBatch(opened) })
		b.open = opened
		b.sendAt = now.Add(delay)
	}
	batch := b.open
	batch.reports = append(batch.reports, report)
	batch.byteCount += len(report.Body)
	if batch.byteCount >= fullBatchBytes {
		b.open = nil
		b.sendAt = time.Now()
		if batch.timer.Stop() {
			go b.sendBatch(batch)
		}
	}
	return batch, len(batch.reports) - 1
}

func (b *reportBatcher) sendBatch(batch *reportBatch) {
	b.mutex.Lock()
	if b.open == batch {
		b.open = nil
	}
	b.mutex.Unlock()
	batch.answers, batch.err = b.send(batch.reports)
	close(batch.done)
}

// newReportForwarder returns the forwarder of one report. A report is the node's whole state, so it may be repeated.
func (s *Server) newReportForwarder(report forwardedReport) forwarder {
	return func(response http.ResponseWriter, _ *http.Request, _ *replica.Role) (canRetry bool, err error) {
		batch, index := s.reports.addReport(report)
		<-batch.done
		if batch.err != nil {
			return true, batch.err
		}
		return false, batch.answers[index].write(response)
	}
}

func (s *Server) postReportBatch(reports []forwardedReport) (answers []reportAnswer, err error) {
	role := s.config.Replica.GetRecentRole()
	ctx, cancel := context.WithTimeout(context.Background(), reportBatchTimeout)
	defer cancel()
	// A paused or partitioned leader closes no connection.
	defer time.AfterFunc(leaderPollInterval, func() {
		defer cancel()
		_ = s.waitForOtherLeader(ctx, role.Leader.ID) // The request then fails with the error of ctx.
	}).Stop()
	body, err := cbor.Marshal(reports)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+role.ForwardingAddress+reportBatchPath, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := s.nodeTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	s.leaderClock.AddSample(response.Header)
	if err := cbor.NewDecoder(response.Body).Decode(&answers); err != nil || len(answers) != len(reports) {
		return nil, fmt.Errorf("POST %s: %s with %d answers to %d reports", request.URL, response.Status, len(answers), len(reports))
	}
	return answers, nil
}

// recordReportBatch runs on the leader.
func (s *Server) recordReportBatch(response http.ResponseWriter, request *http.Request) error {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return err
	}
	var reports []forwardedReport
	if err := cbor.Unmarshal(body, &reports); err != nil {
		return api.NewProblem(api.ProblemMalformed, "body: %v", err)
	}
	answers := make([]reportAnswer, len(reports))
	for index, report := range reports {
		answers[index] = recordReport(getSession(request.Context()), report)
	}
	return cbor.NewEncoder(response).Encode(answers)
}
