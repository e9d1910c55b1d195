package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/simulation/oracle"
)

// runRegions runs test for single gateways and for pairs, at a low and a high latency.
func runRegions(t *testing.T, test func(r *region)) {
	for _, hasPairs := range []bool{false, true} {
		for _, latencyMs := range []float64{150, 1200} {
			t.Run(fmt.Sprintf("pairs=%v,latency_ms=%v", hasPairs, latencyMs), func(t *testing.T) {
				t.Parallel()
				r := startRegion(t, regionOptions{eastCount: 4, hasPairs: hasPairs, networkLatencyMs: latencyMs, gameLatencyMs: latencyMs})
				test(r)
				r.checkBystanders()
			})
		}
	}
}

func (r *region) checkEast(expected ...string) {
	r.Helper()
	for _, id := range r.eastIDs {
		r.checkOutput(id, maxTakePause, expected...)
	}
}

func TestTakeSwitches120SitesOnCircuitsThatHoldOneFeed(t *testing.T) {
	t.Parallel()
	r := startRegion(t, regionOptions{eastCount: 120, networkLatencyMs: 400, gameLatencyMs: 400})
	addition := admission.UpdateStream{ID: "game", Patch: api.StreamPatch{AddReceivers: []string{"east0"}}}
	if err := r.network.Submit(addition); !api.IsProblem(err, api.ProblemRefused) {
		t.Fatalf("a second feed for a circuit returned %v, expected a refusal", err)
	}
	var requestTimes []time.Duration
	for _, request := range []admission.Request{newTake("game", "region=east"), admission.ReleaseStream{ID: "game"}} {
		requestTimes = append(requestTimes, r.network.Elapsed())
		r.sendRequest(request)
		r.network.Run(1500 * time.Millisecond)
	}
	var longestPause, longestDelay time.Duration
	for _, id := range r.eastIDs {
		starts, pause := r.checkOutput(id, maxTakePause, "network", "game", "network")
		longestPause = max(longestPause, pause)
		longestDelay = max(longestDelay, starts[1].At-requestTimes[0], starts[2].At-requestTimes[1])
	}
	t.Logf("the last decoder switched %v after the request, with a latency of 400 ms; the longest pause was %v", longestDelay, longestPause)
	if longestDelay > time.Second {
		t.Errorf("a site switched after %v, expected at most 1 s", longestDelay)
	}
	r.checkBystanders()
}

func TestTakeAndReleaseOfSomeSites(t *testing.T) {
	runRegions(t, func(r *region) {
		r.sendRequest(newTake("game", "region=east"))
		r.network.Run(3 * time.Second)
		r.sendRequest(admission.ReleaseStream{ID: "game", Spec: api.ReleaseSpec{Receivers: r.eastIDs[:1]}})
		r.network.Run(6 * time.Second)
		r.checkOutput(r.eastIDs[0], maxTakePause, "network", "game", "network")
		r.checkOutput(r.eastIDs[1], maxTakePause, "network", "game")
		r.sendRequest(admission.ReleaseStream{ID: "game"})
		r.network.Run(6*time.Second + nodeapi.MaxCutDelay)
		r.checkEast("network", "game", "network")
		game, network := r.network.State().FindStream("game"), r.network.State().FindStream("network")
		if receivers := game.Base().Plan.ListReceivers(r.network.graph); len(receivers) != 1 || len(game.TakenSites)+len(network.Takes) > 0 || !game.IsActive {
			r.Errorf("after the release, game has the receivers %v and the sites %v, and network the takes %v", receivers, game.TakenSites, network.Takes)
		}
	})
}

func TestBookedTakesRunWithoutManagers(t *testing.T) {
	runRegions(t, func(r *region) {
		r.createStream("news", "studio", r.network.State().FindStream("game").LatencyMs(), "monitor")
		startAt := r.network.Elapsed() + 2*time.Second
		game, news := newTake("game", "region=east"), newTake("news", "region=east")
		game.Spec.StartAt, game.Spec.EndAt = convertToWallClock(startAt), convertToWallClock(startAt+6*time.Second)
		news.Spec.StartAt, news.Spec.EndAt = convertToWallClock(startAt+2*time.Second), convertToWallClock(startAt+4*time.Second)
		r.sendRequest(game)
		r.sendRequest(news)
		r.network.KillManager()
		r.network.Run(11 * time.Second)
		for _, id := range r.eastIDs {
			starts, _ := r.checkOutput(id, maxTakePause, "network", "game", "news", "game", "network")
			for index, start := range starts[1:] {
				expected := startAt + time.Duration(index)*2*time.Second
				if sentAt := start.Programme.SentAt[start.Index]; (sentAt - expected).Abs() > 100*time.Millisecond {
					r.Errorf("%s switched to %v, expected a message that was sent at about %v", id, start, expected)
				}
			}
		}
	})
}

func TestShortTakeAndAnImmediateSecondOne(t *testing.T) {
	runRegions(t, func(r *region) {
		for range 2 {
			r.sendRequest(newTake("game", "region=east"))
			r.network.Run(400 * time.Millisecond)
			r.sendRequest(admission.ReleaseStream{ID: "game"})
			r.sendRequest(newTake("game", "region=east"))
			r.network.Run(2500 * time.Millisecond)
			r.sendRequest(admission.ReleaseStream{ID: "game"})
			r.network.Run(2 * time.Second)
		}
		r.checkEast("network", "game", "network", "game", "network", "game", "network", "game", "network")
	})
}

func TestDeletedTakerReturnsTheOutputs(t *testing.T) {
	runRegions(t, func(r *region) {
		r.createStream("news", "studio", r.network.State().FindStream("game").LatencyMs(), "monitor")
		r.sendRequest(newTake("news", "region=east"))
		r.network.Run(2 * time.Second)
		r.sendRequest(admission.DeleteStream{ID: "news"})
		r.network.Run(4 * time.Second)
		r.checkEast("network", "news", "network")
		if takes := r.network.State().FindStream("network").Takes; len(takes) > 0 {
			r.Errorf("the takes %v have outlasted their taker", takes)
		}
	})
}

// A lost cancellation would leave both streams on the circuit, which the check of the guarantees finds.
func TestTakeOnLossyCircuits(t *testing.T) {
	t.Parallel()
	r := startRegion(t, regionOptions{eastCount: 20, networkLatencyMs: 600, gameLatencyMs: 600})
	setUplinkLoss := func(percent float64) {
		for _, id := range r.eastIDs {
			for _, neighbor := range r.network.graph.Neighbors(r.network.getNode(id).index) {
				r.network.arcs[neighbor.Arc].SetConditions(wan.Conditions{LossPercent: percent})
			}
		}
	}
	take, startAt := newTake("game", "region=east"), r.network.Elapsed()+time.Second
	take.Spec.StartAt, take.Spec.EndAt = convertToWallClock(startAt), convertToWallClock(startAt+2*time.Second)
	r.sendRequest(take)
	r.network.Run(startAt - r.network.Elapsed())
	for range 2 {
		setUplinkLoss(30)
		r.network.Run(40 * time.Millisecond)
		setUplinkLoss(0)
		r.network.Run(1960 * time.Millisecond)
	}
	r.checkEast("network", "game", "network")
	r.checkBystanders()
}

func TestTakeContinuesAfterALateExtensionOfItsTaker(t *testing.T) {
	for _, options := range []regionOptions{
		{eastCount: 4}, {eastCount: 4, hasPairs: true},
		{eastCount: 4, networkLatencyMs: 400, gameLatencyMs: 400}, {eastCount: 4, hasPairs: true, networkLatencyMs: 400, gameLatencyMs: 400},
	} {
		t.Run(fmt.Sprintf("%+v", options), func(t *testing.T) {
			t.Parallel()
			r := startRegion(t, options)
			endAt := r.network.Elapsed() + 3*time.Second
			r.sendRequest(admission.UpdateStream{ID: "game", Patch: api.StreamPatch{EndAt: convertToWallClock(endAt)}})
			r.sendRequest(newTake("game", "region=east"))
			r.network.Run(endAt - r.network.Elapsed() - Period)
			r.sendRequest(admission.UpdateStream{ID: "game", Patch: api.StreamPatch{OpenEnded: true}})
			r.network.Run(4 * time.Second)
			for _, id := range r.eastIDs {
				deliveries := r.outputs[id].Deliveries
				if last := deliveries[len(deliveries)-1]; last.Programme.Name != "game" || r.network.Elapsed()-last.At > maxTakePause {
					t.Errorf("at %v, the last message at %s is %v, expected a recent one of game", r.network.Elapsed(), id, last)
				}
			}
		})
	}
}

// An SRT decoder stays connected only while one gateway sends the output of a pair.
func TestOneGatewayOfAPairSendsEveryTake(t *testing.T) {
	for _, latencyMs := range []float64{0, 300} {
		for _, isDrainedBetween := range []bool{false, true} {
			t.Run(fmt.Sprintf("latency_ms=%v,drain=%v", latencyMs, isDrainedBetween), func(t *testing.T) {
				t.Parallel()
				r := startRegion(t, regionOptions{eastCount: 8, hasPairs: true, networkLatencyMs: latencyMs, gameLatencyMs: latencyMs})
				steadyAt := r.network.Elapsed()
				r.takeAndRelease(1100 * time.Millisecond)
				if isDrainedBetween { // The owner's lease moves while the taker has its returned outputs.
					for _, id := range r.eastIDs {
						submitRequest(t, r.network, admission.Drain{Target: id + "-a", AllowExposed: true})
					}
					r.network.Run(500 * time.Millisecond)
					for _, id := range r.eastIDs {
						submitRequest(t, r.network, admission.Undrain{Target: id + "-a"})
					}
					r.network.Run(100 * time.Millisecond)
					steadyAt = r.network.Elapsed()
				}
				r.takeAndRelease(1503 * time.Millisecond)
				r.takeAndRelease(2006 * time.Millisecond)
				for _, id := range r.eastIDs {
					r.checkOutput(id, maxTakePause, "network", "game", "network", "game", "network", "game", "network")
					deliveries := r.outputs[id].Deliveries
					for index, delivery := range deliveries[1:] {
						if previous := deliveries[index]; previous.At > steadyAt && delivery.Gateway != previous.Gateway {
							t.Errorf("%s got %v after %v, expected both from one gateway", id, delivery, previous)
						}
					}
				}
			})
		}
	}
}

// takeAndRelease lends the outputs of the east to the game for a second, and then runs for ownerTime.
func (r *region) takeAndRelease(ownerTime time.Duration) {
	r.sendRequest(newTake("game", "region=east"))
	r.network.Run(time.Second)
	r.sendRequest(admission.ReleaseStream{ID: "game"})
	r.network.Run(ownerTime)
}

func TestGatewayThatHasMissedATakeStartsWithTheTaker(t *testing.T) {
	for _, latencyMs := range []float64{0, 150} {
		t.Run(fmt.Sprint("latency_ms=", latencyMs), func(t *testing.T) {
			t.Parallel()
			r := startRegion(t, regionOptions{eastCount: 4, networkLatencyMs: latencyMs, gameLatencyMs: latencyMs})
			for _, id := range r.eastIDs {
				r.network.Kill(id)
			}
			r.sendRequest(newTake("game", "region=east"))
			r.network.Run(time.Second)
			r.network.KillManager()
			for _, id := range r.eastIDs {
				r.outputs[id].Deliveries = nil
				r.network.Restart(id, true)
			}
			r.network.Run(4 * time.Second)
			r.checkEast("game")
		})
	}
}

func TestTakeOmitsTheBacklogOfAStalledSource(t *testing.T) {
	for _, isBooked := range []bool{false, true} {
		t.Run(fmt.Sprint("booked=", isBooked), func(t *testing.T) {
			t.Parallel()
			r := startRegion(t, regionOptions{eastCount: 2, networkLatencyMs: 150, gameLatencyMs: 150})
			take, startAt := newTake("game", "region=east"), r.network.Elapsed()+2*time.Second
			if isBooked {
				take.Spec.StartAt = convertToWallClock(startAt)
				r.sendRequest(take)
			}
			r.network.Run(startAt - r.network.Elapsed() - 700*time.Millisecond)
			r.network.SetPaused("stadium", true)
			r.network.Run(600 * time.Millisecond)
			r.network.SetPaused("stadium", false)
			r.network.Run(100 * time.Millisecond)
			if !isBooked {
				r.sendRequest(take)
			}
			r.network.Run(6 * time.Second)
			for _, id := range r.eastIDs {
				starts, _ := r.checkOutput(id, maxTakePause, "network", "game")
				if first := starts[1]; first.Programme.SentAt[first.Index] < startAt-30*time.Millisecond {
					t.Errorf("%s switched to %v, expected a message that was sent from %v on", id, first, startAt)
				}
			}
		})
	}
}

func TestTakerGetsAnOutputThatIsAddedDuringItsTake(t *testing.T) {
	runRegions(t, func(r *region) {
		const port = 7000
		r.sendRequest(newTake("game", "region=east"))
		r.network.Run(2 * time.Second)
		r.outputs["added"] = &oracle.Output{Name: "added"}
		r.equipment.Decoders[port] = r.outputs["added"]
		urls := append(slices.Clone(r.network.State().FindStream("network").Spec.Outputs["east0"]), fmt.Sprint("udp://127.0.0.1:", port))
		r.sendRequest(admission.UpdateStream{ID: "network", Patch: api.StreamPatch{Outputs: map[string]api.URLList{"east0": urls}}})
		r.network.Run(3 * time.Second)
		r.sendRequest(admission.ReleaseStream{ID: "game"})
		r.network.Run(3 * time.Second)
		r.checkOutput("added", maxTakePause, "game", "network")
		r.checkEast("network", "game", "network")
	})
}
