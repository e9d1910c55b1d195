package replica

import (
	"context"
	"crypto/tls"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/palomar-broadcast/treecast/internal/clocksync"
)

const (
	// networkTimeout bounds a handshake, and the silence on a connection.
	networkTimeout = 2 * time.Second
	// keepaliveInterval is the longest time between two frames.
	keepaliveInterval = 250 * time.Millisecond
	// maxQueuedMessageCount exceeds Raft's window, and the heartbeats during the transfer of a snapshot.
	maxQueuedMessageCount = 4096
)

var errQueueFull = errors.New("the peer does not read its messages")

// frame is the unit of the replication protocol. Frames are encoded with encoding/gob.
type frame struct {
	Sender senderState
	// Message is a raftpb.Message in protobuf encoding. It is empty in a keepalive.
	Message []byte
}

// senderState is what a replica reports about itself in each frame.
type senderState struct {
	// CommitIndex is a Raft index. Raft's own heartbeats limit it to what the receiver has stored.
	CommitIndex uint64
	// AppliedIndex is the index in the position of the last applied command.
	AppliedIndex  uint64
	IsCurrent     bool
	IsDiskStalled bool
	// AwaitsWitnessChange is true while the witnesses lack the sender's process.
	AwaitsWitnessChange bool
	// ServesForwardedRequests is true after Replica.ServeForwardedRequests.
	ServesForwardedRequests bool
	Clock                   clocksync.Sample
	// Lateness sums how long the sender's recent ticks have waited for its scheduler.
	Lateness time.Duration
}

// connection carries the requests of the replica that dialed it, and the responses to them.
// It delivers messages in order, and loses one only by closing.
type connection struct {
	secured  *tls.Conn
	outbox   chan *raftpb.Message
	lifetime context.Context
	close    context.CancelCauseFunc
}

func newConnection(ctx context.Context, secured *tls.Conn) *connection {
	c := &connection{secured: secured, outbox: make(chan *raftpb.Message, maxQueuedMessageCount)}
	c.lifetime, c.close = context.WithCancelCause(ctx)
	return c
}

// sendMessage never blocks. It drops message if c is nil or closed.
func (c *connection) sendMessage(message *raftpb.Message) {
	if c == nil || c.lifetime.Err() != nil {
		return
	}
	select {
	case c.outbox <- message:
	default:
		c.close(errQueueFull)
	}
}

// exchangeFrames blocks until the connection closes, and returns the cause. handleFrame gets a nil message for a keepalive.
func (c *connection) exchangeFrames(getState func() senderState, handleFrame func(senderState, *raftpb.Message) error) error {
	var tasks sync.WaitGroup
	tasks.Go(func() { c.close(c.writeFrames(getState)) })
	tasks.Go(func() { c.close(c.readFrames(handleFrame)) })
	<-c.lifetime.Done()
	_ = c.secured.NetConn().Close() // Closing the TLS layer would wait for a peer that does not read.
	tasks.Wait()
	return context.Cause(c.lifetime)
}

func (c *connection) writeFrames(getState func() senderState) (err error) {
	encoder := gob.NewEncoder(c.secured)
	keepalive := time.NewTimer(0)
	defer keepalive.Stop()
	for {
		var encoded []byte
		select {
		case <-c.lifetime.Done():
			return nil
		case <-keepalive.C:
		case message := <-c.outbox:
			if encoded, err = proto.Marshal(message); err != nil {
				return fmt.Errorf("encode Raft message: %w", err)
			}
		}
		if err := encoder.Encode(frame{Sender: getState(), Message: encoded}); err != nil {
			return err
		}
		keepalive.Reset(keepaliveInterval)
	}
}

func (c *connection) readFrames(handleFrame func(senderState, *raftpb.Message) error) error {
	decoder := gob.NewDecoder(idleTimeoutReader{c.secured})
	for {
		var received frame
		if err := decoder.Decode(&received); err != nil {
			return err
		}
		var message *raftpb.Message
		if len(received.Message) > 0 {
			message = &raftpb.Message{}
			if err := proto.Unmarshal(received.Message, message); err != nil {
				return fmt.Errorf("decode Raft message: %w", err)
			}
		}
		if err := handleFrame(received.Sender, message); err != nil {
			return err
		}
	}
}

// idleTimeoutReader limits each read and not the whole frame, so a snapshot may take any time to arrive.
type idleTimeoutReader struct{ source net.Conn }

func (r idleTimeoutReader) Read(buffer []byte) (int, error) {
	if err := r.source.SetReadDeadline(time.Now().Add(networkTimeout)); err != nil {
		return 0, err
	}
	return r.source.Read(buffer)
}
