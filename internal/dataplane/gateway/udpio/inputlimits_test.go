package udpio

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/gatewaytest"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

func TestSocketBufferHoldsAStallOfDatagramsOfAnySize(t *testing.T) {
	for size, rateBps := range map[int]int64{64: 1.5e6, 188: 4e6, 564: 8e6, 1316: 8e6} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			opener, url := NewDriver(), newFreeURL(t, "127.0.0.1")
			receiver, sender := gatewaytest.OpenInput(t, opener, url), gatewaytest.OpenOutput(t, opener, url)
			opened, _ := receiver.Input.(*input)
			opened.stream.RateBps = rateBps
			messages := gatewaytest.BuildMessages("m", opened.stream.ComputeBufferSize(driver.MaxInputStallTime)/size, size)
			sender.WriteMessages(messages[:sizeSampleCount]...)
			receiver.ExpectMessages(messages[:sizeSampleCount]...)
			if grantedSize := opened.socket.ReceiveBufferSize(); grantedSize < min(opened.requestedBufferSize, 4<<20) {
				t.Skipf("net.core.rmem_max is only %d", grantedSize)
			}
			for batch := range slices.Chunk(messages, 32) {
				sender.WriteMessages(batch...)
			}
			receiver.ExpectMessages(messages...)
		})
	}
}

// The test's user namespace has no privilege to exceed net.core.rmem_max.
func TestOverflowOfAClippedBufferNamesTheLimit(t *testing.T) {
	if !gatewaytest.EnterNetworkNamespace(t) {
		return
	}
	gatewaytest.RunIPCommands(t, "link set lo up")
	opener, url := NewDriver(), "udp://127.0.0.1:5000"
	receiver := gatewaytest.OpenInput(t, opener, fmt.Sprint(url, "?buffer_size=", maxBufferSize))
	opened, _ := receiver.Input.(*input)
	opened.stream.Burst = time.Millisecond
	status := receiver.PollStatus()
	if status.SocketBufferBytes == maxBufferSize {
		t.Skip("net.core.rmem_max allows every size")
	}
	if status.Warning != "" {
		t.Errorf("the warning is %q before any overflow", status.Warning)
	}
	sender := gatewaytest.OpenOutput(t, opener, url)
	for range status.SocketBufferBytes / 10000 {
		sender.WriteMessages(strings.Repeat("x", 30000))
	}
	gatewaytest.WaitUntil(t, "the warning names the limit", func() bool {
		sender.WriteMessages("carries the drop count")
		return strings.Contains(receiver.PollStatus().Warning, "net.core.rmem_max")
	})
}

func TestErrorOfAnInputNamesTheLimitOfTheHost(t *testing.T) {
	if !gatewaytest.EnterNetworkNamespace(t) {
		return
	}
	gatewaytest.RunIPCommands(t, gatewaytest.CreateInterfaceCommands)
	expectLimit := func(url, limit string) {
		_, err := NewDriver().OpenInput(monotime.Now(), gatewaytest.NewStreamInfo(), gatewaytest.ParseEndpoint(t, url, endpoint.Input))
		if err == nil || !strings.Contains(err.Error(), limit) {
			t.Errorf("%s: got the error %v, expected one that names %s", url, err, limit)
		}
	}
	for _, name := range []string{"igmp_max_msf", "igmp_max_memberships"} {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte("0"), 0o600); err != nil {
			t.Fatal(err)
		}
		expectLimit("udp://232.1.1.1:5000?sources=192.0.2.2,192.0.2.3", "net.ipv4."+name)
	}
	var limit unix.Rlimit
	if err := errors.Join(unix.Getrlimit(unix.RLIMIT_NOFILE, &limit), unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max})); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Setrlimit(unix.RLIMIT_NOFILE, &limit) }()
	for _, url := range []string{"udp://127.0.0.1:5000", "udp://239.1.1.1:5000", "udp://239.1.1.1:5000?interface=lan0"} {
		expectLimit(url, "LimitNOFILE")
	}
}
