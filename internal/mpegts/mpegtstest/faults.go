package mpegtstest

import "time"

// Fault breaks the stream that Television encodes with a constant rate.
type Fault struct {
	// NewEdit returns an edit with fresh state.
	NewEdit func() Edit
	// Limit is that of TR 101 290, and Text the part of a description that names the fault and its PID.
	Limit time.Duration
	Text  string
	// IsDefect is false for errors.
	IsDefect bool
}

func keepEdit(edit Edit) func() Edit { return func() Edit { return edit } }

// editEachNth changes one of each count packets of pid.
func editEachNth(count int, pid uint16, edit Edit) func() Edit {
	return func() Edit {
		index := 0
		return onPID(pid, func(packet []byte) {
			index++
			if index%count == 0 {
				edit(packet)
			}
		})
	}
}

// newPCRJumps makes every third PCR jump by step, in units of 90 kHz.
func newPCRJumps(step int64) func() Edit {
	return func() Edit {
		var count int64
		return ShiftPCRs(func() int64 {
			count++
			return (count + 2) / 3 * step
		})
	}
}

const tableLimit, pcrLimit, pidLimit = 500 * time.Millisecond, 100 * time.Millisecond, 5 * time.Second

// Faults has one or more faults for each indicator, by name.
var Faults = map[string]Fault{
	"no PAT":             {keepEdit(RemovePID(PATPID)), tableLimit, "no PAT on PID 0 ", true},
	"scrambled PAT":      {keepEdit(Scramble(PATPID)), tableLimit, "no PAT on PID 0 ", true},
	"other table as PAT": {keepEdit(FlipByte(PATPID, 5)), tableLimit, "no PAT on PID 0 ", true},
	"corrupt PAT":        {keepEdit(FlipByte(PATPID, 14)), tableLimit, "no PAT on PID 0 ", true},
	"no PMT":             {keepEdit(RemovePID(PMTPID)), tableLimit, "no PMT on PID 4096 ", true},
	"scrambled PMT":      {keepEdit(Scramble(PMTPID)), tableLimit, "no PMT on PID 4096 ", true},
	"corrupt PMT":        {keepEdit(FlipByte(PMTPID, 18)), tableLimit, "no PMT on PID 4096 ", true},
	"no video":           {keepEdit(RemovePID(VideoPID)), pcrLimit, "no video on PID 256 ", true},
	"no pictures":        {keepEdit(RemovePayload(VideoPID)), pidLimit, "no video on PID 256 ", true},
	"no audio":           {keepEdit(RemovePID(AudioPID)), pidLimit, "no audio on PID 257 ", true},
	"no PCR":             {keepEdit(RemovePCRs), pcrLimit, "no PCR on PID 256 ", true},
	"PCR jumps ahead":    {newPCRJumps(45_000), pcrLimit, "a PCR discontinuity on PID 256 ", false},
	"PCR jumps back":     {newPCRJumps(-18_000), pcrLimit, "a PCR discontinuity on PID 256 ", false},
	"lost packets":       {editEachNth(20, VideoPID, RemovePID(VideoPID)), 0, "a continuity error on PID 256 ", false},
	"wrong sync bytes":   {editEachNth(20, NullPID, FlipByte(NullPID, 0)), 0, "a wrong sync byte", false},
	"transport errors":   {editEachNth(20, VideoPID, func(packet []byte) { packet[1] |= 0x80 }), 0, "a transport error on PID 256 ", false},
}
