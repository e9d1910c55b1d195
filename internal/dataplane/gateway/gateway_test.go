package gateway

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
)

func TestEveryMessageSizeGetsItsFullRate(t *testing.T) {
	for _, sizes := range [][]int{{188}, {1264}, {1328}, {1428}, {1472, 1472, 1472, 16}, {1, api.MaxMessageSize, 2, 1317, 9000}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			p := newPair(t, 0)
			p.send(rateBps, 5*time.Second, sizes...)
			p.advance(100 * time.Millisecond)
			p.expectAllDelivered(timedURL, directURL)
		})
	}
}

func TestEncoderBurstsAreNotDropped(t *testing.T) {
	p := newPair(t, 1200*time.Millisecond)
	for range 3 {
		p.send(70*rateBps, 10*time.Millisecond, 1472) // 700 ms at the stream's rate
		p.send(0.65*rateBps, 1990*time.Millisecond, 1472)
	}
	p.advance(2 * time.Second)
	p.expectAllDelivered(timedURL)
	if p.receiverStatus.LateCount != 0 || p.log.Len() != 0 {
		t.Errorf("LateCount is %d, the log has %q", p.receiverStatus.LateCount, &p.log)
	}
}

func TestSenderAboveItsRateIsReportedAndPoliced(t *testing.T) {
	p := newPair(t, 0)
	p.send(9e6, 5*time.Second, 1316)
	const expected = "sender exceeds its rate by 1.00 Mbit/s"
	if status := p.inputStatus; !strings.HasPrefix(status.Warning, expected) || status.PolicerDropCount != 0 {
		t.Errorf("got %+v, expected a warning before the first drop", status)
	}
	p.send(9e6, 10*time.Second, 1316)
	if status := p.inputStatus; math.Abs(float64(status.ExcessBps)-1e6) > 1e4 || status.PolicerDropCount == 0 {
		t.Errorf("got %+v, expected an excess of 1 Mbit/s and drops", status)
	}
	if status := p.receiverStatus; math.Abs(float64(status.RateBps)-rateBps) > 1e4 || status.DiscontinuityCount == 0 {
		t.Errorf("got %+v, expected the stream's rate and discontinuities", status)
	}
	if events := slices.Compact(p.endpoints[directURL].events); !slices.Equal(events, []driver.Event{driver.EventInputLoss}) {
		t.Errorf("got events %v, expected no loss behind the policer", events)
	}
	if log := p.log.String(); strings.Count(log, "sender exceeds its rate") != 2 || !strings.Contains(log, "excess_bps=") {
		t.Errorf("expected two warnings with the excess in the log %q", log)
	}
}

func TestDisabledPolicerDropsNothing(t *testing.T) {
	p := newPair(t, 0)
	p.source.gateway.env.Options.DisablePolicer = true
	p.send(20*rateBps, 100*time.Millisecond, 1316)
	p.advance(2 * time.Second)
	p.expectAllDelivered(directURL)
}

func TestPlayoutHidesOutageAndClockStep(t *testing.T) {
	p := newPair(t, 400*time.Millisecond)
	p.send(rateBps, time.Second, 1316)
	p.isCut = true
	p.send(rateBps, 60*time.Millisecond, 1316)
	p.isCut, p.endpoints[inputURL].clockError = false, -24*time.Hour
	p.send(rateBps, tick, 1316)
	p.endpoints[inputURL].clockError = 0
	p.send(rateBps, 2*time.Second, 1316)
	p.advance(time.Second)
	p.expectAllDelivered(timedURL, directURL)
	if gap := p.endpoints[timedURL].computeMaxGap(); gap > 4*tick || p.receiverStatus.MaxGapMs < 60 {
		t.Errorf("the gap is %v behind the playout buffer and %v ms ahead of it", gap, p.receiverStatus.MaxGapMs)
	}
}

func TestStatesFollowTheSender(t *testing.T) {
	p := newPair(t, 0)
	for _, test := range []struct {
		offeredBps float64
		expected   api.EndpointState
	}{{0, api.EndpointWaiting}, {4e6, api.EndpointOnAir}, {0, api.EndpointLost}, {2e6, api.EndpointOnAir}} {
		p.send(test.offeredBps, 2*time.Second, 1000)
		input, receiver := p.inputStatus, p.receiverStatus
		if input.State != test.expected || receiver.State != test.expected || receiver.Path != "primary" ||
			math.Abs(float64(input.OfferedBps)-test.offeredBps) > 2e4 || math.Abs(float64(receiver.RateBps)-test.offeredBps) > 2e4 {
			t.Errorf("at %g bit/s: got %+v and %+v, expected state %s", test.offeredBps, input, receiver, test.expected)
		}
	}
}

func TestChangesLeaveOtherOutputsIntact(t *testing.T) {
	const addedURL = "udp://127.0.0.1:6001"
	p := newPair(t, 400*time.Millisecond)
	p.send(rateBps, time.Second, 1316)
	p.endpoints[inputURL].messages, p.sent = [][]byte{[]byte("unread")}, append(p.sent, []byte("unread"))
	p.source.entry.Input = &nodeapi.Input{URL: "udp://127.0.0.1:5001"}
	p.receiver.entry.Output.URLs = []string{addedURL, timedURL}
	p.applyTable(p.source, p.source.entry)
	p.applyTable(p.receiver, p.receiver.entry)
	p.send(rateBps, time.Second, 1316)
	p.advance(time.Second)
	p.expectAllDelivered(timedURL)
	if !p.endpoints[inputURL].isClosed || !p.endpoints[directURL].isClosed || len(p.endpoints[addedURL].messages) < len(p.sent)/2 {
		t.Error("expected the removed endpoints to be closed and the added output to be on air")
	}
	p.applyTable(p.source)
	p.applyTable(p.receiver)
	for url, opened := range p.endpoints {
		if !opened.isClosed {
			t.Errorf("%s is open after the stream was deleted", url)
		}
	}
}

func TestOpenFailureIsReportedAndRetried(t *testing.T) {
	const busyURL, unsupportedURL = "udp://127.0.0.1:5001", "srt://:9000?passphrase=topsecret123"
	p := newPair(t, 0)
	p.endpoints[busyURL] = &memoryEndpoint{}
	p.source.entry.Input, p.receiver.entry.Output.URLs = &nodeapi.Input{URL: busyURL}, []string{unsupportedURL, timedURL}
	p.applyTable(p.source, p.source.entry)
	p.applyTable(p.receiver, p.receiver.entry)
	p.advance(time.Second)
	if status := p.inputStatus; status.State != api.EndpointFailed || !strings.Contains(status.Error, "already in use") {
		t.Errorf("got %+v, expected a failed input", status)
	}
	if text := fmt.Sprint(p.receiverStatus, &p.log); p.receiverStatus.State != api.EndpointFailed || strings.Contains(text, "topsecret") {
		t.Errorf("got %s, expected a failed output without its passphrase", text)
	}
	p.endpoints[busyURL].Close()
	p.advance(time.Second)
	p.send(rateBps, time.Second, 1316)
	p.advance(100 * time.Millisecond)
	p.expectAllDelivered(timedURL)
}

func TestSourceRestartIsAnExplicitDiscontinuity(t *testing.T) {
	p := newPair(t, 400*time.Millisecond)
	p.send(rateBps, time.Second, 1316)
	p.advance(10 * tick)
	p.source.gateway.Close()
	p.startSite(p.source)
	p.advance(100 * time.Millisecond) // the link comes up, and the receiver joins at the live edge
	p.send(rateBps, 2*time.Second, 1316)
	p.advance(2 * time.Second)
	if events := p.endpoints[directURL].events; !slices.Equal(events, []driver.Event{driver.EventSourceRestart}) || p.receiverStatus.DiscontinuityCount != 1 {
		t.Errorf("got events %v and status %+v, expected one source restart", events, p.receiverStatus)
	}
	if messages := p.endpoints[timedURL].messages; !slices.EqualFunc(messages, p.sent, bytes.Equal) {
		t.Errorf("got %d messages, expected the %d sent", len(messages), len(p.sent))
	}
}
