package udpio

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/gatewaytest"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// expectSeparateGroups sends to two groups on one port. urlFormat takes a group's number and the port.
func expectSeparateGroups(t *testing.T, urlFormat, inputOptions string) {
	t.Helper()
	driver, port := NewDriver(), gatewaytest.FindFreePort(t)
	urls := []string{fmt.Sprintf(urlFormat, 1, port), fmt.Sprintf(urlFormat, 2, port)}
	var receivers []*gatewaytest.Input
	for _, url := range urls {
		receivers = append(receivers, gatewaytest.OpenInput(t, driver, url+inputOptions))
	}
	for _, url := range urls {
		gatewaytest.OpenOutput(t, driver, url).WriteMessages(gatewaytest.BuildMessages(url, 20, 1472)...)
	}
	for index, receiver := range receivers {
		receiver.ExpectMessages(gatewaytest.BuildMessages(urls[index], 20, 1472)...)
		if opened, _ := receiver.Input.(*input); opened.selector.held.Len() > 0 || receiver.PollStatus().RejectedCount > 0 {
			t.Errorf("%s got the datagrams of the other group", urls[index])
		}
	}
}

func TestGroupsOnOnePortStaySeparate(t *testing.T) {
	expectSeparateGroups(t, "udp://239.255.77.%d:%d?interface=lo", "")
	expectSeparateGroups(t, "udp://232.255.77.%d:%d?localaddr=127.0.0.1", "&sources=127.0.0.1")
}

func TestEndpointsReopenOnRecreatedInterface(t *testing.T) {
	if !gatewaytest.EnterNetworkNamespace(t) {
		return
	}
	gatewaytest.RunIPCommands(t, gatewaytest.CreateInterfaceCommands)
	driver, senders := NewDriver(), map[*gatewaytest.Input]gatewaytest.Output{}
	for _, url := range []string{
		"udp://239.1.1.1:5000?interface=lan0", "udp://239.1.1.2:5000?localaddr=192.0.2.1", "udp://239.1.1.3:5000",
		"udp://[ff12::1%25lan0]:5000?localaddr=fd00::1",
	} {
		senders[gatewaytest.OpenInput(t, driver, url)] = gatewaytest.OpenOutput(t, driver, url)
	}
	sendUntil := func(message string, isMet func(*gatewaytest.Input) bool) {
		gatewaytest.WaitUntil(t, "every endpoint is "+message, func() bool {
			areAllMet := true
			for receiver, sender := range senders {
				sender.WriteMessages(message)
				areAllMet = isMet(receiver) && areAllMet
			}
			return areAllMet
		})
	}
	gatewaytest.RunIPCommands(t, "link delete lan0")
	sendUntil("failed", func(receiver *gatewaytest.Input) bool {
		status := senders[receiver].GetStatus()
		return receiver.PollStatus().Error != "" && status.Error != "" && status.DropCount > 0
	})
	gatewaytest.RunIPCommands(t, gatewaytest.CreateInterfaceCommands)
	sendUntil("reopened", func(receiver *gatewaytest.Input) bool {
		return receiver.PollStatus().Error == "" && slices.Contains(receiver.Messages, "reopened") && senders[receiver].GetStatus().DropCount > 0
	})
}

// Linux does not route IPv6 multicast over loopback, so the test needs its own interface.
func TestIPv6GroupsOnOnePortStaySeparate(t *testing.T) {
	if !gatewaytest.EnterNetworkNamespace(t) {
		return
	}
	gatewaytest.RunIPCommands(t, gatewaytest.CreateInterfaceCommands)
	expectSeparateGroups(t, "udp://[ff15::77:%d]:%d?interface=lan0", "")
	expectSeparateGroups(t, "udp://[ff12::77:%d%%25lan0]:%d?localaddr=fd00::1", "")
	expectSeparateGroups(t, "udp://[ff35::8000:%d]:%d?localaddr=fd00::1", "&sources=fd00::1")
}

func TestOutputSetsTTL(t *testing.T) {
	const loopbackIndex = 1
	for _, urlFormat := range []string{"udp://127.0.0.1:%d?ttl=7", "udp://239.255.77.1:%d?interface=lo&ttl=7"} {
		url := fmt.Sprintf(urlFormat, gatewaytest.FindFreePort(t))
		address := gatewaytest.ParseEndpoint(t, url, endpoint.Input)
		connection, err := openReceivingSocket(netip.AddrPortFrom(address.IP, address.Port), address, loopbackIndex)
		if err != nil {
			t.Fatal(err)
		}
		socket := ipv4.NewPacketConn(connection)
		err = errors.Join(socket.SetControlMessage(ipv4.FlagTTL, true), socket.SetDeadline(time.Now().Add(gatewaytest.Timeout)))
		gatewaytest.OpenOutput(t, NewDriver(), url).WriteMessages("message")
		_, control, _, readErr := socket.ReadFrom(make([]byte, 100))
		if err := errors.Join(err, readErr, socket.Close()); err != nil || control.TTL != 7 {
			t.Errorf("%s: got %v and error %v, expected TTL 7", url, control, err)
		}
	}
}

func TestWildcardInputGetsNoGroupOfAnotherStream(t *testing.T) {
	if !gatewaytest.EnterNetworkNamespace(t) {
		return
	}
	gatewaytest.RunIPCommands(t, gatewaytest.CreateInterfaceCommands)
	for index, test := range []struct{ wildcard, unicast, group string }{
		{"0.0.0.0", "192.0.2.1", "239.1.1.1"}, {"", "192.0.2.1", "239.1.1.2"}, {"[::]", "[fd00::1]", "[ff15::1]"}, {"", "[fd00::1]", "[ff15::2]"},
	} {
		driver, port := NewDriver(), 5000+index
		gatewaytest.OpenInput(t, driver, fmt.Sprintf("udp://%s:6000?interface=lan0", test.group))
		receiver := gatewaytest.OpenInput(t, driver, fmt.Sprintf("udp://%s:%d", test.wildcard, port))
		gatewaytest.OpenOutput(t, driver, fmt.Sprintf("udp://%s:%d?interface=lan0", test.group, port)).WriteMessages("group")
		gatewaytest.OpenOutput(t, driver, fmt.Sprintf("udp://%s:%d", test.unicast, port)).WriteMessages("unicast")
		receiver.ExpectMessages("unicast")
	}
}

func TestOneGroupOnTwoInterfacesStaysSeparate(t *testing.T) {
	if !gatewaytest.EnterNetworkNamespace(t) {
		return
	}
	gatewaytest.RunIPCommands(t, gatewaytest.CreateInterfaceCommands+`
		link add lan2 type veth peer name lan3
		link set lan3 up
		link set lan2 up
		address add 198.51.100.1/24 dev lan2
		address add fd02::1/64 dev lan2 nodad
		route replace multicast ff00::/8 dev lan2 table local metric 2`)
	for _, url := range []string{"udp://239.1.1.1:5000", "udp://[ff15::1]:5000"} {
		driver, otherURL := NewDriver(), url+"?interface=lan2"
		routed, other := gatewaytest.OpenInput(t, driver, url), gatewaytest.OpenInput(t, driver, otherURL)
		gatewaytest.OpenOutput(t, driver, otherURL).WriteMessages("lan2")
		gatewaytest.OpenOutput(t, driver, url).WriteMessages("lan0")
		routed.ExpectMessages("lan0")
		if other.ExpectMessages("lan2"); other.PollStatus().RejectedCount > 0 {
			t.Errorf("%s got the datagram of lan0", otherURL)
		}
	}
}

func TestOutputReportsALostRouteUntilItReturns(t *testing.T) {
	if !gatewaytest.EnterNetworkNamespace(t) {
		return
	}
	gatewaytest.RunIPCommands(t, gatewaytest.CreateInterfaceCommands)
	for _, url := range []string{"udp://239.1.1.1:5000?interface=lan0&localport=6000", "udp://192.0.2.2:5000", "udp://[ff12::1%25lan0]:5000?localaddr=fd00::1"} {
		sender := gatewaytest.OpenOutput(t, NewDriver(), url)
		opened, _ := sender.Output.(*output)
		gatewaytest.RunIPCommands(t, "link set lan0 down")
		if sender.WriteMessages("lost"); opened.HasRoute() {
			t.Errorf("%s has a route while its interface is down", url)
		}
		gatewaytest.RunIPCommands(t, "link delete lan0")
		gatewaytest.RunIPCommands(t, gatewaytest.CreateInterfaceCommands)
		if opened.Flush(monotime.Now().Add(reopenInterval)); !opened.HasRoute() {
			t.Errorf("%s has no route after its interface has returned", url)
		}
	}
}
