package plan

import (
	"encoding/binary"
	"fmt"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// The binary format is a version byte, a flags byte, the source, and four fields
// for each node. Each number is a big-endian int16, which holds topology.MaxNodeCount.
const (
	binaryVersion    = 1
	binaryHeaderSize = 4
	binaryNodeSize   = 8

	flagHitless = 1 << 0
	flagRelaxed = 1 << 1
)

// MarshalBinary implements encoding.BinaryMarshaler. It never fails.
func (p *Plan) MarshalBinary() ([]byte, error) {
	var flags byte
	if p.Hitless {
		flags |= flagHitless
	}
	if p.Relaxed {
		flags |= flagRelaxed
	}
	data := append(make([]byte, 0, binaryHeaderSize+binaryNodeSize*len(p.Nodes)), binaryVersion, flags)
	data = binary.BigEndian.AppendUint16(data, uint16(p.Source))
	for _, node := range p.Nodes {
		for _, field := range [...]int32{int32(node.Index), int32(node.PrimaryParent), int32(node.BackupParent), node.DetourHops} {
			data = binary.BigEndian.AppendUint16(data, uint16(field))
		}
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler. The caller must Validate the result.
func (p *Plan) UnmarshalBinary(data []byte) error {
	switch {
	case len(data) > 0 && data[0] != binaryVersion:
		return fmt.Errorf("plan format version is %d, expected %d", data[0], binaryVersion)
	case len(data)%binaryNodeSize != binaryHeaderSize:
		return fmt.Errorf("plan of %d bytes is truncated", len(data))
	case data[1]&^(flagHitless|flagRelaxed) != 0:
		return fmt.Errorf("plan has unknown flags %#x", data[1])
	}
	*p = Plan{
		Source:  decodeIndex(data[2:]),
		Nodes:   make([]Node, 0, len(data)/binaryNodeSize),
		Hitless: data[1]&flagHitless != 0,
		Relaxed: data[1]&flagRelaxed != 0,
	}
	for data = data[binaryHeaderSize:]; len(data) > 0; data = data[binaryNodeSize:] {
		p.Nodes = append(p.Nodes, Node{
			Index:         decodeIndex(data),
			PrimaryParent: decodeIndex(data[2:]),
			BackupParent:  decodeIndex(data[4:]),
			DetourHops:    int32(decodeIndex(data[6:])),
		})
	}
	return nil
}

func decodeIndex(data []byte) topology.NodeIndex {
	return topology.NodeIndex(int16(binary.BigEndian.Uint16(data)))
}
