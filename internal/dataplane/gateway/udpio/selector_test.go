package udpio

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/gatewaytest"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Each datagram is named by its sender's letter and its arrival in milliseconds.
func TestOneSenderAtATime(t *testing.T) {
	for name, test := range map[string]struct {
		arrivals, expected string
	}{
		"second sender is rejected":         {"a0 b10 a40 b50 b60 a80", "a0 a40 a80"},
		"quick restart loses nothing":       {"a0 a40 b50 b90 b400", "a0 a40 b50 b90 b400"},
		"restart after a silence":           {"a0 b300 a310 b320", "a0 b300 b320"},
		"two quick restarts":                {"a0 b10 b20 c30 c40", "a0 b10 b20 c30 c40"},
		"two successors are not mixed":      {"a0 b10 c20 b30 c40 b50", "a0 b10 b30 b50"},
		"sender with pauses keeps the port": {"a0 a250 b260 b900 a950", "a0 a250 a950"},
		"held datagrams are bounded":        {"a0 b1 b2 b3 b4 b5 b6 b7 b8", "a0 b1 b2 b3 b4 b5 b6"},
	} {
		var recorder gatewaytest.Recorder
		selector, arrivals := senderSelector{maxHeldSize: 192}, strings.Fields(test.arrivals)
		for _, datagram := range arrivals {
			var port uint16
			var milliseconds int
			if _, err := fmt.Sscanf(datagram, "%c%d", &port, &milliseconds); err != nil {
				t.Fatal(err)
			}
			from := origin{sender: netip.AddrPortFrom(netip.IPv6Loopback(), port), arrival: monotime.Time(time.Hour + time.Duration(milliseconds)*time.Millisecond)}
			selector.receive(from, []byte(datagram), &recorder)
		}
		selector.switchIfSilent(monotime.Time(2*time.Hour), &recorder)
		accepted := strings.Join(recorder.Messages, " ")
		if accepted != test.expected || int(selector.rejectedCount) != len(arrivals)-len(recorder.Messages) || len(selector.heldCounts) != 0 {
			t.Errorf("%s: accepted %q and rejected %d, expected %q", name, accepted, selector.rejectedCount, test.expected)
		}
	}
}
