package health

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

func TestPauseIsAFaultOnlyIfUnusualForTheSender(t *testing.T) {
	repeatPause := func(pauseMs int, count int) []int {
		return slices.Repeat([]int{pauseMs}, count)
	}
	steady := repeatPause(10, 600)
	for name, test := range map[string]struct {
		pausesMs []int
		expected api.InputHealth
	}{
		"a steady sender":             {steady, api.InputHealthGood},
		"bursts from the start":       {slices.Repeat(append(repeatPause(1, 100), 900), 20), api.InputHealthGood},
		"a still picture":             {slices.Concat(steady, repeatPause(280, 40)), api.InputHealthGood},
		"a slower second sender":      {slices.Concat(steady, repeatPause(2000, 1), repeatPause(800, 10)), api.InputHealthGood},
		"one long pause":              {slices.Concat(steady, repeatPause(400, 1)), api.InputHealthDegraded},
		"pauses that grew and stay":   {slices.Concat(steady, []int{90, 250, 700}, repeatPause(900, 1000)), api.InputHealthDegraded},
		"a recovery from long pauses": {slices.Concat(steady, repeatPause(900, 100), steady), api.InputHealthGood},
	} {
		var monitor Monitor
		now := monotime.Time(time.Hour)
		for _, pauseMs := range test.pausesMs {
			now = now.Add(time.Duration(pauseMs) * time.Millisecond)
			monitor.Record(now, []byte("message"))
		}
		status := api.InputStatus{State: api.EndpointOnAir}
		monitor.FillStatus(now, &status)
		if score := monitor.GetScore(now, true); status.Health != test.expected || (score == ScoreGood) != (test.expected == api.InputHealthGood) {
			t.Errorf("%s: got %+v and the score %d, expected %s", name, status, score, test.expected)
		}
	}
}

func TestSignalTimeoutFollowsOnlyRecurringPauses(t *testing.T) {
	for outageCount, expected := range []Score{ScoreFailed, ScoreFailed, ScoreDegraded} {
		var monitor Monitor
		now := monotime.Time(time.Hour)
		for index := range 500 {
			if now = now.Add(10 * time.Millisecond); index >= 500-outageCount {
				now = now.Add(400 * time.Millisecond)
			}
			monitor.Record(now, []byte("message"))
		}
		if score := monitor.GetScore(now.Add(2*minSignalTimeout), true); score != expected {
			t.Errorf("after %d outages, a silence of %v has the score %d, expected %d", outageCount, 2*minSignalTimeout, score, expected)
		}
	}
}
