package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/recording"
	"github.com/palomar-broadcast/treecast/internal/mpegts/mpegtstest"
)

const faultTime = time.Duration(faultIndex) * packetInterval

// encodeTelevision returns 14 s with seven packets in each packetInterval.
func encodeTelevision(t *testing.T) []byte {
	return mpegtstest.Encode(t, fmt.Sprint(mpegtstest.Television, "-t 14 -muxrate ", 1316*8*packetsPerSecond))
}

// newFileEncoder returns an encoder.replacePacket that sends stream, and applies edit from faultIndex on unless that is nil.
func newFileEncoder(stream []byte, edit mpegtstest.Edit) func(int, []byte) [][]byte {
	return func(index int, packet []byte) [][]byte {
		copy(packet[12:], stream[index*1316:])
		if index >= faultIndex && edit != nil {
			edit.Apply(packet[12:])
		}
		return [][]byte{packet}
	}
}

// recordHistory returns a function that lists the records of kind that the gateway has made so far.
func (n *networkNode) recordHistory() func(kind nodeapi.RecordKind) []nodeapi.HistoryRecord {
	log := recording.NewLog(n.readClock(), 1)
	n.gateway.env.Options.History = log
	streams := n.table.Streams
	for _, n.table.Streams = range [][]nodeapi.Stream{nil, streams} {
		n.applyTable()
	}
	return func(kind nodeapi.RecordKind) []nodeapi.HistoryRecord {
		records := log.TakeRecords(n.readClock(), time.Unix(0, int64(n.readClock())))
		return slices.DeleteFunc(records, func(record nodeapi.HistoryRecord) bool { return record.Kind != kind })
	}
}

func TestEachFaultSwitchesWithinASecondOfItsLimit(t *testing.T) {
	stream := encodeTelevision(t)
	for name, fault := range mpegtstest.Faults {
		for _, location := range []backupLocation{atSameGateway, atOtherSite} {
			t.Run(fmt.Sprint(name, "/", location), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, api.SourceModeSwitch, location)
				n.encoders[0].replacePacket = newFileEncoder(stream, fault.NewEdit())
				n.encoders[1].replacePacket = newFileEncoder(stream, nil)
				n.advance(faultTime)
				n.expectEvents("a")
				start := n.now
				for len(n.decoders["a "+directURL].events) == 0 && n.now.Sub(start) < fault.Limit+time.Second {
					n.advance(10 * time.Millisecond)
				}
				t.Logf("switched after %v", n.now.Sub(start))
				n.expectEvents("a", driver.EventSourceSwitch)
				n.advance(start.Add(fault.Limit + 2*time.Second).Sub(n.now))
				n.expectEvents("a", driver.EventSourceSwitch)
				if status := n.getNode("s").measure().Inputs[1]; status.Health != api.InputHealthDegraded || !strings.Contains(status.HealthDetail, fault.Text) {
					t.Errorf("the primary input is %s (%s), expected %q", status.Health, status.HealthDetail, fault.Text)
				}
			})
		}
	}
}

func TestDefectOfBothEncodersCausesNoSwitchUntilOneAlsoHasErrors(t *testing.T) {
	stream := encodeTelevision(t)
	for _, name := range []string{"no PAT", "no PCR", "no audio"} {
		for _, location := range []backupLocation{atSameGateway, atPartner} {
			t.Run(fmt.Sprint(name, "/", location), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, api.SourceModeSwitch, location)
				for index := range n.encoders {
					n.encoders[index].replacePacket = newFileEncoder(stream, mpegtstest.Faults[name].NewEdit())
				}
				n.encoders[1].lagCount = int(100 * time.Millisecond / packetInterval)
				n.advance(faultTime + 7*time.Second)
				n.expectEvents("a")
				n.encoders[0].dropsPacket = isEverySeventh
				n.advance(time.Second)
				n.expectEvents("a", driver.EventSourceSwitch)
			})
		}
	}
}

func TestMergeLeavesOutADefectOfOneInputAndRecordsAnyOther(t *testing.T) {
	stream, removePAT := encodeTelevision(t), mpegtstest.RemovePID(mpegtstest.PATPID)
	for name, test := range map[string]struct {
		edits                       [2]mpegtstest.Edit
		isPrimaryStopped, isCovered bool
	}{
		"one input":               {edits: [2]mpegtstest.Edit{removePAT}, isCovered: true},
		"both inputs":             {edits: [2]mpegtstest.Edit{removePAT, removePAT}},
		"the only one that sends": {edits: [2]mpegtstest.Edit{nil, removePAT}, isPrimaryStopped: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, api.SourceModeMerge, atPartner)
			listRecords := n.getNode("s").recordHistory()
			for index, edit := range test.edits {
				n.encoders[index].replacePacket = newFileEncoder(stream, edit)
			}
			n.encoders[1].lagCount = 5
			n.advance(faultTime)
			n.encoders[0].isStopped = test.isPrimaryStopped
			n.advance(3 * time.Second)
			incidents := slices.DeleteFunc(listRecords(nodeapi.RecordInputIncident), func(incident nodeapi.HistoryRecord) bool {
				return incident.Cause == api.CauseSourceSwitch // The pair elects its merge point at the start.
			})
			if len(incidents) != 1 || incidents[0].Cause != api.CauseInputDefect || incidents[0].IsRedundant != test.isCovered ||
				time.Duration(incidents[0].EndAt-incidents[0].StartAt).Round(250*time.Millisecond) != 3*time.Second {
				t.Errorf("got the incidents %+v, expected a defect of 3 s", incidents)
			}
			messages := n.decoders["a "+directURL].messages
			hasPAT := false
			for _, message := range messages[len(messages)-packetsPerSecond:] {
				mpegtstest.Edit(func(packet []byte) { hasPAT = hasPAT || mpegtstest.GetPID(packet) == mpegtstest.PATPID }).Apply(message[12:])
			}
			if hasPAT != test.isCovered {
				t.Errorf("the decoder's last second has a PAT: %v", hasPAT)
			}
		})
	}
}

func TestMergeOfInputsWithoutRTPHasLostThem(t *testing.T) {
	n := newNetwork(t, api.SourceModeMerge, atSameGateway)
	listRecords := n.getNode("s").recordHistory()
	for index := range n.encoders {
		n.encoders[index].replacePacket = func(int, []byte) [][]byte { return [][]byte{[]byte("no RTP header")} }
	}
	n.advance(3 * time.Second)
	const expected = "source_mode is merge, but the input is not RTP"
	if status := n.getNode("s").measure().Inputs[1]; status.State != api.EndpointLost || status.HealthDetail != expected {
		t.Errorf("the input's status is %+v", status)
	}
	if incidents := listRecords(nodeapi.RecordInputIncident); len(incidents) != 2 || slices.ContainsFunc(incidents, func(incident nodeapi.HistoryRecord) bool {
		return incident.Cause != api.CauseInputLost || incident.Detail != expected || incident.IsRedundant
	}) {
		t.Errorf("got the incidents %+v", incidents)
	}
}
