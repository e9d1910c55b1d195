package workload

import (
	"fmt"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

const (
	// MinMessageBytes is the size of a probe message's header.
	MinMessageBytes = 32
	// MaxMessageBytes fills an IPv4 packet of 1,500 bytes.
	MaxMessageBytes = 1472
	// A frame is part of each gap and of each latency, so maxFrameIntervalMs leaves room below their limit of 300 ms.
	minFrameIntervalMs = 1
	maxFrameIntervalMs = 200
)

// Traffic holds the fields of a create that describe what its sender sends.
type Traffic struct {
	// MessageBytes, if set, replaces the default size of a message.
	MessageBytes *int `json:"message_bytes,omitempty"`
	// FrameIntervalMs, if set, makes the sender emit all messages of each such interval at once.
	FrameIntervalMs *float64 `json:"frame_interval_ms,omitempty"`
}

// GetMessageBytes returns MessageBytes, or zero.
func (t Traffic) GetMessageBytes() int {
	if t.MessageBytes == nil {
		return 0
	}
	return *t.MessageBytes
}

// GetFrameInterval returns FrameIntervalMs as a duration, or zero.
func (t Traffic) GetFrameInterval() time.Duration {
	if t.FrameIntervalMs == nil {
		return 0
	}
	return time.Duration(*t.FrameIntervalMs * float64(time.Millisecond))
}

func (t Traffic) validate(spec api.StreamSpec) error {
	if size := t.MessageBytes; size != nil && (*size < MinMessageBytes || *size > MaxMessageBytes) {
		return fmt.Errorf("message_bytes is %d, must be from %d to %d", *size, MinMessageBytes, MaxMessageBytes)
	}
	switch interval := t.FrameIntervalMs; {
	case interval == nil:
	case *interval < minFrameIntervalMs || *interval > maxFrameIntervalMs:
		return fmt.Errorf("frame_interval_ms is %v, must be from %d to %d", *interval, minFrameIntervalMs, maxFrameIntervalMs)
	case spec.BurstMs != nil && *spec.BurstMs < 2**interval:
		// A frame holds one message more than its interval's share at most.
		return fmt.Errorf("frame_interval_ms is %v and burst_ms is %v, but the policer needs a burst_ms of at least two frames",
			*interval, *spec.BurstMs)
	}
	return nil
}
