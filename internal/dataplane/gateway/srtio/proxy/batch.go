package proxy

import (
	"bytes"
	"net"
	"time"

	"github.com/datarhei/gosrt/packet"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

const (
	// batchSize datagrams of the largest size fit one segmented send.
	batchSize = 32
	// A reader that has found minPausingCount datagrams lets the next ones accumulate for
	// batchPause. A slower stream keeps its spacing, from which SRT estimates the path's capacity.
	minPausingCount = 3
	batchPause      = 2 * time.Millisecond
)

// batchReader reads a socket with recvmmsg. Unlike a udpbatch.Reader it blocks, reports
// ICMP errors, and is small enough that each connection can have one.
type batchReader struct {
	connection *ipv4.PacketConn // ReadBatch serves both address families
	messages   [batchSize]ipv4.Message
	// readCount is the number of datagrams since the socket was last drained.
	readCount  int
	needsPause bool
}

func newBatchReader(connection *net.UDPConn) *batchReader {
	reader := &batchReader{connection: ipv4.NewPacketConn(connection)}
	for index := range reader.messages {
		reader.messages[index] = ipv4.Message{Buffers: [][]byte{make([]byte, readBufferSize)}, OOB: ipv6.NewControlMessage(ipv6.FlagDst)}
	}
	return reader
}

// readBatch waits for datagrams, and passes those of a valid size to handle.
func (r *batchReader) readBatch(handle func(datagram []byte, message *ipv4.Message)) error {
	if r.needsPause {
		time.Sleep(batchPause)
	}
	count, err := r.connection.ReadBatch(r.messages[:], 0)
	if err != nil {
		return err
	}
	if r.readCount, r.needsPause = r.readCount+count, false; count < batchSize {
		r.readCount, r.needsPause = 0, r.readCount >= minPausingCount
	}
	for index := range count {
		if message := &r.messages[index]; isValidSize(message.N) {
			handle(message.Buffers[0][:message.N], message)
		}
	}
	return nil
}

// sendFunc sends data to a fixed destination, with additional control messages.
type sendFunc func(data, control []byte) error

// sendDatagram ignores an error, because SRT repairs or counts a lost datagram.
func (send sendFunc) sendDatagram(datagram []byte) { _ = send(datagram, nil) }

func (send sendFunc) sendControl(controlType packet.CtrlType, destinationID uint32, content packet.CIF) {
	header := packet.PacketHeader{IsControlPacket: true, ControlType: controlType, DestinationSocketId: destinationID}
	encodedHeader := header.Marshal()
	datagram := bytes.NewBuffer(encodedHeader[:])
	if content.Marshal(datagram) == nil {
		send.sendDatagram(datagram.Bytes())
	}
}
