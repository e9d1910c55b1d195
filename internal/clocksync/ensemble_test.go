package clocksync

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const networkDelay = 40 * time.Millisecond

var managerIDs = []string{"a", "b", "c"}

// testCluster holds the running managers, and the error of each host's clock.
type testCluster struct {
	now         monotime.Time
	ensembles   map[string]*Ensemble
	clockErrors map[string]time.Duration
}

func (c *testCluster) getTrueTime() time.Time { return time.Unix(1_800_000_000, int64(c.now)) }

func (c *testCluster) readClock(id string) Reading {
	return c.ensembles[id].Read(c.now, c.getTrueTime().Add(c.clockErrors[id]))
}

func (c *testCluster) startManager(id string) {
	c.ensembles[id] = &Ensemble{}
	c.ensembles[id].SetPeers(slices.DeleteFunc(slices.Clone(managerIDs), func(other string) bool { return other == id }))
}

func (c *testCluster) exchangeSamples() {
	samples := map[string]Sample{}
	for id := range c.ensembles {
		samples[id] = c.readClock(id).Sample()
	}
	c.now = c.now.Add(networkDelay)
	for _, receiver := range c.ensembles {
		for id, sample := range samples {
			receiver.AddSample(c.now, id, sample)
		}
	}
}

func TestManagersFollowTheMajorityOfTheirClocks(t *testing.T) {
	type errors = map[string]time.Duration
	type step struct {
		stopped, started []string
		clockErrors      errors
		expectedError    time.Duration
		isUndecided      bool
	}
	startAll := step{started: managerIDs}
	for name, steps := range map[string][]step{
		"one is fast from the start": {{started: managerIDs, clockErrors: errors{"a": time.Hour}}},
		"one steps both ways":        {startAll, {clockErrors: errors{"b": time.Hour}}, {clockErrors: errors{"b": -3 * time.Second}}, {}},
		"one steps while one is down": {
			startAll, {stopped: []string{"c"}}, {clockErrors: errors{"a": time.Hour}}, {started: []string{"a"}, clockErrors: errors{"a": time.Hour}},
			{started: []string{"b"}, clockErrors: errors{"a": time.Hour}},
		},
		"all differ":       {startAll, {clockErrors: errors{"a": time.Hour, "b": -time.Hour, "c": time.Minute}}},
		"a majority steps": {startAll, {clockErrors: errors{"a": time.Hour, "b": time.Hour}, expectedError: time.Hour}},
		"two start and differ": {
			{started: []string{"a", "b"}, clockErrors: errors{"a": time.Hour}, isUndecided: true}, {started: []string{"c"}, clockErrors: errors{"a": time.Hour}},
		},
	} {
		c := &testCluster{ensembles: map[string]*Ensemble{}}
		for index, step := range steps {
			c.clockErrors = step.clockErrors
			for _, id := range step.stopped {
				delete(c.ensembles, id)
			}
			for _, id := range step.started {
				c.startManager(id)
			}
			for range time.Minute / networkDelay {
				c.exchangeSamples()
				for id := range c.ensembles {
					reading := c.readClock(id)
					if actual := reading.Time.Sub(c.getTrueTime()); (actual-step.expectedError).Abs() > networkDelay || reading.IsAgreed == step.isUndecided {
						t.Fatalf("%s, step %d: %s has the error %v and IsAgreed %v, expected %+v", name, index, id, actual, reading.IsAgreed, step)
					}
				}
			}
		}
	}
}

func TestBuildWithoutSamplesAgreesWithTheHostClock(t *testing.T) {
	c := &testCluster{ensembles: map[string]*Ensemble{}}
	c.startManager("a")
	c.ensembles["a"].AddSample(c.now, "b", Sample{})
	if reading := c.readClock("a"); !reading.IsAgreed || reading.HostClockError != 0 {
		t.Errorf("the reading is %+v, expected the host's clock", reading)
	}
}
