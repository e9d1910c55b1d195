package test

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/mpegts/mpegtstest"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/testwait"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// addSparsePIDs replaces the PMT by its next version, which also lists subtitles and cues that never have a packet.
func addSparsePIDs(packet []byte) {
	type stream = mpegtstest.Stream
	if mpegtstest.GetPID(packet) == mpegtstest.PMTPID {
		copy(packet[5:], mpegtstest.BuildPMT(1, 1, mpegtstest.VideoPID, stream{Type: 0x1b, PID: mpegtstest.VideoPID}, stream{Type: 0x0f, PID: mpegtstest.AudioPID},
			stream{Type: 0x06, PID: 0x102, Descriptors: []byte{0x59, 0}}, stream{Type: 0x86, PID: 0x103}))
	}
}

func TestHealthyFeedsHaveNoAlarmAndNoIncident(t *testing.T) {
	const audio, television = mpegtstest.Audio, mpegtstest.Television
	// pidCount is the number of PIDs that the programmes list in the end.
	feeds := map[string]struct {
		arguments string
		edit      mpegtstest.Edit
		pidCount  int
	}{
		"two-programmes": {television + "-map 0 -map 1 -map 0 -map 1 -program st=0:st=1 -program st=2:st=3", nil, 4},
		"scrambled":      {television, mpegtstest.Scramble(mpegtstest.VideoPID), 2},
		"new-version":    {television + "-muxrate 1M", addSparsePIDs, 4},
		"radio":          {audio + "-c:a aac -b:a 64k", nil, 1},
		"padded-radio":   {audio + "-c:a aac -b:a 32k -muxrate 200k", nil, 1},
		"still-pictures": {television + "-r 1 -g 1 -muxrate 1M", nil, 2},
	}
	streams := map[string][]byte{}
	for id, feed := range feeds {
		streams[id] = mpegtstest.Encode(t, feed.arguments+" -t 50")
	}
	cluster := harness.StartCluster(t, harness.MeshTopology)
	pidCounts := map[string]int{}
	createStream := func(id string, pidCount int) (input string) {
		spec, input := newUDPSpec(t)
		spec.RateMbps = 3
		cluster.CreateStream(id, spec)
		pidCounts[id] = pidCount
		return input
	}
	for id, feed := range feeds {
		playTransportStream(t, createStream(id, feed.pidCount), streams[id], feed.edit)
	}
	startProgram(t, "ffmpeg -v error -re "+mpegtstest.Video+"-re "+audio+"-c:v mpeg2video -f mpegts udp://"+createStream("live", 2))
	startEncoder(t, createStream("other-payload", 0))

	for id, pidCount := range pidCounts {
		var report api.StreamHistory
		testwait.PollUntil(t, harness.Timeout, 500*time.Millisecond, id+" has been on air for longer than any timeout", func() bool {
			report = must.Get(cluster.Client.GetStreamHistory(t.Context(), id, client.HistoryFilter{}))
			return report.Receivers["east"].OnAirSeconds > 12
		})
		events := must.Get(cluster.Client.SearchEvents(t.Context(), api.EventFilter{Stream: id}, 0, 100))
		events = slices.DeleteFunc(events, func(event api.Event) bool { return event.Kind == api.EventStreamCreated })
		if alarms := listStreamAlarms(t, cluster, id); len(alarms)+len(events)+len(report.Incidents) > 0 {
			t.Errorf("%s has the alarms %+v, the events %+v and the incidents %+v", id, alarms, events, report.Incidents)
		}
		status := must.Get(cluster.Client.GetStream(t.Context(), id)).InputStatus
		var pids []uint16
		if status.TransportStream != nil {
			for _, programme := range status.TransportStream.Programmes {
				pids = append(pids, programme.PIDs...)
			}
		}
		if status.Health != api.InputHealthGood || len(pids) != pidCount {
			t.Errorf("%s is %s (%s) with the PIDs %v, expected %d", id, status.Health, status.HealthDetail, pids, pidCount)
		}
	}
}
