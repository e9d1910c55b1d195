package pipeline

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

func TestStartDuringAPauseOfWholeTimestampPeriodsWithholdsNothing(t *testing.T) {
	origin := time.Unix(1e9, 0)
	clock, info := managerClock{Origin: origin}, &driver.StreamInfo{Burst: time.Second}
	for pause := 10 * time.Minute; pause < 48*time.Hour; pause += 50 * time.Second {
		var reader MarkReader
		reader.Observe(monotime.Time(time.Hour), 1, 0, 0, clock, info)
		reader.LatestStart = nodeapi.Mark(origin.Add(time.Hour + pause - 5*time.Minute).UnixNano())
		// The source's clock is 500 ppm slow.
		reader.Observe(monotime.Time(time.Hour+pause), 1, framing.NewTimestamp(monotime.Time(pause-pause/2000)), 0, clock, info)
		if reader.Mark < reader.LatestStart {
			t.Fatalf("after a pause of %v, the mark is %v before the start", pause, time.Duration(reader.LatestStart-reader.Mark))
		}
	}
}
