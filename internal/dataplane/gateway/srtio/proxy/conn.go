package proxy

import (
	"errors"
	"fmt"
	"sync"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/crypto"
	"github.com/datarhei/gosrt/fec"
	"github.com/datarhei/gosrt/packet"
)

// MaxBufferedPacketCount is the most packets that a connection may hold in each direction.
const MaxBufferedPacketCount = 1 << 18

// ErrMessageTooLarge means that a connection cannot carry a message intact.
var ErrMessageTooLarge = errors.New("a message does not fit one SRT packet")

// Conn is an SRT connection through the proxy.
type Conn struct {
	library srt.Conn
	session *session
	// Close ends the connection at once. The peer has been sent a shutdown when it returns.
	Close func()
	// Disconnect sends the peer a shutdown and frees the address. The packets that have arrived can be read until Close.
	Disconnect func()
	// InitialSequence is the sequence number of the first packet in each direction.
	InitialSequence circular.Number

	payloadSize int
	// canMarkFragments is false with AES-GCM, which authenticates a packet's header,
	// and with forward error correction, which rebuilds each packet as a whole message.
	canMarkFragments bool
	// nextSequence is the sequence number that gosrt gives the next packet, modulo MaxBufferedPacketCount.
	nextSequence uint32
	// probeStartedAt is when the first packet of the latest probe pair was written.
	probeStartedAt time.Time
	// earlyPackets has the packets that gosrt has released before EnlargeReadQueue.
	earlyPackets chan packet.Packet
}

// newConn takes the negotiated settings from response, the listener's conclusion.
func newConn(library srt.Conn, relay *session, response packet.CIFHandshake, disconnect, closeSession func()) *Conn {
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
	relay.keys.sentEnd.Store(response.InitialPacketSequenceNumber.Val())
	return &Conn{
		library: library, session: relay,
		Disconnect: func() {
			disconnect()
			relay.hasPeerLeft.Store(true)
		},
		Close: sync.OnceFunc(func() {
			closeSession()
			_ = library.Close() // always nil
		}),
		payloadSize:      max(segmentSize-headerSize, srt.MIN_PAYLOAD_SIZE) - trailerSize,
		canMarkFragments: trailerSize == 0,
		InitialSequence:  response.InitialPacketSequenceNumber, nextSequence: response.InitialPacketSequenceNumber.Val(),
	}
}

// ReadPacket returns the next data packet when its latency has passed, or the reason why the connection has ended.
func (c *Conn) ReadPacket() (packet.Packet, error) {
	if len(c.earlyPackets) > 0 {
		return <-c.earlyPackets, nil
	}
	received, err := c.library.ReadPacket()
	if err != nil && c.library.CloseReason() != nil {
		return nil, c.library.CloseReason()
	}
	return received, err
}

// WriteMessage queues a message of at most srt.MAX_PAYLOAD_SIZE bytes. Only one goroutine may call it.
func (c *Conn) WriteMessage(message []byte) error {
	if len(message) > c.payloadSize && !c.canMarkFragments {
		return fmt.Errorf("%w: it has %d bytes and the negotiated mss allows %d; raise mss, or turn off packetfilter and AES-GCM", ErrMessageTooLarge, len(message), c.payloadSize)
	}
	lastIndex := uint8((len(message) - 1) / c.payloadSize)
	for index := uint8(0); len(message) > 0; index++ {
		size := min(len(message), c.payloadSize)
		c.session.fragments.recordPacket(c.nextSequence, fragment{index: index, lastIndex: lastIndex})
		c.separateProbePair()
		if _, err := c.library.Write(message[:size]); err != nil {
			return err
		}
		message = message[size:]
		c.nextSequence++
	}
	return nil
}

// GetWriteEnd returns the sequence number that follows the packets of the latest WriteMessage. Only that method's goroutine may call it.
func (c *Conn) GetWriteEnd() circular.Number { return newSequence(c.nextSequence) }

// GetSentEnd returns the sequence number that follows the packets which have left for the peer. gosrt sends every 10 ms.
func (c *Conn) GetSentEnd() circular.Number { return newSequence(c.session.keys.sentEnd.Load()) }

func newSequence(value uint32) circular.Number {
	return circular.New(value&packet.MAX_SEQUENCENUMBER, packet.MAX_SEQUENCENUMBER)
}

// CanStall reports whether one unrecovered packet can stop the peer's delivery for good. libsrt
// neither skips that packet without too-late packet drop, nor discards the rest of its message.
func (c *Conn) CanStall() bool {
	return !c.session.doesPeerDropLatePackets() || c.session.fragments.hasFragments()
}

// RepeatKeyRequest reports whether packets wait for the peer to confirm their key, which it then announces again.
// A writer must call it periodically, and close the connection if the wait lasts.
func (c *Conn) RepeatKeyRequest() bool { return c.session.keys.repeatRequest() }

// GetReleaseClock returns the PktTsbpdTime of a packet that is due now.
func (c *Conn) GetReleaseClock() time.Duration {
	base := time.Duration(*getLibraryField[uint64](c.library, "tsbpdTimeBase")) * time.Microsecond
	return base + time.Since(*getLibraryField[time.Time](c.library, "start"))
}

// HasPeerLeft reports whether the peer has sent a shutdown, closed its port or been disconnected.
// The connection stays open, so that its owner can read the remaining packets.
func (c *Conn) HasPeerLeft() bool { return c.session.hasPeerLeft.Load() }

// IsPeerKeyMissing reports whether the peer has been disconnected because it used a key whose announcement did not arrive.
func (c *Conn) IsPeerKeyMissing() bool { return c.session.peerKeys.isMissing.Load() }

// HasPeerShutDown reports whether the peer has left by a shutdown.
func (c *Conn) HasPeerShutDown() bool { return c.session.hasPeerShutDown.Load() }

// Statistics holds gosrt's statistics and those of the proxy.
type Statistics struct {
	srt.Statistics
	// DatagramCount counts all the datagrams of the peer, and DataPacketCount those with data.
	DatagramCount, DataPacketCount uint64
	// WindowEnd is the sequence number at which the peer's receive buffer ends. It advances as the peer delivers packets.
	WindowEnd uint32
}

// GetStatistics also works on a closed connection.
func (c *Conn) GetStatistics() Statistics {
	statistics := Statistics{DatagramCount: c.session.receivedCount.Load(), DataPacketCount: c.session.receivedDataCount.Load(), WindowEnd: c.session.windowEnd.Load()}
	c.library.Stats(&statistics.Statistics)
	return statistics
}
