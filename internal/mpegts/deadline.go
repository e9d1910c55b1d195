package mpegts

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

const (
	// arrivalTolerance is added to each limit of TR 101 290, because a packet's arrival is not its time in the multiplex.
	arrivalTolerance = 400 * time.Millisecond
	// tableTimeout is for indicators 1.3 and 1.5, and pidTimeout for 1.6.
	tableTimeout = 500*time.Millisecond + arrivalTolerance
	pidTimeout   = 5*time.Second + arrivalTolerance

	reviewInterval = 20 * time.Millisecond
)

// reviewDeadlines updates the condition.
func (m *multiplex) reviewDeadlines() {
	m.reviewAt = m.clock + reviewInterval
	m.condition = Condition{}
	m.checkDeadline(Finding{Indicator: MissingPAT}, m.patSeenAt, tableTimeout)
	if len(m.programmes) == 0 {
		m.checkDeadline(Finding{Indicator: EmptyPAT}, m.listChangedAt, tableTimeout)
	}
	for _, listed := range m.programmes {
		if listed.pmt != nil {
			m.reviewProgramme(listed)
		}
	}
	isAbsent := func(listed *programme) bool { return listed.pmt == nil }
	if index := slices.IndexFunc(m.programmes, isAbsent); index >= 0 && !m.areAbsentProgrammesOffAir() {
		m.checkPMTDeadline(m.programmes[index], tableTimeout)
	}
}

// areAbsentProgrammesOffAir reports whether a PMT has arrived, and the PMTs account for every clock in the multiplex.
// Broadcasters keep a service that is off air in the PAT.
func (m *multiplex) areAbsentProgrammesOffAir() bool {
	for index := range m.pids {
		if state := &m.pids[index]; state.reference == nil && state.pcrAt != 0 && m.clock-state.pcrAt < tableTimeout {
			return false
		}
	}
	return slices.ContainsFunc(m.programmes, func(listed *programme) bool { return listed.pmt != nil })
}

func (m *multiplex) checkPMTDeadline(p *programme, timeout time.Duration) {
	m.checkDeadline(Finding{Indicator: MissingPMT, PID: p.pmtPID, Programme: p.number}, p.pmtSeenAt, timeout)
}

func (m *multiplex) reviewProgramme(p *programme) {
	var pcrContent api.PIDContent
	isContinuous := false
	for _, stream := range p.streams {
		if stream.pid == p.pcrPID {
			pcrContent = stream.content
		}
		if stream.isContinuous {
			isContinuous = true
			missing := Finding{Indicator: MissingPID, PID: stream.pid, Programme: p.number, Content: stream.content}
			m.checkDeadline(missing, max(stream.listedAt, m.getPID(stream.pid).payloadAt), pidTimeout)
		}
	}
	if !isContinuous { // A data service may repeat its PMT rarely, and needs no clock.
		m.checkPMTDeadline(p, pidTimeout)
		return
	}
	m.checkPMTDeadline(p, tableTimeout)
	if p.pcrPID != nullPID {
		m.reviewPCR(p, pcrContent)
	}
}

// reviewPCR takes the content of the elementary stream that shares the PID, which is empty if none does.
func (m *multiplex) reviewPCR(p *programme, content api.PIDContent) {
	state := m.getPID(p.pcrPID)
	reference := state.reference
	finding := Finding{Indicator: MissingPCR, PID: p.pcrPID, Programme: p.number}
	timeout := reference.getTimeout(content != "", state.unitCount)
	if content != "" && m.clock-state.payloadAt > timeout/2 {
		finding.Indicator = MissingPID // The PCRs have stopped with the stream that carries them.
		finding.Content = content
	}
	m.checkDeadline(finding, reference.seenAt, timeout)
	if reference.sparseStepCount >= 2 {
		m.addDefect(Finding{Indicator: SparsePCR, PID: p.pcrPID, Programme: p.number}, reference.seenAt)
	}
}

func (m *multiplex) checkDeadline(finding Finding, seenAt, timeout time.Duration) {
	if age := m.clock - seenAt; age > timeout {
		m.addDefect(finding, seenAt)
	} else if age > timeout/2 {
		m.condition.IsSuspect = true
	}
}

func (m *multiplex) addDefect(finding Finding, seenAt time.Duration) {
	if !m.condition.HasDefect() || finding.Indicator < m.condition.Defect.Indicator {
		m.condition = Condition{Defect: finding, Since: m.arrival.Add(seenAt - m.clock), IsSuspect: true}
	}
}
