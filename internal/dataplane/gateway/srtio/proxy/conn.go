package proxy

import (
	"sync"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/crypto"
	"github.com/datarhei/gosrt/fec"
	"github.com/datarhei/gosrt/packet"
)

// MaxBufferedPacketCount is the most packets that a connection may hold in each direction.
const MaxBufferedPacketCount = 1 << 18

// transportPacketSize is the size of an MPEG-TS packet.
const transportPacketSize = 188

// Conn is an SRT connection through the proxy.
type Conn struct {
	library srt.Conn
	session *session
	// Close ends the connection at once. The peer has been sent a shutdown when it returns.
	Close func()
	// InitialSequence is the sequence number of the first packet in each direction.
	InitialSequence circular.Number

	payloadSize int
	// canMarkFragments is false with AES-GCM, which authenticates a packet's header,
	// with forward error correction, which rebuilds each packet as a whole message,
	// and for a peer that does not repeat its loss reports.
	canMarkFragments bool
	// nextSequence is the sequence number that gosrt gives the next packet, modulo MaxBufferedPacketCount.
	nextSequence uint32
}

// newConn takes the negotiated settings from response, the listener's conclusion.
func newConn(library srt.Conn, relay *session, response packet.CIFHandshake, closeSession func()) *Conn {
	state := relay.getHandshake()
	segmentSize := int(min(state.sent.MaxTransmissionUnitSize, state.received.MaxTransmissionUnitSize))
	headerSize, trailerSize := srt.UDP_HEADER_SIZE+srt.SRT_HEADER_SIZE, 0
	if relay.peer.Addr().Is6() {
		headerSize = srt.UDP6_HEADER_SIZE + srt.SRT_HEADER_SIZE
	}
	if response.HasFilter {
		trailerSize += fec.ExtraHeaderSize
	}
	if response.HasKM {
		if mode, _ := crypto.ModeOfKM(response.SRTKM); mode == crypto.ModeGCM {
			trailerSize += crypto.TagSize
		}
	}
	return &Conn{
		library: library, session: relay,
		Close: sync.OnceFunc(func() {
			closeSession()
			_ = library.Close() // always nil
		}),
		payloadSize:      max(segmentSize-headerSize, srt.MIN_PAYLOAD_SIZE) - trailerSize,
		canMarkFragments: trailerSize == 0 && state.received.HasHS && state.received.SRTHS.SRTFlags.PERIODICNAK,
		InitialSequence:  response.InitialPacketSequenceNumber, nextSequence: response.InitialPacketSequenceNumber.Val(),
	}
}

// ReadPacket returns the next data packet when its latency has passed, or the reason why the connection has ended.
func (c *Conn) ReadPacket() (packet.Packet, error) {
	received, err := c.library.ReadPacket()
	if err != nil && c.library.CloseReason() != nil {
		return nil, c.library.CloseReason()
	}
	return received, err
}

// WriteMessage queues a message of at most srt.MAX_PAYLOAD_SIZE bytes. Only one goroutine may call it.
func (c *Conn) WriteMessage(message []byte) error {
	partSize := c.payloadSize
	if len(message) > partSize && partSize >= transportPacketSize {
		partSize -= partSize % transportPacketSize // A decoder can then use a part that arrives alone.
	}
	lastIndex := uint8((len(message) - 1) / partSize)
	for index := uint8(0); len(message) > 0; index++ {
		size := min(len(message), partSize)
		if c.canMarkFragments {
			c.session.fragments.recordPacket(c.nextSequence, fragment{index: index, lastIndex: lastIndex})
		}
		if _, err := c.library.Write(message[:size]); err != nil {
			return err
		}
		message = message[size:]
		c.nextSequence++
	}
	return nil
}

// HasPeerLeft reports whether the peer has sent a shutdown or closed its port.
// The connection stays open, so that its owner can read the remaining packets.
func (c *Conn) HasPeerLeft() bool { return c.session.hasPeerLeft.Load() }

// Statistics holds gosrt's statistics and those of the proxy.
type Statistics struct {
	srt.Statistics
	// DatagramCount counts all the datagrams of the peer, and DataPacketCount those with data.
	DatagramCount, DataPacketCount uint64
}

// GetStatistics also works on a closed connection.
func (c *Conn) GetStatistics() Statistics {
	statistics := Statistics{DatagramCount: c.session.receivedCount.Load(), DataPacketCount: c.session.receivedDataCount.Load()}
	c.library.Stats(&statistics.Statistics)
	return statistics
}
