package forwarding

import (
	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/grant"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// The backup input of a merged stream reaches the source gateway as a second stream, its
// contribution. That is forwarded, repaired and protected like any other, but no report names it.
const contributionBit = 1 << 31

// FindContribution is FindStream for the contribution of the stream with the given number.
func (e *Engine) FindContribution(number uint32) *Stream { return e.streams[number|contributionBit] }

func (s *Stream) isContribution() bool { return s.number&contributionBit != 0 }

func (e *Engine) installContribution(now monotime.Time, owner nodeapi.Stream, ownerGrant grant.Grant) {
	entry := nodeapi.Stream{
		Number: owner.Number | contributionBit, ID: owner.ID, Routes: owner.ContributionRoutes,
		RateBps: owner.RateBps, Burst: owner.Burst, MTU: owner.MTU, Priority: owner.Priority, BacklogAge: owner.BacklogAge,
		OldestGeneration: owner.OldestGeneration,
	}
	switch {
	case len(entry.Routes) == 0:
		e.removeStream(now, entry.Number)
		return
	case owner.BackupInput != nil:
		entry.Input = owner.BackupInput
	case owner.Input != nil:
		// The merge cannot use a packet that is repaired later than a best-effort receiver waits.
		entry.Output = &nodeapi.Output{Mode: api.ModeBestEffort}
	}
	e.installStream(now, entry, ownerGrant)
}
