package pipeline

import (
	"log/slog"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/playout"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/sendpool"
	"github.com/palomar-broadcast/treecast/internal/dataplane/recording"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// Options configures a Gateway.
type Options struct {
	// Drivers maps an endpoint scheme to its driver.
	Drivers map[string]driver.Driver
	// EventLoop is nil if no input has a socket, and the caller knows when an input has messages.
	EventLoop driver.EventLoop
	// Workers configures the sending to each PooledOutput. With the zero value, Step does that.
	Workers sendpool.Options
	// DisablePolicer lets every sender exceed its rate. It is off because the excess
	// then displaces the stream's own packets. Turn it on only to test that relays
	// isolate streams by themselves (I8). See journal/gateway-framing.md.
	DisablePolicer bool
	// Checkpoint is what the previous process passed to SaveCheckpoint, which Close calls if it is set.
	Checkpoint     Checkpoint
	SaveCheckpoint func(Checkpoint)
	// SpentSelections is the latest list that a previous process passed to SaveSpentSelections, which may be nil and must not block.
	SpentSelections     []SpentSelection
	SaveSpentSelections func([]SpentSelection)
	// PreviousTerm is the latest value that a previous process passed to SaveTerm, which may be nil and must not block.
	// It is the highest term that any source lease has had at this gateway.
	PreviousTerm uint32
	SaveTerm     func(uint32)
	// Finishes may be nil.
	Finishes FinishReporter
	// History gets the records of the streams. It may be nil.
	History *recording.Log
	// Logger is called from the event loop. Nil discards the log.
	Logger *slog.Logger
}

// Checkpoint holds the playout buffers of a gateway that has closed. Its next process plays
// them out, and asks the network for the packets that follow, so a restart loses no message.
type Checkpoint struct {
	// TakenAt is on the clock of the process that has the checkpoint. Whoever stores it must convert that.
	TakenAt monotime.Time
	Streams []StreamCheckpoint
	Takes   TakeCheckpoint
}

// TakeCheckpoint holds the takes that had begun at Checkpoint.TakenAt.
type TakeCheckpoint struct {
	// IsComplete is set if the gateway's table was current, so that any other take has begun later.
	IsComplete bool
	Entries    []SavedTake
}

// SavedTake is the take of the output URL by the stream Number. DueIn counts from Checkpoint.TakenAt, and is zero after the cut.
type SavedTake struct {
	Number uint32
	URL    string
	DueIn  time.Duration
}

// StreamCheckpoint is one stream's part of a Checkpoint.
type StreamCheckpoint struct {
	Number   uint32
	ID       string
	Messages []playout.SavedMessage
	// Backlogs has, for each output URL, the due messages that precede Messages.
	Backlogs map[string][]playout.SavedMessage
	// Fragments is the start of a message that the packet at Next continues.
	Fragments []byte
	Next      streampos.Position
	// EndedEntry is set if the stream had ended. The managers release such a stream while its gateway is down.
	EndedEntry *nodeapi.Stream
}

// FinishReporter passes the ends of native transmissions to the leader, where they outlast a restart of this gateway. Its methods must not block.
type FinishReporter interface {
	AddFinish(streamNumber uint32, finish api.Finish)
	// IsPending reports whether the leader still lacks the stream's latest end.
	IsPending(streamNumber uint32) bool
}

// SpentSelection is an operator's selection of an input that a stream has followed and later left.
// The table still has it, and a restarted gateway must not follow it again.
type SpentSelection struct {
	StreamNumber uint32 `json:"stream_number"`
	StreamID     string `json:"stream_id"`
	Revision     uint64 `json:"revision"`
}

// FindTakeDueTime returns when the take of url by the stream number is due, or zero if it may have cut.
// hasBegun is false if the take is known to be later than c.
func (c *Checkpoint) FindTakeDueTime(now monotime.Time, number uint32, url string) (dueAt monotime.Time, hasBegun bool) {
	if now < c.TakenAt {
		return 0, true
	}
	hasBegun = !c.Takes.IsComplete
	for _, saved := range c.Takes.Entries {
		if saved.Number == number && saved.URL == url {
			return c.TakenAt.Add(saved.DueIn), true
		}
		hasBegun = hasBegun || saved.Number == number // url may replace a URL that has cut
	}
	return 0, hasBegun
}
