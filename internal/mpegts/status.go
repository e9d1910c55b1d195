package mpegts

import (
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// rateWindow spans whole groups of pictures, so key frames do not distort an average.
	rateWindow     = 4 * time.Second
	sampleInterval = 500 * time.Millisecond
	// minRateDuration keeps the first burst of a sender from showing as a huge rate.
	minRateDuration = 500 * time.Millisecond
)

type rateSample struct {
	at monotime.Time
	// packetCounts is parallel to the multiplex's pids at that time.
	packetCounts []uint32
}

// rateMeter holds the latest samples, oldest first.
type rateMeter struct {
	samples []rateSample
}

// sampleRates returns the rate of each of pids in bit/s, since the sample whose age is nearest to rateWindow.
func (r *rateMeter) sampleRates(now monotime.Time, pids []pidState) []int64 {
	for len(r.samples) > 1 && now.Sub(r.samples[1].at) > rateWindow-sampleInterval {
		r.samples = slices.Delete(r.samples, 0, 1)
	}
	oldest := r.samples[0]
	seconds := max(now.Sub(oldest.at), minRateDuration).Seconds()
	latest := rateSample{at: now, packetCounts: make([]uint32, len(pids))}
	rates := make([]int64, len(pids))
	for index := range pids {
		packetCount := pids[index].packetCount
		latest.packetCounts[index] = packetCount
		if index < len(oldest.packetCounts) {
			packetCount -= oldest.packetCounts[index]
		}
		rates[index] = int64(float64(packetCount) * PacketSize * 8 / seconds)
	}
	if now.Sub(r.samples[len(r.samples)-1].at) >= sampleInterval {
		r.samples = append(r.samples, latest)
	}
	return rates
}

// SampleStatus returns nil unless the input is MPEG-TS. Call it about once a second or more often, because the rates start at earlier calls.
func (c *Checker) SampleStatus(now monotime.Time) *api.TransportStream {
	m := c.multiplex
	if m == nil {
		return nil
	}
	pids := map[uint16]api.PIDStatus{}
	for index, rateBps := range m.rates.sampleRates(now, m.pids) {
		if state := &m.pids[index]; rateBps > 0 || state.sections != nil {
			pids[state.pid] = api.PIDStatus{PID: state.pid, Content: state.classifyContent(), RateBps: rateBps, IsScrambled: state.isScrambled}
		}
	}
	status := &api.TransportStream{}
	for _, listed := range m.programmes {
		status.Programmes = append(status.Programmes, listed.describe(pids))
	}
	for _, pid := range slices.Sorted(maps.Keys(pids)) {
		status.PIDs = append(status.PIDs, pids[pid])
	}
	status.OmittedCount = max(len(status.Programmes)-api.MaxListedPIDCount, 0) + max(len(status.PIDs)-api.MaxListedPIDCount, 0)
	status.Programmes = status.Programmes[:min(len(status.Programmes), api.MaxListedPIDCount)]
	status.PIDs = status.PIDs[:min(len(status.PIDs), api.MaxListedPIDCount)]
	return status
}

// classifyContent applies unless a PMT lists the PID as an elementary stream.
func (s *pidState) classifyContent() api.PIDContent {
	switch {
	case s.pid == patPID:
		return api.ContentPAT
	case s.pid == nullPID:
		return api.ContentPadding
	case s.sections != nil:
		return api.ContentPMT
	case s.reference != nil:
		return api.ContentPCR
	case isReserved(s.pid):
		return api.ContentTables
	}
	return api.ContentUnlisted
}

// describe also enters the programme's elementary streams in pids.
func (p *programme) describe(pids map[uint16]api.PIDStatus) api.Programme {
	described := api.Programme{Number: p.number, PMTPID: p.pmtPID}
	if p.pcrPID != nullPID {
		described.PCRPID = p.pcrPID
	}
	for _, stream := range p.streams {
		status := pids[stream.pid]
		status.PID = stream.pid
		status.Content = stream.content
		status.StreamType = stream.streamType
		pids[stream.pid] = status
		described.PIDs = append(described.PIDs, stream.pid)
		described.RateBps += status.RateBps
	}
	return described
}
