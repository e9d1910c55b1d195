package node

import (
	"context"

	"github.com/palomar-broadcast/treecast/internal/dataplane/tablesync"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// tableChannel connects the event loop to a tablesync.Replica on another goroutine.
type tableChannel struct {
	port   *tablesync.Port
	events chan []tablesync.Event
	// isGatewayHeld is true while the gateway waits until its table is known to be current.
	isGatewayHeld bool
}

// OpenTableChannel starts the table exchange and returns the events for the node's replica. From
// then on, a gateway moves messages only while its table is current. Call it once, before Run.
func (n *Node) OpenTableChannel() <-chan []tablesync.Event {
	n.tables = tableChannel{port: tablesync.NewPort(n.engine), events: make(chan []tablesync.Event, 1)}
	n.engine.SetTableHandler(n.tables.port)
	return n.tables.events
}

// AcceptTableOutput takes the result of a step of the node's replica.
func (n *Node) AcceptTableOutput(ctx context.Context, output *tablesync.Output) error {
	return n.Execute(ctx, func(now monotime.Time) {
		n.tables.port.Accept(output)
		n.stepTableChannel(now)
	})
}

// stepTableChannel must precede every other use of the gateway in an iteration.
func (n *Node) stepTableChannel(now monotime.Time) {
	tables := &n.tables
	if tables.port == nil {
		return
	}
	if n.gateway != nil {
		tables.isGatewayHeld = tables.port.CheckHold(n.engine.GetPause(now))
		n.gateway.SetHeld(now, tables.isGatewayHeld)
	}
	tables.port.SendFrames(now)
	if len(tables.events) == 0 { // Only the event loop sends, so the send cannot block.
		if events := tables.port.TakeEvents(); len(events) > 0 {
			tables.events <- events
		}
	}
}
