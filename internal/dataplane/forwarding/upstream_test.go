package forwarding

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

func TestFlowingNodeRefusesAnEarlierTermThatItHasLeft(t *testing.T) {
	now, stream, parent := monotime.Time(time.Hour), newStream(&Engine{}, 1), &upstream{isSubscribed: true}
	for index, step := range []struct {
		epoch      wire.Epoch
		isFollowed bool
	}{
		{wire.NewEpoch(9, 0), true},
		{wire.NewEpoch(10, 0), true},
		{wire.NewEpoch(12, 0), true},
		{wire.NewEpoch(9, 0), false}, // A parent without a feed has taken it from a source gateway that was absent.
		{wire.NewEpoch(1, 0), true},  // A new lease starts at a low term.
	} {
		parent.epoch, stream.receivedAt = stream.epoch, now
		if isFollowed := stream.followEpoch(now, parent, wire.PacketID{Epoch: step.epoch}); isFollowed != step.isFollowed {
			t.Fatalf("step %d: followEpoch returned %t for term %d, expected %t", index, isFollowed, step.epoch.GetTerm(), step.isFollowed)
		}
	}
}
