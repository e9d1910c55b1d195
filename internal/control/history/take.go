package history

import (
	"cmp"

	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// takePeriod is the time of one take at one site. EndAt is zero if it has no end.
type takePeriod struct {
	_              struct{} `cbor:",toarray"`
	Site           string
	StartAt, EndAt int64
}

func newTakePeriod(take state.Take) takePeriod {
	return takePeriod{Site: take.Site, StartAt: convertToNanoseconds(take.StartAt), EndAt: convertToNanoseconds(take.EndAt)}
}

// groupTakesByTaker returns the takes of all owners, by the taker's number.
func groupTakesByTaker(current *state.State) map[uint32][]takePeriod {
	takes := map[uint32][]takePeriod{}
	for _, owner := range current.ListStreams() {
		for _, take := range owner.Takes {
			takes[take.TakerNumber] = append(takes[take.TakerNumber], newTakePeriod(take))
		}
	}
	return takes
}

// collectTakeTime returns the part of period that takes cover at site.
func collectTakeTime(takes []takePeriod, site string, period interval) intervalSet {
	var covered []interval
	for _, take := range takes {
		if take.Site == site {
			covered = append(covered, interval{take.StartAt, cmp.Or(take.EndAt, period.end)})
		}
	}
	return newIntervalSet(covered...).clip(period)
}
