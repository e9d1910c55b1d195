package mpegts

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/mpegts/mpegtstest"
)

// snapshot is what a multiplex sends in 100 ms: sections by PID, and a packet for each of flowingPIDs.
type snapshot struct {
	sections    map[uint16][][]byte
	flowingPIDs []uint16
}

// buildMessages returns 12 s, in which getSnapshot takes the index of each 100 ms.
func buildMessages(getSnapshot func(index int) snapshot) (messages []mpegtstest.Message) {
	packetizer := mpegtstest.Packetizer{}
	for index := range 120 {
		current := getSnapshot(index)
		data := packetizer.AppendPayload(nil, nullPID, make([]byte, detectionCount*PacketSize))
		for pid := range uint16(nullPID) {
			if sections := current.sections[pid]; sections != nil {
				data = packetizer.AppendSections(data, pid, sections...)
			}
		}
		for _, pid := range current.flowingPIDs {
			data = packetizer.AppendPayload(data, pid, []byte{byte(index)})
		}
		messages = append(messages, mpegtstest.Message{At: time.Duration(index+1) * 100 * time.Millisecond, Data: data})
	}
	return messages
}

func TestTables(t *testing.T) {
	type stream = mpegtstest.Stream
	video, audio := stream{Type: 0x1b, PID: 100}, stream{Type: 0x0f, PID: 101}
	buildPMT := func(programme uint16, version int, streams ...stream) [][]byte {
		return [][]byte{mpegtstest.BuildPMT(programme, byte(version%32), nullPID, streams...)}
	}
	buildPAT := func(version byte, pids ...uint16) [][]byte { return [][]byte{mpegtstest.BuildPAT(version, pids...)} }
	withPMT := func(pmt [][]byte, flowingPIDs ...uint16) snapshot {
		return snapshot{map[uint16][][]byte{patPID: buildPAT(0, 50), 50: pmt}, flowingPIDs}
	}
	editHeader := func(sections [][]byte, offset int, values ...byte) [][]byte {
		copy(sections[0][offset:], values)
		return [][]byte{mpegtstest.AppendChecksum(sections[0][:len(sections[0])-checksumSize])}
	}
	for name, test := range map[string]struct {
		getSnapshot func(index int) snapshot
		expected    string
	}{
		"silent subtitles, teletext, cues, data and audio description": {func(int) snapshot {
			return withPMT(buildPMT(1, 0, video, stream{Type: 6, PID: 102, Descriptors: []byte{0x59, 0}}, stream{Type: 6, PID: 103, Descriptors: []byte{0x56, 0}},
				stream{Type: 0x86, PID: 104}, stream{Type: 0x15, PID: 105}, stream{Type: 3, PID: 106, Descriptors: []byte("\x0a\x04eng\x03")}), 100)
		}, ""},
		"silent uncompressed audio": {func(int) snapshot {
			return withPMT(buildPMT(1, 0, video, stream{Type: 6, PID: 101, Descriptors: []byte("\x05\x04BSSD")}), 100)
		}, "no audio on PID 101 "},
		"a new version without the audio": {func(index int) snapshot {
			return []snapshot{withPMT(buildPMT(1, 0, video, audio), 100, 101), withPMT(buildPMT(1, 1, video), 100)}[min(index/30, 1)]
		}, ""},
		"other PIDs under the same version": {func(index int) snapshot {
			moved := snapshot{map[uint16][][]byte{patPID: buildPAT(0, 60), 60: buildPMT(1, 0, stream{Type: 2, PID: 200})}, []uint16{200}}
			return []snapshot{withPMT(buildPMT(1, 0, video, audio), 100, 101), moved}[min(index/30, 1)]
		}, ""},
		"new versions do not hide a silent PID": {func(index int) snapshot { return withPMT(buildPMT(1, index, video, audio), 100) }, "no audio on PID 101 "},
		"a next version that is not current": {func(int) snapshot {
			return withPMT(slices.Concat(buildPMT(1, 0, video), editHeader(buildPMT(1, 1, video, audio), 5, 0xc2)), 100)
		}, ""},
		"a PMT of five packets after a private table": {func(int) snapshot {
			long := stream{Type: 0x0f, PID: 101, Descriptors: bytes.Repeat([]byte{0x80, 2, 0, 0}, 200)}
			return withPMT(slices.Concat([][]byte{{0xc0, 0, 1, 9}}, buildPMT(1, 0, video, long)), 100)
		}, "no audio on PID 101 "},
		"two PMTs on one PID": {func(int) snapshot {
			return snapshot{map[uint16][][]byte{patPID: buildPAT(0, 50, 50), 50: slices.Concat(buildPMT(1, 0, video), buildPMT(2, 0, audio))}, []uint16{100}}
		}, "no audio on PID 101 (0x65) of programme 2"},
		"a PAT of two sections": {func(index int) snapshot {
			first, second := editHeader(buildPAT(0, 50), 6, 0, 1), editHeader(buildPAT(0, 51), 6, 1, 1, 0, 2)
			return snapshot{map[uint16][][]byte{patPID: [][][]byte{first, second}[index%2], 50: buildPMT(1, 0, video), 51: buildPMT(2, 0, audio)}, []uint16{100}}
		}, "no audio on PID 101 (0x65) of programme 2"},
		"a service that is off air": {func(int) snapshot {
			return snapshot{map[uint16][][]byte{patPID: buildPAT(0, 50, 51), 50: buildPMT(1, 0, video)}, []uint16{100}}
		}, ""},
		"a data service with a rare PMT": {func(index int) snapshot {
			rare := [][][]byte{buildPMT(2, 0, stream{Type: 0x0d, PID: 110}), nil}[min(index%30, 1)]
			return snapshot{map[uint16][][]byte{patPID: buildPAT(0, 50, 51), 50: buildPMT(1, 0, video), 51: rare}, []uint16{100}}
		}, ""},
		"an empty PAT": {func(int) snapshot { return snapshot{map[uint16][][]byte{patPID: buildPAT(0)}, []uint16{100}} }, "no programme in the PAT"},
	} {
		found := checkMessages(new(Checker), buildMessages(test.getSnapshot))
		if len(found) != min(len(test.expected), 1) || (test.expected != "" && found.findText(test.expected) == time.Hour) {
			t.Errorf("%s: got %v, expected %q", name, found, test.expected)
		}
	}
}
