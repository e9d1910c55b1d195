package srtio

import (
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	srt "github.com/datarhei/gosrt"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/gatewaytest"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/srtio/proxy"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const passphrase = "topsecret123"

// fixture is a driver and one free loopback address.
type fixture struct {
	t       *testing.T
	driver  *Driver
	address string
}

func newFixture(t *testing.T) fixture {
	t.Helper()
	return fixture{t, NewDriver(slog.New(slog.DiscardHandler)), findFreeAddress(t)}
}

var addressCount atomic.Uint32

// findFreeAddress uses a new loopback IP address each time, and a port below the ephemeral range, so that no concurrent test can take the port.
func findFreeAddress(t *testing.T) string {
	t.Helper()
	number := addressCount.Add(1)
	return fmt.Sprintf("127.83.%d.%d:%d", number/250, number%250+1, 10000+os.Getpid()%10000)
}

func (f fixture) openInput(options string) *gatewaytest.Input {
	return gatewaytest.OpenInput(f.t, f.driver, "srt://"+f.address+"?"+options)
}

func (f fixture) openOutput(options string) gatewaytest.Output {
	return gatewaytest.OpenOutput(f.t, f.driver, "srt://"+f.address+"?"+options)
}

func (f fixture) waitForConnections(output gatewaytest.Output, count int) gatewaytest.Output {
	f.t.Helper()
	gatewaytest.WaitUntil(f.t, fmt.Sprintf("the output has %d connections", count), func() bool { return output.GetStatus().ConnectionCount == count })
	return output
}

func (f fixture) dial(streamID, secret string) (srt.Conn, error) {
	config := srt.DefaultConfig()
	config.StreamId, config.Passphrase, config.ConnectionTimeout = streamID, secret, gatewaytest.Timeout
	peer, err := srt.Dial("srt", f.address, config)
	if err == nil {
		f.t.Cleanup(func() { _ = peer.Close() })
	}
	return peer, err
}

func (f fixture) dialAndSend(streamID string, messages ...string) srt.Conn {
	f.t.Helper()
	peer, err := f.dial(streamID, "")
	for index := 0; err == nil && index < len(messages); index++ {
		_, err = peer.Write([]byte(messages[index]))
	}
	if err != nil {
		f.t.Fatalf("stream id %q: %v", streamID, err)
	}
	return peer
}

func TestListenerAndCallerOnBothEnds(t *testing.T) {
	const options = "&streamid=cam&latency=500&pbkeylen=32&passphrase=" + passphrase
	for inputMode, outputMode := range map[string]string{"listener": "caller", "caller": "listener"} {
		t.Run(inputMode, func(t *testing.T) {
			f := newFixture(t)
			receiver, sender := f.openInput("mode="+inputMode+options), f.openOutput("mode="+outputMode+options)
			messages, large := gatewaytest.BuildMessages("rtp", 50, 1328), strings.Repeat("x", 1472)
			f.waitForConnections(sender, 1).WriteMessages(slices.Concat(messages, []string{large})...)
			receiver.ExpectMessages(append(messages, large[:1316], large[1316:])...)
		})
	}
}

func TestLastMessagesSurviveSenderExit(t *testing.T) {
	for _, mode := range []string{"listener", "caller"} {
		t.Run(mode, func(t *testing.T) {
			f := newFixture(t)
			receiver := f.openInput("latency=500&mode=" + mode)
			peer, exit := f.connectPeer(mode)
			_, _ = peer.Write([]byte("first"))
			receiver.ExpectMessages("first")
			_, _ = peer.Write([]byte("last"))
			gatewaytest.WaitUntil(t, "the packet is sent", func() bool {
				var statistics srt.Statistics
				peer.Stats(&statistics)
				return statistics.Accumulated.PktSentUnique == 2
			})
			exit()
			receiver.ExpectMessages("last")
			gatewaytest.WaitUntil(t, "the input is free", func() bool { return receiver.PollStatus().Sender == "" })
		})
	}
}

// connectPeer connects to an endpoint in the given mode. exit closes the peer's socket.
func (f fixture) connectPeer(mode string) (peer srt.Conn, exit func()) {
	if mode == "listener" {
		peer = f.dialAndSend("")
		return peer, func() { _ = peer.Close() }
	}
	socket, err := srt.Listen("srt", f.address, srt.DefaultConfig())
	if err != nil {
		f.t.Fatal(err)
	}
	request, err := socket.Accept2()
	if err == nil {
		peer, err = request.Accept()
	}
	if err != nil {
		f.t.Fatal(err)
	}
	return peer, socket.Close
}

func TestStreamIDSelectsTheStream(t *testing.T) {
	shared, own := newFixture(t), newFixture(t)
	ownInput := own.openInput("mode=listener")
	first, second := shared.openInput("mode=listener&streamid=cam1"), shared.openInput("mode=listener&streamid=#!::r=cam2")
	for _, test := range []struct {
		fixture  fixture
		streamID string
		expected *gatewaytest.Input
	}{
		{shared, "cam1", first}, {shared, "cam2", second}, {shared, "#!::u=studio,r=cam1,m=publish,acme_unit=7", first},
		{own, "", ownInput}, {own, "anything", ownInput},
	} {
		peer := test.fixture.dialAndSend(test.streamID, "from "+test.streamID)
		test.expected.ExpectMessages("from " + test.streamID)
		_ = peer.Close()
	}
	first.Close()
	shared.dialAndSend("cam2", "still listening")
	second.ExpectMessages("still listening")
}

func TestInvalidCallersAreRejected(t *testing.T) {
	for _, test := range []struct{ options, streamID, passphrase, expected string }{
		{"passphrase=" + passphrase, "", "", "only one side has a passphrase"},
		{"", "", passphrase, "only one side has a passphrase"},
		{"passphrase=" + passphrase, "", "another-passphrase", "its passphrase is wrong"},
		{"sources=127.0.0.2", "", "", "not in option sources"},
		{"", "#!::r=cam,m=request", "", "opposite direction"},
		{"streamid=cam", "unknown", "", "stream id matches no"},
	} {
		f := newFixture(t)
		receiver := f.openInput("mode=listener&" + test.options)
		_, err := f.dial(test.streamID, test.passphrase)
		if warning := receiver.PollStatus().Warning; err == nil || !strings.Contains(warning, test.expected) {
			t.Errorf("%+v: got error %v and warning %q", test, err, warning)
		}
	}
}

func TestAddressInUseIsAnError(t *testing.T) {
	f := newFixture(t)
	f.openInput("mode=listener")
	address := gatewaytest.ParseEndpoint(t, "srt://"+f.address+"?mode=listener", endpoint.Output)
	for _, driver := range []*Driver{f.driver, newFixture(t).driver} {
		if _, err := driver.OpenOutput(monotime.Now(), gatewaytest.NewStreamInfo(), address); err == nil || !strings.Contains(err.Error(), "already in use") {
			t.Errorf("got error %v, expected that the address is in use", err)
		}
	}
}

func TestListenerReopensAfterFailedAccept(t *testing.T) {
	f := newFixture(t)
	receiver := f.openInput("mode=listener")
	for _, opened := range f.driver.listeners {
		opened.socket.CloseWithCause(syscall.ENOMEM)
	}
	gatewaytest.WaitUntil(t, "the input shows the failure", func() bool { return strings.Contains(receiver.PollStatus().Error, syscall.ENOMEM.Error()) })
	gatewaytest.WaitUntil(t, "the input has reopened", func() bool { return receiver.PollStatus().Error == "" })
	f.dialAndSend("", "message")
	receiver.ExpectMessages("message")
}

func TestListenerReopensOnRecreatedInterface(t *testing.T) {
	if !gatewaytest.EnterNetworkNamespace(t) {
		return
	}
	gatewaytest.RunIPCommands(t, gatewaytest.CreateInterfaceCommands)
	f := fixture{t, newFixture(t).driver, "192.0.2.1:9000"}
	receiver := f.openInput("mode=listener&bindtodevice=lan0")
	gatewaytest.RunIPCommands(t, "link delete lan0")
	gatewaytest.RunIPCommands(t, gatewaytest.CreateInterfaceCommands)
	f.waitForConnections(f.openOutput(""), 1).WriteMessages("message")
	receiver.ExpectMessages("message")
}

func TestWildcardListenerRepliesFromCalledAddress(t *testing.T) {
	for _, hosts := range [][2]string{{"0.0.0.0", "127.0.0.9"}, {"", "127.0.0.9"}, {"", "[::1]"}} {
		driver, port := newFixture(t).driver, gatewaytest.FindFreePort(t)
		receiver := gatewaytest.OpenInput(t, driver, fmt.Sprintf("srt://%s:%d", hosts[0], port))
		caller, message := fixture{t, driver, fmt.Sprintf("%s:%d", hosts[1], port)}, strings.Repeat("x", srt.MAX_PAYLOAD_SIZE)
		caller.waitForConnections(caller.openOutput(""), 1).WriteMessages(message)
		receiver.ExpectMessages(message)
	}
}

func TestOutputCountsUndeliveredMessages(t *testing.T) {
	f := newFixture(t)
	sender := gatewaytest.OpenOutput(t, f.driver, "srt://"+f.startPath(loseMatching("lost")))
	sender.WriteMessages("before the connection")
	f.openInput("mode=listener")
	f.waitForConnections(sender, 1).WriteMessages("delivered", "lost", "lost")
	gatewaytest.WaitUntil(t, "the output has counted 3 drops", func() bool { return sender.GetStatus().DropCount == 3 })
}

func TestNewSenderReplacesSilentConnection(t *testing.T) {
	f := newFixture(t)
	receiver := f.openInput("mode=listener")
	for _, message := range []string{"before the restart", "after the restart"} {
		f.dialAndSend("", message)
		receiver.ExpectMessages(message)
	}
}

func TestSecondSenderIsRejected(t *testing.T) {
	f := newFixture(t)
	receiver := f.openInput("mode=listener")
	opened, _ := receiver.Input.(*input)
	// A sender with a message that the event loop has not taken never times out.
	first, err := opened.inbox.Claim(t.Context(), "first")
	if err != nil || first.Push(monotime.Now(), []byte("message")) != nil {
		t.Fatalf("the first sender failed: %v", err)
	}
	_, err = f.dial("", "")
	if status := receiver.PollStatus(); err == nil || status.RejectedCount != 1 || status.Sender != "first" {
		t.Errorf("got error %v and status %+v, expected one rejection", err, status)
	}
}

func TestWaitingAndRetryingReceiversLeakNothing(t *testing.T) {
	f := newFixture(t)
	sender, receiver := f.openOutput("mode=listener"), f.openInput("mode=caller")
	f.waitForConnections(sender, 1)
	goroutineCount := runtime.NumGoroutine()
	const retryCount = 50
	for range retryCount {
		_ = f.dialAndSend("").Close()
		f.waitForConnections(sender, 1)
	}
	gatewaytest.WaitUntil(t, "the goroutines have ended", func() bool { return runtime.NumGoroutine() < goroutineCount+retryCount/2 })
	sender.WriteMessages("on air")
	receiver.ExpectMessages("on air")
}

func TestCallerReportsAndSurvivesAbsentListener(t *testing.T) {
	f := newFixture(t)
	sender := f.openOutput("mode=caller")
	for range 2 {
		gatewaytest.WaitUntil(t, "the output reports its peer", func() bool { return strings.Contains(sender.GetStatus().Error, "cannot connect") })
		receiver := f.openInput("mode=listener")
		f.waitForConnections(sender, 1).WriteMessages("message")
		receiver.ExpectMessages("message")
		receiver.Close()
	}
}

func TestMessageWakesTheEventLoop(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	receiver := f.openInput("mode=listener")
	receiver.ExpectWakeUp(func() { f.dialAndSend("", "first") })
	receiver.ExpectMessages("first")
}

func TestInputCountsTheMessagesWithinItsLatency(t *testing.T) {
	f := newFixture(t)
	opened, _ := f.openInput("mode=listener&latency=9000").Input.(*input)
	f.dialAndSend("", "first", "second", "third")
	gatewaytest.WaitUntil(t, "the input holds 3 messages", func() bool { return opened.CountBuffered() == 3 })
	if latency := opened.GetLatency(); latency.Milliseconds() != 9000 {
		t.Errorf("the input's latency is %v, expected 9s", latency)
	}
}

func TestOutputCountsMessagesUntilTheyHaveLeft(t *testing.T) {
	f := newFixture(t)
	sender := f.openOutput("mode=listener")
	peer := f.dialAndSend("")
	opened, _ := f.waitForConnections(sender, 1).Output.(*output)
	sender.WriteMessages("first")
	_, _ = peer.Read(make([]byte, srt.MAX_PAYLOAD_SIZE))
	for _, size := range []int{100, 2000, 100} { // the second needs two packets
		opened.Write(monotime.Now(), make([]byte, size))
	}
	if count := opened.CountUnsent(); count != 3 {
		t.Errorf("%d messages are unsent before Flush, expected 3", count)
	}
	opened.Flush(monotime.Now())
	gatewaytest.WaitUntil(t, "no message is unsent", func() bool { return opened.CountUnsent() == 0 })
	for key := range f.driver.sockets.Range {
		if socket, _ := key.(*proxy.Conn); socket.GetStatistics().Accumulated.PktSentUnique != 5 {
			t.Errorf("the library has sent %d packets, expected 5", socket.GetStatistics().Accumulated.PktSentUnique)
		}
	}
}
