package mpegts

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/mpegts/mpegtstest"
)

const origin = monotime.Time(time.Hour)

// findings holds the time at which each description first appeared.
type findings map[string]time.Duration

func checkMessages(checker *Checker, messages []mpegtstest.Message) findings {
	found := findings{}
	for _, message := range messages {
		var result Result
		checker.Check(origin.Add(message.At), message.Data, &result)
		for _, finding := range []Finding{result.Error, checker.GetCondition().Defect} {
			if finding.Indicator != 0 && found[finding.String()] == 0 {
				found[finding.String()] = message.At
			}
		}
	}
	return found
}

// findText returns the time of the finding that contains text, or an hour.
func (f findings) findText(text string) time.Duration {
	for description, at := range f {
		if strings.Contains(description, text) {
			return at
		}
	}
	return time.Hour
}

func editFrom(start time.Duration, edit mpegtstest.Edit, messages []mpegtstest.Message) []mpegtstest.Message {
	for _, message := range messages {
		if message.At >= start {
			edit.Apply(message.Data)
		}
	}
	return messages
}

// groupInBursts delays each message to the next multiple of period.
func groupInBursts(period time.Duration, messages []mpegtstest.Message) []mpegtstest.Message {
	messages = slices.Clone(messages)
	for index := range messages {
		messages[index].At = messages[index].At.Truncate(period) + period
	}
	return messages
}

func TestEachFaultIsNamedWithinASecondOfItsLimit(t *testing.T) {
	stream := mpegtstest.Encode(t, mpegtstest.Television+"-t 10 -muxrate 2M")
	for name, fault := range mpegtstest.Faults {
		for _, start := range []time.Duration{0, 3 * time.Second} {
			limit := fault.Limit
			if start == 0 && name == "no video" { // Until the second PCR, the video may be still pictures.
				limit = 2 * assumedPCRStep
			} else if start == 0 && name == "PCR jumps ahead" {
				continue // Its first steps pass for the usual ones.
			}
			found := checkMessages(new(Checker), editFrom(start, fault.NewEdit(), mpegtstest.Schedule(stream)))
			if at := found.findText(fault.Text); at < start || at > start+limit+time.Second {
				t.Errorf("%s from %v: got %v, expected %q within %v", name, start, found, fault.Text, limit+time.Second)
			}
		}
	}
}

func TestIntervalsAboveTheLimitsAreDefects(t *testing.T) {
	for options, expected := range map[string]string{
		"-pat_period 2 -g 250":               "no PAT on PID 0 ",
		"-pcr_period 400 -g 250":             "too few PCRs on PID 256 ",
		"-pcr_period 400 -g 250 -muxrate 2M": "too few PCRs on PID 256 ",
		"-pcr_period 1000 -muxrate 10M":      "no PCR on PID 256 ",
	} {
		found := checkMessages(new(Checker), mpegtstest.Schedule(mpegtstest.Encode(t, mpegtstest.Television+"-t 5 "+options)))
		if found.findText(expected) > 2*time.Second {
			t.Errorf("%s: got %v, expected %q", options, found, expected)
		}
	}
}

const twoProgrammes = mpegtstest.Television + "-map 0 -map 1 -map 0 -map 1 -program st=0:st=1 -program st=2:st=3 "

func TestHealthyFeedsHaveNoFinding(t *testing.T) {
	const video, audio, television = mpegtstest.Video, mpegtstest.Audio, mpegtstest.Television
	for name, arguments := range map[string]string{
		"variable rate":       television,
		"constant rate":       television + "-muxrate 3M",
		"tables at the limit": television + "-pat_period 0.5 -pcr_period 100 -g 250",
		"two programmes":      twoProgrammes,
		"MPEG-2 with AC-3":    video + audio + "-c:v mpeg2video -c:a ac3 -mpegts_flags system_b",
		"only video":          video + "-c:v mpeg2video",
		"radio":               audio + "-c:a aac -b:a 32k",
		"radio with MP2":      audio + "-c:a mp2 -b:a 256k",
		"radio with pictures": television + "-r 1 -g 1",
		"dropped pictures":    television + "-vf select='lt(mod(n,50),44)' -fps_mode vfr",
		"PCR that wraps":      television + "-output_ts_offset 95438",
	} {
		t.Run(name, func(t *testing.T) {
			stream := mpegtstest.Encode(t, arguments+" -t 12")
			scrambled := editFrom(0, mpegtstest.Scramble(mpegtstest.AudioPID), editFrom(0, mpegtstest.Scramble(mpegtstest.VideoPID), mpegtstest.Schedule(stream)))
			for variant, messages := range map[string][]mpegtstest.Message{
				"even": mpegtstest.Schedule(stream), "scrambled": scrambled,
				"short bursts": groupInBursts(200*time.Millisecond, scrambled), "long bursts": groupInBursts(time.Second, mpegtstest.Schedule(stream)),
			} {
				var checker Checker
				if found := checkMessages(&checker, messages); len(found) > 0 || len(checker.SampleStatus(origin).Programmes) == 0 {
					t.Errorf("%s: got %v and %+v, expected programmes without a finding", variant, found, checker.SampleStatus(origin))
				}
			}
		})
	}
}

func TestDefectOfOneProgrammeNamesIt(t *testing.T) {
	stream := mpegtstest.Encode(t, twoProgrammes+"-t 10")
	for pid, expected := range map[uint16]string{0x1001: "no PMT on PID 4097 (0x1001) of programme 2", 0x103: "no audio on PID 259 (0x103) of programme 2"} {
		for _, start := range []time.Duration{0, 3 * time.Second} {
			found := checkMessages(new(Checker), editFrom(start, mpegtstest.RemovePID(pid), mpegtstest.Schedule(stream)))
			if len(found) != 1 || found.findText(expected) == time.Hour {
				t.Errorf("from %v: got %v, expected only %q", start, found, expected)
			}
		}
	}
}

func TestSignalledDiscontinuityIsNoError(t *testing.T) {
	messages := mpegtstest.Schedule(mpegtstest.Encode(t, mpegtstest.Television+"-t 4"))
	editFrom(2*time.Second, mpegtstest.ShiftPCRs(func() int64 { return 900_000 }), messages)
	if found := checkMessages(new(Checker), messages); len(found) != 1 {
		t.Errorf("an unsignalled jump has the findings %v", found)
	}
	isSignalled := false
	editFrom(2*time.Second, func(data []byte) {
		if !isSignalled && mpegtstest.HasPCR(data) {
			data[headerSize+1] |= discontinuityBit
			isSignalled = true
		}
	}, messages)
	if found := checkMessages(new(Checker), messages); len(found) > 0 {
		t.Errorf("a signalled jump has the findings %v", found)
	}
}

func TestStatusListsProgrammesAndRates(t *testing.T) {
	var checker Checker
	var status *api.TransportStream
	messages := mpegtstest.Schedule(mpegtstest.Encode(t, twoProgrammes+"-t 10 -muxrate 4M -c:a mp2 -b:a 192k"))
	for second := range slices.Chunk(editFrom(0, mpegtstest.Scramble(0x102), messages), 4_000_000/8/1316) {
		checkMessages(&checker, second)
		status = checker.SampleStatus(origin.Add(second[len(second)-1].At))
	}
	var totalBps int64
	var contents []string
	for _, pid := range status.PIDs {
		totalBps += pid.RateBps
		contents = append(contents, string(pid.Content))
		if pid.IsScrambled != (pid.PID == 0x102) || (pid.Content == api.ContentAudio && (pid.RateBps < 180_000 || pid.RateBps > 220_000)) {
			t.Errorf("got %+v", pid)
		}
	}
	if actual := strings.Join(contents, " "); actual != "pat tables video audio video audio pmt pmt padding" || totalBps < 3_960_000 || totalBps > 4_040_000 {
		t.Errorf("the PIDs are %q with %d bit/s", actual, totalBps)
	}
	second := status.Programmes[1]
	if second.Number != 2 || second.PMTPID != 0x1001 || second.PCRPID != 0x102 || !slices.Equal(second.PIDs, []uint16{0x102, 0x103}) ||
		second.RateBps != status.PIDs[4].RateBps+status.PIDs[5].RateBps {
		t.Errorf("the second programme is %+v", second)
	}
}

// FuzzCheck gives the fuzzer the packets of a stream whose tables have been read.
func FuzzCheck(f *testing.F) {
	packetizer := mpegtstest.Packetizer{}
	var prefix []byte
	for range detectionCount {
		prefix = packetizer.AppendTables(prefix)
	}
	f.Add(packetizer.AppendTables(nil), uint8(188))
	f.Add(bytes.Repeat([]byte{syncByte, 0x41, 0, 0x30, 7, pcrBit, 203: 0}, 3), uint8(50))
	f.Fuzz(func(t *testing.T, data []byte, messageSize uint8) {
		var checker Checker
		var result Result
		checker.Check(origin, prefix, &result)
		now := origin
		for message := range slices.Chunk(data, 1+4*int(messageSize)) {
			now = now.Add(maxClockStep)
			checker.Check(now, message, &result)
			if condition := checker.GetCondition(); condition.HasDefect() && (condition.Since > now || condition.Defect.String() == "") {
				t.Errorf("the condition at %v is %+v", now, condition)
			}
		}
		if status := checker.SampleStatus(now); len(status.PIDs) > api.MaxListedPIDCount {
			t.Errorf("the status has %d PIDs", len(status.PIDs))
		}
	})
}

// FuzzTables wraps the fuzzer's bytes in sections with a valid checksum.
func FuzzTables(f *testing.F) {
	pmt := mpegtstest.BuildPMT(1, 0, 0x100, mpegtstest.Stream{Type: privateStreamType, PID: 0x100, Descriptors: []byte("\x05\x04BSSD\x0a\x04eng\x00")})
	f.Add([]byte{0, 1, 0xf0, 0}, pmt[sectionHeaderSize:len(pmt)-checksumSize])
	f.Fuzz(func(t *testing.T, patBody, pmtBody []byte) {
		var checker Checker
		var result Result
		packetizer := mpegtstest.Packetizer{}
		for index := range 50 {
			message := packetizer.AppendSections(nil, patPID, mpegtstest.BuildSection(patTableID, 1, 0, patBody[:min(len(patBody), 1012)]))
			message = packetizer.AppendSections(message, mpegtstest.PMTPID, mpegtstest.BuildSection(pmtTableID, 1, 0, pmtBody[:min(len(pmtBody), 1012)]))
			checker.Check(origin.Add(time.Duration(index)*maxClockStep), message, &result)
		}
		if defect := checker.GetCondition().Defect; defect.Indicator == MissingPAT || checker.SampleStatus(origin) == nil {
			t.Errorf("a stream with an intact PAT has %v", defect)
		}
	})
}
