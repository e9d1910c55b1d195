package plan

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// The binary format is a version byte, a flags byte, the source, and four fields for each node.
// Each number is a varint. In version 1 it is a big-endian int16, and a parent is a node index.
// With flagOnDemand, the last field of a node is twice its DetourHops, plus one if it IsOnDemand.
// With flagNextPart, the next part of the plan follows the flags, as its size and then its own binary format.
const (
	binaryVersion    = 2
	binaryHeaderSize = 2
	nodeFieldCount   = 4

	flagHitless      = 1 << 0
	flagRelaxed      = 1 << 1
	flagBackupSource = 1 << 2
	flagNextPart     = 1 << 3
	flagWaived       = 1 << 4
	flagOnDemand     = 1 << 5
)

var errNodeParents = errors.New("plan of format version 1 needs ResolveParents")

// MarshalBinary implements encoding.BinaryMarshaler.
func (p *Plan) MarshalBinary() ([]byte, error) {
	if p.hasNodeParents {
		return nil, errNodeParents
	}
	var data []byte
	for _, part := range slices.Backward(p.ListParts()) {
		data = part.encodePart(data)
	}
	return data, nil
}

func (p *Plan) encodePart(nextPart []byte) []byte {
	var flags byte
	if p.Hitless {
		flags |= flagHitless
	}
	if p.Relaxed {
		flags |= flagRelaxed
	}
	if p.HasBackupSource {
		flags |= flagBackupSource
	}
	if p.WaivesProtection {
		flags |= flagWaived
	}
	if p.hasOnDemandNodes() {
		flags |= flagOnDemand
	}
	data := append(make([]byte, 0, 2*nodeFieldCount*(len(p.Nodes)+1)), binaryVersion, flags)
	if len(nextPart) > 0 {
		data[1] |= flagNextPart
		data = append(binary.AppendUvarint(data, uint64(len(nextPart))), nextPart...)
	}
	data = binary.AppendVarint(data, int64(p.Source))
	for _, node := range p.Nodes {
		if flags&flagOnDemand != 0 {
			node.DetourHops *= 2
		}
		if node.IsOnDemand {
			node.DetourHops++
		}
		for _, field := range [nodeFieldCount]int32{int32(node.Index), int32(node.PrimaryArc), int32(node.BackupArc), node.DetourHops} {
			data = binary.AppendVarint(data, int64(field))
		}
	}
	return data
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler. The caller must call ResolveParents, and Validate its result.
func (p *Plan) UnmarshalBinary(data []byte) error {
	data, err := p.decodePart(data)
	for _, part := range [...]**Plan{&p.RemoteBackup, &p.Contribution} {
		if len(data) > 0 {
			*part = new(Plan)
			data, err = (*part).decodePart(data)
		}
	}
	if len(data) > 0 {
		return errors.New("plan has more than three parts")
	}
	return err
}

func (p *Plan) decodePart(data []byte) (nextPart []byte, err error) {
	switch {
	case len(data) > 0 && (data[0] < 1 || data[0] > binaryVersion):
		return nil, fmt.Errorf("plan format version is %d, expected 1 to %d", data[0], binaryVersion)
	case len(data) > 1 && data[1]&^(flagHitless|flagRelaxed|flagBackupSource|flagNextPart|flagWaived|flagOnDemand) != 0:
		return nil, fmt.Errorf("plan has unknown flags %#x", data[1])
	case len(data) > 1 && data[1]&flagNextPart != 0:
		size, sizeLength := binary.Uvarint(data[binaryHeaderSize:])
		rest := data[binaryHeaderSize+max(sizeLength, 0):]
		if size == 0 || size > uint64(len(rest)) {
			return nil, fmt.Errorf("plan of %d bytes has a next part of %d bytes", len(data), size)
		}
		nextPart, data = rest[:size], slices.Concat(data[:binaryHeaderSize], rest[size:])
	}
	fields := decodeFields(data)
	if len(fields)%nodeFieldCount != 1 {
		return nil, fmt.Errorf("plan of %d bytes is truncated", len(data))
	}
	*p = Plan{
		Source: topology.NodeIndex(fields[0]), Nodes: make([]Node, 0, len(fields)/nodeFieldCount),
		Hitless: data[1]&flagHitless != 0, Relaxed: data[1]&flagRelaxed != 0, HasBackupSource: data[1]&flagBackupSource != 0,
		WaivesProtection: data[1]&flagWaived != 0, hasNodeParents: data[0] == 1,
	}
	for node := range slices.Chunk(fields[1:], nodeFieldCount) {
		p.Nodes = append(p.Nodes, Node{
			Index: topology.NodeIndex(node[0]), PrimaryArc: topology.ArcIndex(node[1]), BackupArc: topology.ArcIndex(node[2]), DetourHops: node[3],
		})
		if added := &p.Nodes[len(p.Nodes)-1]; data[1]&flagOnDemand != 0 {
			added.IsOnDemand = added.DetourHops&1 != 0
			added.DetourHops >>= 1
		}
	}
	return nextPart, nil
}

// decodeFields returns the numbers that follow the header, or nil if one is incomplete.
func decodeFields(data []byte) []int32 {
	fields := make([]int32, 0, len(data))
	for offset := binaryHeaderSize; offset < len(data); {
		var value int64
		var size int
		if data[0] != 1 {
			value, size = binary.Varint(data[offset:])
		} else if offset+2 <= len(data) {
			value, size = int64(int16(binary.BigEndian.Uint16(data[offset:]))), 2
		}
		if size <= 0 {
			return nil
		}
		fields, offset = append(fields, int32(value)), offset+size
	}
	return fields
}

// ResolveParents returns p, or a copy with arcs as parents if p was decoded from format
// version 1. That version has no parallel links, so the two nodes determine the arc.
func (p *Plan) ResolveParents(graph *topology.Graph) (*Plan, error) {
	if !p.hasNodeParents {
		return p, nil
	}
	resolved := new(*p)
	resolved.Nodes, resolved.hasNodeParents = slices.Clone(p.Nodes), false
	for offset := range resolved.Nodes {
		node := &resolved.Nodes[offset]
		if node.Index < 0 || int(node.Index) >= graph.NodeCount() {
			return nil, fmt.Errorf("plan node index %d is out of range for %d nodes", node.Index, graph.NodeCount())
		}
		for _, arc := range [...]*topology.ArcIndex{&node.PrimaryArc, &node.BackupArc} {
			parent := topology.NodeIndex(*arc)
			if *arc, _ = graph.FindArc(parent, node.Index); *arc == topology.NoArc && parent != topology.NoNode {
				return nil, fmt.Errorf("plan node %s: parent index %d has no link to the node", graph.NodeID(node.Index), parent)
			}
		}
	}
	return resolved, nil
}
