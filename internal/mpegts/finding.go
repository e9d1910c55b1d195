package mpegts

import (
	"fmt"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Indicator is a kind of fault in ETSI TR 101 290, section 5.2.
type Indicator uint8

// The indicators of errors, which one packet shows.
const (
	SyncByteError Indicator = iota + 1
	ContinuityError
	TransportError
	InvalidPAT
	InvalidPMT
	PCRDiscontinuityError
)

// The indicators of defects, which last until what is missing arrives. A lower value takes precedence.
const (
	MissingPAT Indicator = iota + PCRDiscontinuityError + 1
	EmptyPAT
	MissingPMT
	MissingPID
	MissingPCR
	SparsePCR
)

// Finding is an error or a defect. The zero value is neither.
type Finding struct {
	Indicator Indicator
	PID       uint16
	// Programme is set for a defect of one programme, and Content for MissingPID.
	Programme uint16
	Content   api.PIDContent
}

// String names the fault, its PID and the number of its indicator.
func (f Finding) String() string {
	pid := fmt.Sprintf("PID %d (0x%x)", f.PID, f.PID)
	if f.Programme != 0 {
		pid += fmt.Sprintf(" of programme %d", f.Programme)
	}
	description := [...]struct{ text, number string }{
		SyncByteError:         {"a wrong sync byte", "1.2"},
		ContinuityError:       {"a continuity error on " + pid, "1.4"},
		TransportError:        {"a transport error on " + pid, "2.1"},
		InvalidPAT:            {"a scrambled, corrupt or foreign table in place of the PAT on " + pid, "1.3"},
		InvalidPMT:            {"a scrambled or corrupt PMT on " + pid, "1.5"},
		PCRDiscontinuityError: {"a PCR discontinuity on " + pid, "2.3b"},
		MissingPAT:            {"no PAT on " + pid, "1.3"},
		EmptyPAT:              {"no programme in the PAT on " + pid, "1.3"},
		MissingPMT:            {"no PMT on " + pid, "1.5"},
		MissingPID:            {"no " + string(f.Content) + " on " + pid, "1.6"},
		MissingPCR:            {"no PCR on " + pid, "2.3a"},
		SparsePCR:             {"too few PCRs on " + pid, "2.3a"},
	}[f.Indicator]
	return fmt.Sprintf("%s, TR 101 290 indicator %s", description.text, description.number)
}

// Condition is what the deadlines of a transport stream show at its latest message.
type Condition struct {
	// Defect is the most basic one. What it names has been missing since Since.
	Defect Finding
	Since  monotime.Time
	// IsSuspect is set from half of a defect's timeout on.
	IsSuspect bool
}

// HasDefect reports whether c.Defect is set.
func (c *Condition) HasDefect() bool { return c.Defect.Indicator != 0 }

var noCondition Condition

// GetCondition returns a value that the caller must not change, and that the next Check may change.
func (c *Checker) GetCondition() *Condition {
	if c.multiplex == nil {
		return &noCondition
	}
	return &c.multiplex.condition
}
