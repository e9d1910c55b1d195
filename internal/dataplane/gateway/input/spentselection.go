package input

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
)

func (s *selector) describeSelection() pipeline.SpentSelection {
	return pipeline.SpentSelection{StreamNumber: s.pipeline.Info.Number, StreamID: s.pipeline.Info.ID, Revision: s.entry.Revision}
}

// restoreSelection follows each change of s.entry.
func (s *selector) restoreSelection() {
	if s.isSpent = slices.Contains(s.pipeline.Env.Options.SpentSelections, s.describeSelection()); s.isSpent && s.followedRevision == 0 {
		s.followedRevision = s.entry.Revision
	}
}

// saveSpentSelection saves the latest selection once the stream has left its input.
func (s *selector) saveSpentSelection() {
	if s.isSpent || s.entry.Revision == 0 || s.entry.Revision != s.followedRevision || (s.lease != nil && s.lease.GetTerm() == 0) {
		return
	}
	if usesBackup := s.isInUse(s.selected) == (s.selected == s.pipeline.backup); usesBackup == s.entry.SelectsBackup {
		return
	}
	env := s.pipeline.Env
	selections := slices.DeleteFunc(slices.Clone(env.Options.SpentSelections), func(spent pipeline.SpentSelection) bool {
		return spent.StreamNumber == s.pipeline.Info.Number || env.Engine.FindStream(spent.StreamNumber) == nil
	})
	selections = append(selections, s.describeSelection())
	if s.isSpent, env.Options.SpentSelections = true, selections; env.Options.SaveSpentSelections != nil {
		env.Options.SaveSpentSelections(env.Options.SpentSelections)
	}
}
