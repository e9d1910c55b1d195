package inspection

// An input is MPEG-TS after transportDetectionCount valid packets in a row.
const transportDetectionCount = 32

// packetStrides holds the distances between two sync bytes. DVB may add 16 Reed-Solomon bytes to each packet.
var packetStrides = [...]int{packetSize, packetSize + 16}

// transportChecker finds the packets of an MPEG-TS byte stream, which may span messages.
type transportChecker struct {
	// stride is one of packetStrides, or zero while the checker is not synchronized.
	stride int
	// offset is the number of bytes of the current packet that earlier messages held.
	offset int
	// validCount counts the valid packets in a row, until it reaches transportDetectionCount.
	validCount int
	// hasSyncError is set after one wrong sync byte. A second one ends the synchronization.
	hasSyncError bool
	// pids is nil until MPEG-TS is detected.
	pids *[nullPID]pidState
	// partial assembles a packet that spans messages.
	partial *transportPacket
}

func (c *transportChecker) restart() {
	if c.stride != 0 && c.pids != nil {
		for pid := range c.pids {
			c.pids[pid].occurrenceCount = 0
		}
	}
	c.stride, c.offset, c.hasSyncError = 0, 0, false
}

func (c *transportChecker) check(data []byte) (result Result) {
	if c.stride == 0 {
		if data, c.stride = c.findPacketStart(data); c.stride == 0 && c.pids != nil {
			result.Errors.SyncErrorCount++
		}
	}
	for len(data) > 0 && c.stride != 0 {
		offset, size := c.offset, min(c.stride-c.offset, len(data))
		if c.offset += size; c.offset == c.stride {
			c.offset = 0
		}
		if packet := c.assemblePacket(offset, data[:size]); packet != nil {
			c.checkPacket(packet, &result)
		}
		data = data[size:]
	}
	result.HasProgramme = result.HasProgramme || c.validCount == 0
	return result
}

// assemblePacket takes the bytes of a packet from offset on. It returns the packet if they complete it.
func (c *transportChecker) assemblePacket(offset int, data []byte) *transportPacket {
	if offset == 0 && len(data) >= packetSize {
		return (*transportPacket)(data)
	}
	if c.partial == nil {
		c.partial = new(transportPacket)
	}
	if offset < packetSize && offset+copy(c.partial[offset:], data) == packetSize {
		return c.partial
	}
	return nil
}

// findPacketStart returns data from its first packet on, and the stride, which is zero if data has
// no packet. Until MPEG-TS is detected, data must start with a packet.
func (c *transportChecker) findPacketStart(data []byte) ([]byte, int) {
	for start := range min(len(data), packetStrides[len(packetStrides)-1]) {
		for _, stride := range packetStrides {
			if (start == 0 || start+stride < len(data)) && hasSyncBytes(data[start:], stride) {
				return data[start:], stride
			}
		}
		if c.pids == nil {
			break
		}
	}
	return nil, 0
}

// hasSyncBytes checks up to the five packets that TR 101 290 proposes for synchronization.
func hasSyncBytes(data []byte, stride int) bool {
	const packetCount = 5
	for offset := 0; offset < min(len(data), packetCount*stride); offset += stride {
		if data[offset] != syncByte {
			return false
		}
	}
	return true
}

func (c *transportChecker) checkPacket(packet *transportPacket, result *Result) {
	switch {
	case c.pids == nil:
		c.detectFormat(packet, result)
	case packet[0] == syncByte:
		c.hasSyncError = false
		c.checkHeader(packet, result)
	case c.hasSyncError:
		result.Errors.SyncErrorCount++
		c.restart()
	default:
		result.Errors.SyncErrorCount++
		c.hasSyncError = true
	}
}

func (c *transportChecker) detectFormat(packet *transportPacket, result *Result) {
	if packet[0] != syncByte || packet[3]&(adaptationBit|payloadBit) == 0 {
		*c = transportChecker{partial: c.partial}
		return
	}
	result.HasProgramme = result.HasProgramme || (packet.getPID() != nullPID && new(pidState).detectProgramme(packet))
	if c.validCount++; c.validCount == transportDetectionCount {
		c.pids = new([nullPID]pidState)
	}
}

func (c *transportChecker) checkHeader(packet *transportPacket, result *Result) {
	pid := packet.getPID()
	switch {
	case packet[1]&transportErrorBit != 0:
		// TR 101 290 derives no further error from such a packet.
		if result.Errors.TransportErrorCount++; pid != nullPID {
			c.pids[pid].occurrenceCount = 0
		}
	case pid != nullPID:
		if !c.pids[pid].checkContinuity(packet) {
			result.Errors.ContinuityErrorCount++
		}
		result.HasProgramme = c.pids[pid].detectProgramme(packet) || result.HasProgramme
	}
}
