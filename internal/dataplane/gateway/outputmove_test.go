package gateway

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// moveTime is the time of a network's first move.
var moveTime = nodeapi.Mark(handoverTime.UnixNano())

// outputKey is the key of a URL in one gateway's table: "site", "a" or "b".
type outputKey struct {
	key  string
	move nodeapi.OutputMove
}

// setURLKey edits the table of gateway id like a leader, and gives url the key. original has that gateway's Partner.
func (n *network) setURLKey(id string, original nodeapi.Stream, url, key string, otherSiteURLs []string) {
	current, isKnown := n.outputKeys[id]
	if previousKey := cmp.Or(current.key, "site"); key != previousKey && (!isKnown || current.key != "") {
		current.move.FromGateway = strings.TrimPrefix(previousKey, "site")
		if current.move.LeaseID == 0 {
			current.move.LeaseID, current.move.FirstGateway = 7, current.move.FromGateway
		}
		current.move.At = max(current.move.At+1, moveTime)
	}
	current.key = key
	n.outputKeys[id] = current
	editOutput(&original, func(output *nodeapi.Output) {
		output.URLs, output.SiteURLs, output.PartnerURLs = nil, otherSiteURLs, nil
		output.Intervals = map[string]nodeapi.OutputInterval{url: {Move: current.move}}
		switch {
		case key == "site":
			output.SiteURLs = append([]string{url}, otherSiteURLs...)
		case key == id:
			output.URLs = []string{url}
		case current.move.LeaseID != 0:
			output.PartnerURLs = []string{url}
		}
	})
	if len(original.Output.SiteURLs) == 0 && current.move.LeaseID == 0 {
		original.Partner = nil
	}
	n.editTables(func([]nodeapi.Stream) []nodeapi.Stream { return []nodeapi.Stream{original} }, id)
}

func (n *network) setOutputKey(id string, original nodeapi.Stream, key string, otherSiteURLs []string) {
	n.setURLKey(id, original, siteURL, key, otherSiteURLs)
}

// restartWithKey restarts gateway id with a table in which siteURL has always had the key.
func (n *network) restartWithKey(id string, original nodeapi.Stream, key string, otherSiteURLs []string) {
	n.outputKeys[id] = outputKey{}
	n.setOutputKey(id, original, key, otherSiteURLs)
	n.getNode(id).start()
}

func (n *network) setSourceStart(start nodeapi.Mark) {
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream { streams[0].LatestStart = start; return streams }, "s")
}

func TestOutputChangesItsKeyWithoutLossOrRepeats(t *testing.T) {
	for _, otherSiteURLs := range [][]string{nil, {"udp://127.0.0.1:6012"}} {
		for _, keys := range [][2]string{{"a", "site"}, {"b", "site"}, {"site", "a"}, {"site", "b"}} {
			for _, ids := range [][2]string{{"a", "b"}, {"b", "a"}} {
				t.Run(fmt.Sprintf("keys %v, order of the tables %v, other outputs %d", keys, ids, len(otherSiteURLs)), func(t *testing.T) {
					t.Parallel()
					n := newTakeNetwork(t)
					originals := [2]nodeapi.Stream{*n.getEntry(ids[0]), *n.getEntry(ids[1])}
					n.stopEncoders(true)
					for index, id := range ids {
						n.restartWithKey(id, originals[index], keys[0], otherSiteURLs)
					}
					n.advance(1500 * time.Millisecond)
					n.packetCount = 0
					n.stopEncoders(false)
					n.advance(networkLatency)
					for index, id := range ids {
						n.advance(200 * time.Millisecond)
						n.setOutputKey(id, originals[index], keys[1], otherSiteURLs)
					}
					n.advance(time.Second)
					n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, 20*time.Millisecond)
				})
			}
		}
	}
}

// newKeyNetwork returns a network that has sent for a second with siteURL under key, and the first entries of its gateways.
func newKeyNetwork(t *testing.T, key string, otherSiteURLs []string) (*network, map[string]nodeapi.Stream) {
	n := newTakeNetwork(t)
	originals := map[string]nodeapi.Stream{"a": *n.getEntry("a"), "b": *n.getEntry("b")}
	n.stopEncoders(true)
	for _, id := range []string{"a", "b"} {
		n.restartWithKey(id, originals[id], key, otherSiteURLs)
	}
	n.advance(1500 * time.Millisecond)
	n.packetCount = 0
	n.stopEncoders(false)
	n.advance(time.Second)
	return n, originals
}

func TestHolderThatIsDrainedDuringAMoveCompletesItFirst(t *testing.T) {
	for _, keys := range [][2]string{{"a", "site"}, {"site", "a"}} {
		t.Run(fmt.Sprint("keys ", keys), func(t *testing.T) {
			t.Parallel()
			otherSiteURLs := []string{"udp://127.0.0.1:6012"}
			n, originals := newKeyNetwork(t, keys[0], otherSiteURLs)
			n.getNode("a").table.IsDrained = true
			n.setOutputKey("a", originals["a"], keys[1], otherSiteURLs)
			n.advance(200 * time.Millisecond)
			n.setOutputKey("b", originals["b"], keys[1], otherSiteURLs)
			if n.advance(moveTimeout); len(n.getNode("a").measure().LeasedStreams) > 0 {
				t.Error("the drained gateway holds the lease after moveTimeout")
			}
			n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, 20*time.Millisecond)
		})
	}
}

func TestOutputOfADrainedStandbyChangesItsKeyWithoutLossOrRepeats(t *testing.T) {
	otherSiteURLs := []string{"udp://127.0.0.1:6012"}
	for _, keys := range [][2]string{{"b", "site"}, {"site", "b"}} {
		for _, ids := range [][2]string{{"a", "b"}, {"b", "a"}} {
			t.Run(fmt.Sprintf("keys %v, order of the tables %v", keys, ids), func(t *testing.T) {
				t.Parallel()
				n, originals := newKeyNetwork(t, keys[0], otherSiteURLs)
				n.getNode("b").table.IsDrained = true
				n.getNode("b").applyTable()
				for _, id := range ids {
					n.advance(200 * time.Millisecond)
					n.setOutputKey(id, originals[id], keys[1], otherSiteURLs)
				}
				n.advance(moveTimeout + time.Second)
				if senderIDs, expected := n.listSenderIDs(siteURL), map[string]string{"site": "a", "b": "b"}[keys[1]]; senderIDs != expected {
					t.Errorf("the senders are %q after the move, expected %q", senderIDs, expected)
				}
				n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, 20*time.Millisecond)
			})
		}
	}
}

func TestGatewayKeepsAMovedURLUntilTheSourceHasTheUpdate(t *testing.T) {
	// The receivers stop waiting for a mark after computeMaxAge.
	for _, tableDelay := range []time.Duration{networkLatency + moveTimeout + time.Second, 10 * time.Second} {
		t.Run(tableDelay.String(), func(t *testing.T) {
			t.Parallel()
			n, originals := newKeyNetwork(t, "a", nil)
			for _, id := range []string{"s", "a", "b"} {
				n.getNode(id).table.ManagerClockOrigin = handoverTime.Add(-time.Duration(n.getNode(id).readClock()))
			}
			n.setOutputKey("a", originals["a"], "b", nil)
			n.setOutputKey("b", originals["b"], "b", nil)
			n.advance(tableDelay)
			n.setSourceStart(moveTime)
			if n.advance(time.Second); len(n.getNode("a").measure().Receivers[1].Outputs) != 0 {
				t.Error("a has an output after the move")
			}
			n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, 20*time.Millisecond)
		})
	}
}

func TestOutputMovesBetweenTheKeysOfTwoGateways(t *testing.T) {
	for _, otherSiteURLs := range [][]string{nil, {"udp://127.0.0.1:6012"}} {
		for _, ids := range [][3]string{{"s", "a", "b"}, {"b", "s", "a"}, {"a", "b", "s"}} {
			t.Run(fmt.Sprintf("order of the tables %v, other outputs %d", ids, len(otherSiteURLs)), func(t *testing.T) {
				t.Parallel()
				n, originals := newKeyNetwork(t, "a", otherSiteURLs)
				for _, id := range ids {
					n.getNode(id).table.ManagerClockOrigin = handoverTime.Add(-time.Duration(n.getNode(id).readClock()))
				}
				for _, id := range ids {
					if id == "s" {
						n.setSourceStart(moveTime)
					} else {
						n.setOutputKey(id, originals[id], "b", otherSiteURLs)
					}
					n.advance(100 * time.Millisecond)
				}
				n.advance(time.Second)
				if outputs := n.getNode("a").measure().Receivers[1].Outputs; len(outputs) != len(otherSiteURLs) {
					t.Errorf("a has the outputs %v after the move", outputs)
				}
				n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, 20*time.Millisecond)
			})
		}
	}
}

func TestTakeEndsTheMoveOfItsURLAtTheOtherGateway(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		t.Run(fmt.Sprint("the moved stream is deleted: ", isDeleted), func(t *testing.T) {
			t.Parallel()
			n, originals := newKeyNetwork(t, "a", nil)
			n.setSourceStart(moveTime)
			n.setOutputKey("a", originals["a"], "b", nil)
			n.setOutputKey("b", originals["b"], "b", nil)
			n.advance(100 * time.Millisecond)
			n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
				taker := buildTaker(streams[0], networkLatency/4)
				editOutput(&taker, func(output *nodeapi.Output) { output.URLs = streams[0].Output.URLs })
				streams[0].IsDeleted = isDeleted
				return append(streams, taker)
			})
			n.advance(time.Second)
			n.expectReception(siteURL, n.finish(), reception{ssrcs: "12"}, 3*maxRepeatTime)
		})
	}
}

func TestOutputMovesToAGatewayWhoseTableIsLaterThanTheLatency(t *testing.T) {
	const tableDelay = networkLatency + 100*time.Millisecond
	n, originals := newKeyNetwork(t, "a", nil)
	n.setSourceStart(moveTime)
	n.setOutputKey("a", originals["a"], "b", nil)
	n.advance(tableDelay)
	n.setOutputKey("b", originals["b"], "b", nil)
	n.advance(time.Second)
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, 20*time.Millisecond)
}

const moveInterval = 100 * time.Millisecond

// moveRepeatedly gives siteURL each of keys in turn, beginning under that of a.
func moveRepeatedly(t *testing.T, keys ...string) *network {
	n, originals := newKeyNetwork(t, "a", nil)
	for index, key := range keys {
		n.setSourceStart(moveTime + nodeapi.Mark(index))
		for _, id := range []string{"a", "b"} {
			n.setOutputKey(id, originals[id], key, nil)
		}
		n.advance(moveInterval)
	}
	n.advance(time.Second)
	return n
}

func TestOutputMovesBackDuringAMoveToThePartner(t *testing.T) {
	for _, keys := range [][]string{{"b", "a"}, {"b", "a", "b"}, {"b", "a", "b", "a"}} {
		t.Run(fmt.Sprint(keys), func(t *testing.T) {
			t.Parallel()
			n := moveRepeatedly(t, keys...)
			n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, 20*time.Millisecond)
		})
	}
}

func TestOutputMovesOnToTheSiteDuringAMoveToThePartner(t *testing.T) {
	n := moveRepeatedly(t, "b", "site")
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, 20*time.Millisecond)
}

func TestRemovalOfAURLDuringItsMoveIsNoDiscontinuity(t *testing.T) {
	n, originals := newKeyNetwork(t, "a", nil)
	n.setSourceStart(moveTime)
	n.setOutputKey("a", originals["a"], "b", nil)
	n.advance(100 * time.Millisecond)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		editOutput(&streams[0], func(output *nodeapi.Output) { output.PartnerURLs, output.Intervals = nil, nil })
		return streams
	}, "a")
	n.advance(time.Second)
	if count := n.getNode("a").measure().Receivers[1].DiscontinuityCount; count != 0 {
		t.Errorf("discontinuity_count is %d, expected 0", count)
	}
}

func TestGatewayKeepsAURLOnlyForAMoveToItsPartner(t *testing.T) {
	for _, test := range []struct {
		name               string
		hasPartnerURLFirst bool
		expectedTime       time.Duration
	}{{"the partner is down", false, networkLatency}, {"both have had the URL", true, 0}} {
		t.Run(test.name, func(t *testing.T) {
			n, originals := newKeyNetwork(t, "a", nil)
			if n.getNode("b").isStopped = true; test.hasPartnerURLFirst {
				n.outputKeys["a"] = outputKey{} // The update only removes the URL at a.
			}
			n.setSourceStart(moveTime)
			n.setOutputKey("a", originals["a"], "b", nil)
			previousCount := len(n.decoders[siteURL].messages)
			n.advance(moveTimeout)
			if sent := time.Duration(len(n.decoders[siteURL].messages)-previousCount) * packetInterval; (sent - test.expectedTime).Abs() > 2*packetInterval {
				t.Errorf("a sent %v of the stream after the update, expected %v", sent, test.expectedTime)
			}
		})
	}
}

func TestOutputMovesToTheSiteKeyDuringATakeover(t *testing.T) {
	const tableDelay = 200 * time.Millisecond
	otherSiteURLs := []string{"udp://127.0.0.1:6012"}
	n, originals := newKeyNetwork(t, "a", otherSiteURLs)
	n.setOutputKey("b", originals["b"], "site", otherSiteURLs)
	n.advance(20 * time.Millisecond)
	n.getNode("a").table.IsDrained = true // This moves the lease to b while a has the old key.
	n.getNode("a").applyTable()
	n.advance(tableDelay)
	n.setOutputKey("a", originals["a"], "site", otherSiteURLs)
	n.advance(moveTimeout + time.Second)
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, 20*time.Millisecond)
}

// secondConnection is a connection to an exclusiveDecoder that succeeds only after the first has closed.
type secondConnection struct{ *exclusiveDecoder }

func (c secondConnection) OpenOutput(monotime.Time, *driver.StreamInfo, endpoint.Endpoint) (driver.Output, error) {
	return c, nil
}

func (c secondConnection) FillStatus(status *api.OutputStatus) {
	if c.freeAt != 0 {
		c.exclusiveDecoder.FillStatus(status)
	}
}

// moveDecoderURL gives exclusiveDecoderURL the key of owner in every table.
func (n *network) moveDecoderURL(owner string) {
	for _, id := range []string{"a", "b"} {
		n.setURLKey(id, *n.getEntry(id), exclusiveDecoderURL, owner, nil)
	}
	n.setSourceStart(n.outputKeys[owner].move.At)
}

func TestMovedSRTOutputKeepsItsMessagesUntilTheDecoderIsFree(t *testing.T) {
	for _, firstKey := range []string{"site", "a"} {
		t.Run("from the key "+firstKey, func(t *testing.T) {
			n, decoder := newNetworkWithExclusiveDecoder(t)
			n.getNode("b").gateway.env.Options.Drivers[endpoint.SchemeSRT] = secondConnection{decoder}
			if n.advance(time.Second); firstKey == "a" {
				n.moveDecoderURL("a")
				n.advance(moveTimeout + time.Second)
			}
			n.moveDecoderURL("b")
			n.advance(8 * time.Second)
			n.expectReception(exclusiveDecoderURL, n.finish(), reception{ssrcs: "1"}, decoder.lingerTime+plan.MaxGap)
		})
	}
}

// refusedConnection is one that an exclusiveDecoder never takes, because the other gateway has connected again by the time it is free.
type refusedConnection struct{ *exclusiveDecoder }

func (c refusedConnection) OpenOutput(monotime.Time, *driver.StreamInfo, endpoint.Endpoint) (driver.Output, error) {
	return c, nil
}

func (refusedConnection) FillStatus(*api.OutputStatus) {}
func (refusedConnection) Write(monotime.Time, []byte)  {}
func (refusedConnection) Close()                       {}

func TestSRTOutputMovesBackBeforeItsDecoderHasFollowed(t *testing.T) {
	const returnDelay = networkLatency + moveInterval
	n, decoder := newNetworkWithExclusiveDecoder(t)
	n.getNode("b").gateway.env.Options.Drivers[endpoint.SchemeSRT], decoder.lingerTime = refusedConnection{decoder}, 2*moveInterval
	n.moveDecoderURL("a")
	n.advance(moveTimeout + time.Second)
	n.moveDecoderURL("b")
	n.advance(returnDelay)
	n.moveDecoderURL("a")
	n.advance(networkLatency + moveTimeout)
	n.expectReception(exclusiveDecoderURL, n.finish(), reception{ssrcs: "1"}, returnDelay+plan.MaxGap)
}

func TestOutputMovesToAGatewayThatRestarts(t *testing.T) {
	n := newTakeNetwork(t)
	n.advance(time.Second)
	n.getNode("b").isStopped = true
	for _, id := range []string{"a", "b"} {
		n.setOutputKey(id, *n.getEntry(id), "b", nil)
	}
	n.getNode("b").start()
	n.advance(moveTimeout)
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, plan.MaxGap)
}

func TestOutputWithALongLatencyMovesToARestartedGateway(t *testing.T) {
	const latency = 5 * time.Second
	n := newTakeNetwork(t)
	for _, id := range []string{"a", "b"} {
		entry := *n.getEntry(id)
		editOutput(&entry, func(output *nodeapi.Output) { output.Latency = latency })
		n.setOutputKey(id, entry, "site", nil)
	}
	n.advance(latency + 2*time.Second)
	n.getNode("b").start()
	n.advance(time.Second)
	for _, id := range []string{"a", "b"} {
		n.setOutputKey(id, *n.getEntry(id), "b", nil)
	}
	n.advance(latency + moveTimeout)
	packetCount := n.finish()
	n.advance(latency)
	n.expectReception(siteURL, packetCount, reception{ssrcs: "1"}, plan.MaxGap)
}

func TestMoveToTheSiteKeyWaitsOnlyForAReachableOwner(t *testing.T) {
	for _, isOwnerDown := range []bool{false, true} {
		t.Run(fmt.Sprint("the owner is down: ", isOwnerDown), func(t *testing.T) {
			n := newTakeNetwork(t)
			original := *n.getEntry("a")
			for _, id := range []string{"a", "b"} {
				n.restartWithKey(id, *n.getEntry(id), "b", nil)
			}
			n.advance(1500 * time.Millisecond)
			n.getNode("b").isStopped = isOwnerDown
			n.advance(500 * time.Millisecond)
			n.setOutputKey("a", original, "site", nil)
			n.advance(1200 * time.Millisecond)
			const expectedCount = 100
			previousCount := len(n.decoders[siteURL].messages)
			n.advance(expectedCount * packetInterval)
			if count := len(n.decoders[siteURL].messages) - previousCount; count < expectedCount || (!isOwnerDown && count > expectedCount) {
				t.Errorf("the output got %d packets while the encoder sent %d", count, expectedCount)
			}
		})
	}
}

func TestOutputChangesItsKeyAgainDuringAMove(t *testing.T) {
	n := newTakeNetwork(t)
	n.advance(time.Second)
	for _, key := range []string{"b", "a"} {
		for _, id := range []string{"a", "b"} {
			n.setOutputKey(id, *n.getEntry(id), key, nil)
		}
		n.advance(500 * time.Millisecond)
	}
	n.advance(moveTimeout)
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, plan.MaxGap)
}

// resolvingDriver opens no output before resolvedAt, like a driver that looks up a host name.
type resolvingDriver struct {
	driver.Driver
	resolvedAt monotime.Time
}

func (d resolvingDriver) OpenOutput(now monotime.Time, stream *driver.StreamInfo, address endpoint.Endpoint) (driver.Output, error) {
	if now < d.resolvedAt {
		return nil, driver.ErrPending
	}
	return d.Driver.OpenOutput(now, stream, address)
}

func TestReplacingOutputKeepsItsMessagesUntilItOpens(t *testing.T) {
	p := newPair(t, 150*time.Millisecond)
	p.send(rateBps/2, 300*time.Millisecond, 1316)
	p.receiver.gateway.env.Options.Drivers[endpoint.SchemeUDP] = resolvingDriver{p.endpoints, p.now.Add(100 * time.Millisecond)}
	p.changeStream(func(entry *nodeapi.Stream) {
		editOutput(entry, func(output *nodeapi.Output) { output.URLs = []string{siteURL} })
	})
	p.send(rateBps/2, 300*time.Millisecond, 1316)
	p.advance(300 * time.Millisecond)
	p.sent = p.sent[len(p.endpoints[timedURL].messages):]
	p.expectAllDelivered(siteURL)
}

func TestOutputMovesToTheSiteKeyInPlaceOfItsOnlyURL(t *testing.T) {
	for _, owner := range []string{"a", "b"} {
		t.Run(owner, func(t *testing.T) {
			n := newTakeNetwork(t)
			n.stopEncoders(true)
			for _, id := range []string{"a", "b"} {
				n.restartWithKey(id, *n.getEntry(id), owner, []string{"udp://127.0.0.1:6012"})
			}
			n.advance(1500 * time.Millisecond)
			n.packetCount = 0
			n.stopEncoders(false)
			n.advance(time.Second)
			for _, id := range []string{"a", "b"} {
				n.setOutputKey(id, *n.getEntry(id), "site", nil)
			}
			n.advance(time.Second)
			n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, 20*time.Millisecond)
		})
	}
}

func TestFailureOfADrainedGatewayDuringAMoveToTheSiteLosesNothing(t *testing.T) {
	otherSiteURLs := []string{"udp://127.0.0.1:6012"}
	n, originals := newKeyNetwork(t, "b", otherSiteURLs)
	n.getNode("b").table.IsDrained = true
	n.getNode("b").applyTable()
	n.advance(time.Second)
	for _, id := range []string{"a", "b"} {
		n.setOutputKey(id, originals[id], "site", otherSiteURLs)
	}
	n.advance(moveTimeout / 2)
	n.getNode("b").isStopped = true
	n.advance(moveTimeout)
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, 20*time.Millisecond)
}

func TestMovedOutputOfOneGatewayIsNotDisturbedByItsPartner(t *testing.T) {
	for name, injectFault := range gatewayFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := moveRepeatedly(t, "b")
			injectFault(n, "a", 1500*time.Millisecond)
			n.advance(2 * time.Second)
			n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, 2*packetInterval)
			if count := n.getNode("b").measure().Receivers[1].DiscontinuityCount; count != 0 {
				t.Errorf("discontinuity_count is %d, expected 0", count)
			}
		})
	}
}

func TestFormerGatewayOfAMovedOutputNeverTakesItOver(t *testing.T) {
	n := moveRepeatedly(t, "b")
	n.getNode("b").isStopped = true
	sentCount := len(n.decoders[siteURL].messages)
	n.advance(2 * time.Second)
	n.getNode("a").start()
	n.advance(3 * time.Second)
	if count := len(n.decoders[siteURL].messages) - sentCount; count != 0 || n.listSenderIDs(siteURL) != "b" {
		t.Errorf("a sent %d messages, and the senders are %q", count, n.listSenderIDs(siteURL))
	}
}

func TestMovedOutputSurvivesAnOrderlyRestartOfItsGateway(t *testing.T) {
	for _, keys := range [][]string{{"b"}, {"site", "b"}} {
		n := moveRepeatedly(t, keys...)
		n.getNode("b").gateway.Close()
		gatewayFaults["kill"](n, "b", 200*time.Millisecond)
		n.advance(2 * time.Second)
		n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, plan.MaxGap)
	}
}

func TestOutputThatHasMovedToTheSiteSurvivesEachGateway(t *testing.T) {
	for name, injectFault := range gatewayFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := moveRepeatedly(t, "site")
			for _, id := range []string{"a", "b"} {
				injectFault(n, id, time.Second)
				n.advance(2 * time.Second)
			}
			n.expectReception(siteURL, n.finish(), reception{ssrcs: "1", repeatCount: 2 * maxRepeatCount}, maxProgressSkew)
		})
	}
}

func TestURLThatIsReplacedDuringItsMoveLosesNothing(t *testing.T) {
	const replacingURL = "udp://127.0.0.1:6012"
	n, originals := newKeyNetwork(t, "a", nil)
	n.setSourceStart(moveTime)
	for _, url := range []string{siteURL, replacingURL} {
		for _, id := range []string{"a", "b"} {
			n.setURLKey(id, originals[id], url, "b", nil)
		}
		n.advance(moveInterval)
	}
	n.advance(time.Second)
	packetCount, joined := n.finish(), n.decoders[siteURL]
	joined.messages = slices.Concat(joined.messages, n.decoders["a "+replacingURL].messages, n.decoders["b "+replacingURL].messages)
	n.expectReception(siteURL, packetCount, reception{ssrcs: "1"}, smoothGap)
}

func TestBacklogOfTheFormerGatewayDoesNotDelayAMovedOutput(t *testing.T) {
	n, originals := newKeyNetwork(t, "a", nil)
	gatewayFaults["cut"](n, "a", 2500*time.Millisecond)
	n.advance(100 * time.Millisecond)
	for _, node := range n.nodes {
		node.table.ManagerClockOrigin = handoverTime.Add(-time.Duration(node.readClock()))
	}
	n.setSourceStart(moveTime)
	for _, id := range []string{"a", "b"} {
		n.setOutputKey(id, originals[id], "b", nil)
	}
	n.advance(networkLatency + maxProgressSkew)
	received := n.decoders[siteURL].messages
	delay := time.Duration(n.packetCount-getPacketIndex(received[len(received)-1])) * packetInterval
	count := n.getNode("b").measure().Receivers[1].DiscontinuityCount
	if got := n.summarizeReception(siteURL, n.finish()); delay > networkLatency+maxRepeatTime || count != 1 || got.repeatCount > 0 {
		t.Errorf("the output got %+v with a delay of %v and %d discontinuities, expected the latency and 1", got, delay, count)
	}
}
