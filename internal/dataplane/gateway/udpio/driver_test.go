package udpio

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/gatewaytest"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

func newFreeURL(t *testing.T, host string) string {
	t.Helper()
	return "udp://" + net.JoinHostPort(host, fmt.Sprint(gatewaytest.FindFreePort(t)))
}

func TestDatagramsKeepBytesAndBoundaries(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "::1"} {
		t.Run(host, func(t *testing.T) {
			probe, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(host)})
			if err != nil {
				t.Skipf("the host lacks the address: %v", err)
			}
			probe.Close()
			driver, url := NewDriver(), newFreeURL(t, host)
			receiver := gatewaytest.OpenInput(t, driver, url)
			var messages []string
			for _, size := range []int{1, 188, 1472, 16, 1316, 1328} {
				messages = append(messages, gatewaytest.BuildMessages("m", 10, size)...)
			}
			messages = append(messages, strings.Repeat("x", api.MaxMessageSize))
			receiver.ExpectWakeUp(func() { gatewaytest.OpenOutput(t, driver, url).WriteMessages(messages...) })
			receiver.ExpectMessages(messages...)
		})
	}
}

func TestAddressInUseIsAnError(t *testing.T) {
	driver, url := NewDriver(), newFreeURL(t, "127.0.0.1")
	gatewaytest.OpenInput(t, driver, url)
	_, err := driver.OpenInput(monotime.Now(), gatewaytest.NewStreamInfo(), gatewaytest.ParseEndpoint(t, url, endpoint.Input))
	if err == nil || !strings.Contains(err.Error(), "already in use") {
		t.Errorf("got error %v, expected that the address is in use", err)
	}
}

func TestSourceFilterRejectsOtherSenders(t *testing.T) {
	driver, url := NewDriver(), newFreeURL(t, "127.0.0.1")
	receiver := gatewaytest.OpenInput(t, driver, url+"?sources=127.0.0.2")
	gatewaytest.OpenOutput(t, driver, url+"?localaddr=127.0.0.3").WriteMessages("other")
	gatewaytest.OpenOutput(t, driver, url+"?localaddr=127.0.0.2").WriteMessages("allowed")
	receiver.ExpectMessages("allowed")
	gatewaytest.WaitUntil(t, "the other sender is counted", func() bool { return receiver.PollStatus().RejectedCount == 1 })
}

func TestSocketBufferIsReadBackAndKernelDropsAreCounted(t *testing.T) {
	driver, url := NewDriver(), newFreeURL(t, "127.0.0.1")
	receiver, sender := gatewaytest.OpenInput(t, driver, url+"?buffer_size=16384"), gatewaytest.OpenOutput(t, driver, url)
	sentCount := 100
	sender.WriteMessages(gatewaytest.BuildMessages("burst", sentCount, 2000)...)
	gatewaytest.WaitUntil(t, "every datagram is received or counted as dropped", func() bool {
		sender.WriteMessages("carries the drop count")
		sentCount++
		dropCount := int(receiver.PollStatus().SocketDropCount)
		return dropCount > 0 && dropCount+len(receiver.Messages) == sentCount
	})
	if len(receiver.LossIndices) == 0 || !strings.HasPrefix(receiver.Messages[receiver.LossIndices[0]], "carries") {
		t.Errorf("losses are at %v, expected one behind the last message of the burst", receiver.LossIndices)
	}
	if size := receiver.PollStatus().SocketBufferBytes; size != 16384 {
		t.Errorf("SocketBufferBytes is %d, expected 16384", size)
	}
}

func TestSocketBufferFollowsTheRate(t *testing.T) {
	receiver := gatewaytest.OpenInput(t, NewDriver(), newFreeURL(t, "127.0.0.1"))
	opened, _ := receiver.Input.(*input)
	opened.stream.RateBps = 200e6
	status := receiver.PollStatus()
	if holdsBurst := status.SocketBufferBytes >= 25e6; holdsBurst == strings.Contains(status.Warning, "net.core.rmem_max") {
		t.Errorf("got %+v, expected either a buffer for the whole burst or a warning", status)
	}
}

func TestOutputReportsClosedPort(t *testing.T) {
	sender := gatewaytest.OpenOutput(t, NewDriver(), newFreeURL(t, "127.0.0.1"))
	gatewaytest.WaitUntil(t, "the status names the refusal", func() bool {
		sender.WriteMessages("refused")
		return strings.Contains(sender.GetStatus().Error, "connection refused")
	})
}

func TestOutputLosesNothingOncePortReopens(t *testing.T) {
	driver, url := NewDriver(), newFreeURL(t, "127.0.0.1")
	sender := gatewaytest.OpenOutput(t, driver, url)
	sender.WriteMessages("refused")
	receiver := gatewaytest.OpenInput(t, driver, url)
	sender.WriteMessages("first")
	gatewaytest.WaitUntil(t, "the first datagram after the refusal arrives", func() bool {
		receiver.PollStatus()
		return strings.HasSuffix(strings.Join(receiver.Messages, ""), "first")
	})
}

func TestRestartedSenderLosesNothingWithASmallSocketBuffer(t *testing.T) {
	driver, url := NewDriver(), newFreeURL(t, "127.0.0.1")
	receiver, messages := gatewaytest.OpenInput(t, driver, url+"?buffer_size=65536"), gatewaytest.BuildMessages("m", 100, 1316)
	gatewaytest.OpenOutput(t, driver, url).WriteMessages(messages[0])
	restarted := gatewaytest.OpenOutput(t, driver, url)
	for _, message := range messages[1:] {
		restarted.WriteMessages(message)
		receiver.PollStatus()
	}
	receiver.ExpectMessages(messages...)
}

func TestAdoptedOptionsApplyToTheSameSocket(t *testing.T) {
	driver, url := NewDriver(), newFreeURL(t, "127.0.0.1")
	receiver, sender := gatewaytest.OpenInput(t, driver, url+"?sources=192.0.2.1"), gatewaytest.OpenOutput(t, driver, url)
	opened, _ := receiver.Input.(*input)
	next := gatewaytest.ParseEndpoint(t, url+"?sources=127.0.0.1&buffer_size=100000", endpoint.Input)
	if !opened.CanAdopt(next) || opened.CanAdopt(gatewaytest.ParseEndpoint(t, newFreeURL(t, "0.0.0.0"), endpoint.Input)) {
		t.Fatal("expected CanAdopt for other options, and not for another address")
	}
	sender.WriteMessages("waiting")
	opened.Adopt(next)
	receiver.ExpectMessages("waiting")
}

func TestSourcesSwitchByTheArrivalOfEachDatagram(t *testing.T) {
	driver, url := NewDriver(), newFreeURL(t, "127.0.0.1")
	receiver := gatewaytest.OpenInput(t, driver, url+"?sources=127.0.0.1")
	first, second := gatewaytest.OpenOutput(t, driver, url), gatewaytest.OpenOutput(t, driver, url+"?localaddr=127.0.0.2")
	first.WriteMessages("timestamps are on") // the kernel enables them in the background
	receiver.ExpectMessages("timestamps are on")
	first.WriteMessages("first, before")
	second.WriteMessages("second, before")
	const margin = 20 * time.Millisecond // arrivals are converted from the wall clock
	time.Sleep(margin)
	switchAt := monotime.Now()
	time.Sleep(margin)
	first.WriteMessages("first, after")
	second.WriteMessages("second, after")
	opened, _ := receiver.Input.(*input)
	opened.SwitchSources(gatewaytest.ParseEndpoint(t, url+"?sources=127.0.0.2", endpoint.Input).Sources, switchAt)
	receiver.ExpectMessages("first, before", "second, after")
}
