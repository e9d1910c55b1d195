package pki

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"time"
)

// expiryCheckInterval is how often an open connection compares its peer's expiry with the wall clock, which may step.
const expiryCheckInterval = time.Second

// NewTransport returns an HTTP transport with the result of NewClientTLSConfig. It closes a
// connection once AuthenticatePeer rejects the server, or Replace has withdrawn this node's certificate.
// A long request then fails, and the next one gets a new handshake.
func (c *Credentials) NewTransport(serverName string, dialTimeout, handshakeTimeout time.Duration) *http.Transport {
	transport := &http.Transport{TLSClientConfig: c.NewClientTLSConfig(serverName)}
	transport.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		lifetime, endLifetime := context.WithCancel(context.Background())
		presented := c.current.Load().certificate.Leaf
		// The transport has added HTTP/2 to its TLSClientConfig by now, if the caller has enabled that.
		connection := tls.Client(notifyingConnection{socket, endLifetime}, transport.TLSClientConfig)
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		if err := connection.HandshakeContext(ctx); err != nil {
			_ = connection.NetConn().Close()
			return nil, err
		}
		go c.closeWhenOutdated(lifetime, connection, presented)
		return connection, nil
	}
	return transport
}

// closeWhenOutdated monitors a connection on which this node has sent the certificate presented, until lifetime ends.
func (c *Credentials) closeWhenOutdated(lifetime context.Context, connection *tls.Conn, presented *x509.Certificate) {
	defer connection.NetConn().Close()
	state := connection.ConnectionState()
	for changed := c.Changed(); c.VerifyPeer(state) == nil && !c.isWithdrawn(presented); changed = c.Changed() {
		select {
		case <-changed:
		case <-time.After(expiryCheckInterval):
		case <-lifetime.Done():
			return
		}
	}
}

// isWithdrawn reports whether the node's certificate now has other keys or an earlier expiry
// than previous. An ordinary renewal has neither, and so interrupts no request.
func (c *Credentials) isWithdrawn(previous *x509.Certificate) bool {
	current := c.current.Load().certificate.Leaf
	return !bytes.Equal(current.RawSubjectPublicKeyInfo, previous.RawSubjectPublicKeyInfo) || current.NotAfter.Before(previous.NotAfter)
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
