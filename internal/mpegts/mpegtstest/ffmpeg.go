// Package mpegtstest makes healthy and defective transport streams for tests.
package mpegtstest

import (
	"bytes"
	"os/exec"
	"strings"
	"testing"
)

// The PIDs that ffmpeg gives the first programme.
const (
	PATPID   = 0
	VideoPID = 0x100
	AudioPID = 0x101
	PMTPID   = 0x1000
	NullPID  = 0x1fff
)

// Arguments of Encode.
const (
	Video = "-f lavfi -i testsrc2=size=160x90:rate=25 "
	Audio = "-f lavfi -i sine=sample_rate=48000 "
	// Television is one programme with a key frame each second.
	Television = Video + Audio + "-c:v libx264 -preset ultrafast -g 25 -b:v 500k -c:a aac "
)

// Encode returns the transport stream that ffmpeg makes with arguments. It skips the test without ffmpeg.
func Encode(t testing.TB, arguments string) []byte {
	t.Helper()
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Skip("ffmpeg is not installed")
	}
	command := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-v error "+arguments+" -threads 1 -f mpegts -")...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stream, err := command.Output()
	if err != nil {
		t.Fatalf("ffmpeg %s: %v: %s", arguments, err, &stderr)
	}
	return stream
}
