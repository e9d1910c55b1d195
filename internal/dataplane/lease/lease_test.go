package lease

import (
	"reflect"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// end is one of two partners. Its heartbeats wait in the other's inbox, as in a socket.
type end struct {
	monitor *Monitor
	lease   Lease
	rank    Rank
	inbox   [][]byte

	isPaused, isIsolated, isExclusive bool
}

func (e *end) step(now monotime.Time, other *end) {
	if e.isExclusive = false; e.isPaused {
		return
	}
	for _, data := range e.inbox {
		if heartbeat := new(Heartbeat); heartbeat.Parse(data) && e.monitor.Receive(now, heartbeat.Header, true) {
			e.lease.Receive(now, heartbeat.Claims[0])
		}
	}
	e.monitor.Update(now, !e.isIsolated)
	e.inbox, e.isExclusive = nil, e.lease.Update(now, e.rank)
	// The inbox overflows, so an end that resumes reads only heartbeats from before a takeover.
	if !e.isIsolated && !other.isIsolated && len(other.inbox) < 3 {
		heartbeat := Heartbeat{Header: e.monitor.BuildHeader(now), Claims: []Claim{{Term: e.lease.GetTerm(), Rank: e.lease.GetRank()}}}
		other.inbox = append(other.inbox, heartbeat.Append(nil))
	}
}

func TestAtMostOneEndIsExclusive(t *testing.T) {
	for name, test := range map[string]struct {
		setFault     func(first *end, isSet bool)
		duration     time.Duration
		expectedTerm uint32
	}{
		"a short pause":     {func(first *end, isSet bool) { first.isPaused = isSet }, 60 * time.Millisecond, 1},
		"a long pause":      {func(first *end, isSet bool) { first.isPaused = isSet }, 200 * time.Millisecond, 2},
		"a short isolation": {func(first *end, isSet bool) { first.isIsolated = isSet }, 60 * time.Millisecond, 1},
		"a long isolation":  {func(first *end, isSet bool) { first.isIsolated = isSet }, 3 * time.Second, 2},
		"a lower rank":      {func(first *end, isSet bool) { first.rank = map[bool]Rank{true: 1, false: 2}[isSet] }, 20 * time.Millisecond, 2},
	} {
		now := monotime.Time(time.Hour)
		var ends [2]*end
		for index := range ends {
			monitor := NewMonitor(uint32(index + 1))
			ends[index] = &end{monitor: monitor, lease: New(now, monitor, index == 0, 0), rank: 2}
		}
		for phase, duration := range []time.Duration{100 * time.Millisecond, test.duration, 100 * time.Millisecond} {
			test.setFault(ends[0], phase == 1)
			for deadline := now.Add(duration); now < deadline; now = now.Add(HeartbeatInterval) {
				ends[0].step(now, ends[1])
				if ends[1].step(now, ends[0]); ends[0].isExclusive && ends[1].isExclusive {
					t.Fatalf("%s: both ends are exclusive in phase %d", name, phase)
				}
			}
		}
		for index, got := range ends {
			if got.lease.GetTerm() != test.expectedTerm || got.isExclusive != (uint32(index+1) == test.expectedTerm) {
				t.Errorf("%s: end %d has term %d and isExclusive %v, expected term %d", name, index, got.lease.GetTerm(), got.isExclusive, test.expectedTerm)
			}
		}
	}
}

func FuzzHeartbeatRoundTrip(f *testing.F) {
	sample := Heartbeat{Header{1, 2, 3, true, true}, []Claim{{4, 5, 6, 7, streampos.New(8, 9)}}}
	f.Add(sample.Append(nil))
	if parsed := new(Heartbeat); !parsed.Parse(sample.Append(nil)) || !reflect.DeepEqual(*parsed, sample) {
		f.Fatalf("%+v is parsed as %+v", sample, parsed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Heartbeat
		if first.Parse(data) && (!second.Parse(first.Append(nil)) || !reflect.DeepEqual(first, second)) {
			t.Errorf("%+v is parsed again as %+v", first, second)
		}
	})
}
