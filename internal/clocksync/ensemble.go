package clocksync

import (
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Tolerance is the largest difference between two clocks that agree.
const Tolerance = time.Second

// Sample is what a manager tells the others of its time, in Unix nanoseconds.
type Sample struct {
	// HostClock is zero from a build that sends no samples.
	HostClock int64
	// AgreedTime is zero unless the sender's Reading is agreed.
	AgreedTime int64
}

// Reading is the managers' time.
type Reading struct {
	// Time has a monotonic reading only if it is that of the host's clock.
	Time time.Time
	// IsAgreed is true if a majority of the clocks supports Time, or did when they last agreed.
	IsAgreed bool
	// HostClockError is how far the host's clock is ahead of Time.
	HostClockError time.Duration
}

// Sample returns r as the other managers receive it.
func (r Reading) Sample() Sample {
	sample := Sample{HostClock: r.Time.Add(r.HostClockError).UnixNano()}
	if r.IsAgreed {
		sample.AgreedTime = r.Time.UnixNano()
	}
	return sample
}

// Ensemble selects the time of one manager from the clocks of all, as NTP discards its falsetickers (RFC 5905, section 11.2.1).
// The zero value is that of a single manager.
type Ensemble struct {
	// peers has the other managers, by id.
	peers map[string]*peer
	// holdover continues the last agreed time while no majority agrees.
	holdover RemoteClock
}

type peer struct {
	// hostClock keeps running while the peer is unreachable.
	hostClock, agreedTime RemoteClock
	// abstains is true for a build that sends no samples. It counts as agreeing with any clock.
	abstains bool
}

// SetPeers sets the ids of the other managers.
func (e *Ensemble) SetPeers(ids []string) {
	peers := map[string]*peer{}
	for _, id := range ids {
		if peers[id] = e.peers[id]; peers[id] == nil {
			peers[id] = &peer{}
		}
	}
	if len(e.peers) == 0 {
		e.holdover = RemoteClock{} // A manager with an empty disk has agreed only with itself.
	}
	e.peers = peers
}

// AddSample records a sample that has arrived from the manager id at now.
func (e *Ensemble) AddSample(now monotime.Time, id string, sample Sample) {
	sender := e.peers[id]
	if sender == nil {
		return
	}
	if sender.abstains = sample.HostClock == 0; !sender.abstains {
		sender.hostClock.AddSample(now, sample.HostClock)
	}
	if sample.AgreedTime != 0 {
		sender.agreedTime.AddSample(now, sample.AgreedTime)
	}
}

// Read returns the managers' time at now, when the host's clock shows hostTime.
func (e *Ensemble) Read(now monotime.Time, hostTime time.Time) Reading {
	selected, isAgreed := e.selectTime(now, hostTime)
	return Reading{Time: selected, IsAgreed: isAgreed, HostClockError: hostTime.Sub(selected)}
}

func (e *Ensemble) selectTime(now monotime.Time, hostTime time.Time) (_ time.Time, isAgreed bool) {
	clocks, abstentionCount, lastAgreed := []time.Time{hostTime}, 0, e.holdover.GetTime(now)
	for _, id := range slices.Sorted(maps.Keys(e.peers)) {
		other := e.peers[id]
		if clock := other.hostClock.GetTime(now); other.abstains {
			abstentionCount++
		} else if !clock.IsZero() {
			clocks = append(clocks, clock)
		}
		if lastAgreed.IsZero() {
			lastAgreed = other.agreedTime.GetTime(now)
		}
	}
	for _, clock := range clocks {
		if 2*(len(listAgreeingClocks(clocks, clock))+abstentionCount) > 1+len(e.peers) {
			e.holdover.Set(now, clock.UnixNano())
			return clock, true
		}
	}
	if lastAgreed.IsZero() {
		return slices.MinFunc(clocks, time.Time.Compare), false // The earliest clock ends no booking early.
	}
	return append(listAgreeingClocks(clocks, lastAgreed), lastAgreed)[0], true
}

func listAgreeingClocks(clocks []time.Time, reference time.Time) []time.Time {
	return slices.DeleteFunc(slices.Clone(clocks), func(clock time.Time) bool { return clock.Sub(reference).Abs() > Tolerance })
}
