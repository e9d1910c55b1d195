package framing

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

var errTruncated = errors.New("stream packet is truncated")

// Handler takes the records of an Unpacker.
type Handler interface {
	// HandleMessage takes a complete message, which is valid only during the call.
	HandleMessage(now monotime.Time, ingest Timestamp, message []byte)
	// HandleSignal takes the record of Packer.AppendSignal. A newer source may send an unknown signal.
	HandleSignal(now monotime.Time, signal Signal)
}

// Unpacker turns consecutive packets back into messages. The zero value is ready to use.
type Unpacker struct {
	// fragments holds the start of a split message, and is empty between messages.
	fragments     []byte
	recordNumber  int
	messageNumber uint16
	mark          nodeapi.Mark
}

// GetMark tells a Handler the mark of the packet, or zero if that has none.
func (u *Unpacker) GetMark() nodeapi.Mark { return u.mark }

// GetMessageNumber tells a Handler how many messages precede the one that it has, modulo 65,536.
func (u *Unpacker) GetMessageNumber() uint16 { return u.messageNumber }

// GetRecordNumber tells a Handler which record of the packet it has, counted from 1.
func (u *Unpacker) GetRecordNumber() int { return u.recordNumber }

// GetFragments returns the start of an incomplete message, which is valid until the next Unpack.
func (u *Unpacker) GetFragments() []byte { return u.fragments }

// SetFragments continues from another Unpacker's GetFragments.
func (u *Unpacker) SetFragments(fragments []byte) {
	u.fragments = append(u.fragments[:0], fragments...)
}

// Reset discards an incomplete message. Call it when the next packet does not
// follow the previous one. The remaining fragments of that message are ignored.
func (u *Unpacker) Reset() { u.fragments = u.fragments[:0] }

// Unpack passes each message that packet completes to handler. After an error, call Reset.
func (u *Unpacker) Unpack(now monotime.Time, packet []byte, handler Handler) error {
	if len(packet) < packetHeaderSize {
		return errTruncated
	}
	if packet[0] != version {
		return fmt.Errorf("the source gateway sends message format version %d, this gateway supports version %d", packet[0], version)
	}
	base := Timestamp(binary.BigEndian.Uint32(packet[1:]))
	u.recordNumber, u.mark = 0, 0
	for rest := packet[packetHeaderSize:]; len(rest) > 0; {
		u.recordNumber++
		if len(rest) < recordHeaderSize {
			return errTruncated
		}
		kindAndSize := binary.BigEndian.Uint16(rest)
		end := recordHeaderSize + int(kindAndSize&maxRecordSize)
		if end > len(rest) {
			return errTruncated
		}
		kind, timeField := recordKind(kindAndSize>>sizeBitCount), binary.BigEndian.Uint16(rest[2:])
		if u.recordNumber == 1 {
			u.messageNumber, timeField = timeField, 0
		}
		if err := u.handleRecord(now, kind, base+Timestamp(timeField), rest[recordHeaderSize:end], handler); err != nil {
			return err
		}
		if kind == kindWhole || kind == kindLastFragment {
			u.messageNumber++
		}
		rest = rest[end:]
	}
	return nil
}

func (u *Unpacker) handleRecord(now monotime.Time, kind recordKind, ingest Timestamp, data []byte, handler Handler) error {
	switch {
	case kind == kindMark && len(data) == markSize:
		u.mark = nodeapi.Mark(binary.BigEndian.Uint64(data))
	case kind >= kindMark:
		// The record is for a newer gateway.
	case len(data) == 0:
		return fmt.Errorf("stream packet has a record of kind %d and size 0", kind)
	case kind == kindSignal:
		handler.HandleSignal(now, Signal(data[0]))
	case kind == kindWhole:
		handler.HandleMessage(now, ingest, data)
	case kind == kindFirstFragment:
		u.fragments = append(u.fragments[:0], data...)
	case len(u.fragments) == 0:
		// The start of this message precedes a discontinuity.
	case len(u.fragments)+len(data) > api.MaxMessageSize:
		return fmt.Errorf("stream packets form a message above the limit of %d bytes", api.MaxMessageSize)
	default:
		u.fragments = append(u.fragments, data...)
		if kind == kindLastFragment {
			handler.HandleMessage(now, ingest, u.fragments)
			u.Reset()
		}
	}
	return nil
}
