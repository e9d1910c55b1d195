package input

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

func TestPolicerAdmitsMessageLargerThanItsBucket(t *testing.T) {
	var limit policer
	limit.configure(80_000, time.Second)
	for _, test := range []struct {
		arrival    time.Duration
		isAdmitted bool
	}{{0, true}, {6 * time.Second, false}, {7 * time.Second, true}} {
		if limit.admit(monotime.Time(time.Hour+test.arrival), api.MaxMessageSize) != test.isAdmitted {
			t.Errorf("at %v: expected admission %t", test.arrival, test.isAdmitted)
		}
	}
}
