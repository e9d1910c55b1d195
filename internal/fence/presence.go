package fence

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	// maxProbeAge is how long an acknowledged byte shows that the client is present. It is TCP's shortest retransmission timeout.
	maxProbeAge       = 200 * time.Millisecond
	probePollInterval = 2 * time.Millisecond
	// encryptedRecordType is the first byte of every TLS 1.3 record after the handshake (RFC 8446, section 5.2).
	encryptedRecordType = 23
)

var errClientClosed = errors.New("the client has closed the connection")

// Listener accepts the connections that ConfirmPresence can probe. They must carry TLS 1.3.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		return &probedConnection{Conn: socket, socket: socket}, nil
	}
	return connection, err
}

type connectionKey struct{}

// AddConnectionToContext is the ConnContext of an http.Server that serves a Listener.
func AddConnectionToContext(ctx context.Context, connection net.Conn) context.Context {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

// ConfirmPresence returns nil once the client's host has acknowledged a recent byte, which it does only while
// the client has the connection open. Call it once for a request without a deadline, after reading its body.
func ConfirmPresence(response http.ResponseWriter, request *http.Request) error {
	connection, canProbe := request.Context().Value(connectionKey{}).(*probedConnection)
	if !canProbe {
		return nil
	}
	ctx, cancel := context.WithTimeout(request.Context(), initialLifetime)
	defer cancel()
	notBefore := time.Now().Add(-maxProbeAge)
	if !connection.sendProbe(notBefore) {
		response.WriteHeader(http.StatusContinue) // A concurrent HTTP/2 request has used the only byte that is known in advance.
	}
	var timeoutErr error
	probeOffset := int64(math.MaxInt64)
	for {
		isAcknowledged, err := connection.hasAcknowledgedProbe(notBefore, &probeOffset)
		if isAcknowledged {
			return nil
		}
		if err = errors.Join(err, timeoutErr); err != nil {
			return api.NewProblem(api.ProblemNoQuorum, "the request had no effect and is safe to retry: the client's host acknowledges no data: %v", err)
		}
		timeoutErr = ctxtime.Sleep(ctx, probePollInterval)
	}
}

// probedConnection takes the first byte that it writes in each period of maxProbeAge as its probe.
type probedConnection struct {
	net.Conn
	socket syscall.Conn

	mutex                     sync.Mutex
	writtenBytes, probeOffset int64
	probeSentAt               time.Time
	// hasSentRecordType is true if the first byte of the next Write has been sent.
	hasSentRecordType bool
}

func (c *probedConnection) Write(records []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.hasSentRecordType || len(records) == 0 {
		return c.writeLocked(records)
	}
	c.hasSentRecordType = false
	byteCount, err := c.writeLocked(records[1:])
	return 1 + byteCount, err
}

func (c *probedConnection) writeLocked(data []byte) (int, error) {
	if now := time.Now(); now.Sub(c.probeSentAt) > maxProbeAge {
		c.probeOffset, c.probeSentAt = c.writtenBytes, now
	}
	byteCount, err := c.Conn.Write(data)
	c.writtenBytes += int64(byteCount)
	return byteCount, err
}

// sendProbe reports whether a probe has been sent since notBefore. If necessary it sends the
// first byte of the next record early, because some clients reject an unsolicited interim response.
func (c *probedConnection) sendProbe(notBefore time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.probeSentAt.Before(notBefore) && !c.hasSentRecordType {
		byteCount, _ := c.writeLocked([]byte{encryptedRecordType}) // After an error, the probe stays unacknowledged.
		c.hasSentRecordType = byteCount == 1
	}
	return !c.probeSentAt.Before(notBefore)
}

// hasAcknowledgedProbe keeps the first probe since notBefore in probeOffset, because the newest one may always be in flight.
func (c *probedConnection) hasAcknowledgedProbe(notBefore time.Time, probeOffset *int64) (bool, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.probeSentAt.Before(notBefore) {
		*probeOffset = min(*probeOffset, c.probeOffset)
	}
	byteCount, err := countUnacknowledgedBytes(c.socket)
	return err == nil && c.writtenBytes-int64(byteCount) > *probeOffset, err
}

// countUnacknowledgedBytes returns errClientClosed after a FIN or a reset.
func countUnacknowledgedBytes(socket syscall.Conn) (byteCount int, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		byteCount, err = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
		if info, infoErr := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); infoErr == nil && info.State != unix.BPF_TCP_ESTABLISHED {
			err = errClientClosed
		}
	})
	return byteCount, errors.Join(controlErr, err)
}
