package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/buildinfo"
)

const (
	measurementInterval = time.Second
	// Apart from the reports of installed updates, a node sends reportBurst reports
	// at once, and then one in each sustainedReportInterval.
	reportBurst             = 6
	sustainedReportInterval = 500 * time.Millisecond
	reportRetryDelay        = 200 * time.Millisecond
	// reportTimeout is long, because a timeout closes the connection and the next report then needs a TLS handshake.
	reportTimeout = maxWatchTimeout
)

// sendReports sends a report soon after each change, and one with measurements every second. The answer
// to a request waits for the report of an installed update (I10), so only the watch paces those.
func (a *Agent) sendReports(ctx context.Context) {
	measurementTicker := time.NewTicker(measurementInterval)
	defer measurementTicker.Stop()
	limiter := rate.NewLimiter(rate.Every(sustainedReportInterval), reportBurst)
	var retry <-chan time.Time
	hasReported := false // Until then, the leader has the measurements of the node's previous process.
	for {
		hasMeasurements, isAwaited := !hasReported, false
		select {
		case <-measurementTicker.C:
			hasMeasurements = true
		case <-a.installations:
			isAwaited = true
		case <-a.options.Finishes.additions: // The sender's confirmation waits for this report.
			isAwaited = true
		case <-a.options.Node.Changes():
		case <-retry:
		case <-ctx.Done():
			return
		}
		if retry = nil; isAwaited {
			limiter.Allow() // During a burst of updates, other changes therefore share these reports.
		} else {
			a.waitForReportToken(ctx, limiter)
		}
		// One report serves all signals that arrived during the wait.
		tryReceive(a.options.Node.Changes())
		tryReceive(a.installations)
		hasMeasurements = tryReceive(measurementTicker.C) || hasMeasurements
		if err := a.sendReport(ctx, hasMeasurements); err == nil {
			hasReported = true
		} else if a.IsConnected() {
			a.options.Logger.Debug("report failed", "error", err)
			retry = time.After(reportRetryDelay)
		}
	}
}

// waitForReportToken returns when limiter allows a report, the node installs an update, a sender finishes, or ctx ends.
func (a *Agent) waitForReportToken(ctx context.Context, limiter *rate.Limiter) {
	reservation := limiter.Reserve()
	select {
	case <-time.After(reservation.Delay()):
	case <-a.installations:
		reservation.Cancel()
	case <-a.options.Finishes.additions:
		reservation.Cancel()
	case <-ctx.Done():
	}
}

func trySend(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

func tryReceive[T any](channel <-chan T) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func (a *Agent) sendReport(ctx context.Context, hasMeasurements bool) error {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	a.cancelReport.Store(&cancel)
	finishes := a.options.Finishes.copyPending() // report.Installed must not precede their streams.
	report, err := a.options.Node.BuildReport(ctx, hasMeasurements)
	if err != nil {
		return err
	}
	report.Build, report.Finishes = buildinfo.GetBuild(), finishes
	report.NeighborCopies = *a.watchPosition.Load()
	response, err := a.postMeasuredReport(ctx, report)
	if err != nil {
		return err
	}
	a.options.Finishes.removeReported(finishes)
	return a.setLinkTests(ctx, response.LinkTests)
}

// postMeasuredReport sends the changes of the report's measurements, and then all of them if the leader lacks the earlier ones.
func (a *Agent) postMeasuredReport(ctx context.Context, report *nodeapi.Report) (nodeapi.ReportResponse, error) {
	measured, measuredAt := report.Measurements, time.Now()
	if measured == nil {
		return a.postReport(ctx, report)
	}
	for {
		a.measurements.encodeMeasurements(measuredAt, measured, report)
		response, err := a.postReport(ctx, report)
		if err != nil || a.measurements.confirmMeasurements(report, response) {
			return response, err
		}
	}
}

func (a *Agent) postReport(ctx context.Context, report *nodeapi.Report) (response nodeapi.ReportResponse, err error) {
	body, err := a.post(ctx, nodeapi.ReportPath, report)
	if err != nil {
		return response, err
	}
	defer body.Close()
	if err := json.NewDecoder(body).Decode(&response); err != nil && !errors.Is(err, io.EOF) {
		return response, fmt.Errorf("decode the response to a report: %w", err)
	}
	return response, nil
}

func (a *Agent) setLinkTests(ctx context.Context, requests []nodeapi.LinkTestRequest) error {
	if a.options.SetLinkTests == nil || slices.Equal(requests, a.linkTests) {
		return nil
	}
	err := a.options.SetLinkTests(ctx, requests)
	if err == nil {
		a.linkTests = requests
	}
	return err
}
