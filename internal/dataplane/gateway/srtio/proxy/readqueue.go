package proxy

import "github.com/datarhei/gosrt/packet"

// readQueueLength is 2 s of full packets at 170 Mbit/s. An empty queue takes 512 KiB.
const readQueueLength = 1 << 15

// EnlargeReadQueue must precede the first ReadPacket. After a stall, gosrt releases all the packets that are due at
// once, and drops those beyond its queue of 1,024 although it has acknowledged them. It has no option for that
// length and the proxy cannot delay its timer, so this replaces the unexported channel.
func (c *Conn) EnlargeReadQueue() {
	queue := getLibraryField[chan packet.Packet](c.library, "readQueue")
	c.earlyPackets, *queue = *queue, make(chan packet.Packet, readQueueLength)
	c.GetStatistics() // It takes the lock under which gosrt releases packets, so no later one enters earlyPackets.
}
