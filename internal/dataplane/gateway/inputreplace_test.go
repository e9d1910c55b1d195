package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
)

type adoptingInput struct{ driver.Input }

func (adoptingInput) CanAdopt(endpoint.Endpoint) bool { return true }
func (adoptingInput) Adopt(endpoint.Endpoint)         {}

func TestAnotherOptionKeepsTheInputsSocketOrIsALoss(t *testing.T) {
	for canAdopt, expected := range map[bool][]driver.Event{true: nil, false: {driver.EventInputLoss}} {
		p := newPair(t, 0)
		input := p.endpoints[inputURL]
		if opened := p.source.gateway.sources[0].Input; canAdopt {
			opened.Handle = adoptingInput{opened.Handle}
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

// singleSenderInput is an adoptingInput whose sender is at 127.0.0.1.
type singleSenderInput struct{ adoptingInput }

func (singleSenderInput) FillStatus(status *api.InputStatus) { status.Sender = "127.0.0.1:4000" }

func TestLateHandoverPassesOnOnlyWhatTheNextURLAllows(t *testing.T) {
	for name, test := range map[string]struct {
		laterURL       string
		canAdopt       bool
		pause          time.Duration
		hasMessage     bool
		expectedEvents []driver.Event
	}{
		"the same sender":          {inputURL + "?sources=127.0.0.1", true, time.Second, true, nil},
		"another sender":           {inputURL + "?sources=127.0.0.2", true, time.Second, false, []driver.Event{driver.EventInputLoss}},
		"another sender, no pause": {inputURL + "?sources=127.0.0.2", true, tick, false, nil},
		"another socket":           {"udp://:5000", false, time.Second, false, []driver.Event{driver.EventInputLoss}},
	} {
		t.Run(name, func(t *testing.T) {
			const laterOutputURL = "probe://later"
			p := newPair(t, 0)
			applyBookings := func(hasChanged bool) {
				for _, s := range []*site{p.source, p.receiver} {
					earlier, later := s.entry, s.entry
					earlier.EndAt, earlier.IsDeleted, earlier.IsBookedEnd = handoverTime, hasChanged, hasChanged
					later.Number, later.ID, later.StartAt, later.IsScheduled = 2, "later", handoverTime, !hasChanged
					if editOutput(&later, func(output *nodeapi.Output) { output.URLs = []string{laterOutputURL} }); later.Input != nil {
						later.Input = &nodeapi.Input{URL: test.laterURL}
					}
					p.applyTable(s, earlier, later)
				}
			}
			if opened := p.source.gateway.sources[0].Input; test.canAdopt {
				opened.Handle = singleSenderInput{adoptingInput{opened.Handle}}
			}
			applyBookings(false)
			p.advance(time.Second)
			p.setManagerClock(p.source, 0)
			p.now = p.now.Add(test.pause)
			p.endpoints[inputURL].Write(p.now, []byte("arrives after the handover"))
			applyBookings(true)
			p.advance(time.Second)
			if output := p.endpoints[laterOutputURL]; (len(output.messages) > 0) != test.hasMessage || !slices.Equal(output.events, test.expectedEvents) {
				t.Errorf("the later booking has %d messages and the events %v, expected hasMessage=%t and %v", len(output.messages), output.events, test.hasMessage, test.expectedEvents)
			} else if len(output.events) > 0 {
				knownbug.ExpectFailure(t, "late-handover-ignores-the-source-filter", fmt.Errorf("the later booking starts with the events %v", output.events))
			}
		})
	}
}
