package proxy

import (
	"bytes"
	"encoding/binary"
	"sync"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
)

// keyFlagShift is the position of the packet.PacketEncryption in the second word of a data packet.
const keyFlagShift = 27

// keyRefresh delays the packets whose key the peer has not confirmed. AES-CTR does not
// authenticate, so the peer would decrypt them with an old key and deliver the result.
type keyRefresh struct {
	send  func(datagram []byte)
	mutex sync.Mutex
	// withheld starts with such a packet. All later packets and announcements wait behind it.
	withheld [][]byte
	// forwardedEnd follows the sequence number of the latest data packet that has gone to send for the first time.
	forwardedEnd uint32
	// announcements has the latest announcement for each packet.PacketEncryption.
	announcements [packet.EvenAndOddKey + 1]keyAnnouncement
}

type keyAnnouncement struct {
	wrappedKey []byte
	// request is the key material request, or nil once the peer has confirmed it.
	request []byte
	// sequence follows the packets of the key that this one replaces.
	sequence uint32
}

func parseKeyMaterial(datagram []byte) (material packet.CIFKeyMaterialExtension, isValid bool) {
	isValid = material.Unmarshal(datagram[srt.SRT_HEADER_SIZE:]) == nil
	return material, isValid
}

// forward takes a data packet or a key material request for the peer.
func (k *keyRefresh) forward(datagram []byte) {
	k.mutex.Lock()
	isWithheld := len(k.withheld) > 0 || !k.attemptSend(datagram)
	if isWithheld {
		k.withheld = append(k.withheld, bytes.Clone(datagram))
	}
	if k.mutex.Unlock(); isWithheld {
		k.repeatRequest()
	}
}

// attemptSend returns false if datagram must wait. It needs k.mutex.
func (k *keyRefresh) attemptSend(datagram []byte) bool {
	if !isData(datagram) {
		material, isValid := parseKeyMaterial(datagram)
		if latest := &k.announcements[material.KeyBasedEncryption]; isValid && !bytes.Equal(material.Wrap, latest.wrappedKey) {
			*latest = keyAnnouncement{wrappedKey: bytes.Clone(material.Wrap), request: bytes.Clone(datagram), sequence: k.forwardedEnd}
		}
		k.send(datagram)
		return true
	}
	latest, sequence := k.findAnnouncement(datagram), binary.BigEndian.Uint32(datagram)
	switch {
	case isRetransmission(datagram) && latest.wrappedKey != nil && (latest.sequence-1-sequence)&packet.MAX_SEQUENCENUMBER < MaxBufferedPacketCount:
		return true // The peer may have replaced this packet's key, so it must skip the packet.
	case latest.request != nil:
		return false
	}
	if k.send(datagram); !isRetransmission(datagram) {
		k.forwardedEnd = sequence + 1
	}
	return true
}

func (k *keyRefresh) findAnnouncement(dataPacket []byte) *keyAnnouncement {
	return &k.announcements[getKeyFlag(dataPacket)]
}

func getKeyFlag(dataPacket []byte) packet.PacketEncryption {
	return packet.PacketEncryption(binary.BigEndian.Uint32(dataPacket[messageWordOffset:])>>keyFlagShift) & packet.EvenAndOddKey
}

// repeatRequest reports whether packets wait for the confirmation of a key, which it then announces again.
func (k *keyRefresh) repeatRequest() bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if len(k.withheld) > 0 {
		k.send(k.findAnnouncement(k.withheld[0]).request)
	}
	return len(k.withheld) > 0
}

func (k *keyRefresh) handleResponse(datagram []byte) {
	material, isValid := parseKeyMaterial(datagram)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if latest := &k.announcements[material.KeyBasedEncryption]; isValid && bytes.Equal(material.Wrap, latest.wrappedKey) {
		latest.request = nil
	}
	for len(k.withheld) > 0 && k.attemptSend(k.withheld[0]) {
		k.withheld[0], k.withheld = nil, k.withheld[1:]
	}
}
