package gateway

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/mpegts/mpegtstest"
)

const (
	packetsPerSecond  = int(time.Second / packetInterval)
	videoPID, nullPID = 0x100, 0x1fff
	// noPID makes an encoder pause.
	noPID = -1
	// faultIndex is the first packet of an encoder's fault.
	faultIndex = 3 * packetsPerSecond
)

// newTransportEncoder returns an encoder.replacePacket that sends MPEG-TS without errors, with the PID that selectPID returns.
func newTransportEncoder(selectPID func(index int) int) func(int, []byte) [][]byte {
	sequence, counters, tables := uint16(0), map[int]byte{}, mpegtstest.Packetizer{}
	return func(index int, packet []byte) [][]byte {
		pid := videoPID
		if index >= faultIndex {
			pid = selectPID(index - faultIndex)
		}
		if pid == noPID {
			return nil
		}
		sequence++
		binary.BigEndian.PutUint16(packet[2:], sequence)
		end := len(packet)
		if pid == videoPID && index%10 == 9 {
			end -= 2 * 188
			copy(packet[end:], tables.AppendTables(nil))
		}
		for part := range slices.Chunk(packet[12:end], 188) {
			counters[pid]++
			copy(part, []byte{0x47, byte(pid >> 8), byte(pid), 0x10 | counters[pid]%16})
		}
		return [][]byte{packet}
	}
}

// selectGrowingPause pauses for 80 ms more in each second, up to 900 ms.
func selectGrowingPause(index int) int {
	if pause := time.Duration(min((1+index/packetsPerSecond)*80, 900)) * time.Millisecond; time.Duration(index%packetsPerSecond)*packetInterval < pause {
		return noPID
	}
	return videoPID
}

func isEverySeventh(index int) bool { return index >= faultIndex && index%7 == 0 }

func TestSwitchLeavesAnUnhealthyInputOnce(t *testing.T) {
	for name, test := range map[string]struct {
		selectPID   func(index int) int
		dropsPacket func(index int) bool
		health      api.InputHealth
		cause       api.Cause
	}{
		"null packets":   {func(int) int { return nullPID }, nil, api.InputHealthLost, api.CauseInputLost},
		"only PID 0":     {func(int) int { return 0 }, nil, api.InputHealthLost, api.CauseInputLost},
		"growing pauses": {selectGrowingPause, nil, api.InputHealthDegraded, api.CauseInputLost},
		"packet loss":    {func(int) int { return videoPID }, isEverySeventh, api.InputHealthDegraded, api.CauseInputErrors},
	} {
		for _, location := range []backupLocation{atSameGateway, atPartner} {
			t.Run(fmt.Sprint(name, "/", location), func(t *testing.T) {
				n := newNetwork(t, api.SourceModeSwitch, location)
				n.encoders[0].replacePacket = newTransportEncoder(test.selectPID)
				if n.encoders[0].dropsPacket = test.dropsPacket; test.dropsPacket != nil {
					n.encoders[0].replacePacket = nil
				}
				n.advance(17 * time.Second)
				primary, backup := n.getNode("s").measure().Inputs[1], n.getNode(n.encoders[1].gatewayID).measure().BackupInputs[1]
				if !primary.IsStandby || primary.Health != test.health || primary.HealthCause != test.cause || backup.Health != api.InputHealthGood {
					t.Errorf("the inputs report %+v and %+v, expected a standby primary that is %s by %s", primary, backup, test.health, test.cause)
				}
				n.expectEvents("a", driver.EventSourceSwitch)
			})
		}
	}
}

func TestFaultOfBothEncodersCausesNoSwitch(t *testing.T) {
	for name, dropsPacket := range map[string]func(index int) bool{
		"packet loss":    isEverySeventh,
		"growing pauses": func(index int) bool { return index >= faultIndex && selectGrowingPause(index-faultIndex) == noPID },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, api.SourceModeSwitch, atPartner)
			n.encoders[0].dropsPacket, n.encoders[1].dropsPacket, n.encoders[0].lagCount = dropsPacket, dropsPacket, 5
			n.advance(10 * time.Second)
			n.encoders[0].dropsPacket, n.encoders[1].dropsPacket = nil, nil
			n.advance(7 * time.Second)
			n.expectEvents("a")
		})
	}
}

func TestOperatorCanSelectADegradedInput(t *testing.T) {
	for _, location := range []backupLocation{atSameGateway, atPartner} {
		n := newNetwork(t, api.SourceModeSwitch, location)
		n.encoders[1].dropsPacket = isEverySeventh
		n.advance(7 * time.Second)
		selection := n.getEntry("s").Selection
		selection.Revision, selection.SelectsBackup = 1, true
		for _, sender := range n.encoders {
			n.getNode(sender.gatewayID).applyTable()
		}
		n.advance(3 * time.Second)
		n.expectEvents("a", driver.EventSourceSwitch)
	}
}

func TestMergeIgnoresAnInputWithOnlyPadding(t *testing.T) {
	n := newNetwork(t, api.SourceModeMerge, atPartner)
	n.encoders[0].replacePacket = newTransportEncoder(func(int) int { return nullPID })
	n.encoders[1].replacePacket, n.encoders[1].lagCount = newTransportEncoder(func(int) int { return videoPID }), 5
	n.advance(5 * time.Second)
	n.expectReception("a "+directURL, n.finish()-n.encoders[1].lagCount, reception{ssrcs: "1"}, 150*time.Millisecond)
	if last := n.decoders["a "+directURL].messages[faultIndex+packetsPerSecond/4]; binary.BigEndian.Uint16(last[13:]) != videoPID {
		t.Error("the decoder still gets null packets after 250 ms")
	}
}

func TestMergeReportsASkewAboveMaxSkew(t *testing.T) {
	for _, maxSkew := range []time.Duration{0, 350 * time.Millisecond} {
		n := newNetwork(t, api.SourceModeMerge, atPartner)
		n.getEntry("s").Selection.MaxSkew = maxSkew
		n.getNode("s").applyTable()
		n.encoders[0].dropsPacket = func(index int) bool { return index == 500 }
		n.encoders[1].lagCount = int(300 * time.Millisecond / packetInterval)
		n.advance(3 * time.Second)
		status, expected := n.getNode("s").measure().Inputs[1], reception{ssrcs: "1"}
		if maxSkew == 0 {
			expected.lostCount = 1
		}
		if strings.Contains(status.MergeError, "max_skew_ms is 150") != (maxSkew == 0) || status.SkewMs < 300 || status.SkewMs > 310 {
			t.Errorf("MaxSkew %v: the input reports %+v", maxSkew, status)
		}
		n.expectReception(siteURL, n.finish(), expected, smoothGap)
	}
}

func TestMergeCarriesFECAcrossARestartAndATakeover(t *testing.T) {
	n := newNetwork(t, api.SourceModeMerge, atPartner)
	addFEC := func(index int, packet []byte) [][]byte {
		binary.BigEndian.PutUint16(packet[2:], uint16(index%(4*packetsPerSecond)))
		if index%2 == 0 {
			return [][]byte{packet}
		}
		return [][]byte{packet, slices.Concat([]byte{0x80, 96, 50 + byte(index>>9), byte(index >> 1)}, packet[4:40])}
	}
	var sent [][]byte
	n.encoders[0].replacePacket, n.encoders[1].replacePacket = addFEC, func(index int, packet []byte) [][]byte {
		sent = append(sent, addFEC(index, packet)...)
		return addFEC(index, packet)
	}
	n.advance(5 * time.Second)
	gatewayFaults["kill"](n, "s", 500*time.Millisecond)
	n.advance(4 * time.Second)
	n.finish()
	if received := n.decoders["a "+directURL].messages; !slices.EqualFunc(received, sent, slices.Equal) {
		t.Errorf("the decoder got %d messages, expected the %d sent, in order", len(received), len(sent))
	}
	n.expectEvents("a", driver.EventInputLoss, driver.EventInputLoss)
}

func TestMessagesThatAClosedInputHeldAreACountedLoss(t *testing.T) {
	p := newPair(t, 0)
	p.send(rateBps, 100*time.Millisecond, 1316)
	p.endpoints[inputURL].bufferedCount = 90
	p.source.entry.Input = &nodeapi.Input{URL: backupURL}
	p.applyTable(p.source, p.source.entry)
	p.advance(2 * time.Second)
	if events := p.endpoints[directURL].events; p.inputStatus.DiscardCount != 90 || !slices.Equal(events, []driver.Event{driver.EventInputLoss}) {
		t.Errorf("got the events %v and %+v, expected an input loss of 90 messages", events, p.inputStatus)
	}
}

func TestReplacedInputMayHaveAnotherFormat(t *testing.T) {
	n := newTakeNetwork(t)
	n.encoders[0].replacePacket = newTransportEncoder(func(int) int { return videoPID })
	n.advance(time.Second)
	n.getEntry("s").Input.URL = backupURL
	n.getNode("s").applyTable()
	n.advance(1500 * time.Millisecond)
	if status := n.getNode("s").measure().Inputs[1]; status.Health != api.InputHealthGood {
		t.Errorf("the input's status is %+v, expected good health", status)
	}
}
