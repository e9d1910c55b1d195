package wire

import (
	"bytes"
	"encoding/binary"
	"strings"
)

const (
	routedHeaderSize = frameHeaderSize + 3
	pathSeparator    = "/"
)

// Routed carries a message between two gateways along a path that the sender names, so a relay keeps no state for it.
type Routed struct {
	// Path is the result of FormatPath, and HopIndex the index in it of the node that sends this frame.
	Path     []byte
	HopIndex uint8
	Body     []byte
}

// FormatPath encodes the ids of the nodes from a message's origin to its destination.
func FormatPath(nodeIDs []string) []byte { return []byte(strings.Join(nodeIDs, pathSeparator)) }

// FormatEchoPath returns the path from a node to a neighbour and back.
func FormatEchoPath(nodeID, neighborID string) []byte {
	return FormatPath([]string{nodeID, neighborID, nodeID})
}

// IsEchoPath reports whether path, which ends at nodeID, is a result of FormatEchoPath.
func IsEchoPath(path []byte, nodeID string) bool {
	origin, rest, _ := bytes.Cut(path, []byte(pathSeparator))
	return string(origin) == nodeID && bytes.Count(rest, []byte(pathSeparator)) == 1
}

// FindNeighbors returns the ids before and after the frame's receiver. next is empty at the destination.
func (r Routed) FindNeighbors() (previous, next []byte) {
	index := 0
	for id := range bytes.SplitSeq(r.Path, []byte(pathSeparator)) {
		switch index - int(r.HopIndex) {
		case 0:
			previous = id
		case 2:
			next = id
		}
		index++
	}
	return previous, next
}

// GetSize returns the size of the encoded frame.
func (r Routed) GetSize() int { return routedHeaderSize + len(r.Path) + len(r.Body) }

// Append appends the encoded frame to buffer.
func (r Routed) Append(buffer []byte) []byte {
	buffer = append(appendFrameHeader(buffer, FrameRouted, r.GetSize()), r.HopIndex)
	return append(append(binary.BigEndian.AppendUint16(buffer, uint16(len(r.Path))), r.Path...), r.Body...)
}

// ParseRouted decodes a Routed frame. The result aliases frame, and is empty if the path exceeds it.
func ParseRouted(frame []byte) Routed {
	end := routedHeaderSize + int(binary.BigEndian.Uint16(frame[frameHeaderSize+1:]))
	if end > len(frame) {
		return Routed{}
	}
	return Routed{HopIndex: frame[frameHeaderSize], Path: frame[routedHeaderSize:end], Body: frame[end:]}
}
