package udpio

import (
	"cmp"
	"fmt"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
)

const (
	// bufferBytesPerDatagram is the part of SO_RCVBUF that a datagram takes, however small it is. A network
	// driver gives it 2 KiB, the kernel adds 256 bytes for its sk_buff, and doubles SO_RCVBUF.
	bufferBytesPerDatagram = (2048 + 256) / 2
	// minDatagramSize bounds the buffer that a sender can make an input request.
	minDatagramSize = 64
	// sizeSampleCount datagrams give one mean size, so that a single short one has little effect.
	sizeSampleCount = 16
)

// datagramSizeMeter follows the mean size of an input's datagrams.
type datagramSizeMeter struct {
	// meanSize is zero until the first sample is complete.
	meanSize      int
	byteCount     int
	datagramCount int
}

func (m *datagramSizeMeter) recordDatagram(size int) {
	m.byteCount += size
	m.datagramCount++
	if m.datagramCount == sizeSampleCount {
		*m = datagramSizeMeter{meanSize: max(m.byteCount/sizeSampleCount, minDatagramSize)}
	}
}

// computePayloadLimit returns the payload bytes that the input must hold during a stall.
func (i *input) computePayloadLimit() int {
	return min(max(i.stream.ComputeBufferSize(driver.MaxInputStallTime), minBufferSize), maxBufferSize)
}

// computeBufferSize returns the SO_RCVBUF that holds the stream's burst and driver.MaxInputStallTime.
func (i *input) computeBufferSize() int {
	datagramCount := i.stream.ComputeBufferSize(driver.MaxInputStallTime) / cmp.Or(i.sizes.meanSize, bufferBytesPerDatagram)
	return cmp.Or(i.address.BufferSize, min(max(datagramCount*bufferBytesPerDatagram, i.computePayloadLimit()), maxBufferSize))
}

func (i *input) growBuffer() {
	if size := i.computeBufferSize(); size > i.requestedBufferSize {
		i.requestedBufferSize = size
		_ = i.socket.SetReceiveBufferSize(size) // checkBuffer reports a buffer that stays too small.
	}
}

// checkBuffer returns a warning if net.core.rmem_max has left less than a burst, or less than
// requested to a socket that has overflowed. It repeats the request, so raising that limit ends the warning.
func (i *input) checkBuffer() (warning string) {
	if i.socket.ReceiveBufferSize() < i.requestedBufferSize && i.reopenErr == nil {
		_ = i.socket.SetReceiveBufferSize(i.requestedBufferSize) // The size shows a failure.
	}
	const format = "the kernel granted a socket buffer of %d bytes, %s: raise net.core.rmem_max to %d"
	switch grantedSize := i.socket.ReceiveBufferSize(); {
	case grantedSize >= i.requestedBufferSize:
		return ""
	case grantedSize < i.stream.ComputeBufferSize(0):
		return fmt.Sprintf(format, grantedSize, "too small for a burst", i.requestedBufferSize)
	case i.socket.Counters().OverflowCount > 0:
		return fmt.Sprintf(format, grantedSize, "which has overflowed", i.requestedBufferSize)
	default:
		return ""
	}
}
