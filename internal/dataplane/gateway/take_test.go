package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// newTakeNetwork returns a network whose stream has only the first encoder.
func newTakeNetwork(t *testing.T) *network {
	n := newNetwork(t, api.SourceModeSwitch, atSameGateway)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		streams[0].BackupInput, streams[0].Selection = nil, nil
		return streams
	})
	return n
}

// buildTaker returns the entry of a stream from the second encoder, which takes timedURL and siteURL from programme.
func buildTaker(programme nodeapi.Stream, latency time.Duration) nodeapi.Stream {
	taker := programme
	if taker.Number, taker.ID = 2, "news"; taker.Input != nil {
		taker.Input = &nodeapi.Input{URL: backupURL}
	}
	editOutput(&taker, func(output *nodeapi.Output) {
		output.URLs, output.Latency = []string{timedURL}, latency
		output.Intervals = map[string]nodeapi.OutputInterval{timedURL: {TakeRank: 1}, siteURL: {TakeRank: 1}}
	})
	return taker
}

func TestTakeCutsAndReturnsWithoutAPause(t *testing.T) {
	releases := map[string]func(streams []nodeapi.Stream) []nodeapi.Stream{
		"deleted":    func(streams []nodeapi.Stream) []nodeapi.Stream { streams[1].IsDeleted = true; return streams },
		"pre-empted": func(streams []nodeapi.Stream) []nodeapi.Stream { return streams[:1] },
		"taken back": func(streams []nodeapi.Stream) []nodeapi.Stream {
			editOutput(&streams[0], func(output *nodeapi.Output) {
				output.Intervals = map[string]nodeapi.OutputInterval{timedURL: {TakeRank: 2}, siteURL: {TakeRank: 2}}
			})
			return streams
		},
	}
	for name, release := range releases {
		for _, latency := range []time.Duration{0, 1500 * time.Millisecond} {
			for _, holderID := range []string{"a", "b"} {
				t.Run(fmt.Sprintf("%s, latency %v, holder %s", name, latency, holderID), func(t *testing.T) {
					n := newTakeNetwork(t)
					for _, isDrained := range []bool{holderID == "b", false} {
						n.getNode("a").table.IsDrained = isDrained
						n.getNode("a").applyTable()
						n.advance(500 * time.Millisecond)
					}
					n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
						return append(streams, buildTaker(streams[0], latency))
					})
					n.advance(2 * time.Second)
					measured := n.getNode(holderID).measure()
					if takerID := measured.Receivers[1].Outputs[0].TakenBy; takerID != "news" || len(measured.LeasedStreams) != 2 {
						t.Errorf("taken_by is %q and %s holds the leases %v, expected news and both", takerID, holderID, measured.LeasedStreams)
					}
					n.editTables(release)
					n.advance(2 * time.Second)
					packetCount := n.finish()
					for _, decoder := range []string{siteURL, "a " + timedURL, "b " + timedURL} {
						n.expectReception(decoder, packetCount, reception{ssrcs: "121"}, 20*time.Millisecond)
					}
					n.expectReception("a "+directURL, packetCount, reception{ssrcs: "1"}, 20*time.Millisecond)
					if status := n.getNode("a").measure().Receivers[1]; status.DiscontinuityCount != 0 {
						t.Errorf("the displaced stream has the status %+v, expected no discontinuity", status)
					}
				})
			}
		}
	}
}

func TestTakeSurvivesTheHoldersFailure(t *testing.T) {
	for _, killDelay := range []time.Duration{0, 190 * time.Millisecond, 230 * time.Millisecond, time.Second} {
		n := newTakeNetwork(t)
		n.advance(time.Second)
		n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
			return append(streams, buildTaker(streams[0], 200*time.Millisecond))
		})
		n.advance(killDelay)
		n.getNode("a").isStopped = true
		n.advance(2 * time.Second)
		n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream { return streams[:1] })
		n.advance(time.Second)
		n.expectReception(siteURL, n.finish(), reception{ssrcs: "121", repeatCount: 5}, plan.MaxGap)
	}
}

func TestTakeThatArrivesDuringAShortHoldCutsWithoutAPause(t *testing.T) {
	n := newTakeNetwork(t)
	n.advance(time.Second)
	node := n.getNode("a")
	node.gateway.SetHeld(node.readClock(), false) // A node calls it before each Step.
	node.gateway.SetHeld(node.readClock(), true)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		return append(streams, buildTaker(streams[0], 800*time.Millisecond))
	})
	n.holdGateway("a", 20*time.Millisecond)
	n.advance(2 * time.Second)
	packetCount := n.finish()
	for _, decoder := range []string{siteURL, "a " + timedURL} {
		n.expectReception(decoder, packetCount, reception{ssrcs: "12"}, 50*time.Millisecond)
	}
}

func TestSilentTakerStillDisplacesTheProgramme(t *testing.T) {
	n := newTakeNetwork(t)
	n.encoders[1].isStopped = true
	n.advance(time.Second)
	takenAt := n.now
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream { return append(streams, buildTaker(streams[0], 0)) })
	n.advance(time.Second)
	if delay := slices.Max(n.decoders[siteURL].times).Sub(takenAt); delay > plan.MaxGap {
		t.Errorf("the programme continued for %v, expected at most %v", delay, plan.MaxGap)
	}
}

func TestTakeWaitsForTheGatewayThatSendsTheOutput(t *testing.T) {
	n := newTakeNetwork(t)
	addTaker := func(streams []nodeapi.Stream) []nodeapi.Stream {
		taker := buildTaker(streams[0], 0)
		taker.Routes = slices.Clone(taker.Routes)
		taker.Routes[0].Hitless = true // so that it reaches b without a
		return append(streams, taker)
	}
	n.advance(time.Second)
	n.editTables(addTaker, "s", "t", "r1", "r2", "r3", "r4", "b")
	n.advance(2 * time.Second)
	n.editTables(addTaker, "a")
	n.advance(2 * time.Second)
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "12"}, plan.MaxGap)
}

func TestEndedTakerWithAFailedSourceReturnsTheOutput(t *testing.T) {
	n := newTakeNetwork(t)
	n.advance(time.Second)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		return append(streams, buildTaker(streams[0], 200*time.Millisecond))
	})
	n.advance(time.Second)
	n.encoders[1].isStopped = true // and no SignalStreamEnded follows
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream { streams[1].IsDeleted = true; return streams }, "a", "b")
	n.advance(time.Second)
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "121"}, plan.MaxGap)
}

// setTakeInterval sets the interval of both outputs that buildTaker takes.
func setTakeInterval(entry *nodeapi.Stream, interval nodeapi.OutputInterval) {
	editOutput(entry, func(output *nodeapi.Output) {
		output.Intervals = map[string]nodeapi.OutputInterval{timedURL: interval, siteURL: interval}
	})
}

func TestTakeByARunningStreamDoesNotPause(t *testing.T) {
	const start = nodeapi.Mark(1e18)
	for _, sourceDelay := range []time.Duration{0, time.Second} {
		t.Run(fmt.Sprint("the source learns after ", sourceDelay), func(t *testing.T) {
			n := newTakeNetwork(t)
			n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
				taker := buildTaker(streams[0], networkLatency)
				editOutput(&taker, func(output *nodeapi.Output) {
					output.URLs, output.SiteURLs = []string{"udp://127.0.0.1:6010"}, []string{"udp://127.0.0.1:6012"}
				})
				return append(streams, taker)
			})
			n.advance(2 * time.Second)
			for _, node := range n.nodes {
				node.table.ManagerClockOrigin = time.Unix(0, int64(start)-int64(node.readClock()))
			}
			n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
				setTakeInterval(&streams[1], nodeapi.OutputInterval{Start: start, TakeRank: 1})
				output := streams[1].Output
				output.URLs, output.SiteURLs = append(output.URLs, timedURL), append(output.SiteURLs, siteURL)
				return streams
			}, "a", "b")
			n.advance(sourceDelay)
			n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream { streams[1].LatestStart = start; return streams }, "s")
			n.advance(2 * time.Second)
			packetCount := n.finish()
			for _, decoder := range []string{siteURL, "a " + timedURL} {
				n.expectReception(decoder, packetCount, reception{ssrcs: "12"}, 20*time.Millisecond)
			}
		})
	}
}

func TestTakerWaitsForTheBookingBeforeIt(t *testing.T) {
	n := newTakeNetwork(t)
	n.addNextBooking(2*time.Second, 200*time.Millisecond)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		setTakeInterval(&streams[1], nodeapi.OutputInterval{TakeRank: 1})
		return streams
	})
	n.advance(time.Second)
	n.startNextBooking()
	n.advance(4 * time.Second)
	packetCount := n.finish()
	for _, decoder := range []string{siteURL, "a " + timedURL} {
		n.expectReception(decoder, packetCount, reception{ssrcs: "1"}, 50*time.Millisecond)
	}
}

func TestSuspendedTakerKeepsTheOutputThroughAChange(t *testing.T) {
	for name, change := range map[string]func(*nodeapi.Stream){
		"a higher rank": func(taker *nodeapi.Stream) { setTakeInterval(taker, nodeapi.OutputInterval{TakeRank: 3}) },
		"another option": func(taker *nodeapi.Stream) {
			editOutput(taker, func(output *nodeapi.Output) {
				output.URLs = []string{timedURL + "?ttl=9"}
				output.Intervals = map[string]nodeapi.OutputInterval{output.URLs[0]: {TakeRank: 1}, siteURL: {TakeRank: 1}}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTakeNetwork(t)
			n.advance(time.Second)
			n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream { return append(streams, buildTaker(streams[0], 0)) })
			n.advance(500 * time.Millisecond)
			n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
				editOutput(&streams[1], func(output *nodeapi.Output) { output.IsSuspended = true })
				change(&streams[1])
				return streams
			})
			packetCount := n.finish()
			for _, decoder := range []string{siteURL, "a " + timedURL} {
				if ssrcs := n.summarizeReception(decoder, packetCount).ssrcs; ssrcs != "12" {
					t.Errorf("%s got the encoders %s, expected 12", decoder, ssrcs)
				}
			}
		})
	}
}

// The site's outputs of a booking wait together for its predecessor, and then have that much backlog.
func TestTakeBehindAHandoverDoesNotPause(t *testing.T) {
	const start, bookedURL = nodeapi.Mark(1e18), "udp://127.0.0.1:6012"
	for _, takeDelay := range []time.Duration{0, 500 * time.Millisecond, 1600 * time.Millisecond} {
		t.Run(fmt.Sprint("the take follows the handover by ", takeDelay), func(t *testing.T) {
			n := newTakeNetwork(t)
			n.stopEncoders(true)
			n.addNextBooking(1500*time.Millisecond, 0)
			n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
				programme := buildTaker(streams[0], networkLatency)
				programme.Number, programme.EndAt = 3, time.Time{}
				editOutput(&programme, func(output *nodeapi.Output) { output.URLs, output.Intervals = nil, nil })
				for index := range streams {
					editOutput(&streams[index], func(output *nodeapi.Output) { output.SiteURLs = []string{bookedURL} })
				}
				return append(streams, programme)
			})
			n.advance(100 * time.Millisecond)
			n.packetCount = 0
			n.stopEncoders(false)
			n.advance(2 * time.Second)
			n.startNextBooking()
			n.advance(takeDelay)
			interval := nodeapi.OutputInterval{TakeRank: 1}
			if takeDelay > 0 {
				interval.Start = start
			}
			for _, node := range n.nodes {
				node.table.ManagerClockOrigin = time.Unix(0, int64(start)-int64(node.readClock()))
			}
			n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
				editOutput(&streams[1], func(output *nodeapi.Output) {
					output.SiteURLs, output.Intervals = []string{bookedURL, siteURL}, map[string]nodeapi.OutputInterval{siteURL: interval}
				})
				streams[1].LatestStart = interval.Start
				return streams
			})
			firstIndex := n.packetCount
			n.advance(4 * time.Second)
			n.expectReception(siteURL, n.finish(), reception{ssrcs: "21"}, 20*time.Millisecond)
			if !slices.ContainsFunc(n.decoders[siteURL].messages, func(packet []byte) bool { return packet[11] == 1 && getPacketIndex(packet) == firstIndex }) {
				t.Errorf("%s lacks packet %d, which is the taker's first", siteURL, firstIndex)
			}
		})
	}
}

// buildSilentStream returns the entry of a stream without an encoder, which has the site's output url with takeRank.
func buildSilentStream(entry nodeapi.Stream, number uint32, url string, takeRank uint64) nodeapi.Stream {
	if entry.Number, entry.ID = number, fmt.Sprint("silent-", number); entry.Input != nil {
		entry.Input = &nodeapi.Input{URL: fmt.Sprint("udp://127.0.0.1:", 5010+number)}
	}
	editOutput(&entry, func(output *nodeapi.Output) {
		output.URLs, output.SiteURLs, output.Intervals = nil, []string{url}, map[string]nodeapi.OutputInterval{url: {TakeRank: takeRank}}
	})
	return entry
}

func TestTakeFromStreamsThatDifferentGatewaysSend(t *testing.T) {
	const otherURL, takenURL = "udp://127.0.0.1:6012", "udp://127.0.0.1:6014"
	n := newTakeNetwork(t)
	// The programme's lease follows that of an earlier taker, so it stays at b.
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		editOutput(&streams[0], func(output *nodeapi.Output) { output.SiteURLs = []string{takenURL, siteURL} })
		return append(streams, buildSilentStream(streams[0], 3, takenURL, 1))
	})
	for _, isDrained := range []bool{true, false} {
		n.getNode("a").table.IsDrained = isDrained
		n.getNode("a").applyTable()
		n.advance(time.Second)
	}
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		return append(streams, buildSilentStream(streams[0], 4, otherURL, 0))
	})
	n.advance(500 * time.Millisecond)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		taker := buildTaker(streams[0], 200*time.Millisecond)
		editOutput(&taker, func(output *nodeapi.Output) {
			output.SiteURLs, output.Intervals[otherURL] = []string{otherURL, siteURL}, nodeapi.OutputInterval{TakeRank: 1}
		})
		return slices.Insert(streams, 1, taker)
	})
	n.advance(2 * time.Second)
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "12"}, 20*time.Millisecond)
}

// addTaker gives every running node the entry of buildTaker.
func (n *network) addTaker(latency time.Duration) {
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		return append(streams, buildTaker(streams[0], latency))
	})
}

// restartHeld starts a new process of the gateway id, which gets its table during a hold.
func (n *network) restartHeld(id string) {
	n.getNode(id).startHeld()
	n.holdGateway(id, 20*time.Millisecond)
}

func TestOrderlyRestartKeepsTheTimeOfACut(t *testing.T) {
	for name, test := range map[string]struct {
		// takeAge is the time from the take to the shutdown.
		takeAge    time.Duration
		takerStops bool
	}{
		"take during the restart":   {},
		"take before the restart":   {takeAge: 100 * time.Millisecond},
		"silent taker that has cut": {takeAge: time.Second, takerStops: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTakeNetwork(t)
			node, decoder := n.getNode("a"), "a "+timedURL
			if n.advance(time.Second); test.takeAge > 0 {
				n.addTaker(800 * time.Millisecond)
				n.advance(test.takeAge)
			}
			if test.takerStops {
				n.encoders[1].isStopped = true
				n.advance(time.Second)
			}
			node.gateway.Close()
			if node.isStopped = true; test.takeAge == 0 {
				n.addTaker(800 * time.Millisecond)
			}
			n.restartHeld("a")
			n.advance(2 * time.Second)
			got, gap := n.summarizeReception(decoder, 0), n.decoders[decoder].computeMaxGap()
			if got.ssrcs != "12" || gap > 100*time.Millisecond {
				t.Errorf("the decoder got the encoders %q with a gap of %v, expected 12 and at most 100 ms", got.ssrcs, gap)
			}
		})
	}
}

func TestCrashKeepsTheTimeOfACut(t *testing.T) {
	const takerLatency = 1500 * time.Millisecond
	n, decoder := newTakeNetwork(t), "a "+timedURL
	n.advance(time.Second)
	n.addTaker(takerLatency)
	node := n.getNode("a")
	node.table.ManagerClockOrigin = handoverTime.Add(-time.Duration(node.readClock()))
	setTakeInterval(&node.table.Streams[1], nodeapi.OutputInterval{TakeRank: 1, TakenAt: nodeapi.Mark(handoverTime.UnixNano())})
	n.advance(100 * time.Millisecond)
	n.restartHeld("a")
	n.advance(3 * time.Second)
	// Any crash pauses the output for the latency of the stream that is on air.
	if got, gap := n.summarizeReception(decoder, 0), n.decoders[decoder].computeMaxGap(); got.ssrcs != "12" || gap > networkLatency+plan.MaxGap {
		t.Errorf("the decoder got the encoders %q with a gap of %v, expected 12 and at most %v", got.ssrcs, gap, networkLatency+plan.MaxGap)
	}
}

func TestBookedTakeThatStartsDuringALongHoldCutsWithoutAPause(t *testing.T) {
	n := newTakeNetwork(t)
	node, startAt := n.getNode("a"), time.Unix(1e9, 0)
	node.table.ManagerClockOrigin = startAt.Add(-time.Duration(node.readClock()) - 2*time.Second)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		taker := buildTaker(streams[0], 800*time.Millisecond)
		taker.StartAt, taker.IsScheduled = startAt, true
		return append(streams, taker)
	})
	n.advance(500 * time.Millisecond)
	node.gateway.SetHeld(node.readClock(), false)
	node.gateway.SetHeld(node.readClock(), true)
	n.advance(1500 * time.Millisecond)
	n.editTables(func(streams []nodeapi.Stream) []nodeapi.Stream {
		streams[1].StartAt, streams[1].IsScheduled = time.Time{}, false
		return streams
	})
	n.holdGateway("a", 100*time.Millisecond)
	decoder, resumedAt := n.decoders["a "+timedURL], n.now
	decoder.times = []monotime.Time{resumedAt}
	n.advance(2 * time.Second)
	if gap := decoder.computeMaxGap(); gap > 50*time.Millisecond {
		t.Errorf("the output paused for %v after the hold, expected at most 50 ms", gap)
	}
}

// The first table of a process comes from its disk, without the managers' time.
func TestCrashAfterACutDoesNotReturnTheDisplacedStream(t *testing.T) {
	for _, learnsTime := range []bool{false, true} {
		n, decoder := newTakeNetwork(t), "a "+timedURL
		n.advance(time.Second)
		n.addTaker(1500 * time.Millisecond)
		node := n.getNode("a")
		origin := handoverTime.Add(-time.Duration(node.readClock()))
		setTakeInterval(&node.table.Streams[1], nodeapi.OutputInterval{TakeRank: 1, TakenAt: nodeapi.Mark(handoverTime.UnixNano())})
		n.advance(2 * time.Second)
		node.startHeld()
		n.advance(20 * time.Millisecond)
		if learnsTime {
			node.table.ManagerClockOrigin = origin
			node.applyTable()
		}
		node.gateway.SetHeld(node.readClock(), false)
		n.advance(3 * time.Second)
		if got := n.summarizeReception(decoder, 0); got.ssrcs != "12" {
			t.Errorf("learnsTime is %t: the decoder got the encoders %q, expected 12", learnsTime, got.ssrcs)
		}
	}
}

// startHeld starts a process whose first table may be out of date.
func (n *networkNode) startHeld() {
	streams := n.table.Streams
	n.table.Streams = nil
	n.start()
	n.gateway.SetHeld(n.readClock(), true)
	n.table.Streams = streams
	n.applyTable()
}
