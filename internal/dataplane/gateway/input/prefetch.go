package input

import (
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/runqueue"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
)

// endpointPrefetchSize is how much of an Input a message is expected to touch.
const endpointPrefetchSize = 2 * prefetch.LineSize

// prefetchPipelines loads the state of the pipelines that step next, one level of pointers in each call.
func prefetchPipelines(next []*runqueue.Task[*Pipeline]) {
	if len(next) < 4 {
		return
	}
	prefetch.Value(next[3].Value)
	prefetch.Value(next[2].Value.Stream)
	prefetch.Value(next[2].Value.source)
	if source := next[1].Value.source; source != nil {
		prefetch.Value(source.Input)
		prefetch.Value(source.packer)
		source.forwarder.Prefetch()
	}
	if source := next[0].Value.source; source != nil && source.Input != nil {
		prefetch.Referent(source.Input.Handle, endpointPrefetchSize)
		source.packer.PrefetchPacket()
		source.forwarder.PrefetchPublish()
	}
}
