package simulation

import (
	"bytes"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/mpegts"
	"github.com/palomar-broadcast/treecast/internal/mpegts/mpegtstest"
	"github.com/palomar-broadcast/treecast/internal/simulation/oracle"
)

// decodeVideo returns a checksum of each picture in stream, and ffmpeg's warnings other than those about timestamps.
func decodeVideo(t *testing.T, stream []byte) (checksums, warnings []string) {
	t.Helper()
	arguments := "-v warning -threads 1 -f mpegts -i - -map 0:v -fps_mode passthrough -f framecrc - -map 0:a -f null -"
	command := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(arguments)...)
	var stderr strings.Builder
	command.Stdin = bytes.NewReader(stream)
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		t.Fatalf("ffmpeg: %v: %s", err, &stderr)
	}
	warnings = slices.DeleteFunc(slices.Collect(strings.Lines(stderr.String())), regexp.MustCompile(`(?i)monoton|discontinuity|out of order|repeated`).MatchString)
	return regexp.MustCompile(`0x[0-9a-f]{8}`).FindAllString(string(output), -1), warnings
}

// videoRegion is a region whose encoders send MPEG-TS.
type videoRegion struct {
	*region
	// messages holds what each encoder has yet to send, and startedAt the time zero of those.
	messages  [][]mpegtstest.Message
	startedAt time.Duration
	// recordings and longestPauses are keyed by site.
	recordings    map[string][]byte
	longestPauses map[string]time.Duration
}

func startVideoRegion(t *testing.T, options regionOptions, streams [][]byte) *videoRegion {
	v := &videoRegion{region: startRegion(t, options), recordings: map[string][]byte{}, longestPauses: map[string]time.Duration{}}
	for index, stream := range streams {
		v.equipment.Encoders[index].HasEnded = true
		v.messages = append(v.messages, mpegtstest.Schedule(stream))
	}
	for _, id := range []string{"network", "game"} {
		v.sendRequest(admission.UpdateStream{ID: id, Patch: api.StreamPatch{BurstMs: new(1000.0)}})
	}
	v.network.Run(2 * time.Second)
	v.startedAt = v.network.Elapsed()
	writtenAt := map[string]time.Duration{}
	v.equipment.HandleOutput = func(decoder *oracle.Output, message []byte) {
		site, now := decoder.Name, v.network.Elapsed()
		if v.recordings[site] != nil {
			v.longestPauses[site] = max(v.longestPauses[site], now-writtenAt[site])
		}
		v.recordings[site] = append(v.recordings[site], message...)
		writtenAt[site] = now
	}
	return v
}

func (v *videoRegion) runUntil(at time.Duration) {
	for v.network.Elapsed() < v.startedAt+at {
		for index, messages := range v.messages {
			for ; len(messages) > 0 && v.startedAt+messages[0].At <= v.network.Elapsed(); messages = messages[1:] {
				v.network.sendToPort(v.equipment.Encoders[index].Ports[0], (*[messageSize]byte)(messages[0].Data))
			}
			v.messages[index] = messages
		}
		v.network.Run(time.Millisecond)
	}
}

// checkPictures requires that ffmpeg decodes only pictures of the sources, from these in turn.
func (v *videoRegion) checkPictures(site string, sourcesByChecksum map[string]int, expected ...int) {
	recording := v.recordings[site]
	for isComplete := false; !isComplete; recording = recording[:len(recording)-mpegts.PacketSize] { // It ends within a picture.
		point, _ := mpegts.FindAccessPoint(recording[len(recording)-mpegts.PacketSize:])
		isComplete = point >= mpegts.AccessPicture
	}
	checksums, warnings := decodeVideo(v.T, recording)
	var sources []int
	for _, checksum := range checksums {
		sources = append(sources, sourcesByChecksum[checksum])
	}
	if sources = slices.Compact(sources); !slices.Equal(sources, expected) {
		v.Errorf("%s has pictures of the sources %v, expected %v; 0 is a corrupt picture", site, sources, expected)
	}
	if len(warnings) > 0 {
		v.Errorf("%s: ffmpeg warns %q", site, warnings)
	}
	if v.Logf("%s paused for %v", site, v.longestPauses[site]); v.longestPauses[site] > maxTakePause {
		v.Errorf("%s paused for more than %v", site, maxTakePause)
	}
}

func TestTakeCutsMPEGTSAtRandomAccessPoints(t *testing.T) {
	t.Parallel()
	const codecs = " -t 12 -c:v libx264 -preset veryfast -b:v 600k -maxrate 600k -bufsize 300k -c:a aac "
	streams := [][]byte{
		mpegtstest.Encode(t, mpegtstest.Video+mpegtstest.Audio+codecs+"-g 25 -muxrate 900k"),
		mpegtstest.Encode(t, mpegtstest.Video+mpegtstest.Audio+codecs+"-g 42 -vf negate -output_ts_offset 3600"),
	}
	sourcesByChecksum := map[string]int{}
	for index, stream := range streams {
		checksums, _ := decodeVideo(t, stream)
		for _, checksum := range checksums {
			sourcesByChecksum[checksum] = index + 1
		}
	}
	for _, options := range []regionOptions{
		{eastCount: 2, networkLatencyMs: 400, gameLatencyMs: 400}, {eastCount: 2, networkLatencyMs: 400, gameLatencyMs: 400, hasPairs: true},
		{eastCount: 2, networkLatencyMs: 150, gameLatencyMs: 150}, {eastCount: 2, networkLatencyMs: 500, gameLatencyMs: 400, hasPairs: true},
		{eastCount: 2, networkLatencyMs: 400, gameLatencyMs: 500},
	} {
		t.Run(fmt.Sprintf("%+v", options), func(t *testing.T) {
			t.Parallel()
			v := startVideoRegion(t, options, streams)
			// At monitor, the network feed is the taker, and already has an output.
			v.sendRequest(admission.UpdateStream{ID: "network", Patch: api.StreamPatch{
				AddReceivers: []string{"monitor"}, Outputs: map[string]api.URLList{"monitor": {"udp://127.0.0.1:7000"}},
			}})
			v.runUntil(2300 * time.Millisecond)
			submitRequest(t, v.network, newTake("game", "region=east"))
			submitRequest(t, v.network, newTake("network", "monitor"))
			v.runUntil(6100 * time.Millisecond)
			submitRequest(t, v.network, admission.ReleaseStream{ID: "game"})
			submitRequest(t, v.network, admission.ReleaseStream{ID: "network"})
			v.runUntil(10 * time.Second)
			for _, id := range v.eastIDs {
				v.checkPictures(id, sourcesByChecksum, 1, 2, 1)
			}
			v.checkPictures("west0", sourcesByChecksum, 1)
			v.checkPictures("monitor", sourcesByChecksum, 2, 1, 2)
			if violations := v.network.Violations(); len(violations) > 0 {
				t.Error(strings.Join(violations, "\n"))
			}
		})
	}
}
