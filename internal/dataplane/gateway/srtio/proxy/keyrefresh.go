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

// keyRefresh finds the packets whose key the peer has not confirmed. AES-CTR does not
// authenticate, so the peer would decrypt them with an old key and deliver the result.
type keyRefresh struct {
	mutex sync.Mutex
	// announcements has the latest announcement for each packet.PacketEncryption.
	announcements [packet.EvenAndOddKey + 1]keyAnnouncement
}

type keyAnnouncement struct {
	wrappedKey []byte
	// request is the key material request, or nil once the peer has confirmed it.
	request []byte
}

func parseKeyMaterial(datagram []byte) (material packet.CIFKeyMaterialExtension, isValid bool) {
	isValid = material.Unmarshal(datagram[srt.SRT_HEADER_SIZE:]) == nil
	return material, isValid
}

func (k *keyRefresh) handleRequest(datagram []byte) {
	material, isValid := parseKeyMaterial(datagram)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if latest := &k.announcements[material.KeyBasedEncryption]; isValid && !bytes.Equal(material.Wrap, latest.wrappedKey) {
		*latest = keyAnnouncement{wrappedKey: bytes.Clone(material.Wrap), request: bytes.Clone(datagram)}
	}
}

func (k *keyRefresh) handleResponse(datagram []byte) {
	material, isValid := parseKeyMaterial(datagram)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if latest := &k.announcements[material.KeyBasedEncryption]; isValid && bytes.Equal(material.Wrap, latest.wrappedKey) {
		latest.request = nil
	}
}

// findRequiredRequest returns the request that the peer must confirm before it can decrypt dataPacket, or nil.
func (k *keyRefresh) findRequiredRequest(dataPacket []byte) []byte {
	key := packet.PacketEncryption(binary.BigEndian.Uint32(dataPacket[messageWordOffset:])>>keyFlagShift) & packet.EvenAndOddKey
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.announcements[key].request
}
