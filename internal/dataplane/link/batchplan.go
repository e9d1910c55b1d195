package link

const (
	// maxPlanLength is the most packets that one batchPlan orders.
	maxPlanLength = 255
	// streamSlotCount sizes the table that finds a packet's predecessor. Streams that share a slot keep their common order.
	streamSlotCount = 2048
)

// plannedPacket is a packet in a batchPlan.
type plannedPacket struct {
	// size is that of the datagram without padding.
	size        uint16
	paddingSize uint8
	// number counts the packets from 1 in the order of addPacket. predecessor is the number of the stream's previous packet, or 0.
	number, predecessor uint8
}

// batchPlan orders and pads packets so that the kernel takes them in few batches, and keeps the order within each
// stream. The datagrams of a batch must have one size, except that the last may be shorter. See journal/batches.md.
// The zero value is empty.
type batchPlan struct {
	packets [maxPlanLength]plannedPacket
	// The packets before plannedCount have their final order.
	packetCount, plannedCount int
	// isBlocking is set, by number, for each packet that is not yet planned.
	isBlocking    [maxPlanLength + 1]bool
	latestNumbers [streamSlotCount]uint8
	// A packet gets at most maxPaddingSize bytes of padding, and all of them together paddingBudget.
	maxPaddingSize, paddingBudget int
}

func (p *batchPlan) addPacket(stream uint32, size int) {
	number := uint8(p.packetCount + 1)
	latest := &p.latestNumbers[stream%streamSlotCount]
	p.packets[p.packetCount] = plannedPacket{size: uint16(size), number: number, predecessor: *latest}
	p.packetCount++
	p.isBlocking[number] = true
	*latest = number
}

// orderPackets returns the packets in the order in which to send them.
func (p *batchPlan) orderPackets() []plannedPacket {
	const anySize = 1<<16 - 1
	for p.plannedCount < p.packetCount {
		segmentSize := p.packets[p.findLargestReady(anySize)].size
		p.takeSimilarPackets(segmentSize)
		if index := p.findLargestReady(segmentSize); index >= 0 {
			p.takeLastPacket(index)
		}
	}
	return p.packets[:p.packetCount]
}

// findLargestReady returns the index of the largest packet of at most maxSize bytes that can be planned next, or -1.
func (p *batchPlan) findLargestReady(maxSize uint16) int {
	foundIndex := -1
	var foundSize uint16
	for index := p.plannedCount; index < p.packetCount; index++ {
		packet := &p.packets[index]
		if packet.size > foundSize && packet.size <= maxSize && !p.isBlocking[packet.predecessor] {
			foundIndex = index
			foundSize = packet.size
		}
	}
	return foundIndex
}

// takeSimilarPackets plans each packet that has segmentSize bytes, or can be padded to that.
func (p *batchPlan) takeSimilarPackets(segmentSize uint16) {
	var skipped [maxPlanLength]plannedPacket
	skippedCount := 0
	for _, packet := range p.packets[p.plannedCount:p.packetCount] {
		paddingSize := int(segmentSize) - int(packet.size)
		if paddingSize < 0 || paddingSize > min(p.maxPaddingSize, p.paddingBudget) || p.isBlocking[packet.predecessor] {
			skipped[skippedCount] = packet
			skippedCount++
			continue
		}
		packet.paddingSize = uint8(paddingSize)
		p.paddingBudget -= paddingSize
		p.appendPlanned(packet)
	}
	copy(p.packets[p.plannedCount:], skipped[:skippedCount])
}

// takeLastPacket ends a batch with the packet at index, which needs no padding there.
func (p *batchPlan) takeLastPacket(index int) {
	packet := p.packets[index]
	copy(p.packets[p.plannedCount+1:], p.packets[p.plannedCount:index])
	p.appendPlanned(packet)
}

func (p *batchPlan) appendPlanned(packet plannedPacket) {
	p.packets[p.plannedCount] = packet
	p.plannedCount++
	p.isBlocking[packet.number] = false
}
