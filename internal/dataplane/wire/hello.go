package wire

import (
	"encoding/binary"
)

// HelloSize is the size of an encoded Hello with the zero Load, which is not sent.
const HelloSize = frameHeaderSize + 17

// SessionState is one end's state in the three-way handshake of RFC 5880.
type SessionState uint8

// Session states.
const (
	StateDown SessionState = iota
	StateInit
	StateUp
)

// Hello carries a link session's liveness state. Padded to the link's MTU, it is a probe.
type Hello struct {
	State SessionState
	// RequestProbe asks the peer for a probe.
	RequestProbe bool
	// IsOverloaded asks the peer to send only what is guaranteed.
	IsOverloaded bool
	// IsLate signals a degrade: the sender has fallen behind its guarantees on this link.
	IsLate bool
	// IsIdle allows the peer its longest hello interval.
	IsIdle bool
	// IntervalMs is the longest time for which the sender will be silent until its next Hello.
	IntervalMs uint8
	// LargestSent is the size of the largest datagram since the sender's previous Hello.
	LargestSent uint16
	// Timestamp is the sender's clock in microseconds, modulo 2^32.
	Timestamp uint32
	// Echo is the peer's latest Timestamp plus the time since it arrived, or zero.
	Echo uint32
	Load Load
}

// Append appends the encoded frame to buffer.
func (h Hello) Append(buffer []byte) []byte {
	hasLoad := h.Load != Load{}
	buffer = appendFrameHeader(buffer, FrameHello, HelloSize+int(encodeBool(hasLoad))*loadSize)
	buffer = append(buffer, byte(h.State), encodeBool(h.RequestProbe), encodeBool(h.IsOverloaded), encodeBool(h.IsLate))
	buffer = binary.BigEndian.AppendUint16(buffer, h.LargestSent)
	buffer = binary.BigEndian.AppendUint32(buffer, h.Timestamp)
	buffer = binary.BigEndian.AppendUint32(buffer, h.Echo)
	const unused = 0
	buffer = append(buffer, encodeBool(h.IsIdle), h.IntervalMs, unused)
	if hasLoad {
		return h.Load.append(buffer)
	}
	return buffer
}

// ParseHello decodes a Hello frame.
func ParseHello(frame []byte) Hello {
	fields := frame[frameHeaderSize:]
	var load Load
	if binary.BigEndian.Uint16(frame[1:]) >= HelloSize-frameHeaderSize+loadSize {
		load = parseLoad(frame[HelloSize:])
	}
	return Hello{
		State:        SessionState(fields[0]),
		RequestProbe: fields[1] != 0,
		IsOverloaded: fields[2] != 0,
		IsLate:       fields[3] != 0,
		LargestSent:  binary.BigEndian.Uint16(fields[4:]),
		Timestamp:    binary.BigEndian.Uint32(fields[6:]),
		Echo:         binary.BigEndian.Uint32(fields[10:]),
		IsIdle:       fields[14] != 0,
		IntervalMs:   fields[15],
		Load:         load,
	}
}
