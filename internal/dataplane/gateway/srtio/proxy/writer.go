package proxy

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/congestion"
	"github.com/datarhei/gosrt/packet"
)

// gosrt gives a packet whose sequence number is 1 modulo probePairPeriod the age of the previous one.
const probePairPeriod = 16

// ErrMessageTooLarge means that a connection cannot carry a message intact.
var ErrMessageTooLarge = errors.New("a message does not fit one SRT packet")

// Writer sends the messages of a Conn. Only one goroutine may use it.
//
// It drives gosrt's congestion.Sender itself. gosrt's Write wakes a goroutine for each
// packet, takes no timestamp, and does not tell when a batch of packets is complete.
type Writer struct {
	conn   *Conn
	sender congestion.Sender
	// start is the origin of the connection's timestamps.
	start time.Time
	// probeTime belongs to sender, and senderLock guards it.
	probeTime  *uint64
	senderLock *sync.RWMutex
	// timestamp is that of the latest packet, in microseconds.
	timestamp uint64
	// nextSequence is the sequence number that gosrt gives the next packet, modulo MaxBufferedPacketCount.
	nextSequence   uint32
	unflushedCount int
}

// NewWriter may be called once.
func (c *Conn) NewWriter() *Writer {
	return &Writer{
		conn:         c,
		sender:       *getLibraryField[congestion.Sender](c.library, "snd"),
		start:        *getLibraryField[time.Time](c.library, "start"),
		probeTime:    getLibraryField[uint64](c.library, "snd", "probeTime"),
		senderLock:   getLibraryField[sync.RWMutex](c.library, "snd", "lock"),
		nextSequence: c.InitialSequence.Val(),
	}
}

// WriteMessage queues a message of at most srt.MAX_PAYLOAD_SIZE bytes. The peer
// delivers it one latency after sourceTime, which must not be in the future.
func (w *Writer) WriteMessage(sourceTime time.Time, message []byte) error {
	payloadSize := w.conn.payloadSize
	if err := w.conn.library.CloseReason(); err != nil {
		return err
	}
	if len(message) > payloadSize && !w.conn.canMarkFragments {
		return fmt.Errorf("%w: it has %d bytes and the negotiated mss allows %d; raise mss, or turn off packetfilter and AES-GCM",
			ErrMessageTooLarge, len(message), payloadSize)
	}
	w.timestamp = uint64(max(sourceTime.Sub(w.start).Microseconds(), int64(w.timestamp)))
	lastIndex := uint8((len(message) - 1) / payloadSize)
	for index := uint8(0); len(message) > 0; index++ {
		size := min(len(message), payloadSize)
		w.conn.session.fragments.recordPacket(w.nextSequence, fragment{index: index, lastIndex: lastIndex})
		w.pushPacket(message[:size])
		message = message[size:]
	}
	if w.unflushedCount >= batchSize {
		w.Flush()
	}
	return nil
}

func (w *Writer) pushPacket(payload []byte) {
	// After a pause, gosrt would count the second packet of a probe pair as dropped, and never retransmit it.
	if w.nextSequence%probePairPeriod == 1 {
		w.senderLock.Lock()
		*w.probeTime = w.timestamp
		w.senderLock.Unlock()
	}
	pushed := packet.NewPacket(nil)
	pushed.SetData(payload)
	pushed.Header().PktTsbpdTime = w.timestamp
	w.sender.Push(pushed)
	w.nextSequence++
	w.unflushedCount++
}

// Flush sends the queued packets that the peer's window allows. It blocks while the socket's buffer is full.
func (w *Writer) Flush() {
	w.unflushedCount = 0
	w.conn.session.outbound.sendBatch(func() { w.sender.Tick(uint64(time.Since(w.start).Microseconds())) })
}

// GetWriteEnd returns the sequence number that follows the packets of the latest WriteMessage.
func (w *Writer) GetWriteEnd() circular.Number { return newSequence(w.nextSequence) }
