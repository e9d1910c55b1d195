package udpio

import (
	"cmp"
	"fmt"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// maxPollDatagramCount bounds the time that a flood on one input takes from the event loop.
const maxPollDatagramCount = 1024

// input implements gateway.Input.
type input struct {
	reader              *udpbatch.Reader
	socket              *udpbatch.Socket
	stream              *gateway.StreamInfo
	address             endpoint.Endpoint
	requestedBufferSize int
	selector            senderSelector
}

func (i *input) computeBufferSize() int {
	return cmp.Or(i.address.UDP.BufferSize, min(max(i.stream.ComputeBufferSize(stallTime), minBufferSize), maxBufferSize))
}

func (i *input) Poll(now monotime.Time, ingress gateway.Ingress) monotime.Time {
	if size := i.computeBufferSize(); size > i.requestedBufferSize {
		i.requestedBufferSize = size
		_ = i.socket.SetReceiveBufferSize(size) // FillStatus reports a buffer that stays too small
	}
	i.selector.maxHeldSize = i.requestedBufferSize
	for datagramCount := 0; datagramCount < maxPollDatagramCount; {
		batch := i.reader.Read(i.socket)
		for index := range batch {
			datagramCount += max(i.receive(&batch[index], ingress), 1)
		}
		if len(batch) < udpbatch.ReadBatchSize {
			// The sender's deadline is compared with now only on a drained socket.
			return i.selector.switchIfSilent(now, ingress)
		}
	}
	return now
}

func (i *input) receive(message *udpbatch.Message, ingress gateway.Ingress) (datagramCount int) {
	isAllowed := i.address.Sources.Allows(message.Source.Addr())
	for datagram := range message.Datagrams() {
		datagramCount++
		// An IPv6 datagram can be 20 bytes above the limit.
		if isAllowed && len(datagram) <= api.MaxMessageSize {
			i.selector.receive(origin{sender: message.Source, arrival: message.ArrivedAt}, datagram, ingress)
		} else {
			i.selector.rejectedCount++
		}
	}
	return datagramCount
}

func (i *input) FillStatus(status *api.InputStatus) {
	if sender := i.selector.latest.sender; sender.IsValid() {
		status.Sender = sender.String()
	}
	status.RejectedCount = i.selector.rejectedCount
	status.SocketDropCount = i.socket.Counters().OverflowCount
	status.SocketBufferBytes = i.socket.ReceiveBufferSize()
	if neededSize := min(i.requestedBufferSize, i.stream.ComputeBufferSize(0)); status.SocketBufferBytes < neededSize {
		status.Warning = fmt.Sprintf("the kernel granted a socket buffer of %d bytes, too small for a burst: raise net.core.rmem_max to %d",
			status.SocketBufferBytes, i.requestedBufferSize)
	}
}

func (i *input) Close() { _ = i.socket.Close() }
