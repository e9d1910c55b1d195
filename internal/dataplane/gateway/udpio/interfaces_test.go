package udpio

import (
	"fmt"
	"net"
	"slices"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/gatewaytest"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func waitForGroup(t *testing.T, receiver *gatewaytest.Input, url string) {
	t.Helper()
	sender := gatewaytest.OpenOutput(t, NewDriver(), url)
	gatewaytest.WaitUntil(t, "the input receives from "+url, func() bool {
		sender.WriteMessages(url)
		receiver.PollStatus()
		return slices.Contains(receiver.Messages, url)
	})
}

func TestOnlyAChangeOfItsOwnInterfaceReopensAnInput(t *testing.T) {
	if !gatewaytest.EnterNetworkNamespace(t) {
		return
	}
	gatewaytest.RunIPCommands(t, gatewaytest.CreateInterfaceCommands)
	driver, sockets := NewDriver(), map[*input]*udpbatch.Socket{}
	for _, url := range []string{
		"udp://239.1.1.1:5000?interface=lan0", "udp://239.1.1.2:5000?localaddr=192.0.2.1", "udp://239.1.1.3:5000", "udp://[ff15::1]:5000",
	} {
		opened, _ := gatewaytest.OpenInput(t, driver, url).Input.(*input)
		sockets[opened] = opened.socket
	}
	rerouted4, rerouted6 := gatewaytest.OpenInput(t, driver, "udp://239.2.2.2:5000"), gatewaytest.OpenInput(t, driver, "udp://[ff15::2]:5000")
	gatewaytest.RunIPCommands(t, `route add blackhole 10.9.0.1/32
		link add other0 type veth peer name other1
		link delete other0
		address add 192.0.2.9/24 dev lan0
		link add lan2 type veth peer name lan3
		link set lan3 up
		link set lan2 up
		address add 198.51.100.1/24 dev lan2
		address add fd02::1/64 dev lan2 nodad
		route add 239.2.2.2/32 dev lan2
		route add multicast ff15::2/128 dev lan2 table local`)
	waitForGroup(t, rerouted4, "udp://239.2.2.2:5000?interface=lan2")
	waitForGroup(t, rerouted6, "udp://[ff15::2]:5000?interface=lan2")
	for opened, socket := range sockets {
		opened.reopenIfStale(monotime.Now().Add(reopenInterval))
		if opened.socket != socket {
			t.Errorf("%s has left its group", opened.address)
		}
	}
}

func TestInputReopensOnANewInterfaceWithTheSameIndex(t *testing.T) {
	if !gatewaytest.EnterNetworkNamespace(t) {
		return
	}
	const url = "udp://239.1.1.1:5000?interface=lan0"
	gatewaytest.RunIPCommands(t, gatewaytest.CreateInterfaceCommands)
	receiver := gatewaytest.OpenInput(t, NewDriver(), url)
	gatewaytest.RunIPCommands(t, fmt.Sprintf(`link delete lan0
		link add lan0 index %d type veth peer name lan1
		link set lan1 up
		link set lan0 up
		address add 192.0.2.1/24 dev lan0`, must.Get(net.InterfaceByName("lan0")).Index))
	waitForGroup(t, receiver, url)
}
