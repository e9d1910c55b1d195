package proxy

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/gatewaytest"
	"github.com/palomar-broadcast/treecast/internal/must"
)

// connectDecoder passes each send of the returned connection to intercept, which reports whether the host performs it.
func connectDecoder(t *testing.T, intercept func(isSegmented bool) bool) (conn *Conn, decoder srt.Conn) {
	config := srt.DefaultConfig()
	config.PeerLatency = time.Second
	public := must.Get(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(anyLoopbackPort)))
	listener := must.Get(Listen(public, config, func(Rejection) {}))
	t.Cleanup(listener.Shutdown)
	dialed := make(chan srt.Conn)
	go func() { dialed <- must.Get(srt.Dial("srt", public.LocalAddr().String(), srt.DefaultConfig())) }()
	request := must.Get(listener.Accept())
	request.session.outbound.send = func(data, control []byte) error {
		if !intercept(control != nil) {
			return nil
		}
		return request.session.toPeer(data, control)
	}
	conn = must.Get(request.Connect())
	t.Cleanup(conn.Close)
	decoder = <-dialed
	t.Cleanup(func() { _ = decoder.Close() })
	_ = decoder.SetReadDeadline(time.Now().Add(gatewaytest.Timeout))
	return conn, decoder
}

func writeMessages(writer *Writer, messages []string) {
	for _, message := range messages {
		_ = writer.WriteMessage(time.Now(), []byte(message)) // expectMessages finds a failure.
	}
}

func expectMessages(t *testing.T, decoder srt.Conn, messages []string) {
	t.Helper()
	for _, expected := range messages {
		if received, err := decoder.ReadPacket(); err != nil || string(received.Data()) != expected {
			t.Fatalf("got %v and error %v, expected %.12q", received, err, expected)
		}
	}
}

func TestHostThatDropsSegmentedSendsLosesNoMessage(t *testing.T) {
	var isOffloadBroken atomic.Bool
	var segmentedCount atomic.Int32
	conn, decoder := connectDecoder(t, func(isSegmented bool) bool {
		if isSegmented {
			segmentedCount.Add(1)
		}
		return !isSegmented || !isOffloadBroken.Load()
	})
	writer := conn.NewWriter()
	for _, step := range []struct{ isOffloadBroken, isOffloadExpected bool }{{false, true}, {true, true}, {true, false}} {
		isOffloadBroken.Store(step.isOffloadBroken)
		segmentedCount.Store(0)
		messages := gatewaytest.BuildMessages(fmt.Sprint(step), 20, 1316)
		writeMessages(writer, messages)
		writer.Flush()
		expectMessages(t, decoder, messages)
		if count := segmentedCount.Load(); (count > 0) != step.isOffloadExpected {
			t.Errorf("step %+v has %d segmented sends", step, count)
		}
	}
}

func TestBlockedSocketBlocksNoStatisticsAndCountsNothingAsSent(t *testing.T) {
	unblocked := make(chan struct{})
	conn, decoder := connectDecoder(t, func(bool) bool {
		<-unblocked
		return true
	})
	messages := gatewaytest.BuildMessages("blocked", 5, 1316)
	writeMessages(conn.NewWriter(), messages)
	gatewaytest.WaitUntil(t, "gosrt has released the packets", func() bool { return conn.GetStatistics().Accumulated.PktSentUnique == 5 })
	if sentEnd := conn.GetSentEnd(); !sentEnd.Equals(conn.InitialSequence) {
		t.Errorf("GetSentEnd is %d, expected the initial %d", sentEnd.Val(), conn.InitialSequence.Val())
	}
	close(unblocked)
	expectMessages(t, decoder, messages)
}
