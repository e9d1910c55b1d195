package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

var (
	wideScheduleCount = flag.Uint64("wide-schedules", 60, "number of wide schedules")
	wideFeatures      = flag.String("features", "", "comma-separated features of every wide schedule, in place of those that its seed draws: "+strings.Join(listFeatures(), ", "))
)

// At minRateMbps, messages are just under the 50 ms apart that a plan allows for.
const minRateMbps, maxRateMbps = 0.22, 4

// These features describe a schedule's network and traffic. The names in wideFaults are the others.
const (
	featureBursts      = "bursts"
	featureFullLinks   = "full-links"
	featureLongLinks   = "long-links"
	featureRateChanges = "rate-changes"
)

func listFeatures() []string {
	features := []string{featureBursts, featureFullLinks, featureLongLinks, featureRateChanges}
	for _, fault := range wideFaults {
		features = append(features, fault.name)
	}
	return features
}

// wideSchedule is a random schedule on policed UDP inputs and outputs. Its seed draws half of the features.
type wideSchedule struct {
	t        *testing.T
	network  *Network
	random   *rand.Rand
	features []string
	lastPort int
	// selectShardCount is that of Options.
	selectShardCount func(string, *rand.Rand) int
}

func TestWideSchedules(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*wideScheduleCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runWideSchedule(t, seed, *wideFeatures)
		})
	}
}

// Each of these schedules once broke a promise or an invariant.
func TestWideSeedsThatFoundDefects(t *testing.T) {
	t.Parallel()
	for features, seeds := range map[string][]uint64{
		"":                                 {225, 507, 688, 854, 996, 1110, 1186, 1621, 2383, 4067, 4220, 4857, 4888, 7237, 7286, 8191, 9305, 9988},
		"quorum-loss,stale-table":          {1341, 1999, 2858},
		"full-links,long-links,duty-cycle": {2445},
		"quorum-loss,stale-table,bursts,full-links,rate-changes": {8, 261},
	} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runWideSchedule(t, seed, features) })
		}
	}
}

// runWideSchedule runs the schedule of seed. If features is not empty, it replaces those that the seed draws.
func runWideSchedule(t *testing.T, seed uint64, features string) *Network {
	return newWideSchedule(t, seed).run(seed, features)
}

func newWideSchedule(t *testing.T, seed uint64) *wideSchedule {
	return &wideSchedule{t: t, random: rand.New(rand.NewPCG(seed, 2)), lastPort: 10_000}
}

func (s *wideSchedule) run(seed uint64, features string) *Network {
	s.drawFeatures(features)
	s.startNetwork(seed)
	faults := slices.DeleteFunc(slices.Clone(wideFaults), func(fault wideFault) bool { return !s.hasFeature(fault.name) })
	for range 2 {
		s.varyTraffic()
		if len(faults) > 0 {
			drawElement(s.random, faults...).inject(s)
		}
		s.network.WaitForRecovery()
		// The headroom of a full link needs this long for the backlog of one failover.
		s.network.Run(time.Second)
	}
	waitUntilActive(s.t, s.network)
	checkPromises(s.t, s.network)
	s.t.Logf("%+v", s.network.extremes)
	return s.network
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// drawPreferredElement draws among the elements for which isPreferred holds, or among all if there are none.
func drawPreferredElement[T any](random *rand.Rand, elements []T, isPreferred func(T) bool) T {
	if slices.ContainsFunc(elements, isPreferred) {
		elements = slices.DeleteFunc(slices.Clone(elements), func(element T) bool { return !isPreferred(element) })
	}
	return drawElement(random, elements...)
}

func (s *wideSchedule) drawMilliseconds(minMs, maxMs int) time.Duration {
	return time.Duration(minMs+s.random.IntN(maxMs-minMs+1)) * time.Millisecond
}

func (s *wideSchedule) logStep(format string, arguments ...any) {
	s.t.Helper()
	s.t.Logf("%v: %s", s.network.Elapsed(), fmt.Sprintf(format, arguments...))
}

func (s *wideSchedule) hasFeature(name string) bool { return slices.Contains(s.features, name) }

func (s *wideSchedule) drawFeatures(override string) {
	s.features = slices.DeleteFunc(listFeatures(), func(string) bool { return s.random.IntN(2) == 0 })
	if override != "" {
		s.features = strings.Split(override, ",")
	}
	for _, name := range s.features {
		if !slices.Contains(listFeatures(), name) {
			s.t.Fatalf("-features has %q, expected some of %v", name, listFeatures())
		}
	}
	s.t.Logf("-features %s", strings.Join(s.features, ","))
}

func (s *wideSchedule) startNetwork(seed uint64) {
	description := s.generateTopology()
	s.network = startNetworkWithOptions(s.t, description, Options{Seed: seed, SelectShardCount: s.selectShardCount})
	for index := 0; index < 5 || len(s.network.State().ListStreams()) == 0; index++ {
		if index == 100 {
			s.t.Fatal("no stream was admitted")
		}
		// A random stream may be refused.
		_ = s.network.Submit(admission.CreateStream{ID: fmt.Sprint("s", index), Spec: s.generateStream()})
	}
	waitUntilActive(s.t, s.network)
	if s.hasFeature(featureFullLinks) {
		s.fillLinks()
	}
	for _, stream := range s.network.State().ListStreams() {
		spec := stream.Spec
		s.logStep("%s is stream=%d from %s: %.2f Mbit/s, burst %v ms, %s, hitless %v", stream.ID, stream.Number, spec.Source, spec.RateMbps, *spec.BurstMs, spec.Mode, stream.Base().Plan.Hitless)
	}
}

// generateTopology makes the links that fillLinks leaves alone nearly idle. With
// long links, the relays form two regions that are about 55 ms apart.
func (s *wideSchedule) generateTopology() api.Topology {
	description := generateTopology(s.random)
	firstRemoteID := description.Relays[len(description.Relays)/2].ID
	for index := range description.Links {
		link := &description.Links[index]
		if s.hasFeature(featureFullLinks) {
			link.CapacityMbps *= 8
		}
		if isBackbone := strings.HasPrefix(link.A, "r"); s.hasFeature(featureLongLinks) && isBackbone {
			if link.DelayMs /= 5; (link.A < firstRemoteID) != (link.B < firstRemoteID) {
				link.DelayMs += 53
			}
		}
	}
	return description
}

func (s *wideSchedule) allocateURL() string {
	s.lastPort++
	return fmt.Sprint("udp://127.0.0.1:", s.lastPort)
}

// generateStream gives one receiver a UDP output, behind its playout buffer. Each receiver is also checked ahead of that buffer.
func (s *wideSchedule) generateStream() api.StreamSpec {
	spec := generateStream(s.random, s.network.graph.Topology().Sites)
	spec.Input, spec.Outputs = s.allocateURL(), map[string]api.URLList{spec.Receivers[0]: {s.allocateURL()}}
	spec.BurstMs = new(drawElement(s.random, 1000.0, 1000, 1000, 100, 400, 2000))
	return spec
}

func (s *wideSchedule) fillLinks() {
	var linkIDs []string
	share := drawElement(s.random, 0.25, 0.5, 1)
	for _, link := range s.network.graph.Topology().Links {
		if s.random.Float64() < share {
			linkIDs = append(linkIDs, link.A+":"+link.B)
		}
	}
	s.logStep("links %v are full", linkIDs)
	if err := s.network.FillLinks(linkIDs...); err != nil {
		s.t.Fatal(err)
	}
}

// varyTraffic starts bursts, and changes rates while the bursts may still be queued.
func (s *wideSchedule) varyTraffic() {
	s.network.Run(s.drawMilliseconds(100, 300))
	if s.hasFeature(featureBursts) {
		for _, stream := range s.network.State().ListStreams() {
			s.startBursts(stream)
		}
	}
	s.network.Run(s.drawMilliseconds(0, 500))
	if s.hasFeature(featureRateChanges) {
		for _, stream := range s.network.State().ListStreams() {
			s.changeRate(stream)
		}
	}
	s.network.Run(s.drawMilliseconds(0, 400))
}

func (s *wideSchedule) startBursts(stream *state.Stream) {
	burst := stream.Burst()
	// An interval of 40 ms is one burst for each video frame.
	interval := drawElement(s.random, 0, 0, 40*time.Millisecond, burst)
	s.network.SetBurstInterval(stream.ID, interval)
	isBurstSent := s.random.IntN(3) > 0
	if isBurstSent {
		s.network.SendBurst(stream.ID, burst)
	}
	s.logStep("%s has a burst interval of %v, and empties its token bucket: %v", stream.ID, interval, isBurstSent)
}

func (s *wideSchedule) drawRate(stream *state.Stream) float64 {
	return min(max(stream.Spec.RateMbps*drawElement(s.random, 0.05, 0.5, 1, 1.5, 6), minRateMbps), maxRateMbps)
}

// changeRate does not wait for the answer, so a fault can fall into the installation.
func (s *wideSchedule) changeRate(stream *state.Stream) {
	rateMbps := s.drawRate(stream)
	err := s.network.Submit(admission.UpdateStream{ID: stream.ID, Patch: api.StreamPatch{RateMbps: &rateMbps}})
	s.logStep("%s changes from %.2f to %.2f Mbit/s, refused: %v", stream.ID, stream.Spec.RateMbps, rateMbps, err != nil)
}
