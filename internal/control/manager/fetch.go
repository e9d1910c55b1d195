package manager

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/internal/pki"
)

// maxReportBytes holds a credential report with about 800,000 revoked tokens.
const maxReportBytes = 16 << 20

// reportFetcher gets one JSON document from each of several nodes.
type reportFetcher[Report any] struct {
	path        string
	credentials *pki.Credentials
	client      *http.Client
}

// newReportFetcher returns a fetcher for the nodes that have serverName. The certificate of each tells whose report it is.
func newReportFetcher[Report any](credentials *pki.Credentials, serverName, path string, timeout time.Duration) reportFetcher[Report] {
	transport := credentials.NewTransport(serverName, timeout, timeout)
	return reportFetcher[Report]{path, credentials, &http.Client{Transport: transport, Timeout: timeout}}
}

// fetchReports returns the reports of the nodes at addresses that answer in time, by node id.
func (f reportFetcher[Report]) fetchReports(ctx context.Context, addresses []string) map[string]Report {
	reports := map[string]Report{}
	var mutex sync.Mutex
	var fetches sync.WaitGroup
	for _, address := range addresses {
		fetches.Go(func() {
			if nodeID, report, err := f.fetchReport(ctx, address); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				reports[nodeID] = report
			}
		})
	}
	fetches.Wait()
	return reports
}

func (f reportFetcher[Report]) fetchReport(ctx context.Context, address string) (nodeID string, report Report, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+f.path, nil)
	if err != nil {
		return "", report, err
	}
	response, err := f.client.Do(request)
	if err != nil {
		return "", report, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return "", report, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	node, err := f.credentials.AuthenticatePeer(response.TLS)
	if err == nil {
		err = json.NewDecoder(io.LimitReader(response.Body, maxReportBytes)).Decode(&report)
	}
	return node.ID, report, err
}
