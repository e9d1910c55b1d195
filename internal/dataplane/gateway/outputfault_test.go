package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

type unroutableOutput struct{ driver.Output }

func (unroutableOutput) Write(monotime.Time, []byte) {}
func (unroutableOutput) HasRoute() bool              { return false }

func TestHolderWithoutARouteHandsItsLeaseOver(t *testing.T) {
	n := newNetwork(t, api.SourceModeSwitch, atSameGateway)
	n.advance(2 * time.Second)
	output := n.getNode("a").gateway.streams[0].receiver.ListOutputs()[0]
	output.Handle = unroutableOutput{output.Handle}
	messageCount := len(n.decoders[siteURL].messages)
	if n.advance(plan.MaxGap); len(n.decoders[siteURL].messages) == messageCount {
		t.Errorf("the decoder got no message in %v", plan.MaxGap)
	}
}

// exclusiveDecoder is a Driver for an SRT decoder that takes one connection at a time. A closed one stays for lingerTime.
type exclusiveDecoder struct {
	driver.Driver
	networkOutput
	lingerTime time.Duration
	freeAt     monotime.Time
}

func (d *exclusiveDecoder) OpenOutput(monotime.Time, *driver.StreamInfo, endpoint.Endpoint) (driver.Output, error) {
	return d, nil
}

func (d *exclusiveDecoder) Close() { d.freeAt = d.network.now.Add(d.lingerTime) }

func (d *exclusiveDecoder) Write(now monotime.Time, message []byte) {
	if d.network.now >= d.freeAt {
		d.networkOutput.Write(now, message)
	}
}

func (d *exclusiveDecoder) FillStatus(status *api.OutputStatus) {
	if d.network.now >= d.freeAt {
		status.ConnectionCount = 1
	}
}

const exclusiveDecoderURL = "srt://192.0.2.1:9000"

func newNetworkWithExclusiveDecoder(t *testing.T) (*network, *exclusiveDecoder) {
	const url = exclusiveDecoderURL
	n := newNetwork(t, api.SourceModeSwitch, atSameGateway)
	n.stopEncoders(true)
	n.decoders[url] = &memoryEndpoint{}
	decoder := &exclusiveDecoder{networkOutput: networkOutput{memoryOutput{n.decoders[url]}, n}, lingerTime: 3 * time.Second}
	for _, id := range []string{"a", "b"} {
		n.getNode(id).gateway.env.Options.Drivers[endpoint.SchemeSRT] = decoder
		n.getEntry(id).Output.SiteURLs = []string{url}
		n.getNode(id).applyTable()
	}
	n.advance(time.Second)
	n.stopEncoders(false)
	n.packetCount = 0
	return n, decoder
}

func TestTakeoverBeforeTheFirstMessageAwaitsTheDecoder(t *testing.T) {
	n, decoder := newNetworkWithExclusiveDecoder(t)
	n.advance(networkLatency / 2)
	n.getNode("a").isStopped, decoder.freeAt = true, n.now.Add(time.Second)
	n.advance(4 * time.Second)
	n.expectReception(exclusiveDecoderURL, n.finish(), reception{ssrcs: "1"}, smoothGap)
}

func TestTakeoverAwaitsTheIdleTimeoutOfLibsrt(t *testing.T) {
	const idleTimeout = 5 * time.Second
	n, decoder := newNetworkWithExclusiveDecoder(t)
	n.advance(2 * time.Second)
	startCount := n.packetCount
	n.getNode("a").isStopped, decoder.freeAt = true, n.now.Add(idleTimeout)
	n.advance(idleTimeout)
	maxLostCount := n.packetCount - startCount + 1
	n.advance(idleTimeout)
	var symptom error
	if lostCount := n.finish() - len(n.decoders[exclusiveDecoderURL].messages); lostCount > 0 {
		if symptom = fmt.Errorf("%d messages are lost", lostCount); lostCount > maxLostCount {
			t.Errorf("%v, and %d were sent within the idle timeout", symptom, maxLostCount)
		}
	}
	knownbug.ExpectFailure(t, "srt-decoder-notices-a-takeover-late", symptom)
}

func TestHandoverWaitsUntilThePartnerHasLeftTheSRTDecoder(t *testing.T) {
	n, decoder := newNetworkWithExclusiveDecoder(t)
	n.advance(time.Second)
	n.getNode("a").table.IsDrained = true
	n.getNode("a").applyTable()
	n.advance(8 * time.Second)
	if n.expectReception(exclusiveDecoderURL, n.finish(), reception{ssrcs: "1"}, decoder.lingerTime+plan.MaxGap); decoder.freeAt == 0 {
		t.Error("the drained gateway has not closed its connection")
	}
}

func TestRestartOfASiteThatReceivesItsOwnStreamIsADiscontinuity(t *testing.T) {
	n := newNetwork(t, api.SourceModeSwitch, atSameGateway)
	n.getEntry("s").Output = &nodeapi.Output{Mode: api.ModeReliable, URLs: []string{timedURL}, Latency: networkLatency}
	n.getNode("s").applyTable()
	expectDiscontinuityCount := func(expected uint64) {
		t.Helper()
		if status := n.getNode("s").measure().Receivers[1]; status.State != api.EndpointOnAir || status.DiscontinuityCount != expected {
			t.Errorf("the receiver's status is %+v, expected it on air with discontinuity_count %d", status, expected)
		}
	}
	n.advance(time.Second)
	expectDiscontinuityCount(0)
	gatewayFaults["kill"](n, "s", time.Second)
	n.advance(2 * time.Second)
	expectDiscontinuityCount(1)
}

func TestAbsentSRTDecoderDelaysNoOtherOutputOfAnEndedStream(t *testing.T) {
	n, decoder := newNetworkWithExclusiveDecoder(t)
	decoder.lingerTime = time.Hour
	n.advance(time.Second)
	n.getNode("a").table.IsDrained = true
	n.getNode("a").applyTable()
	n.advance(time.Second)
	for _, node := range n.nodes {
		n.getEntry(node.id).IsDeleted = true
		node.applyTable()
	}
	n.advance(networkLatency + plan.MaxGap)
	listed := n.getNode("b").gateway.streams[0].receiver.ListOutputs()
	if isOver, backlogCount := listed[1].IsOver, listed[0].Backlog.Len(); !isOver || backlogCount == 0 {
		t.Errorf("the UDP output's isOver is %t and the SRT backlog has %d messages, expected true and a backlog", isOver, backlogCount)
	}
}

func (d *exclusiveDecoder) GetLingerTime() time.Duration { return d.lingerTime }

func TestReplacingOutputWaitsUntilItsPredecessorHasLeftTheSRTDecoder(t *testing.T) {
	n, decoder := newNetworkWithExclusiveDecoder(t)
	n.advance(time.Second)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		editOutput(&streams[0], func(output *nodeapi.Output) { output.SiteURLs = []string{exclusiveDecoderURL + "?iptos=184"} })
		return streams
	}, "a", "b")
	n.advance(7 * time.Second)
	n.expectReception(exclusiveDecoderURL, n.finish(), reception{ssrcs: "1"}, decoder.lingerTime+plan.MaxGap)
}

func TestDrainedGatewayReportsItsLeaseUntilTheSRTDecoderHasPlayed(t *testing.T) {
	n, decoder := newNetworkWithExclusiveDecoder(t)
	n.advance(time.Second)
	n.getNode("a").table.IsDrained = true
	n.getNode("a").applyTable()
	n.advance(decoder.lingerTime)
	during := n.getNode("a").measure().LeasedStreams
	n.advance(time.Second)
	if after := n.getNode("a").measure().LeasedStreams; len(during) != 1 || len(after) != 0 {
		t.Errorf("LeasedStreams is %v while the decoder plays and %v afterwards, expected [1] and []", during, after)
	}
}

func TestOrderlyRestartWithAnSRTOutputIsADiscontinuity(t *testing.T) {
	for url, expectedCount := range map[string]uint64{timedURL: 0, exclusiveDecoderURL: 1} {
		n := newTakeNetwork(t)
		n.getNode("b").gateway.env.Options.Drivers[endpoint.SchemeSRT] = n.getNode("b")
		n.getEntry("b").Output.URLs = []string{url}
		n.getNode("b").applyTable()
		n.advance(pipeline.MaxHoldTime + 3*time.Second)
		n.getNode("b").gateway.Close()
		gatewayFaults["kill"](n, "b", 200*time.Millisecond)
		n.advance(time.Second)
		if count := n.getNode("b").measure().Receivers[1].DiscontinuityCount; count != expectedCount {
			t.Errorf("%s: discontinuity_count is %d, expected %d", url, count, expectedCount)
		}
	}
}
