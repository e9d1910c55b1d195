package health

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/mpegts/mpegtstest"
)

func TestStandbyWithADefectIsNotGoodAfterItsInputReopens(t *testing.T) {
	var monitor Monitor
	packetizer := mpegtstest.Packetizer{}
	for index := range 400 {
		now := monotime.Time(time.Hour).Add(time.Duration(index) * 10 * time.Millisecond)
		if index == 200 {
			monitor.AllowFormatChange()
		}
		monitor.Record(now, packetizer.AppendPayload(nil, mpegtstest.VideoPID, make([]byte, 1200)))
		if score := monitor.GetScore(now, false); score == ScoreGood {
			t.Fatalf("an input without a PAT is good at message %d", index)
		}
	}
}
