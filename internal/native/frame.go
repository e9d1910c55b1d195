// Package native defines the protocol between a gateway and a program that sends
// or receives a stream.
//
// The client opens TLS to the gateway's control endpoint, and sends an HTTP/1.1
// GET for Path with a ticket as its bearer token and an upgrade to Protocol. The
// ticket names the stream and the direction. After status 101 both sides exchange
// frames: a type (8 bits), a big-endian size (16 bits), and that many bytes.
//
// A sender that sets CreditHeader sends only what the gateway has room for. The gateway
// can then always read, and so it sees at once when the sender leaves. With TCP's flow
// control alone, the end of the connection would wait behind megabytes of messages.
//
// A receiver at a site with two gateways connects to both and sets PositionHeader. It
// passes on each position once, so the failure of either gateway costs it nothing.
package native

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

const (
	// Path is the gateway's endpoint for the native protocol.
	Path = "/native/stream"
	// Protocol is the value of the Upgrade header. It carries the protocol's version.
	Protocol = "treecast/1"
	// CreditHeader with any value asks the gateway for FrameCredit. The gateway agrees by repeating it.
	CreditHeader = "Treecast-Credit"
	// PositionHeader with any value asks the gateway for FramePosition.
	PositionHeader = "Treecast-Position"

	creditSize = 8
	// messageOverhead is the memory that a gateway needs to queue a message, beyond its bytes.
	messageOverhead = 32

	headerSize = 3
	bufferSize = 128 << 10
)

// FrameType tells what a frame's payload is.
type FrameType uint8

// Frame types.
const (
	// FrameMessage carries one message of the stream.
	FrameMessage FrameType = iota + 1
	// FrameEnd is empty. It follows a sender's last message, at the gateway and at each
	// receiver. The gateway echoes it to the sender once the stream holds every message.
	FrameEnd
	// FrameDiscontinuity carries an api.DiscontinuityReason to a receiver.
	FrameDiscontinuity
	// FrameError carries the text of the reason why the gateway closes the connection.
	FrameError
	// FrameCredit carries a big-endian limit of 64 bits to a sender. The sender may send
	// a message while the total cost of its earlier messages is below the latest limit.
	FrameCredit
	// FramePosition carries the streampos.Position of the next frame to a receiver.
	// A discontinuity without one concerns only this gateway or connection.
	FramePosition
)

// ComputeMessageCost returns the credit that a message uses.
func ComputeMessageCost(message []byte) uint64 { return uint64(len(message)) + messageOverhead }

// Writer encodes frames into a buffer.
type Writer struct{ buffer *bufio.Writer }

// NewWriter returns a Writer on destination.
func NewWriter(destination io.Writer) *Writer {
	return &Writer{buffer: bufio.NewWriterSize(destination, bufferSize)}
}

// WriteFrame buffers one frame.
func (w *Writer) WriteFrame(frameType FrameType, payload []byte) error {
	if err := ValidateFrame(frameType, len(payload)); err != nil {
		return err
	}
	header := binary.BigEndian.AppendUint16(append(w.buffer.AvailableBuffer(), byte(frameType)), uint16(len(payload)))
	if _, err := w.buffer.Write(header); err != nil {
		return err
	}
	_, err := w.buffer.Write(payload)
	return err
}

// Flush sends the buffered frames.
func (w *Writer) Flush() error { return w.buffer.Flush() }

// Reader decodes frames.
type Reader struct{ buffer *bufio.Reader }

// NewReader returns a Reader on source.
func NewReader(source io.Reader) *Reader {
	return &Reader{buffer: bufio.NewReaderSize(source, bufferSize)}
}

// ReadFrame returns the next frame, whose payload is valid until the next call. A
// peer never just closes the connection, so its end is io.ErrUnexpectedEOF.
func (r *Reader) ReadFrame() (FrameType, []byte, error) {
	header, err := r.peekBytes(headerSize)
	if err != nil {
		return 0, nil, err
	}
	frameType, size := FrameType(header[0]), int(binary.BigEndian.Uint16(header[1:]))
	if err := ValidateFrame(frameType, size); err != nil {
		return 0, nil, err
	}
	frame, err := r.peekBytes(headerSize + size)
	if err != nil {
		return 0, nil, err
	}
	_, err = r.buffer.Discard(len(frame))
	return frameType, frame[headerSize:len(frame):len(frame)], err
}

// HasFrame reports whether ReadFrame can return without waiting.
func (r *Reader) HasFrame() bool {
	buffered, _ := r.buffer.Peek(r.buffer.Buffered())
	return len(buffered) >= headerSize && len(buffered) >= headerSize+int(binary.BigEndian.Uint16(buffered[1:]))
}

func (r *Reader) peekBytes(size int) ([]byte, error) {
	data, err := r.buffer.Peek(size)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return data, err
}

// ValidateFrame returns an error unless a frame of this type may have size bytes.
func ValidateFrame(frameType FrameType, size int) error {
	if frameType < FrameMessage || frameType > FramePosition {
		return fmt.Errorf("unknown frame type %d", frameType)
	}
	if frameType == FrameCredit && size != creditSize {
		return fmt.Errorf("credit frame has %d bytes, must have %d", size, creditSize)
	}
	if frameType == FramePosition && size != streampos.Size {
		return fmt.Errorf("position frame has %d bytes, must have %d", size, streampos.Size)
	}
	if size > api.MaxMessageSize || size == 0 && frameType == FrameMessage {
		return fmt.Errorf("message has %d bytes, must have 1 to %d", size, api.MaxMessageSize)
	}
	return nil
}
