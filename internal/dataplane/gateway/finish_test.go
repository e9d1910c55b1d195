package gateway

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/native"
)

type finishMap map[uint32]api.Finish

func (m finishMap) AddFinish(streamNumber uint32, finish api.Finish) { m[streamNumber] = finish }
func (m finishMap) IsPending(streamNumber uint32) bool               { return m[streamNumber].ID != 0 }

func TestSenderIsConfirmedOnceTheLeaderHasItsEnd(t *testing.T) {
	p, pending := newPair(t, 0), finishMap{}
	p.source.gateway.env.Options.Finishes = pending
	input := p.source.gateway.sources[0]
	p.advanceWithPolls(tick)
	var checksum api.Checksum
	native.UpdateChecksum(&checksum, []byte("message"))
	for index, deliverReport := range []func(){func() { clear(pending) }, func() { p.advanceWithPolls(time.Second) }} {
		input.StartTransmission()
		input.Offer(p.now, []byte("message"))
		input.EndTransmission(true)
		p.advanceWithPolls(200 * time.Millisecond)
		if finish := pending[p.source.entry.Number]; finish.Count != uint64(index+1) || finish.Checksum != checksum || !input.HasBacklog() {
			t.Errorf("end %d: the pending report is %+v and HasBacklog is %t", index, finish, input.HasBacklog())
		}
		if deliverReport(); input.HasBacklog() {
			t.Errorf("end %d: HasBacklog is true after the report or its timeout", index)
		}
	}
}
