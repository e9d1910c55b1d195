package forwarding

import (
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
)

// Another shard's stream has no lane in this shard, so a search for it would dereference a nil peer.
func TestShardSearchesOnlyForItsOwnStreams(t *testing.T) {
	c := newChain(api.ModeReliable)
	relay := c.engines[relayIndex]
	relay.shard.count = 2
	asker := relay.peers[0]
	asker.entry.AllowsGrafts = true
	for number := uint32(testStream + 1); number < 10; number++ {
		query := wire.Query{HopLimit: 2}
		query.Position.Stream = number
		relay.receiveRestorationFrame(c.now, asker, wire.FrameQuery, query.Append(nil))
		if hasSearch, isOwn := relay.searches[number] != nil, wire.SelectLane(number, 2) == 0; hasSearch != isOwn {
			t.Errorf("stream %d has a search: %v, expected %v", number, hasSearch, isOwn)
		}
	}
}
