package state

import "github.com/palomar-broadcast/treecast/api/nodeapi"

// ListBookedEntries returns the entries of a node's table, and those that its deferred bookings will add.
func (s *State) ListBookedEntries(nodeID string) (entries []nodeapi.Stream) {
	table := s.ViewTable(nodeID)
	for _, stream := range s.ListTableStreams() {
		if stream.Phase == PhaseDeferred {
			stream = new(*stream)
			stream.Phase = PhaseScheduled
		}
		if table.HasEntry(stream) {
			entries = append(entries, table.BuildEntry(stream))
		}
	}
	return entries
}
