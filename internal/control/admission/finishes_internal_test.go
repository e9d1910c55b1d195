package admission

import (
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

func TestCountOfEndsContinuesAcrossARestartOfTheSource(t *testing.T) {
	record := &nodeRecord{}
	health := Health{records: []*nodeRecord{record}}
	// The third report repeats the second, and the fourth is from a new process.
	for _, reported := range []api.Finish{{ID: 1, Count: 1}, {ID: 2, Count: 2}, {ID: 2, Count: 2}, {ID: 3, Count: 1}, {ID: 4, Count: 2}} {
		record.finishes = mergeFinishes(record.finishes, &nodeapi.Report{Finishes: map[uint32]api.Finish{1: reported}})
		if finish := health.GetLastFinish(0, 1); finish.Count != uint64(reported.ID) {
			t.Errorf("after %+v, the count is %d, expected %d", reported, finish.Count, reported.ID)
		}
	}
}
