package forwarding

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
)

// sendFrames makes an engine send frames on its first link, outside a Step.
func (c *chain) sendFrames(from int, frames []byte) {
	engine := c.engines[from]
	c.from, engine.transmitter = from, c
	engine.peers[0].session.Send(c.now, frames)
	engine.peers[0].session.Flush(0)
	c.flush()
}

// restartWithoutTable replaces an engine, and returns the handler of its table channels.
func (c *chain) restartWithoutTable(index int) *tableRecorder {
	recorder := &tableRecorder{}
	c.engines[index] = New(c.engines[index].config)
	c.engines[index].SetTableHandler(recorder)
	return recorder
}

func TestANewerVersionSharesALink(t *testing.T) {
	c, recorder := newChain(api.ModeReliable), &tableRecorder{}
	relay, entry := c.engines[relayIndex], c.engines[receiverIndex].FindStream(testStream).entry
	relay.SetTableHandler(recorder)
	c.restartWithoutTable(receiverIndex)
	newer, versions := c.engines[receiverIndex], wire.GetSupportedVersions()
	newer.sessions.endpoint = link.NewEndpoint(link.EndpointConfig{
		LocalID: "receiver", Identity: newer.config.Identity, Random: newer.config.Random, Versions: wire.VersionRange{Min: versions.Max, Max: versions.Max + 1},
	})
	newer.Apply(c.now, &nodeapi.Update{Snapshot: true, Links: []nodeapi.Link{newChainLink(relayIndex, 1e9)}, Streams: []nodeapi.Stream{entry}})
	newer.FindStream(testStream).SetSink(c)
	c.run(time.Second)

	unknownFrame, longerFrame := []byte{200, 0, 3, 1, 2, 3}, append(wire.Expired{}.Append(nil), 7)
	longerFrame[2]++
	const packetCount = 100
	for range packetCount {
		c.sendFrames(receiverIndex, slices.Concat(unknownFrame, longerFrame, wire.Table{1}.Append(nil)))
		c.publish(1)
	}
	c.run(100 * time.Millisecond)
	version, malformedCount := newer.peers[0].session.GetVersion(), relay.Counters().MalformedCount
	if version != versions.Max || malformedCount > 0 || recorder.byteCount != packetCount || c.deliveredCount != packetCount {
		t.Errorf("version %d: %d malformed datagrams, %d known frames behind the new ones and %d packets; expected version %d, none and %d of each",
			version, malformedCount, recorder.byteCount, c.deliveredCount, versions.Max, packetCount)
	}
}

func TestParallelLinksWithTheSameAddressesHaveTheirOwnSessions(t *testing.T) {
	c := newChain(api.ModeReliable)
	for index, defaultID := range []string{"source:relay", "relay:source"} {
		first, second := newChainLink(1-index, 1e9), newChainLink(1-index, 1e9)
		first.ID, second.ID = defaultID, "second-circuit"
		links := []nodeapi.Link{first, second}
		if index == relayIndex {
			links = append(links, newChainLink(receiverIndex, 1e9))
		}
		c.engines[index].Apply(c.now, &nodeapi.Update{Links: links})
	}
	c.run(500 * time.Millisecond)
	cutIndex := findPeerByLink(c.engines[relayIndex].peers, link.Name{PeerID: "source", LinkID: "second-circuit"}).session.Index()
	c.onDatagram = func(to int, datagram []byte) bool {
		index, _ := wire.ParseSessionIndex(datagram)
		return to != relayIndex || index != cutIndex
	}
	c.publish(10)
	c.run(500 * time.Millisecond)
	if links := c.engines[sourceIndex].ListLinks(); !links[0].Up || links[0].DownCount != 0 || links[1].Up || links[1].DownCount != 1 || c.deliveredCount != 10 {
		t.Errorf("%d packets and links %+v, expected 10 and one failure of the second link only", c.deliveredCount, links)
	}
}

func TestANodeWithoutATableGetsOnlyTableFramesUntilItHasTheLink(t *testing.T) {
	c, relayRecorder := newChain(api.ModeReliable), &tableRecorder{}
	relay, entry := c.engines[relayIndex], c.engines[sourceIndex].FindStream(testStream).entry
	relay.SetTableHandler(relayRecorder)
	recorder := c.restartWithoutTable(sourceIndex)
	source := c.engines[sourceIndex]
	c.run(500 * time.Millisecond)
	relay.SendTable(c.now, "source", testPayload)
	source.SendTable(c.now, "relay", testPayload)

	// The stream names the relay as a child, but the relay's subscription must not pass.
	source.Apply(c.now, &nodeapi.Update{Snapshot: true, Streams: []nodeapi.Stream{entry}})
	c.run(time.Second)
	source.VisitBranches(func(branch BranchStatus) { t.Errorf("an unlisted session opened branch %+v", branch) })
	if recorder.byteCount != len(testPayload) || relayRecorder.byteCount != len(testPayload) || len(source.ListLinks()) > 0 {
		t.Fatalf("%d and %d table bytes and links %+v, expected one frame each way and no link", recorder.byteCount, relayRecorder.byteCount, source.ListLinks())
	}

	source.Apply(c.now, &nodeapi.Update{Links: []nodeapi.Link{newChainLink(relayIndex, 1e9)}})
	isUpAtOnce := source.ListLinks()[0].Up
	c.run(time.Second)
	c.publish(1)
	if c.run(100 * time.Millisecond); !isUpAtOnce || c.deliveredCount != 1 || !slices.Equal(recorder.changes, []string{"relay true"}) {
		t.Errorf("up at once: %t, %d packets, channel changes %q; expected the table to adopt the session", isUpAtOnce, c.deliveredCount, recorder.changes)
	}
}

func TestUnlistedSessionsEnd(t *testing.T) {
	for name, applyCause := range map[string]func(*chain, *tableRecorder){
		"revocation": func(_ *chain, recorder *tableRecorder) { recorder.revokedID = "relay" },
		"silence":    func(c *chain, _ *tableRecorder) { c.onDatagram = func(int, []byte) bool { return false } },
	} {
		c := newChain(api.ModeReliable)
		recorder := c.restartWithoutTable(receiverIndex)
		c.run(500 * time.Millisecond)
		applyCause(c, recorder)
		c.run(unlistedTimeout + time.Second)
		if count := len(c.engines[receiverIndex].sessions.unlisted); count > 0 || !slices.Equal(recorder.changes, []string{"relay true", "relay false"}) {
			t.Errorf("%s: %d unlisted sessions after channel changes %q", name, count, recorder.changes)
		}
	}
}
