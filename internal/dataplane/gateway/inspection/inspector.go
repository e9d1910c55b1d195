// Package inspection counts the MPEG-TS and RTP errors in an input, so that a fault upstream of the
// gateway can be told from one in the network. It detects both formats by itself, reads only their
// headers, and finds no error in any other payload. It does no I/O and reads no clock.
package inspection

import (
	"encoding/binary"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/rtp"
)

const (
	// An input is RTP after rtpDetectionCount packets in sequence.
	rtpDetectionCount = 8

	// The fields of the first byte of an RTP header (RFC 3550, section 5.1).
	rtpPaddingBit      = 0x20
	rtpExtensionBit    = 0x10
	rtpSourceCountMask = 0x0f
	rtpHeaderSize      = 12
	rtpWordSize        = 4
)

// Inspector checks the messages of one input. The zero value is ready to use.
type Inspector struct {
	latestID rtp.ID
	// sequentialCount counts the RTP packets in sequence, up to rtpDetectionCount.
	sequentialCount int
	isRestarting    bool
	transport       transportChecker
}

// Restart declares that the next message does not follow the previous one, for a reason that is already counted.
func (i *Inspector) Restart() { i.isRestarting = true }

// Inspect returns the errors in the input's next message.
func (i *Inspector) Inspect(message []byte) (errors api.InputErrorCounts) {
	id, wasRTP := rtp.ParseID(message), i.sequentialCount == rtpDetectionCount
	switch {
	case id.Follows(i.latestID):
		i.sequentialCount = min(i.sequentialCount+1, rtpDetectionCount)
	case !wasRTP || !id.IsSameFlow(i.latestID):
		i.sequentialCount = 0
	case !i.isRestarting:
		errors.SequenceErrorCount++
	}
	isRTP := i.sequentialCount == rtpDetectionCount
	if isRTP != wasRTP {
		i.transport = transportChecker{}
	} else if i.isRestarting {
		i.transport.restart()
	}
	if i.latestID, i.isRestarting = id, false; isRTP {
		message = getRTPPayload(message)
	}
	i.transport.check(message, &errors)
	return errors
}

// getRTPPayload returns nil if the header of packet exceeds its size.
func getRTPPayload(packet []byte) []byte {
	start, end := rtpHeaderSize+rtpWordSize*int(packet[0]&rtpSourceCountMask), len(packet)
	if packet[0]&rtpExtensionBit != 0 {
		if start += rtpWordSize; start <= end {
			start += rtpWordSize * int(binary.BigEndian.Uint16(packet[start-2:]))
		}
	}
	if packet[0]&rtpPaddingBit != 0 {
		end -= int(packet[end-1])
	}
	if start > end {
		return nil
	}
	return packet[start:end]
}
