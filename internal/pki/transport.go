package pki

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

// expiryCheckInterval is how often an open connection compares its peer's expiry with the wall clock, which may step.
const expiryCheckInterval = time.Second

// NewManagerTransport returns an HTTP transport from this node to any manager. It closes a
// connection once AuthenticatePeer rejects the manager, or Replace has changed this node's keys.
// A long request then fails, and the next one gets a new handshake.
func (c *Credentials) NewManagerTransport(dialTimeout, handshakeTimeout time.Duration) *http.Transport {
	transport := &http.Transport{TLSClientConfig: c.NewClientTLSConfig(AnyManager)}
	transport.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		lifetime, endLifetime := context.WithCancel(context.Background())
		publicKey := c.getPublicKey()
		// The transport has added HTTP/2 to its TLSClientConfig by now, if the caller has enabled that.
		connection := tls.Client(notifyingConnection{socket, endLifetime}, transport.TLSClientConfig)
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		if err := connection.HandshakeContext(ctx); err != nil {
			_ = connection.NetConn().Close()
			return nil, err
		}
		go c.closeWhenOutdated(lifetime, connection, publicKey)
		return connection, nil
	}
	return transport
}

// closeWhenOutdated monitors a connection on which this node has presented publicKey, until lifetime ends.
func (c *Credentials) closeWhenOutdated(lifetime context.Context, connection *tls.Conn, publicKey []byte) {
	defer connection.NetConn().Close()
	state := connection.ConnectionState()
	for changed := c.Changed(); c.VerifyPeer(state) == nil && bytes.Equal(c.getPublicKey(), publicKey); changed = c.Changed() {
		select {
		case <-changed:
		case <-time.After(expiryCheckInterval):
		case <-lifetime.Done():
			return
		}
	}
}

func (c *Credentials) getPublicKey() []byte {
	return c.current.Load().certificate.Leaf.RawSubjectPublicKeyInfo
}

// notifyingConnection calls onClose when it is closed.
type notifyingConnection struct {
	net.Conn
	onClose func()
}

func (n notifyingConnection) Close() error {
	n.onClose()
	return n.Conn.Close()
}

// AuthenticateRequest is AuthenticatePeer for an HTTP handler. If it rejects a certificate, the
// connection closes after the response, so that a client that has loaded a new one presents that.
func (c *Credentials) AuthenticateRequest(response http.ResponseWriter, request *http.Request) (Identity, error) {
	identity, err := c.AuthenticatePeer(request.TLS)
	if err != nil && request.TLS != nil && len(request.TLS.PeerCertificates) > 0 {
		response.Header().Set("Connection", "close")
	}
	return identity, err
}
