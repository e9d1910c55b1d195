package dashboard_test

import (
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/mpegts/mpegtstest"
	"github.com/palomar-broadcast/treecast/test/harness"
)

func TestInputDetails(t *testing.T) {
	startFixture(t).runSubtest(t, "TransportStream", checkTransportStream)
}

func checkTransportStream(f fixture) {
	messages := mpegtstest.Schedule(mpegtstest.Encode(f.test, mpegtstest.Television+"-t 40 -muxrate 900k"))
	input := harness.FindFreeUDPAddress(f.test)
	output := harness.FindFreeUDPAddress(f.test)
	spec := newSpec("east")
	spec.Input = "srt://" + input + "?mode=listener"
	spec.BurstMs = new(200.0)
	spec.Outputs = map[string]api.URLList{"east": {"srt://" + output + "?mode=listener"}}
	f.createStream("television", spec)
	f.cluster.WaitUntilActive("television")
	sender, err := srt.Dial("srt", input, srt.DefaultConfig())
	requireSuccess(f.test, err)
	defer sender.Close()
	decoder, err := srt.Dial("srt", output, srt.DefaultConfig())
	requireSuccess(f.test, err)
	defer decoder.Close()
	go func() {
		start := time.Now()
		for _, message := range messages {
			if ctxtime.Sleep(f.test.Context(), time.Until(start.Add(message.At))) != nil {
				return
			}
			mpegtstest.RemovePID(mpegtstest.AudioPID).Apply(message.Data)
			_, _ = sender.Write(message.Data) // It fails once the subtest has closed the connection.
		}
	}()

	f.setFragment("stream=television")
	f.waitForText("#details table", "Input programme", "1 PMT 4096, PCR 256 256, 257")
	f.waitForText("#details table", "Input PID", "256 (0x100) video, type 0x1b 0.", "257 (0x101) audio, type 0xf 0 Mbit/s")
	f.waitForText("#details dd", "SRT peer", "round trip", "0 retransmissions, 0 drops")
	f.waitForText("#details [data-key=east]", "SRT peer", "round trip", "retransmissions")
	f.waitForText(formatRowSelector("television"), "input-defect", "no audio on PID 257")
	f.waitForText("#details dd", "input-defect", "no audio on PID 257")
	f.requireNoGreen(formatRowSelector("television") + ", #details")
	f.saveScreenshot("transport-stream")
}
