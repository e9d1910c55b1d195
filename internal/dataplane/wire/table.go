package wire

// Table is the body of a frame of the table exchange between neighbours. The link does not interpret it.
type Table []byte

// MaxTableSize returns the size of the largest Table for a link MTU.
func MaxTableSize(mtu int) int { return MaxPlaintextSize(mtu) - frameHeaderSize }

// Append appends the encoded frame to buffer.
func (t Table) Append(buffer []byte) []byte {
	return append(appendFrameHeader(buffer, FrameTable, frameHeaderSize+len(t)), t...)
}

// ParseTable decodes a Table frame. The result aliases frame.
func ParseTable(frame []byte) Table { return frame[frameHeaderSize:] }
