package mpegts

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// maxPCRInterval is the limit of indicators 2.3a and 2.3b.
	maxPCRInterval = 100 * time.Millisecond
	// Two steps in a row above sparsePCRStep are a defect. ffmpeg exceeds the limit whenever
	// it drops a picture, and the mobile service of ISDB-T has a PCR every 231 ms.
	sparsePCRStep = 3 * maxPCRInterval
	// A multiplexer that writes PCRs only with PES packets cannot keep the limit with radio or with still pictures.
	// It is at fault only if it has left maxUnitsPerPCR or more of them without one.
	maxUnitsPerPCR = 3
	// assumedPCRStep stands for the usual step until one is measured.
	assumedPCRStep = time.Second

	pcrFrequency = 90_000
	pcrModulus   = 1 << 33
)

// clockReference follows the PCRs of one PID.
type clockReference struct {
	// seenAt is the multiplex's clock at the latest PCR, or when a PMT first named the PID.
	seenAt time.Duration
	// base, arrival and unitCount belong to the latest PCR. arrival is zero if any value may follow.
	base      uint64
	arrival   monotime.Time
	unitCount uint32
	// usualStep is the longest recent difference between two PCRs, or zero.
	usualStep time.Duration
	// sparseStepCount counts the latest steps above sparsePCRStep.
	sparseStepCount int
}

// checkPCR reports whether the PCR in p may follow the previous one. unitCount is that of the PID.
func (r *clockReference) checkPCR(p *packet, arrival monotime.Time, clock time.Duration, unitCount uint32) bool {
	previous := *r
	r.seenAt = clock
	r.base = p.getPCRBase()
	r.arrival = arrival
	r.unitCount = unitCount
	if previous.arrival == 0 {
		return true
	}
	// A step backwards appears as one of many hours.
	step := time.Duration((r.base-previous.base)%pcrModulus) * time.Second / pcrFrequency
	if step > max(r.getLongestStep(), maxPCRInterval+arrival.Sub(previous.arrival)) {
		return false
	}
	r.usualStep = max(step, r.usualStep-r.usualStep/16, 1)
	stepUnitCount := unitCount - previous.unitCount
	if step > sparsePCRStep && (stepUnitCount == 0 || stepUnitCount >= maxUnitsPerPCR) {
		r.sparseStepCount++
	} else {
		r.sparseStepCount = 0
	}
	return true
}

// getLongestStep returns the longest difference between two PCRs that is normal for this sender.
func (r *clockReference) getLongestStep() time.Duration {
	if r.usualStep == 0 {
		return maxPCRInterval + 2*assumedPCRStep
	}
	return maxPCRInterval + 2*r.usualStep
}

// getTimeout returns the time without a PCR that is a defect. isElementary tells that the PID also has pictures or sound.
func (r *clockReference) getTimeout(isElementary bool, unitCount uint32) time.Duration {
	timeout := maxPCRInterval + arrivalTolerance
	if isElementary && unitCount-r.unitCount < maxUnitsPerPCR {
		return min(max(timeout, r.getLongestStep()), pidTimeout)
	}
	return timeout
}
