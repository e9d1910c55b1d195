package proxy

import (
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
		relay.outbound.isOffloadDisabled.Store(true) // With error correction, a peer need not report a loss.
	}
	if response.HasKM {
		if mode, _ := crypto.ModeOfKM(response.SRTKM); mode == crypto.ModeGCM {
			trailerSize += crypto.TagSize
		}
	}
	relay.keys.forwardedEnd = response.InitialPacketSequenceNumber.Val()
	relay.outbound.sentEnd.Store(response.InitialPacketSequenceNumber.Val())
	relay.attachLibrary(library)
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
		InitialSequence:  response.InitialPacketSequenceNumber,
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

// GetSentEnd returns the sequence number that follows the packets which have left for the peer.
func (c *Conn) GetSentEnd() circular.Number { return newSequence(c.session.outbound.sentEnd.Load()) }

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
