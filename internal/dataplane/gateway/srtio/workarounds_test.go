package srtio

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/gatewaytest"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
)

func TestOutputRepairsTheSecondPacketOfAProbePairAfterAPause(t *testing.T) {
	t.Parallel()
	const dropThreshold = 1020 * time.Millisecond
	runConcurrently(t, map[string]bool{"listener": true, "caller": false}, func(t *testing.T, isListener bool) {
		var lastSequence atomic.Uint32
		var hasLostPacket atomic.Bool
		f := newFixture(t)
		listenerURL := "srt://" + f.address + "?mode=listener&latency=800"
		outputURL, inputURL := "srt://"+f.startPath(pathConditions{isLost: func(datagram []byte, _ bool) bool {
			if bytes.Contains(datagram, []byte("before")) && datagram[4]&4 == 0 {
				lastSequence.Store(binary.BigEndian.Uint32(datagram))
			}
			return bytes.Contains(datagram, []byte("after")) && hasLostPacket.CompareAndSwap(false, true)
		}})+"?latency=800", listenerURL
		if isListener {
			outputURL, inputURL = inputURL, outputURL
		}
		receiver := gatewaytest.OpenInput(t, f.driver, inputURL)
		sender := f.waitForConnections(gatewaytest.OpenOutput(t, f.driver, outputURL), 1)
		sender.WriteMessages("before")
		receiver.ExpectMessages("before")
		padding := slices.Repeat([]string{"padding"}, int(-lastSequence.Load()%16)+16)
		sender.WriteMessages(padding...)
		receiver.ExpectMessages(padding...)
		time.Sleep(dropThreshold)
		sender.WriteMessages("after", "last")
		if receiver.ExpectMessages("after", "last"); sender.GetStatus().DropCount != 0 {
			t.Errorf("the status is %+v, expected no drop", sender.GetStatus())
		}
	})
}

func TestStalledCallingInputLosesNothingThatItHasAcknowledged(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	sender := f.openOutput("mode=listener")
	receiver := f.openInput("mode=caller")
	opened, _ := receiver.Input.(*input)
	opened.inbox.SetWindow(1) // The connection's reader blocks until the first Poll.
	f.waitForConnections(sender, 1)
	messages, sentCount := gatewaytest.BuildMessages("m", 3000, 100), 0
	for batch := range slices.Chunk(messages, 100) {
		sender.WriteMessages(batch...)
		sentCount += len(batch)
		gatewaytest.WaitUntil(t, "the input has received the messages", func() bool { return opened.CountBuffered() >= uint64(sentCount) })
	}
	gatewaytest.WaitUntil(t, "the latency has passed", func() bool { return opened.current.Load().socket.GetStatistics().Instantaneous.PktRecvBuf == 0 })
	opened.inbox.SetWindow(minBufferLimit)
	receiver.ExpectMessages(messages...)
}

// sendAcrossKeyChanges sends 400 messages from libsrt, which changes its key after each 100 packets, and returns how many are lost.
// isLost gets the number of packets so far. A message that arrives must be intact, and a loss must be reported.
func sendAcrossKeyChanges(t *testing.T, side role, isLost func(datagram []byte, packetCount int32) bool) (lostCount int) {
	const options = "kmrefreshrate=100&kmpreannounce=20&passphrase=" + passphrase
	var packetCount atomic.Int32
	chain := startChain(t, side, options, options, pathConditions{isLost: func(datagram []byte, _ bool) bool {
		if datagram[0] < 0x80 && datagram[4]&4 == 0 {
			packetCount.Add(1)
		}
		return isLost(datagram, packetCount.Load())
	}})
	chain.sendUntilReceived("start")
	messages := gatewaytest.BuildMessages("m", 400, 100)
	for _, message := range messages {
		chain.sender.WriteMessages(message)
		time.Sleep(3 * time.Millisecond) // the pace of an encoder
	}
	received := slices.DeleteFunc(chain.sendUntilReceived("end"), func(message string) bool { return message == "start" })
	if index := slices.IndexFunc(received, func(message string) bool { return !slices.Contains(messages, message) }); index >= 0 {
		t.Errorf("message %d is %.20q, which was not sent", index, received[index])
	}
	if len(received) < len(messages) && len(chain.receiver.LossIndices) == 0 {
		t.Errorf("%d of %d messages arrived, and no loss was reported", len(received), len(messages))
	}
	return len(messages) - len(received)
}

func TestInputDeliversNothingWithAKeyThatLibsrtFailedToAnnounce(t *testing.T) {
	t.Parallel()
	runConcurrently(t, map[string]role{"listener": {true, true}, "caller": {true, false}}, func(t *testing.T, side role) {
		sendAcrossKeyChanges(t, side, func(datagram []byte, packetCount int32) bool {
			return bytes.HasPrefix(datagram, []byte{0xff, 0xff, 0, 3}) && packetCount < 250
		})
	})
}

// libsrt makes a new key only when it gets an acknowledgement, and otherwise changes back to its old one.
func TestInputKeepsAnEncoderThatReturnsToItsOldKey(t *testing.T) {
	t.Parallel()
	lostCount := sendAcrossKeyChanges(t, role{true, true}, func(datagram []byte, packetCount int32) bool {
		return bytes.HasPrefix(datagram, []byte{0x80, 2}) && packetCount > 250 && packetCount < 320
	})
	if lostCount > 0 {
		knownbug.TolerateFailure(t, "srt-input-used-an-old-key", fmt.Errorf("%d messages are lost", lostCount))
	}
}
