package dashboard_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// testTopology has a gateway pair, two parallel circuits and a risk group.
const testTopology = `
relays:
  - {id: r1, latitude: 45, longitude: -100}
  - {id: r2, latitude: 35, longitude: -100}
  - {id: r3, latitude: 45, longitude: -80}
  - {id: r4, latitude: 35, longitude: -80}
sites: [{id: studio, gateways: [{id: studio-a}, {id: studio-b}]}, {id: east, labels: {region: east}}, {id: west}]
links:
  - {a: r1, b: r2, capacity_mbps: 100, delay_ms: 3}
  - {a: r1, b: r3, capacity_mbps: 100, delay_ms: 4, risk_groups: [duct-7]}
  - {id: r1-r3-2, a: r3, b: r1, capacity_mbps: 100, delay_ms: 5, risk_groups: [duct-7]}
  - {a: r2, b: r4, capacity_mbps: 100, delay_ms: 5}
  - {a: r3, b: r4, capacity_mbps: 100, delay_ms: 3}
  - {a: studio-a, b: r1, capacity_mbps: 100, delay_ms: 1}
  - {a: studio-b, b: r2, capacity_mbps: 100, delay_ms: 2}
  - {a: studio-a, b: studio-b, capacity_mbps: 1000, delay_ms: 0.1}
  - {a: east, b: r3, capacity_mbps: 100, delay_ms: 1}
  - {a: east, b: r4, capacity_mbps: 100, delay_ms: 2}
  - {a: west, b: r3, capacity_mbps: 100, delay_ms: 1}
  - {a: west, b: r4, capacity_mbps: 100, delay_ms: 2}
`

// fixture is a cluster and a page on which an operator has signed in. The subtests of one test share it.
type fixture struct {
	browser
	cluster *harness.Cluster
	// proxy carries the page's connections to servingManager, which was a follower at the start.
	proxy          *lossyProxy
	servingManager string
}

func startFixture(t *testing.T) fixture {
	t.Helper()
	skipWithoutBrowser(t)
	f := fixture{browser: browser{test: t}, cluster: harness.StartCluster(t, testTopology)}
	f.servingManager = f.findOtherFollower()
	f.proxy = startLossyProxy(t, f.cluster.Config.API[f.servingManager])
	f.browser = openBrowser(t, f.cluster.Config.CAFile, f.proxy.url)
	f.signIn(f.createToken(api.RoleOperator))
	return f
}

// runSubtest starts a subtest on the map, without a selection, a search or a dialog.
func (f fixture) runSubtest(t *testing.T, name string, check func(fixture)) {
	t.Helper()
	t.Run(name, func(t *testing.T) {
		f.test = t
		defer f.proxy.setDropping(false)
		evaluateScript[chromedp.Void](f.browser, "document.querySelectorAll('dialog, #notices p').forEach((element) => element.remove())")
		f.setFragment("")
		f.enterText("#search", "")
		check(f)
	})
}

// findOtherFollower returns a manager that is not the leader and does not serve the page.
func (f fixture) findOtherFollower() (follower string) {
	f.test.Helper()
	status, err := f.cluster.Client.GetStatus(f.test.Context())
	requireSuccess(f.test, err)
	for _, manager := range status.Managers {
		if manager.ID != status.Leader && manager.ID != f.servingManager {
			follower = manager.ID
		}
	}
	return follower
}

func (f fixture) createToken(role api.Role) string {
	f.test.Helper()
	token, err := f.cluster.Client.CreateToken(f.test.Context(), api.TokenSpec{Name: string(role), Role: role})
	requireSuccess(f.test, err)
	return token.Secret
}

// createStream admits a stream, and deletes it when the subtest ends.
func (f fixture) createStream(id string, spec api.StreamSpec) api.Stream {
	f.test.Helper()
	stream, err := f.cluster.Client.CreateStream(f.test.Context(), id, spec)
	requireSuccess(f.test, err)
	f.deleteStreamAtEnd(id)
	return stream
}

func (f fixture) deleteStreamAtEnd(id string) {
	f.test.Cleanup(func() { _, _ = f.cluster.Client.DeleteStream(context.Background(), id) }) // The subtest may have deleted it.
}

func (f fixture) getStream(id string) api.Stream {
	f.test.Helper()
	stream, err := f.cluster.Client.GetStream(f.test.Context(), id)
	requireSuccess(f.test, err)
	return stream
}

// requireAlarmStart waits for an alarm of the given kind, which must have a start time.
func (f fixture) requireAlarmStart(kind string) {
	f.test.Helper()
	f.waitForText("#alarm-rows .badge", kind)
	if times := f.listVisibleTexts("#alarm-rows td:first-child"); slices.Contains(times, "") {
		f.test.Errorf("an alarm has no start time: %q", f.listVisibleTexts("#alarm-rows tr"))
	}
}

// newBooking returns a specification that starts at a whole minute, delay from now, and lasts one hour.
func newBooking(delay time.Duration, receivers ...string) api.StreamSpec {
	spec := newSpec(receivers...)
	spec.StartAt = time.Now().Add(delay).Truncate(time.Minute)
	spec.EndAt = spec.StartAt.Add(time.Hour)
	return spec
}

func newSpec(receivers ...string) api.StreamSpec {
	return api.StreamSpec{Source: "studio", Receivers: receivers, RateMbps: 1}
}

func formatRowSelector(streamID string) string { return "#stream-rows [data-key='" + streamID + "']" }

// encoder sends to a UDP input until its test ends.
type encoder struct {
	address string
	// datagramCount is the number of datagrams in each 20 ms. Each one adds about half a megabit per second.
	datagramCount atomic.Int64
}

func startEncoder(t testing.TB, address string) *encoder {
	t.Helper()
	connection, err := new(net.Dialer).DialContext(t.Context(), "udp", address)
	requireSuccess(t, err)
	sender := &encoder{address: address}
	sender.datagramCount.Store(1)
	go func() {
		defer connection.Close()
		for ctxtime.Sleep(t.Context(), 20*time.Millisecond) == nil {
			for range sender.datagramCount.Load() {
				_, _ = connection.Write(make([]byte, 1300)) // A write fails while the input is closed.
			}
		}
	}()
	return sender
}

// bindUDPPort returns the address of a socket that stays open until the test ends, and discards what it receives.
func bindUDPPort(t testing.TB) string {
	t.Helper()
	socket, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", "127.0.0.1:0")
	requireSuccess(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	return socket.LocalAddr().String()
}
