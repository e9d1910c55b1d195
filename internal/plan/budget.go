package plan

import "time"

// The planner and the forwarding engine must agree on these budgets.
const (
	// DetectionTime is the silence after which a link is down and its detours
	// have their guarantee. Detours usually start earlier, on suspicion.
	DetectionTime = 100 * time.Millisecond

	// MaxLateness is how far a relay or a link may fall behind its guarantees. Beyond
	// it, the children use their detours (I12).
	MaxLateness = 50 * time.Millisecond

	// MaxLead is the longest burst that leaves a source unshaped, and so the most by
	// which idle links can put a receiver ahead of its backup path (I13).
	MaxLead = 40 * time.Millisecond

	// RepairTime is the time in which a link must repair a loss. A best-effort receiver waits that long.
	RepairTime = 240 * time.Millisecond

	// RetryMargin is added to the round-trip time before a request is repeated.
	RetryMargin = 10 * time.Millisecond

	// OverheadFactor is the link capacity used for each unit of payload rate.
	OverheadFactor = float64(reservedPerMille) / (1000 - controlPerMille)

	// MinControlBps is the floor of a link's control share. It pays for hellos.
	MinControlBps = 160_000

	// reservedPerMille covers 6 to 10% of headers. The rest is headroom for repair and catch-up.
	reservedPerMille = 1175
	controlPerMille  = 20
	// minHeadroomBps pays for the markers and headers of a slow stream, which sends a partly filled packet every 50 ms.
	minHeadroomBps = 28_000
)

// ComputeReservedBps returns the wire rate reserved for a payload rate.
func ComputeReservedBps(payloadBps int64) int64 {
	return max((payloadBps*reservedPerMille+999)/1000, payloadBps+minHeadroomBps)
}

// ControlShare is the part of each arc that no stream may reserve.
type ControlShare struct {
	PerMille int64 `json:"per_mille"`
	MinBps   int64 `json:"min_bps"`
	// Pacing applies only to the links that have burst_bytes or overhead_bytes.
	Pacing PacingBudget `json:"pacing,omitzero"`
}

// GetControlShare returns the control share that this build needs.
func GetControlShare() ControlShare {
	return ControlShare{PerMille: controlPerMille, MinBps: MinControlBps, Pacing: GetPacingBudget()}
}

// ComputeBps returns the share of an arc with the given capacity.
func (s ControlShare) ComputeBps(capacityBps int64) int64 {
	return max(capacityBps*s.PerMille/1000, s.MinBps)
}

// ComputeControlBps returns this build's control share of an arc.
func ComputeControlBps(capacityBps int64) int64 { return GetControlShare().ComputeBps(capacityBps) }
