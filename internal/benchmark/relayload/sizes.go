package relayload

import (
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
)

// minRandomSize is one MPEG-TS packet.
const minRandomSize = 188

// GetCommonSizes returns the sizes of seven MPEG-TS packets, of those with an RTP header, of WebRTC's RTP packets,
// and of six MPEG-TS packets.
func GetCommonSizes() []int { return []int{1316, 1328, 1200, 1128} }

// SetMessageSizes gives the streams the sizes in turn. If isRandom is set, each message
// instead has a uniformly random size from minRandomSize to that of its stream.
func (s Scenario) SetMessageSizes(sizes []int, isRandom bool) error {
	if len(sizes) == 0 {
		return errors.New("--message-bytes is empty, must have at least one size")
	}
	minSize := probe.MinMessageSize
	if isRandom {
		minSize = minRandomSize
	}
	if slices.Min(sizes) < minSize || slices.Max(sizes) > probe.MaxMessageSize {
		return fmt.Errorf("--message-bytes is %v, each size must be from %d to %d", sizes, minSize, probe.MaxMessageSize)
	}
	for index := range s.streams {
		s.streams[index].messageBytes = sizes[index%len(sizes)]
		if isRandom {
			s.streams[index].minMessageBytes = minRandomSize
		}
	}
	return nil
}
