package srtio

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/gatewaytest"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestSenderWhoseMessagesWaitForTheLatencyIsNotDisplaced(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	receiver := f.openInput("mode=listener&latency=4000")
	f.dialAndSend("", "first")
	if _, err := f.dial("", ""); err == nil {
		t.Fatal("a second caller was accepted")
	}
	receiver.ExpectMessages("first")
}

func TestOnlyABrokenConnectionIsALoss(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	receiver := f.openInput("mode=listener")
	closing := f.dialAndSend("", "closes")
	receiver.ExpectMessages("closes")
	_ = closing.Close()
	f.dialAndSend("", "falls silent")
	if receiver.ExpectMessages("falls silent"); len(receiver.LossIndices) > 0 {
		t.Fatalf("LossIndices is %v after an orderly end, expected none", receiver.LossIndices)
	}
	f.dialAndSend("", "reconnects")
	if receiver.ExpectMessages("reconnects"); !slices.Equal(receiver.LossIndices, []int{0}) {
		t.Errorf("LossIndices is %v, expected one loss ahead of the new connection's message", receiver.LossIndices)
	}
}

func TestClosedOutputDeliversItsLastMessageWhenItsPortIsReused(t *testing.T) {
	for _, nextLatency := range []string{"1000", "200"} {
		t.Run("latency="+nextLatency, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			first, decoder := f.openOutput("mode=listener&latency=1000"), f.openInput("mode=caller")
			f.waitForConnections(first, 1).WriteMessages("last")
			first.Close()
			var next driver.Output
			var err error
			address := gatewaytest.ParseEndpoint(t, "srt://"+f.address+"?mode=listener&latency="+nextLatency, endpoint.Output)
			gatewaytest.WaitUntil(t, "the next output is not pending", func() bool {
				next, err = f.driver.OpenOutput(monotime.Now(), gatewaytest.NewStreamInfo(), address)
				return !errors.Is(err, driver.ErrPending)
			})
			if err != nil {
				t.Fatal(err)
			}
			defer next.Close()
			decoder.ExpectMessages("last")
			f.waitForConnections(gatewaytest.Output{Output: next}, 1).WriteMessages("next")
			decoder.ExpectMessages("next")
		})
	}
}

func TestLostKeyAnnouncementsCorruptNoMessage(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	// The outage lasts from the first announcement until ten datagrams have followed the last packet with the old key.
	const keyRefreshRate = 100
	var sentCount int
	var hasAnnounced bool
	path := f.startPath(pathConditions{isLost: func(datagram []byte, isFromListener bool) bool {
		hasAnnounced = hasAnnounced || bytes.HasPrefix(datagram, []byte{0xff, 0xff, 0, 3})
		isLost := hasAnnounced && sentCount < keyRefreshRate+10
		if datagram[0] < 0x80 || (sentCount >= keyRefreshRate && !isFromListener) {
			sentCount++
		}
		return isLost
	}})
	receiver := f.openInput("mode=listener&latency=1500&passphrase=" + passphrase)
	sender := gatewaytest.OpenOutput(t, f.driver, fmt.Sprintf("srt://%s?kmrefreshrate=%d&kmpreannounce=20&passphrase=%s", path, keyRefreshRate, passphrase))
	messages := gatewaytest.BuildMessages("m", 150, 100)
	f.waitForConnections(sender, 1).WriteMessages(messages...)
	receiver.ExpectMessages(messages...)
}

func TestLowestKeyRefreshRateCanBeOpened(t *testing.T) {
	f := newFixture(t)
	receiver := f.openInput("mode=listener&kmrefreshrate=1&passphrase=" + passphrase)
	f.waitForConnections(f.openOutput("kmrefreshrate=1&passphrase="+passphrase), 1).WriteMessages("message")
	receiver.ExpectMessages("message")
}

func TestDelayOfTheFirstPacketLosesNothingAndDoesNotLast(t *testing.T) {
	t.Parallel()
	const delay = 2 * time.Second
	f := newFixture(t)
	delayOnce := sync.OnceFunc(func() { time.Sleep(delay) })
	receiver := f.openInput("mode=listener&latency=120")
	f.address = f.startPath(pathConditions{isLost: func(datagram []byte, _ bool) bool {
		if bytes.Contains(datagram, []byte("first")) {
			delayOnce()
		}
		return false
	}})
	peer := f.dialAndSend("", "first")
	receiver.ExpectMessages("first")
	sentAt := time.Now()
	_, _ = peer.Write([]byte("last"))
	opened, _ := receiver.Input.(*input)
	gatewaytest.WaitUntil(t, "the input has the message", func() bool { return opened.CountBuffered() > 0 })
	_ = peer.Close()
	if receiver.ExpectMessages("last"); time.Since(sentAt) > delay*3/4 {
		t.Errorf("a later message took %v", time.Since(sentAt))
	}
}

func TestDelayOfACallingInputsFirstPacketDoesNotLast(t *testing.T) {
	t.Parallel()
	const delay = 1500 * time.Millisecond
	f := newFixture(t)
	delayOnce := sync.OnceFunc(func() { time.Sleep(delay) })
	sender := f.openOutput("mode=listener")
	f.address = f.startPath(pathConditions{isLost: func(datagram []byte, _ bool) bool {
		if bytes.Contains(datagram, []byte("first")) {
			delayOnce()
		}
		return false
	}})
	receiver := f.openInput("mode=caller&latency=120")
	f.waitForConnections(sender, 1).WriteMessages("first")
	receiver.ExpectMessages("first")
	sentAt := time.Now()
	sender.WriteMessages("last")
	if receiver.ExpectMessages("last"); time.Since(sentAt) > delay*3/4 {
		t.Errorf("a later message took %v", time.Since(sentAt))
	}
}

func TestPathThatLosesOnlyKeyAnnouncementsCorruptsNoMessage(t *testing.T) {
	t.Parallel()
	const keyRefreshRate = 100
	f := newFixture(t)
	path := f.startPath(pathConditions{isLost: func(datagram []byte, _ bool) bool { return bytes.HasPrefix(datagram, []byte{0xff, 0xff, 0, 3}) }})
	receiver := f.openInput("mode=listener&latency=1500&passphrase=" + passphrase)
	sender := gatewaytest.OpenOutput(t, f.driver, fmt.Sprintf("srt://%s?kmrefreshrate=%d&kmpreannounce=20&passphrase=%s", path, keyRefreshRate, passphrase))
	messages := gatewaytest.BuildMessages("m", keyRefreshRate+1, 100)
	f.waitForConnections(sender, 1).WriteMessages(messages[:keyRefreshRate]...)
	receiver.ExpectMessages(messages[:keyRefreshRate]...)
	sender.WriteMessages(messages[keyRefreshRate])
	gatewaytest.WaitUntil(t, "the output reports the unconfirmed key and the drop", func() bool {
		if receiver.PollStatus(); len(receiver.Messages) > 0 {
			t.Fatalf("the decoder delivered %q without its key", receiver.Messages)
		}
		status := sender.GetStatus()
		return strings.Contains(status.Error, "key") && status.DropCount > 0
	})
	libsrtChain{t, sender, receiver}.sendUntilReceived("reconnected")
	if receiver.Messages[0] != "reconnected" {
		t.Errorf("the decoder delivered %q without its key", receiver.Messages[0])
	}
}

func TestKeyChangeAltersNoMessageAtLibsrt(t *testing.T) {
	const options = "kmrefreshrate=40&kmpreannounce=2&latency=1500&passphrase=" + passphrase
	var announcementCount int
	runConcurrently(t, map[string]pathConditions{
		"round trip above the announcement": {oneWayDelay: 40 * time.Millisecond},
		"most announcements are lost": {isLost: func(datagram []byte, _ bool) bool {
			if !bytes.HasPrefix(datagram, []byte{0xff, 0xff, 0, 3}) {
				return false
			}
			announcementCount++
			return announcementCount%8 > 0
		}},
	}, func(t *testing.T, conditions pathConditions) {
		messages := gatewaytest.BuildMessages("m", 150, 1316)
		startChain(t, role{isListener: true}, options, options, conditions).expectDelivery(messages, messages)
	})
}

func TestStalledInputLosesNothingThatItHasAcknowledged(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	receiver := f.openInput("mode=listener")
	opened, _ := receiver.Input.(*input)
	opened.inbox.SetWindow(1) // The connection's reader blocks until the first Poll.
	peer, messages := f.dialAndSend(""), gatewaytest.BuildMessages("m", 3000, 100)
	for index, message := range messages {
		if _, _ = peer.Write([]byte(message)); index%100 == 99 {
			gatewaytest.WaitUntil(t, "the input has received the messages", func() bool { return opened.CountBuffered() > uint64(index) })
		}
	}
	gatewaytest.WaitUntil(t, "the latency has passed", func() bool { return opened.current.Load().socket.GetStatistics().Instantaneous.PktRecvBuf == 0 })
	opened.inbox.SetWindow(minBufferLimit)
	receiver.ExpectMessages(messages...)
}

func TestClosedPortOfACalledEncoderIsALoss(t *testing.T) {
	t.Parallel()
	f, encoder := newFixture(t), newFixture(t)
	receiver := f.openInput("mode=caller")
	for _, message := range []string{"crashes", "returns"} {
		path := must.Get(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(f.address))))
		encoder.servePath(path, pathConditions{})
		peer, exit := encoder.connectPeer("caller")
		_, _ = peer.Write([]byte(message))
		receiver.ExpectMessages(message)
		opened, _ := receiver.Input.(*input)
		connected := opened.current.Load()
		_ = path.Close()
		exit()
		writer := connected.socket.NewWriter()
		gatewaytest.WaitUntil(t, "the input has got an ICMP error", func() bool {
			_ = writer.WriteMessage(time.Now(), []byte("any datagram"))
			writer.Flush()
			return connected.socket.HasPeerLeft()
		})
	}
	if !slices.Equal(receiver.LossIndices, []int{0}) {
		t.Errorf("LossIndices is %v, expected one loss ahead of the new connection's message", receiver.LossIndices)
	}
}

func TestLateReadOfTheFirstPacketKeepsTheSpacing(t *testing.T) {
	t.Parallel()
	const interval = 200 * time.Millisecond
	f := newFixture(t)
	sender, receiver := f.openOutput("mode=listener"), newFixture(t).openInput("mode=listener")
	opened, _ := receiver.Input.(*input)
	connected := newConnection(must.Get(opened.service.dialPeer(f.address)), gatewaytest.Timeout)
	for index, message := range []string{"first", "second"} {
		f.waitForConnections(sender, 1).WriteMessages(message)
		gatewaytest.WaitUntil(t, "gosrt has released the message", func() bool {
			statistics := connected.socket.GetStatistics()
			return statistics.Accumulated.PktRecvUnique > uint64(index) && statistics.Instantaneous.PktRecvBuf == 0
		})
		time.Sleep(interval)
	}
	go func() {
		_ = opened.servePeer(t.Context(), "peer", func() (*connection, error) { return connected, nil })
	}()
	if receiver.ExpectMessages("first", "second"); receiver.Arrivals[1].Sub(receiver.Arrivals[0]) < interval/2 {
		t.Errorf("the arrivals are %v apart, expected at least %v", receiver.Arrivals[1].Sub(receiver.Arrivals[0]), interval)
	}
}

func TestMessagesOfOneBatchKeepTheirSpacing(t *testing.T) {
	t.Parallel()
	const spacing = sendInterval / 2
	f := newFixture(t)
	sender, receiver := f.openOutput("mode=listener"), f.openInput("mode=caller")
	f.waitForConnections(sender, 1)
	// A stall of the host shortens the spacing of one pair.
	gatewaytest.WaitUntil(t, "a pair of messages has its spacing", func() bool {
		now := monotime.Now()
		sender.Write(now.Add(-spacing), []byte("first"))
		sender.Write(now, []byte("second"))
		sender.Flush(now)
		receiver.Arrivals = nil
		receiver.ExpectMessages("first", "second")
		return (receiver.Arrivals[1].Sub(receiver.Arrivals[0]) - spacing).Abs() < spacing/10
	})
}
