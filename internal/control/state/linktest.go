package state

import "github.com/palomar-broadcast/treecast/api"

// FindFailedLinkTest returns the latest test of a link, if that had warnings.
func (s *State) FindFailedLinkTest(linkID string) (api.LinkTest, bool) {
	for _, test := range s.metadata.FailedLinkTests {
		if test.Link == linkID {
			return test, true
		}
	}
	return api.LinkTest{}, false
}

// applyLinkTest replaces the result of the command's link, and drops those of links that have left the topology.
func (s *State) applyLinkTest(command *Command) {
	latest := command.LinkTest
	if latest == nil && command.Topology == nil {
		return
	}
	var tests []api.LinkTest
	for _, test := range s.metadata.FailedLinkTests {
		if _, exists := s.graph.FindLink(test.Link); exists && (latest == nil || test.Link != latest.Link) {
			tests = append(tests, test)
		}
	}
	if latest != nil && len(latest.Warnings) > 0 {
		tests = append(tests, *latest)
	}
	s.metadata.FailedLinkTests = tests
}
