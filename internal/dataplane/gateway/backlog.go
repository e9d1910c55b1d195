package gateway

import (
	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// outputBacklog holds the messages of an output that continues the work of another
// gateway, process or booking, until it is open and its SRT peer has connected.
type outputBacklog struct {
	holdQueue[struct{}]
	deadline monotime.Time
}

func awaitPeer(now monotime.Time, output *binding[Output]) {
	output.backlog = &outputBacklog{deadline: now.Add(maxHoldTime)}
}

// serveBacklog adds batch to the output's backlog. It returns the messages to write now: none while the output waits, and then all.
func (r *receiver) serveBacklog(now monotime.Time, output *binding[Output], batch [][]byte) (due [][]byte) {
	backlog := output.backlog
	for _, message := range batch {
		output.dropCount += uint64(backlog.add(&r.stream.info, struct{}{}, message))
	}
	var status api.OutputStatus
	if output.isOpen && output.address.Scheme == endpoint.SchemeSRT {
		output.handle.FillStatus(&status)
	}
	hasPeer := output.isOpen && (output.address.Scheme != endpoint.SchemeSRT || status.ConnectionCount > 0)
	if hasPeer || (now >= backlog.deadline && !output.isWaiting) {
		for output.backlog = nil; backlog.Len() > 0; {
			_, message := backlog.Pop()
			due = append(due, message)
		}
	}
	return due
}
