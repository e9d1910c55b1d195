package inspection

import (
	"encoding/binary"

	"github.com/palomar-broadcast/treecast/api"
)

// The layout of a transport stream packet (ISO/IEC 13818-1, section 2.4.3).
const (
	packetSize = 188
	// headerSize includes the length and the flags of an adaptation field.
	headerSize       = 6
	syncByte         = 0x47
	nullPID          = 0x1fff
	adaptationBit    = 0x20
	payloadBit       = 0x10
	counterMask      = 0x0f
	discontinuityBit = 0x80
)

const (
	// An input is MPEG-TS after transportDetectionCount valid packets in a row.
	transportDetectionCount = 32
	// knownCounterBit marks an element of transportChecker.counters that holds a value.
	knownCounterBit = 0x80
)

// transportChecker follows an MPEG-TS byte stream, whose packets may span messages.
type transportChecker struct {
	// offset is the number of bytes of the current packet that earlier messages held.
	offset int
	header [headerSize]byte
	// validCount counts the valid packets in a row, until it reaches transportDetectionCount.
	validCount int
	// hasSyncError is set after one wrong sync byte, and isSynchronized is cleared after the second.
	hasSyncError, isSynchronized bool
	// counters holds the latest continuity counter of each PID. It is nil until MPEG-TS is detected.
	counters *[nullPID]uint8
}

func (c *transportChecker) restart() {
	if c.isSynchronized && c.counters != nil {
		clear(c.counters[:])
	}
	c.offset, c.hasSyncError, c.isSynchronized = 0, false, false
}

func (c *transportChecker) check(data []byte, errors *api.InputErrorCounts) {
	if !c.isSynchronized {
		if data = c.skipToPacketStart(data); len(data) == 0 && c.counters != nil {
			errors.SyncErrorCount++
		}
		c.isSynchronized = len(data) > 0
	}
	for len(data) > 0 && c.isSynchronized {
		offset, size := c.offset, min(packetSize-c.offset, len(data))
		if c.offset += size; c.offset == packetSize {
			c.offset = 0
		}
		if offset == 0 && size >= headerSize {
			c.checkHeader((*[headerSize]byte)(data), errors)
		} else if offset < headerSize && offset+copy(c.header[offset:], data) == headerSize {
			c.checkHeader(&c.header, errors)
		}
		data = data[size:]
	}
}

// skipToPacketStart returns data from its first packet on, or nil. Until MPEG-TS is detected, it reads only the first byte.
func (c *transportChecker) skipToPacketStart(data []byte) []byte {
	for start := range min(len(data), packetSize) {
		hasNext := start+packetSize < len(data)
		if data[start] == syncByte && ((hasNext && data[start+packetSize] == syncByte) || (!hasNext && start == 0)) {
			return data[start:]
		}
		if c.counters == nil {
			break
		}
	}
	return nil
}

func (c *transportChecker) checkHeader(header *[headerSize]byte, errors *api.InputErrorCounts) {
	switch {
	case c.counters == nil:
		c.detectFormat(header)
	case header[0] == syncByte:
		c.hasSyncError = false
		c.checkContinuity(header, errors)
	case c.hasSyncError:
		errors.SyncErrorCount++
		c.restart()
	default:
		errors.SyncErrorCount++
		c.hasSyncError = true
	}
}

func (c *transportChecker) detectFormat(header *[headerSize]byte) {
	if header[0] != syncByte || header[3]&(adaptationBit|payloadBit) == 0 {
		*c = transportChecker{}
	} else if c.validCount++; c.validCount == transportDetectionCount {
		c.counters = new([nullPID]uint8)
	}
}

// checkContinuity allows a repeated packet, and any counter after a signalled discontinuity.
func (c *transportChecker) checkContinuity(header *[headerSize]byte, errors *api.InputErrorCounts) {
	pid := binary.BigEndian.Uint16(header[1:]) & nullPID
	if pid == nullPID {
		return
	}
	previous := &c.counters[pid]
	if header[3]&adaptationBit != 0 && header[4] > 0 && header[5]&discontinuityBit != 0 {
		*previous = 0
	}
	if header[3]&payloadBit == 0 {
		return
	}
	if *previous != 0 && (header[3]-*previous)&counterMask > 1 {
		errors.ContinuityErrorCount++
	}
	*previous = knownCounterBit | header[3]&counterMask
}
