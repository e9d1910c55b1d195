package srtio

import (
	"bytes"
	"encoding/binary"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/datarhei/gosrt/packet"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/gatewaytest"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/udpio"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/testwait"
)

// role is the gateway's side of a connection.
type role struct{ isInput, isListener bool }

var allRoles = map[string]role{
	"listening input": {true, true}, "calling input": {true, false}, "listening output": {false, true}, "calling output": {false, false},
}

// runConcurrently runs more subtests at once than t.Parallel would, because they mostly wait.
func runConcurrently[Case any](t *testing.T, cases map[string]Case, run func(*testing.T, Case)) {
	var group sync.WaitGroup
	for name, testCase := range cases {
		group.Go(func() { t.Run(name, func(t *testing.T) { run(t, testCase) }) })
	}
	group.Wait()
}

// libsrtChain joins the driver and srt-live-transmit by SRT. The test reaches the other side of that program by UDP.
type libsrtChain struct {
	t        *testing.T
	sender   gatewaytest.Output
	receiver *gatewaytest.Input
}

func startChain(t *testing.T, side role, gatewayOptions, peerOptions string, conditions pathConditions) libsrtChain {
	t.Helper()
	f, chain := newFixture(t), libsrtChain{t: t}
	gatewayURL, peerURL := "srt://"+f.address+"?mode=listener&latency=500&", "srt://"+f.startPath(conditions)+"?latency=500&"
	if side.isListener {
		peerURL += "bind=" + findFreeAddress(t) + "&" // libsrt sets SO_REUSEADDR, so two of its callers can get the same ephemeral port.
	} else {
		gatewayURL, peerURL = peerURL, gatewayURL
	}
	udpURL := "udp://" + findFreeAddress(t)
	arguments := []string{udpURL, peerURL + peerOptions}
	if side.isInput {
		chain.sender, chain.receiver = gatewaytest.OpenOutput(t, udpio.NewDriver(), udpURL), gatewaytest.OpenInput(t, f.driver, gatewayURL+gatewayOptions)
	} else {
		slices.Reverse(arguments)
		chain.sender, chain.receiver = gatewaytest.OpenOutput(t, f.driver, gatewayURL+gatewayOptions), gatewaytest.OpenInput(t, udpio.NewDriver(), udpURL)
	}
	if _, err := exec.LookPath("srt-live-transmit"); err != nil {
		t.Skip(err)
	}
	var log bytes.Buffer
	var supervisor sync.WaitGroup
	supervisor.Go(func() {
		// The program exits instead of reconnecting if its connection ends during a read.
		for ctxtime.Sleep(t.Context(), time.Millisecond) == nil {
			command := exec.CommandContext(t.Context(), "srt-live-transmit", arguments...)
			command.Stderr = &log
			_ = command.Run()
		}
	})
	t.Cleanup(func() {
		if supervisor.Wait(); t.Failed() {
			t.Logf("srt-live-transmit: %.1500s", &log)
		}
	})
	return chain
}

// sendUntilReceived repeats marker until it arrives, and returns the messages ahead of it.
func (c libsrtChain) sendUntilReceived(marker string) []string {
	c.t.Helper()
	testwait.PollUntil(c.t, gatewaytest.Timeout, 20*time.Millisecond, "the message "+marker+" arrives", func() bool {
		c.sender.WriteMessages(marker)
		c.receiver.PollStatus()
		return slices.Contains(c.receiver.Messages, marker)
	})
	return c.receiver.Messages[:slices.Index(c.receiver.Messages, marker)]
}

// expectDelivery waits for the connection, sends messages, and requires that exactly expected arrives.
func (c libsrtChain) expectDelivery(messages, expected []string) {
	c.t.Helper()
	c.sendUntilReceived("start")
	for _, message := range messages {
		c.sender.WriteMessages(message)
		time.Sleep(3 * time.Millisecond) // the pace of an encoder
	}
	actual := slices.DeleteFunc(c.sendUntilReceived("end"), func(message string) bool { return message == "start" })
	if !slices.Equal(actual, expected) {
		c.t.Errorf("got %d messages %.8q, expected %d messages %.8q", len(actual), actual, len(expected), expected)
	}
}

func TestLibsrtPeerExchangesEveryMessage(t *testing.T) {
	const (
		tuning     = "mss=1400&maxbw=100000000&rcvbuf=12058624&iptos=184&ipttl=32&pbkeylen=0&lossmaxttl=2&fc=32768&oheadbw=5"
		keyRefresh = "passphrase=" + passphrase + "&kmrefreshrate=160&kmpreannounce=78"
	)
	type testCase struct {
		gatewayOptions, peerOptions string
		messageCount                int
		conditions                  pathConditions
	}
	runConcurrently(t, map[string]testCase{
		"no too-late drop":           {"", "tlpktdrop=0", 20, pathConditions{}},
		"no periodic NAK":            {"", "nakreport=0", 20, pathConditions{}},
		"no timed delivery":          {"", "tsbpdmode=0", 20, pathConditions{}},
		"small peer mss":             {"", "mss=1300", 20, limitMTU(1300)},
		"small gateway mss":          {"mss=1300", "", 20, limitMTU(1300)},
		"small mss with loss":        {"", "mss=1300", 20, loseOriginals()},
		"small mss, no periodic NAK": {"", "mss=1300&nakreport=0", 20, limitMTU(1300)},
		"same URL":                   {tuning, tuning, 20, limitMTU(1400)},
		"error correction":           {"packetfilter=fec,cols:5", "packetfilter=fec,cols:5", 20, loseOriginals()},
		"key switch with loss":       {keyRefresh, keyRefresh, 200, loseOriginals()},
		"600 ms round trip":          {"latency=120", "", 20, pathConditions{oneWayDelay: 300 * time.Millisecond}},
	}, func(t *testing.T, test testCase) {
		for name, side := range allRoles {
			t.Run(name, func(t *testing.T) {
				messages := gatewaytest.BuildMessages("m", test.messageCount, 1316)
				startChain(t, side, test.gatewayOptions, test.peerOptions, test.conditions).expectDelivery(messages, messages)
			})
		}
	})
}

func TestHandshakeSurvivesLostResponse(t *testing.T) {
	runConcurrently(t, allRoles, func(t *testing.T, side role) {
		// srt-live-transmit stops listening with its conclusion, so it never repeats that.
		conditions := loseFirstResponses(packet.HSTYPE_INDUCTION)
		if side.isListener {
			conditions = loseFirstResponses(packet.HSTYPE_CONCLUSION)
		}
		startChain(t, side, "", "", conditions).sendUntilReceived("start")
	})
}

func TestRefusalOfLibsrtPeerShowsItsCause(t *testing.T) {
	type testCase struct {
		isListener                            bool
		gatewayOptions, peerOptions, expected string
	}
	runConcurrently(t, map[string]testCase{
		"vendor stream id":  {true, "streamid=#!::unit=1,name=cam1", "streamid=#!::unit=2,name=cam2", "stream id matches no input"},
		"no stream id":      {true, "streamid=#!::unit=1,name=cam1", "", "stream id matches no input"},
		"file mode":         {true, "", "congestion=file", "only live mode"},
		"packet filter":     {true, "packetfilter=fec,cols:5", "packetfilter=fec,cols:8", "packetfilter"},
		"old caller":        {true, "minversion=0x090000", "", "the minimum is 9.0.0"},
		"old listener":      {false, "minversion=0x090000", "", "the minimum is 9.0.0"},
		"wrong passphrase":  {false, "passphrase=" + passphrase, "passphrase=another-passphrase", "passphrases differ"},
		"plaintext allowed": {false, "passphrase=" + passphrase, "enforcedencryption=0", "the peer has no passphrase"},
	}, func(t *testing.T, test testCase) {
		chain := startChain(t, role{true, test.isListener}, test.gatewayOptions, test.peerOptions, pathConditions{})
		gatewaytest.WaitUntil(t, "the input shows the cause", func() bool {
			chain.sender.WriteMessages("refused")
			status := chain.receiver.PollStatus()
			return strings.Contains(status.Warning, test.expected) && (status.RejectedCount > 0) == test.isListener
		})
		if len(chain.receiver.Messages) > 0 {
			t.Error("the refused peer is on air")
		}
	})
}

// An input discards the rest of a message that has lost a packet. libsrt cannot, so an output disconnects it.
func TestUnrecoveredPacketAltersNoMessageAndIsCounted(t *testing.T) {
	padding := strings.Repeat("x", 1312)
	runConcurrently(t, map[string]string{"whole": "lost", "first part": "lost" + padding, "last part": padding + "lost"}, func(t *testing.T, damaged string) {
		runConcurrently(t, allRoles, func(t *testing.T, side role) {
			chain, intact := startChain(t, side, "", "mss=1300", loseMatching("lost")), gatewaytest.BuildMessages("m", 3, 1316)
			sent, expected := slices.Concat(intact, []string{damaged}, intact), slices.Concat(intact, intact)
			isDisconnected := !side.isInput && damaged != "lost"
			if isDisconnected {
				expected = intact
			}
			chain.expectDelivery(sent, expected)
			if status := chain.sender.GetStatus(); isDisconnected && int(status.DropCount) < len(sent)-len(expected) {
				t.Errorf("status is %+v, expected %d drops or more", status, len(sent)-len(expected))
			}
			if status := chain.receiver.PollStatus(); side.isInput && (status.SocketDropCount == 0 || len(chain.receiver.LossIndices) != 1) {
				t.Errorf("status is %+v and losses are at %v, expected one counted loss", status, chain.receiver.LossIndices)
			}
		})
	})
}

func TestDecoderResumesAfterACut(t *testing.T) {
	peerOptions := map[string]string{"default": "", "no too-late drop": "tlpktdrop=0", "no periodic NAK either": "tlpktdrop=0&nakreport=0", "no timed delivery": "tsbpdmode=0"}
	runConcurrently(t, peerOptions, func(t *testing.T, options string) {
		runConcurrently(t, map[string]role{"listener": {false, true}, "caller": {false, false}}, func(t *testing.T, side role) {
			var isCut atomic.Bool
			chain := startChain(t, side, "", options, pathConditions{isLost: func([]byte, bool) bool { return isCut.Load() }})
			chain.sendUntilReceived("start")
			isCut.Store(true)
			for range 100 {
				chain.sender.WriteMessages("cut")
				time.Sleep(20 * time.Millisecond) // the pace of an encoder
			}
			isCut.Store(false)
			if chain.sendUntilReceived("end"); chain.sender.GetStatus().DropCount == 0 {
				t.Error("the output has counted no drop")
			}
		})
	})
}

func TestErrorCorrectionWithASmallSegmentSplitsNoMessage(t *testing.T) {
	const options = "packetfilter=fec,cols:5"
	runConcurrently(t, allRoles, func(t *testing.T, side role) {
		var dataPacketCount atomic.Int32
		chain := startChain(t, side, options, "mss=1300&"+options, pathConditions{isLost: func(datagram []byte, _ bool) bool {
			return bytes.Contains(datagram, []byte(".m-")) && dataPacketCount.Add(1)%7 == 0
		}})
		messages := gatewaytest.BuildMessages("m", 30, 1316)
		if side.isInput {
			chain.expectDelivery(messages, messages)
			return
		}
		chain.expectDelivery(messages, nil)
		if status := chain.sender.GetStatus(); int(status.DropCount) < len(messages) || !strings.Contains(status.Error, "raise mss") {
			t.Errorf("status is %+v, expected %d drops and their cause", status, len(messages))
		}
	})
}

func TestEncryptedFragmentsResumeAfterHeavyLoss(t *testing.T) {
	runConcurrently(t, allRoles, func(t *testing.T, side role) {
		// Each message has three packets. The path loses every transmission of two in seven, but no marker.
		conditions := pathConditions{isLost: func(datagram []byte, _ bool) bool {
			return datagram[0] < 0x80 && len(datagram) > 188 && binary.BigEndian.Uint32(datagram)%7 < 2
		}}
		chain := startChain(t, side, "passphrase="+passphrase, "mss=700&passphrase="+passphrase, conditions)
		chain.sendUntilReceived("start")
		chain.sender.WriteMessages(gatewaytest.BuildMessages("m", 14, 1316)...)
		chain.sendUntilReceived("end")
	})
}

func TestClosedOutputDeliversItsLastMessages(t *testing.T) {
	runConcurrently(t, map[string]role{"listener": {false, true}, "caller": {false, false}}, func(t *testing.T, side role) {
		chain := startChain(t, side, "", "", pathConditions{})
		chain.sendUntilReceived("start")
		chain.sender.WriteMessages("last")
		chain.sender.Close()
		gatewaytest.WaitUntil(t, "the last message arrives and the connection ends", func() bool {
			chain.receiver.PollStatus()
			return slices.Contains(chain.receiver.Messages, "last") && chain.sender.GetStatus().ConnectionCount == 0
		})
	})
}

func TestStoppedInputFreesItsAddressAndDeliversWhatItBuffers(t *testing.T) {
	runConcurrently(t, map[string]bool{"listener": true, "caller": false}, func(t *testing.T, isListener bool) {
		options := "rcvlatency=1500"
		if !isListener {
			options += "&bind=" + findFreeAddress(t)
		}
		chain := startChain(t, role{isInput: true, isListener: isListener}, options, "", pathConditions{})
		stopped, _ := chain.receiver.Input.(*input)
		isDrained := func() bool {
			chain.receiver.PollStatus()
			return stopped.CountBuffered() == 0
		}
		chain.sendUntilReceived("start")
		gatewaytest.WaitUntil(t, "the input is empty", isDrained)
		chain.receiver.Messages = nil
		chain.sender.WriteMessages("first", "second")
		gatewaytest.WaitUntil(t, "the input holds 2 messages", func() bool { return stopped.CountBuffered() == 2 })
		stopped.StopReceiving()
		next, err := newFixture(t).driver.OpenInput(monotime.Now(), stopped.stream, stopped.service.address)
		if err != nil {
			t.Fatal(err)
		}
		defer next.Close()
		chain.receiver.ExpectMessages("first", "second")
		gatewaytest.WaitUntil(t, "the stopped input is empty", isDrained)
		stopped.Close()
		chain.receiver.Input = next
		chain.sendUntilReceived("reconnected")
	})
}
