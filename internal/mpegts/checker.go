package mpegts

import (
	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// An input is MPEG-TS after detectionCount valid packets in a row.
const detectionCount = 32

// Result describes one message.
type Result struct {
	// HasProgramme is false for MPEG-TS with only null packets, tables, clock references
	// and damaged packets. Any other format counts as a programme.
	HasProgramme bool
	// Error is the last of the message's errors, which Errors counts. Its Indicator is zero without any.
	Error  Finding
	Errors api.InputErrorCounts
}

func (r *Result) addError(indicator Indicator, pid uint16) {
	r.Error = Finding{Indicator: indicator, PID: pid}
	switch indicator {
	case SyncByteError:
		r.Errors.SyncErrorCount++
	case ContinuityError:
		r.Errors.ContinuityErrorCount++
	case TransportError:
		r.Errors.TransportErrorCount++
	case PCRDiscontinuityError:
		r.Errors.PCRErrorCount++
	default:
		r.Errors.TableErrorCount++
	}
}

// Checker checks the byte stream of one input, whose packets may span messages. It detects MPEG-TS
// by itself, and finds no fault in any other payload. The zero value is ready to use.
type Checker struct {
	// stride is one of packetStrides, or zero while the checker is not synchronized.
	stride int
	// offset is the number of bytes of the current packet that earlier messages held.
	offset int
	// validCount counts the valid packets in a row, until it reaches detectionCount.
	validCount int
	// hasSyncError is set after one wrong sync byte. A second one ends the synchronization.
	hasSyncError bool
	// multiplex is nil until MPEG-TS is detected.
	multiplex *multiplex
	// partial assembles a packet that spans messages.
	partial *packet
}

// Restart declares that the next message does not follow the previous one, for a reason that is already counted.
func (c *Checker) Restart() {
	if c.stride != 0 && c.multiplex != nil {
		c.multiplex.restart()
	}
	c.stride = 0
	c.offset = 0
	c.hasSyncError = false
}

// ForgetTables declares that the next message may be from another sender, with other programmes and another clock.
func (c *Checker) ForgetTables() {
	if c.multiplex != nil {
		c.multiplex.forgetTables()
	}
}

// Check adds the findings in the next message to result. Arrivals must not decrease.
func (c *Checker) Check(arrival monotime.Time, data []byte, result *Result) {
	if c.stride == 0 {
		data = c.synchronize(data, result)
	}
	if c.multiplex != nil {
		c.multiplex.advanceClock(arrival)
	}
	for len(data) > 0 && c.stride != 0 {
		offset := c.offset
		size := min(c.stride-offset, len(data))
		c.offset += size
		if c.offset == c.stride {
			c.offset = 0
		}
		if assembled := c.assemblePacket(offset, data[:size]); assembled != nil {
			c.checkPacket(arrival, assembled, result)
		}
		data = data[size:]
	}
	if c.multiplex != nil && c.multiplex.clock >= c.multiplex.reviewAt {
		c.multiplex.reviewDeadlines()
	}
	result.HasProgramme = result.HasProgramme || c.validCount == 0
}

// synchronize returns data from its first packet on. Until MPEG-TS is detected, data must start with a packet.
func (c *Checker) synchronize(data []byte, result *Result) []byte {
	maxOffset := 0
	if c.multiplex != nil {
		maxOffset = maxPacketOffset
	}
	var start int
	start, c.stride = findPacketStart(data, maxOffset)
	if c.stride == 0 && c.multiplex != nil {
		result.addError(SyncByteError, 0)
	}
	return data[start:]
}

// assemblePacket takes the bytes of a packet from offset on. It returns the packet if they complete it.
func (c *Checker) assemblePacket(offset int, data []byte) *packet {
	if offset == 0 && len(data) >= PacketSize {
		return (*packet)(data)
	}
	if c.partial == nil {
		c.partial = new(packet)
	}
	if offset < PacketSize && offset+copy(c.partial[offset:], data) == PacketSize {
		return c.partial
	}
	return nil
}

func (c *Checker) checkPacket(arrival monotime.Time, p *packet, result *Result) {
	switch {
	case c.multiplex == nil:
		c.detectFormat(arrival, p, result)
	case p[0] == syncByte:
		c.hasSyncError = false
		c.multiplex.checkPacket(p, result)
	case c.hasSyncError:
		result.addError(SyncByteError, 0)
		c.Restart()
	default:
		result.addError(SyncByteError, 0)
		c.hasSyncError = true
	}
}

func (c *Checker) detectFormat(arrival monotime.Time, p *packet, result *Result) {
	if p[0] != syncByte || p[3]&(adaptationBit|payloadBit) == 0 {
		*c = Checker{partial: c.partial}
		return
	}
	if state := newPIDState(p.getPID()); len(p.getPayload()) > 0 && state.pid != nullPID {
		state.classifyUnit(p)
		result.HasProgramme = result.HasProgramme || state.isProgramme
	}
	c.validCount++
	if c.validCount == detectionCount {
		c.multiplex = newMultiplex(arrival)
	}
}
