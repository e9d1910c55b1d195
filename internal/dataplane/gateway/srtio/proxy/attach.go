package proxy

import (
	"bytes"
	"context"
	"sync"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
)

// inboundQueueLength is about what a socket of SocketBufferSize holds. SRT repairs the excess.
const inboundQueueLength = 4096

// attachLibrary connects the session to both ends of an established connection, in place of gosrt's socket.
func (s *session) attachLibrary(library srt.Conn) {
	var encodeMutex sync.Mutex
	var encoded bytes.Buffer
	forward := func(sent packet.Packet) {
		encodeMutex.Lock()
		defer encodeMutex.Unlock()
		encoded.Reset()
		if sent.Marshal(&encoded) == nil {
			s.forwardToPeer(encoded.Bytes())
		}
		if sent.Header().IsControlPacket { // gosrt keeps a data packet for its retransmission.
			sent.Decommission()
		}
	}
	// Until gosrt gets a packet to send or to receive, it sends only acknowledgements, under this lock.
	ackLock := getLibraryField[sync.RWMutex](library, "ackLock")
	ackLock.Lock()
	defer ackLock.Unlock()
	*getLibraryField[func(packet.Packet)](library, "onSend") = func(sent packet.Packet) {
		if sent.Header().ControlType == packet.CTRLTYPE_ACKACK { // gosrt holds no lock, so this saves a goroutine.
			s.outbound.sendBatch(func() { forward(sent) })
		} else {
			forward(sent)
		}
	}
	go s.deliverInbound(library)
}

// deliverInbound returns when library is closed.
func (s *session) deliverInbound(library srt.Conn) {
	done := (*getLibraryField[context.Context](library, "ctx")).Done()
	networkQueue := *getLibraryField[chan packet.Packet](library, "networkQueue")
	for socketID := library.SocketId(); ; {
		var received packet.Packet
		select {
		case <-done:
			return
		case received = <-s.inbound:
		}
		if received.Header().DestinationSocketId != socketID {
			continue
		}
		select {
		case <-done:
			return
		case networkQueue <- received:
		}
	}
}
