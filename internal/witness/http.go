package witness

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// Path is where a node mounts its Handler. Only managers may be allowed to call it.
const Path = "/witness"

const (
	maxMessageBytes = 4096
	// requestTimeout bounds one request to one witness, including the TLS handshake.
	requestTimeout = time.Second
	// maxConnectionCount bounds the connections to a witness that does not respond.
	maxConnectionCount = 8
)

// ServeHTTP answers one POSTed witness request.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	var message request
	if err := json.NewDecoder(http.MaxBytesReader(writer, httpRequest.Body, maxMessageBytes)).Decode(&message); err != nil {
		http.Error(writer, "decode witness request: "+err.Error(), http.StatusBadRequest)
		return
	}
	result, err := h.handleRequest(message)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(result) // The caller treats a lost response as a timeout.
}

// DialFunc opens a TCP connection, like net.Dialer.DialContext.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// connectionPools has one pool for each node, because each node is verified against its own id.
type connectionPools struct {
	dial       DialFunc
	clientTLS  func(peerID string) *tls.Config
	verifyPeer func(tls.ConnectionState) error
	// getTimeoutExtension may be nil.
	getTimeoutExtension func() time.Duration

	mutex      sync.Mutex
	transports map[string]*http.Transport
}

func (p *connectionPools) getTransport(peerID string) *http.Transport {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	transport, found := p.transports[peerID]
	if !found {
		transport = &http.Transport{
			DialContext:         p.dial,
			TLSClientConfig:     p.clientTLS(peerID),
			TLSHandshakeTimeout: 2 * requestTimeout,
			MaxConnsPerHost:     maxConnectionCount,
			MaxIdleConnsPerHost: maxConnectionCount,
			IdleConnTimeout:     time.Minute,
		}
		p.transports[peerID] = transport
	}
	return transport
}

func (p *connectionPools) closeIdleConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, transport := range p.transports {
		transport.CloseIdleConnections()
	}
}

func (p *connectionPools) postRequest(ctx context.Context, node Node, message request) (response, error) {
	timeout := requestTimeout
	if p.getTimeoutExtension != nil {
		timeout += p.getTimeoutExtension()
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	body, err := json.Marshal(message)
	if err != nil {
		return response{}, fmt.Errorf("encode request: %w", err)
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+node.Address+Path, bytes.NewReader(body))
	if err != nil {
		return response{}, err
	}
	transport := p.getTransport(node.ID)
	httpResponse, err := transport.RoundTrip(httpRequest)
	if err != nil {
		return response{}, err
	}
	defer httpResponse.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(httpResponse.Body, maxMessageBytes)); err != nil {
		return response{}, fmt.Errorf("read response: %w", err)
	}
	if p.verifyPeer != nil {
		if err := p.verifyPeer(*httpResponse.TLS); err != nil {
			transport.CloseIdleConnections()
			return response{}, err
		}
	}
	if httpResponse.StatusCode != http.StatusOK {
		return response{}, fmt.Errorf("status %d: %q", httpResponse.StatusCode, bytes.TrimSpace(body))
	}
	var result response
	if err := json.Unmarshal(body, &result); err != nil {
		return response{}, fmt.Errorf("decode response: %w", err)
	}
	return result, nil
}
