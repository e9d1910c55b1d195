package control

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

// periodicRead is a document that the dashboard or the scraper reads.
type periodicRead struct {
	name, path string
	interval   time.Duration
}

var periodicReads = []periodicRead{
	{"overview", "/dashboard/v1/overview?limit=100", time.Second},
	{"events", "/v1/events?limit=200", time.Second},
	{"status", "/v1/status", 2 * time.Second},
	{"nodes", "/v1/nodes", 2 * time.Second},
	{"links", "/v1/links", 2 * time.Second},
	{"metrics", "/metrics", 5 * time.Second},
	{"alarms", "/v1/alarms", 5 * time.Second},
	{"streams", "/v1/streams?summary=true&limit=100", 5 * time.Second},
}

func (b *benchmark) createClients() error {
	roots, err := pki.LoadRoots(b.config.CAFile)
	if err != nil {
		return err
	}
	b.httpClient = &http.Client{Transport: &http.Transport{
		TLSClientConfig: pki.NewReloadingTLSConfig(b.config.CAFile, roots, pki.AnyManager), ForceAttemptHTTP2: true,
	}}
	if b.token, err = config.ReadToken(b.config.TokenFile); err != nil {
		return err
	}
	for first := range managerCount {
		rotated := b.config
		rotated.API = map[string]string{}
		for offset := range managerCount { // A client starts at the manager with the lowest id.
			rotated.API[fmt.Sprint(offset)] = b.config.API[b.topology.Managers[(first+offset)%managerCount].ID]
		}
		replicaClient, err := client.New(rotated)
		if err != nil {
			return err
		}
		b.replicaClients = append(b.replicaClients, replicaClient.WithRetryTimeout(b.options.Timeout))
	}
	b.admin = b.replicaClients[0]
	return nil
}

// startReaders reads each of periodicReads from managerID. The function that it returns waits for the reads in progress.
func (b *benchmark) startReaders(ctx context.Context, managerID string) (stop func() map[string]Latencies) {
	end, recorders := make(chan struct{}), make([]latencyRecorder, len(periodicReads))
	var readers sync.WaitGroup
	for index, read := range periodicReads {
		readers.Go(func() {
			// Independent readers do not start together.
			timer := time.NewTimer(time.Second * time.Duration(index) / time.Duration(len(periodicReads)))
			for {
				select {
				case <-timer.C:
				case <-end:
					return
				}
				timer.Reset(read.interval)
				startedAt := time.Now()
				recorders[index].recordRequest(startedAt, b.copyDocument(ctx, io.Discard, managerID, read.path))
			}
		})
	}
	return func() map[string]Latencies {
		close(end)
		readers.Wait()
		results := map[string]Latencies{}
		for index, read := range periodicReads {
			results[read.name] = recorders[index].summarize()
		}
		return results
	}
}

func (b *benchmark) copyDocument(ctx context.Context, output io.Writer, managerID, path string) error {
	ctx, cancel := context.WithTimeout(ctx, b.options.Timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, b.config.API[managerID]+path, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+b.token)
	response, err := b.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", path, response.Status)
	}
	_, err = io.Copy(output, response.Body)
	return err
}
