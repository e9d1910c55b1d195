package fence

import (
	"math"
	"net"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestNewerProbeDoesNotReplaceTheAwaitedOne(t *testing.T) {
	listener := must.Get(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	client := must.Get(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))
	defer client.Close()
	socket := must.Get(listener.AcceptTCP())
	defer socket.Close()

	// The socket has no unacknowledged byte, so a probe is in flight until writtenBytes exceeds its offset.
	connection := probedConnection{socket: socket, probeSentAt: time.Now()}
	notBefore, awaitedOffset := connection.probeSentAt, int64(math.MaxInt64)
	for offset, expected := range []bool{false, true} {
		connection.probeOffset, connection.writtenBytes = int64(offset), int64(offset)
		if actual := must.Get(connection.hasAcknowledgedProbe(notBefore, &awaitedOffset)); actual != expected {
			t.Errorf("with probe %d in flight, the result is %v, expected %v", offset, actual, expected)
		}
	}
}
