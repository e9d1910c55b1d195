package udpio

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/gatewaytest"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/must"
)

// runNetworkTool skips the test if the command's program is not installed.
func runNetworkTool(t *testing.T, commandLine string) {
	t.Helper()
	arguments := strings.Fields(commandLine)
	if _, err := exec.LookPath(arguments[0]); err != nil {
		t.Skip(err)
	}
	if output, err := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", commandLine, err, output)
	}
}

func TestSilentOutputLosesNothingOnRecreatedInterface(t *testing.T) {
	if !gatewaytest.EnterNetworkNamespace(t) {
		return
	}
	for _, url := range []string{"udp://239.1.1.1:5000?interface=lan0", "udp://239.1.1.2:5000?localaddr=192.0.2.1", "udp://[ff12::1%25lan0]:5000?localaddr=fd00::1"} {
		gatewaytest.RunIPCommands(t, gatewaytest.CreateInterfaceCommands)
		driver := NewDriver()
		sender := gatewaytest.OpenOutput(t, driver, url)
		sender.WriteMessages("before")
		gatewaytest.RunIPCommands(t, "link delete lan0\n"+gatewaytest.CreateInterfaceCommands)
		receiver, messages := gatewaytest.OpenInput(t, driver, url), gatewaytest.BuildMessages("after", 20, 1316)
		sender.WriteMessages(messages...)
		if status := sender.GetStatus(); status.DropCount > 0 || status.Error != "" {
			t.Fatalf("%s has the status %+v, expected no drop and no error", url, status)
		}
		receiver.ExpectMessages(messages...)
		gatewaytest.RunIPCommands(t, "link delete lan0")
	}
}

func TestOutputReportsEachICMPError(t *testing.T) {
	if !gatewaytest.EnterNetworkNamespace(t) {
		return
	}
	gatewaytest.RunIPCommands(t, "link set lo up")
	gatewaytest.OpenInput(t, NewDriver(), "udp://:5000")
	for _, test := range []struct{ url, rejection, expected string }{
		{"udp://127.0.0.1:5000", "icmp type net-unreachable", "network is unreachable"},
		{"udp://127.0.0.1:5000", "icmp type host-unreachable", "no route to host"},
		{"udp://[::1]:5000", "icmpv6 type no-route", "network is unreachable"},
		{"udp://[::1]:5000", "icmpv6 type admin-prohibited", "permission denied"},
	} {
		// As under a router's rate limit, only one datagram of the batch gets an error.
		runNetworkTool(t, "nft flush ruleset; table inet test { chain input { type filter hook input priority 0; udp length 9 reject with "+test.rejection+"; }; }")
		sender := gatewaytest.OpenOutput(t, NewDriver(), test.url)
		sender.WriteMessages("1", "second")
		if status := sender.GetStatus(); !strings.Contains(status.Error, test.expected) {
			t.Errorf("%s: the status is %+v, expected the error %q", test.rejection, status, test.expected)
		}
	}
}

func TestEachDatagramOfADroppedBatchIsCounted(t *testing.T) {
	if !gatewaytest.EnterNetworkNamespace(t) {
		return
	}
	gatewaytest.RunIPCommands(t, "link set lo up")
	driver, messages := NewDriver(), gatewaytest.BuildMessages("burst", 200, 1316)
	receiver, sender := gatewaytest.OpenInput(t, driver, "udp://127.0.0.1:5000?buffer_size=65536"), gatewaytest.OpenOutput(t, driver, "udp://127.0.0.1:5000")
	sentCount := 0
	expectExactCounts := func(dropLocation string) {
		sentCount += len(messages)
		gatewaytest.WaitUntil(t, "each datagram is received or counted as dropped by "+dropLocation, func() bool {
			sender.WriteMessages("carries the drop count")
			sentCount++
			dropCount := int(receiver.PollStatus().SocketDropCount + sender.GetStatus().DropCount)
			return dropCount > 0 && dropCount+len(receiver.Messages) == sentCount
		})
	}
	opened, _ := sender.Output.(*output)
	segmentingSocket := must.Get(udpbatch.Listen("127.0.0.1:0", udpbatch.Options{}))
	defer segmentingSocket.Close()
	writer := udpbatch.NewWriter()
	for _, message := range messages {
		writer.Write(segmentingSocket, opened.remote, []byte(message))
	}
	writer.Flush()
	expectExactCounts("the input's socket")
	runNetworkTool(t, "tc qdisc add dev lo root tbf rate 10mbit burst 3000 limit 10000")
	sender.WriteMessages(messages...)
	expectExactCounts("the interface's queue")
}

func TestOnlyTheOffloadOptionSendsABatchAsOneMessage(t *testing.T) {
	messages := gatewaytest.BuildMessages("batch", 20, 1316)
	for options, expectedCount := range map[string]int{"": len(messages), "?offload=1": 1} {
		decoder := must.Get(udpbatch.Listen("127.0.0.1:0", udpbatch.Options{}))
		defer decoder.Close()
		gatewaytest.OpenOutput(t, NewDriver(), "udp://"+decoder.LocalAddress().String()+options).WriteMessages(messages...)
		reader := udpbatch.NewReader()
		batchCount, byteCount := 0, 0
		gatewaytest.WaitUntil(t, "the decoder has every message", func() bool {
			for _, batch := range reader.Read(decoder) {
				batchCount++
				byteCount += len(batch.Data)
			}
			return byteCount == len(messages)*len(messages[0])
		})
		if batchCount != expectedCount {
			t.Errorf("options %q: the decoder read %d batches, expected %d", options, batchCount, expectedCount)
		}

		url := newFreeURL(t, "127.0.0.1") + options
		input := gatewaytest.OpenInput(t, NewDriver(), url)
		gatewaytest.OpenOutput(t, NewDriver(), url).WriteMessages(messages...)
		input.ExpectMessages(messages...)
	}
}
