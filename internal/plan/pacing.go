package plan

import (
	"cmp"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// See journal/pacing.md for the measurements behind these constants.
const (
	// Without burst_bytes, a carrier's policer is assumed to hold defaultBurstTime of the
	// link's capacity, and at least minBurstPacketCount full packets.
	defaultBurstTime    = 5 * time.Millisecond
	minBurstPacketCount = 8
)

// PacingBudget holds the assumptions by which burst_bytes and overhead_bytes lower the capacity that can be reserved.
type PacingBudget struct {
	// Interval is the longest time that a node may take between two sends on a full link.
	Interval time.Duration `json:"interval_ns"`
	// MinPacketBytes is the least that a reservation holds for each packet of its stream.
	// It follows from the share of the rate that the source gateway lets headers use.
	MinPacketBytes int64 `json:"min_packet_bytes"`
	// HelloRate is the number of hellos in a second on a thin link.
	HelloRate int64 `json:"hello_rate"`
}

// GetPacingBudget returns the budget that this build needs.
func GetPacingBudget() PacingBudget {
	return PacingBudget{Interval: time.Millisecond, MinPacketBytes: 900, HelloRate: 125}
}

// ComputePacerDepth returns the most tokens, in bytes, that the pacer of link may hold. The policer's bucket has room for two
// more packets: the one that takes the pacer into debt, and the hellos and markers that do not wait for the pacer.
func ComputePacerDepth(link nodeapi.Link) int {
	packetBytes := min(link.MTU, api.MaxLinkPacketSize) + link.OverheadBytes
	burstBytes := cmp.Or(link.BurstBytes, max(int(float64(link.CapacityBps)/8*defaultBurstTime.Seconds()), minBurstPacketCount*packetBytes))
	return max(burstBytes-2*packetBytes, (burstBytes-packetBytes)/2)
}

// ComputeBurstLimitBps returns the rate of one full pacer in each Interval, or zero for a link without burst_bytes.
func (b PacingBudget) ComputeBurstLimitBps(link nodeapi.Link) int64 {
	if link.BurstBytes == 0 || b.Interval == 0 {
		return 0
	}
	return int64(ComputePacerDepth(link)) * 8 * int64(time.Second/b.Interval)
}

// ComputeUsableBps returns the part of a link's capacity that its control share and its reservations may take.
func (b PacingBudget) ComputeUsableBps(link nodeapi.Link) int64 {
	usableBps := min(link.CapacityBps, cmp.Or(b.ComputeBurstLimitBps(link), link.CapacityBps))
	if overheadBytes := int64(link.OverheadBytes); overheadBytes > 0 {
		return max(0, usableBps-8*overheadBytes*b.HelloRate) * b.MinPacketBytes / (b.MinPacketBytes + overheadBytes)
	}
	return usableBps
}

// ComputeReservableBps returns the part of a link's capacity that streams may reserve.
func (s ControlShare) ComputeReservableBps(link nodeapi.Link) int64 {
	usableBps := s.Pacing.ComputeUsableBps(link)
	return max(0, usableBps-s.ComputeBps(usableBps))
}
