package gateway

import "slices"

// SpentSelection is an operator's selection of an input that a stream has followed and later left.
// The table still has it, and a restarted gateway must not follow it again.
type SpentSelection struct {
	StreamNumber uint32 `json:"stream_number"`
	StreamID     string `json:"stream_id"`
	Revision     uint64 `json:"revision"`
}

func (s *selector) describeSelection() SpentSelection {
	return SpentSelection{s.pipeline.info.Number, s.pipeline.info.ID, s.entry.Revision}
}

// restoreSelection follows each change of s.entry.
func (s *selector) restoreSelection() {
	if s.isSpent = slices.Contains(s.pipeline.env.options.SpentSelections, s.describeSelection()); s.isSpent && s.followedRevision == 0 {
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
	env := s.pipeline.env
	selections := slices.DeleteFunc(slices.Clone(env.options.SpentSelections), func(spent SpentSelection) bool {
		return spent.StreamNumber == s.pipeline.info.Number || env.engine.FindStream(spent.StreamNumber) == nil
	})
	selections = append(selections, s.describeSelection())
	if s.isSpent, env.options.SpentSelections = true, selections; env.options.SaveSpentSelections != nil {
		env.options.SaveSpentSelections(env.options.SpentSelections)
	}
}
