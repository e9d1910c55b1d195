package udpio

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/gatewaytest"
)

func TestOutputCountsEachMessageThatAClosedPortRefuses(t *testing.T) {
	for _, batchSizes := range [][]int{{1}, {2}, {1, 1, 1}, {2, 1}, {1, 2}, {3, 0, 2, 1}} {
		driver, url, expected := NewDriver(), newFreeURL(t, "127.0.0.1"), uint64(0)
		sender := gatewaytest.OpenOutput(t, driver, url)
		for _, size := range batchSizes {
			sender.WriteMessages(slices.Repeat([]string{"refused"}, size)...)
			expected += uint64(size)
		}
		gatewaytest.OpenInput(t, driver, url)
		sender.WriteMessages("delivered", "delivered")
		sender.WriteMessages("delivered")
		if refusable, _ := sender.Output.(*output); refusable.TakeRefusedCount() != expected {
			t.Errorf("the count for the batches %v differs from %d", batchSizes, expected)
		}
	}
}

func TestRepliesOfADecoderDoNotHideItsClosedPort(t *testing.T) {
	driver := NewDriver()
	sender := gatewaytest.OpenOutput(t, driver, newFreeURL(t, "127.0.0.1"))
	opened, _ := sender.Output.(*output)
	replies := gatewaytest.OpenOutput(t, driver, fmt.Sprint("udp://127.0.0.1:", opened.socket.LocalAddress().Port()))
	replies.WriteMessages(slices.Repeat([]string{"report"}, opened.socket.ReceiveBufferSize()/100)...)
	if sender.WriteMessages("refused", "refused"); !strings.Contains(sender.GetStatus().Error, "refused") {
		t.Error("the output's status does not show the closed port")
	}
}
