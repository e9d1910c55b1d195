package daemon

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

func TestLinkThatNeverComesUpIsDownFromItsAddition(t *testing.T) {
	h := newHistoryRecorder()
	now := h.startedAt.Add(time.Minute)
	h.recordLinkPoll(now, nil, nil)
	for range 2 {
		now = now.Add(linkPollInterval)
		h.recordLinkPoll(now, []string{"r1"}, map[string]string{"r1": "starting"})
	}
	if fault := h.log.TakeRecords(now, time.Now())[0]; fault.Kind != nodeapi.RecordLinkDown || fault.EndAt-fault.StartAt != int64(2*linkPollInterval) {
		t.Errorf("the first record is %+v, expected an outage since the last poll without the link", fault)
	}
}
