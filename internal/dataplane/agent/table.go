package agent

import "github.com/palomar-broadcast/treecast/api/nodeapi"

// BuildTable returns a snapshot of the node's table, with the bookings that have not started. It is called from any goroutine.
func (a *Agent) BuildTable() *nodeapi.Update {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.replica.BuildTable()
}
