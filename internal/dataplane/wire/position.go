package wire

const positionSize = packetIDEnd + 1

// Position tells a parent that the child needs no packet before Next, because it has them from another parent.
type Position struct {
	Next PacketID
	// NeedsConfirmation asks for a Synchronized.
	NeedsConfirmation bool
}

// Append appends the encoded frame to buffer.
func (p Position) Append(buffer []byte) []byte {
	return append(p.Next.append(buffer, FramePosition, positionSize), encodeBool(p.NeedsConfirmation))
}

// ParsePosition decodes a Position frame.
func ParsePosition(frame []byte) Position {
	return Position{Next: parsePacketID(frame), NeedsConfirmation: frame[packetIDEnd] != 0}
}

// Synchronized confirms the Position with the same Next: no link from the source to the child has a backlog.
type Synchronized struct {
	Next PacketID
}

// Append appends the encoded frame to buffer.
func (s Synchronized) Append(buffer []byte) []byte {
	return s.Next.append(buffer, FrameSynchronized, packetIDEnd)
}

// ParseSynchronized decodes a Synchronized frame.
func ParseSynchronized(frame []byte) Synchronized { return Synchronized{Next: parsePacketID(frame)} }
