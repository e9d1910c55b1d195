package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

type adoptingInput struct{ Input }

func (adoptingInput) CanAdopt(endpoint.Endpoint) bool { return true }
func (adoptingInput) Adopt(endpoint.Endpoint)         {}

func TestAnotherOptionKeepsTheInputsSocketOrIsALoss(t *testing.T) {
	for canAdopt, expected := range map[bool][]Event{true: nil, false: {EventInputLoss}} {
		p := newPair(t, 0)
		input := p.endpoints[inputURL]
		if opened := p.source.gateway.sources[0].input; canAdopt {
			opened.handle = adoptingInput{opened.handle}
		}
		p.send(rateBps, 100*time.Millisecond, 1316)
		input.Write(p.now.Add(tick), []byte("arrives during the update"))
		p.source.entry.Input = &nodeapi.Input{URL: inputURL + "?sources=127.0.0.1"}
		p.applyTable(p.source, p.source.entry)
		p.advance(100 * time.Millisecond)
		if events := p.endpoints[directURL].events; input.isClosed == canAdopt || !slices.Equal(slices.Compact(events), expected) {
			t.Errorf("canAdopt is %t: isClosed is %t and the events are %v, expected %v", canAdopt, input.isClosed, events, expected)
		}
	}
}
