package proxy

import (
	"encoding/binary"
	"net"
	"net/netip"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
)

const (
	cookieOffset = srt.SRT_HEADER_SIZE + 28
	// inductionMagic tells a caller that the listener knows version 5 of the handshake.
	inductionMagic = 0x4A17
	// maxResponderCount bounds the responses to inductions that wait for the socket. A caller repeats an unanswered one.
	maxResponderCount = 1024
)

// admitHandshake reports whether request is a conclusion with the SYN cookie of peer. It answers an induction
// without any state, so that only a caller which receives at its address can get a session.
func (l *Listener) admitHandshake(request packet.CIFHandshake, peer netip.AddrPort, receivedControl []byte) bool {
	if request.HandshakeType != packet.HSTYPE_INDUCTION {
		return request.HandshakeType == packet.HSTYPE_CONCLUSION && l.cookies.Verify(request.SynCookie, peer.String())
	}
	response := request
	response.Version = 5
	response.EncryptionField = 0
	response.ExtensionField = inductionMagic
	response.SynCookie = l.cookies.Get(peer.String())
	response.PeerIP.FromNetAddr(net.UDPAddrFromAddrPort(peer))
	reply := l.public.newReplyFunc(peer, receivedControl)
	l.responders.TryGo(func() error { // A full send buffer must not stop the reception.
		reply.sendControl(packet.CTRLTYPE_HANDSHAKE, request.SRTSocketId, &response)
		return nil
	})
	return false
}

// replaceCookie gives an admitted conclusion the cookie that gosrt expects from the session's loopback socket.
func (r *Request) replaceCookie(conclusion []byte) {
	binary.BigEndian.PutUint32(conclusion[cookieOffset:], r.listener.cookies.Get(r.session.loopback.LocalAddr().String()))
}
