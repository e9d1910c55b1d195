package srtio

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/gatewaytest"
)

func TestBothEndsListRoundTripRetransmissionsAndDrops(t *testing.T) {
	f := newFixture(t)
	originals := loseOriginals()
	unrecoverable := loseMatching("unrecoverable")
	path := f.startPath(pathConditions{oneWayDelay: 20 * time.Millisecond, isLost: func(datagram []byte, isFromListener bool) bool {
		return originals.isLost(datagram, isFromListener) || unrecoverable.isLost(datagram, isFromListener)
	}})
	receiver := f.openInput("mode=listener&latency=300")
	if connections := driver.ListSRTConnections(receiver.Input); connections != nil {
		t.Errorf("an input without a sender lists %+v", connections)
	}
	sender := f.waitForConnections(gatewaytest.OpenOutput(t, f.driver, "srt://"+path+"?mode=caller&latency=300"), 1)
	sender.WriteMessages("first", "unrecoverable")
	hasFigures := func(connection api.SRTConnection) bool {
		return connection.Peer == path && connection.RoundTripMs >= 40 && connection.RoundTripMs < 90 && connection.RetransmissionCount > 0
	}
	gatewaytest.WaitUntil(t, "both ends list their connection", func() bool {
		sender.WriteMessages("next")
		receiver.PollStatus()
		inputs := driver.ListSRTConnections(receiver.Input)
		return slices.ContainsFunc(driver.ListSRTConnections(sender.Output), hasFigures) && slices.ContainsFunc(inputs, hasFigures) && inputs[0].DropCount == 1
	})
}
