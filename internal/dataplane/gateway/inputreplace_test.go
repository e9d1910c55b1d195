package gateway

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

type adoptingInput struct{ driver.Input }

func (adoptingInput) CanAdopt(endpoint.Endpoint) bool                    { return true }
func (adoptingInput) SwitchSources(endpoint.SourceFilter, monotime.Time) {}
func (adoptingInput) Adopt(endpoint.Endpoint)                            {}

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

// filteringInput is an adoptingInput at which each message is the address of its sender.
type filteringInput struct {
	adoptingInput
	address, next endpoint.Endpoint
	switchAt      monotime.Time
	driver.Ingress
}

func (i *filteringInput) CanAdopt(address endpoint.Endpoint) bool {
	return address.Host == i.address.Host
}
func (i *filteringInput) Adopt(address endpoint.Endpoint) { i.address = address }

func (i *filteringInput) SwitchSources(sources endpoint.SourceFilter, at monotime.Time) {
	i.next.Sources, i.switchAt = sources, at
}

func (i *filteringInput) Poll(now monotime.Time, ingress driver.Ingress) monotime.Time {
	i.Ingress = ingress
	return i.Input.Poll(now, i)
}

func (i *filteringInput) Offer(arrival monotime.Time, message []byte) bool {
	if arrival >= i.switchAt {
		i.address.Sources = i.next.Sources
	}
	return i.address.Sources.Allows(netip.MustParseAddr(string(message))) && i.Ingress.Offer(arrival, message)
}

func TestLateHandoverPassesOnOnlyWhatTheNextURLAllows(t *testing.T) {
	const first, second = "127.0.0.1", "127.0.0.2"
	for name, test := range map[string]struct {
		laterURL       string
		pause          time.Duration
		expectedSender string
		expectedEvents []driver.Event
	}{
		"the same sender":          {inputURL + "?sources=" + first, time.Second, first, nil},
		"another sender":           {inputURL + "?sources=" + second, time.Second, second, nil},
		"another sender, no pause": {inputURL + "?sources=" + second, tick, second, nil},
		"a silent sender":          {inputURL + "?sources=127.0.0.3", time.Second, "", nil},
		"another socket":           {"udp://:5000?block=" + first, time.Second, second, nil},
		// The sender may have used an address for which the host had no socket.
		"another socket, and a silent sender": {"udp://:5000?sources=127.0.0.3", time.Second, "", []driver.Event{driver.EventInputLoss}},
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
			opened := p.source.gateway.sources[0].Input
			filtering := &filteringInput{adoptingInput: adoptingInput{opened.Handle}, address: opened.Address, switchAt: monotime.Never}
			filtering.address.Sources.Allowed = []netip.Addr{netip.MustParseAddr(first)}
			opened.Handle = filtering
			applyBookings(false)
			p.advance(time.Second)
			p.setManagerClock(p.source, 0)
			p.now = p.now.Add(test.pause)
			for _, sender := range []string{first, second} {
				p.endpoints[inputURL].Write(p.now, []byte(sender))
			}
			applyBookings(true)
			p.advance(time.Second)
			output := p.endpoints[laterOutputURL]
			if senders := string(bytes.Join(output.messages, nil)); senders != test.expectedSender || !slices.Equal(output.events, test.expectedEvents) {
				t.Errorf("the later booking has the senders %q and the events %v, expected %q and %v", senders, output.events, test.expectedSender, test.expectedEvents)
			}
			if messages := p.endpoints[directURL].messages; len(messages) > 0 {
				t.Errorf("the earlier booking has %q from after its end", messages)
			}
		})
	}
}
