package wire

// Position tells a parent that the child needs no packet before Next, because it has them from another parent.
type Position struct {
	Next PacketID
}

// Append appends the encoded frame to buffer.
func (p Position) Append(buffer []byte) []byte {
	return p.Next.append(buffer, FramePosition, packetIDEnd)
}

// ParsePosition decodes a Position frame.
func ParsePosition(frame []byte) Position { return Position{Next: parsePacketID(frame)} }

// Synchronized answers a Position if the parent has no backlog for that child from Next on.
type Synchronized Position

// Append appends the encoded frame to buffer.
func (s Synchronized) Append(buffer []byte) []byte {
	return s.Next.append(buffer, FrameSynchronized, packetIDEnd)
}

// ParseSynchronized decodes a Synchronized frame.
func ParseSynchronized(frame []byte) Synchronized { return Synchronized(ParsePosition(frame)) }
