package srtio

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/netip"
	"time"

	"github.com/datarhei/gosrt/packet"

	"github.com/palomar-broadcast/treecast/internal/must"
)

// pathConditions describes the network between a caller and a listener.
type pathConditions struct {
	oneWayDelay time.Duration
	isLost      func(datagram []byte, isFromListener bool) bool
}

// startPath returns an address that leads to f.address under conditions.
func (f fixture) startPath(conditions pathConditions) string {
	socket := must.Get(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	f.servePath(socket, conditions)
	return socket.LocalAddr().String()
}

func (f fixture) servePath(socket *net.UDPConn, conditions pathConditions) {
	_ = socket.SetReadBuffer(4 << 20)
	f.t.Cleanup(func() { _ = socket.Close() })
	deliveries := make(chan func(), 4096)
	go func() {
		for deliver := range deliveries {
			deliver()
		}
	}()
	go func() {
		defer close(deliveries)
		var caller netip.AddrPort
		for listener, buffer := netip.MustParseAddrPort(f.address), make([]byte, 1500); ; {
			size, source, err := socket.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			datagram, destination, dueTime := bytes.Clone(buffer[:size]), caller, time.Now().Add(conditions.oneWayDelay)
			if source != listener {
				caller, destination = source, listener
			}
			if conditions.isLost == nil || !conditions.isLost(datagram, source == listener) {
				deliveries <- func() {
					time.Sleep(time.Until(dueTime))
					_, _ = socket.WriteToUDPAddrPort(datagram, destination)
				}
			}
		}
	}()
}

// loseFirstResponses loses the first response of one type in every connection attempt.
func loseFirstResponses(lostType packet.HandshakeType) pathConditions {
	hasLost := map[uint32]bool{}
	return pathConditions{isLost: func(datagram []byte, isFromListener bool) bool {
		var response packet.CIFHandshake
		callerID := binary.BigEndian.Uint32(datagram[12:])
		isLost := isFromListener && binary.BigEndian.Uint16(datagram) == 0x8000 && !hasLost[callerID] &&
			response.Unmarshal(datagram[16:]) == nil && response.HandshakeType == lostType
		hasLost[callerID] = hasLost[callerID] || isLost
		return isLost
	}}
}

// loseOriginals loses the first transmission of every seventh data packet.
func loseOriginals() pathConditions {
	const retransmittedFlag = 1 << 2
	return pathConditions{isLost: func(datagram []byte, _ bool) bool {
		return datagram[0] < 0x80 && datagram[4]&retransmittedFlag == 0 && binary.BigEndian.Uint32(datagram)%7 == 0
	}}
}

// loseMatching loses every transmission of a packet that contains text.
func loseMatching(text string) pathConditions {
	return pathConditions{isLost: func(datagram []byte, _ bool) bool { return bytes.Contains(datagram, []byte(text)) }}
}

// limitMTU loses the IPv4 packets above mtu bytes.
func limitMTU(mtu int) pathConditions {
	return pathConditions{isLost: func(datagram []byte, _ bool) bool { return len(datagram)+28 > mtu }}
}
