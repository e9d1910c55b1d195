// Package client is the Go client of a Treecast cluster.
//
// A Client calls the managers' HTTP API. It retries each request on the other
// replicas until one gives a final response. An error response is returned as an
// error that wraps *api.Problem. A change takes effect at most once, and never after its call has succeeded.
package client

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/fence"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

// DefaultRetryTimeout is how long a Client retries a request unless WithRetryTimeout changes it.
const DefaultRetryTimeout = 10 * time.Second

const (
	connectTimeout = 2 * time.Second
	// HTTP/2 pings detect a paused or partitioned replica within twice pingTimeout,
	// while a live replica may take responseTimeout for a slow request.
	pingTimeout     = time.Second
	responseTimeout = 2 * time.Minute
)

// Client calls the API of one cluster. It is safe for concurrent use.
type Client struct {
	transport *http.Transport
	baseURLs  []string
	token     string
	caFile    string
	// replicaIndex selects the element of baseURLs that the next attempt uses. Copies of a Client share it.
	replicaIndex *atomic.Int64
	leaderClock  *fence.ClockEstimate

	retryTimeout time.Duration
	isDryRun     bool
	isStale      bool
	mayPreempt   bool
	takesOutputs bool
	ifMatch      string
	// onStaleAnswer may be nil.
	onStaleAnswer func()
}

// Load returns a Client for the cluster that a cluster.json describes.
func Load(clusterFile string) (*Client, error) {
	cluster, err := config.LoadCluster(clusterFile)
	if err != nil {
		return nil, err
	}
	return New(cluster)
}

// New reads the CA and token files of cluster and returns a Client. It does not connect.
// Each connection reads the CA file again, so a rotation of the authority needs no new Client.
func New(cluster api.ClusterConfig) (*Client, error) {
	baseURLs, err := listBaseURLs(cluster.API)
	if err != nil {
		return nil, err
	}
	roots, err := pki.LoadRoots(cluster.CAFile)
	if err != nil {
		return nil, err
	}
	token, err := config.ReadToken(cluster.TokenFile)
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{
		DialContext:           (&net.Dialer{Timeout: connectTimeout}).DialContext,
		TLSClientConfig:       pki.NewReloadingTLSConfig(cluster.CAFile, roots, pki.AnyManager),
		TLSHandshakeTimeout:   connectTimeout,
		ResponseHeaderTimeout: responseTimeout,
		IdleConnTimeout:       time.Minute,
		ForceAttemptHTTP2:     true,
		HTTP2:                 &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout},
	}
	return &Client{
		transport: transport, baseURLs: baseURLs, token: token, caFile: cluster.CAFile,
		replicaIndex: new(atomic.Int64), leaderClock: new(fence.ClockEstimate), retryTimeout: DefaultRetryTimeout,
	}, nil
}

// listBaseURLs validates the managers' URLs and orders them by manager id.
func listBaseURLs(urlsByID map[string]string) ([]string, error) {
	if len(urlsByID) == 0 {
		return nil, errors.New("api is empty, must map each manager's id to its URL")
	}
	var baseURLs []string
	for _, id := range slices.Sorted(maps.Keys(urlsByID)) {
		parsed, err := url.Parse(urlsByID[id])
		if err != nil || parsed.Scheme != "https" || parsed.Host == "" {
			return nil, fmt.Errorf("api: URL of %s is %q, must be https://HOST:PORT", id, urlsByID[id])
		}
		baseURLs = append(baseURLs, strings.TrimSuffix(urlsByID[id], "/"))
	}
	return baseURLs, nil
}

// Close closes the idle connections of the Client and of its copies.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// WithRetryTimeout returns a copy of c that starts no attempt later than timeout after
// a call began. With zero, each call makes one attempt.
func (c *Client) WithRetryTimeout(timeout time.Duration) *Client {
	derived := *c
	derived.retryTimeout = timeout
	return &derived
}

// WithDryRun returns a copy of c whose changes report their result and commit nothing.
func (c *Client) WithDryRun() *Client {
	derived := *c
	derived.isDryRun = true
	return &derived
}

// WithStaleReads returns a copy of c whose reads need no quorum and may be out of date.
func (c *Client) WithStaleReads() *Client {
	derived := *c
	derived.isStale = true
	return &derived
}
