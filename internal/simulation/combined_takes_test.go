package simulation

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
	"github.com/palomar-broadcast/treecast/internal/simulation/oracle"
)

var takeScheduleCount = flag.Uint64("take-schedules", 12, "number of combined schedules in which each channel has a take and a release")

func TestCombinedSchedulesWithTakes(t *testing.T) { runSeeds(t, *takeScheduleCount, runTakeSchedule) }

func runTakeSchedule(t *testing.T, seed uint64) {
	runCombinedChannels(t, seed, (*process).runRegionalSwitch)
}

// takenSite is a site whose outputs a process lends to other streams.
type takenSite struct {
	id      string
	channel *channel
	owner   *oracle.Stream
}

// runRegionalSwitch is a runChannel in which one or two running streams take the outputs of one site.
// All have one latency. In the first channel, the site's links hold only one of them.
func (p *process) runRegionalSwitch() {
	isFirst := len(p.equipment.Encoders) == 0
	c := p.drawChannel()
	c.spec.LatencyMs = new(drawElement(p.random, 0, 150, 400, float64(p.highLatency.Milliseconds())))
	if isFirst {
		c.spec.RateMbps = largeRateMbps
	}
	site := takenSite{id: c.spec.Receivers[0], channel: c, owner: p.createStream(c, 0, oracle.Never, admission.CreateStream{})}
	if site.owner == nil {
		return
	}
	startAt := p.drawTime(0)
	endAt := max(p.drawTime(1), startAt+50*time.Millisecond)
	isBooked := p.random.IntN(2) == 0
	switch p.random.IntN(6) {
	case 0:
		p.startProcess(func(p *process) { p.runSiteTake(site, endAt, endAt+p.drawMilliseconds(500, 2000), isBooked) })
	case 1:
		p.startProcess(func(p *process) { p.moveTakenOutput(site) })
	}
	p.runSiteTake(site, startAt, endAt, isBooked)
}

// runSiteTake creates a stream, which may already have other outputs at site, and gives it the outputs there from startAt to endAt.
func (p *process) runSiteTake(site takenSite, startAt, endAt time.Duration, isBooked bool) {
	otherIDs := slices.DeleteFunc([]string{"g0", "g1", "g2", "g3", "g4"}, func(id string) bool {
		return slices.Contains(site.channel.spec.Receivers, id) || id == site.channel.spec.Source[:2]
	})
	game := p.addChannel(otherIDs[0], drawElement(p.random, "", otherIDs[0]))
	game.spec.LatencyMs = site.channel.spec.LatencyMs
	p.addReceiver(game, otherIDs[1])
	if p.random.IntN(4) == 0 {
		p.addReceiver(game, site.id)
	} else {
		game.spec.RateMbps = drawElement(p.random, game.spec.RateMbps, site.channel.spec.RateMbps)
	}
	running := p.createStream(game, 0, oracle.Never, admission.CreateStream{})
	if running == nil {
		return
	}
	taker := *running
	taker.Outputs, _ = site.channel.selectOutputs(site.id)
	taker.TakesOutputs = true
	taker.SwitchesAtReceiver = true
	request := admission.TakeStream{ID: taker.ID, Spec: api.TakeSpec{Receivers: []string{site.id}, From: site.owner.ID}}
	p.sleepUntil(startAt - 2500*time.Millisecond)
	if isBooked {
		taker.StartAt, taker.EndAt = startAt, endAt
		request.Spec.StartAt, request.Spec.EndAt = convertToWallClock(startAt), convertToWallClock(endAt)
	} else {
		p.sleepUntil(startAt)
	}
	var isAccepted bool
	description := fmt.Sprintf("%s takes %s from %s, booked=%v from %v until %v", taker.ID, site.id, site.owner.ID, isBooked, startAt, endAt)
	if taker.Create, isAccepted = p.sendRequest(description, request); !isAccepted {
		return
	}
	p.record.Streams = append(p.record.Streams, &taker)
	p.sleepUntil(endAt)
	switch {
	case isBooked:
	case p.random.IntN(3) == 0:
		p.deleteStream(running)
		taker.Delete = running.Delete
	default:
		taker.Delete, _ = p.sendRequest("release "+taker.ID, admission.ReleaseStream{ID: taker.ID})
	}
	p.extendObservation(max(2*time.Second, p.highLatency))
}

// moveTakenOutput moves a URL from the key of one gateway of a pair to that of its site.
func (p *process) moveTakenOutput(site takenSite) {
	outputs, urls := site.channel.selectOutputs(site.id)
	if len(outputs) < 2 {
		return
	}
	from := outputs[1].Gateways[0]
	urls[site.id] = slices.Concat(urls[site.id], urls[from])
	urls[from] = api.URLList{}
	p.sleepUntil(p.drawTime(p.random.IntN(2)) - drawElement(p.random, 0, 3*time.Second))
	p.updateStream(site.owner, fmt.Sprint("move the output of ", from, " to ", site.id), api.StreamPatch{Outputs: urls})
}

func TestTakeSeedsThatFoundDefects(t *testing.T) {
	for defect, seed := range map[string]uint64{
		"a lent output's lease waits for a partner that has just failed": 28,
		"a deleted taker keeps a site that lacks the table":              166,
		"a taker airs its backlog from before the take":                  1102,
		"a late table starts a take with the playout buffer":             510,
		"the gateways of a pair return the outputs at different times":   1110,
		"a gateway leaves a stream that its partner still needs":         1126,
		"a gateway waits for a partner that has cut":                     187,
		"two gateways wait for each other":                               985,
		"the owner airs after a restart":                                 707,
		"a gateway that waits for its cut restores its partner":          517,
		"a release reaches one gateway of a pair":                        1469,
		"a failover delays the subscription of a taker":                  34,
		"jitter between the gateways of a pair delays a cut":             50,
		"a standby that receives the taker waits for its cut":            1000000040,
		"a deleted merge publishes after its end":                        558,
		"the next taker's source cannot reach the managers":              179,
		"the owner's source restarts during a take":                      5190,
		"an output that is lent after the cut waits for another":         5064,
		"a partner's table omits a record that has changed back":         7170,
		"a silent owner delays the return":                               947,
	} {
		t.Run(defect, func(t *testing.T) {
			t.Parallel()
			runTakeSchedule(t, seed)
		})
	}
}

func TestOwnerReturnsOnTimeBehindARelayThatLags(t *testing.T) {
	t.Parallel()
	runCombinedChannels(t, 7262, func(p *process) {
		p.markKnownBug = func(violations []oracle.Violation) []oracle.Violation {
			var symptom error
			if len(violations) > 0 && strings.HasPrefix(violations[0].String(), "late: g4:10011 got p2#") {
				symptom = errors.New(violations[0].String())
				violations = violations[1:]
			}
			knownbug.ExpectFailure(t, "takes", symptom)
			return violations
		}
		p.runRegionalSwitch()
	})
}
