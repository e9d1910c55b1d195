package proxy

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"

	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/packet"
)

// peerKeys finds the peer's packets whose key gosrt lacks, because an announcement was lost or the key has been replaced.
// AES-CTR does not authenticate, so gosrt would deliver garbage. Only the goroutine that reads the public socket may call its methods.
type peerKeys struct {
	// isMissing is set once the peer has changed to a key that it has not announced. libsrt stops repeating an announcement, so that is final.
	isMissing atomic.Bool
	// currentFlag is the key of the newest packet, which is lastSequence.
	currentFlag  packet.PacketEncryption
	lastSequence circular.Number
	// hasPreviousKey is true from a change of keys until the announcement of the next one.
	hasPreviousKey bool
	// announcedFlags has the keys that gosrt holds for later packets.
	announcedFlags packet.PacketEncryption
	// lastWrap identifies the latest announcement, which the peer repeats until it has a response.
	lastWrap []byte
}

// recordAnnouncement takes the key material of the handshake or of a later request.
func (k *peerKeys) recordAnnouncement(material *packet.CIFKeyMaterialExtension) {
	if flags := material.KeyBasedEncryption &^ k.currentFlag; flags != 0 && !bytes.Equal(material.Wrap, k.lastWrap) {
		k.announcedFlags, k.hasPreviousKey, k.lastWrap = k.announcedFlags|flags, false, bytes.Clone(material.Wrap)
	}
}

// admitPacket reports whether gosrt has the key of a data packet.
func (k *peerKeys) admitPacket(datagram []byte) bool {
	flag, sequence := getKeyFlag(datagram), newSequence(binary.BigEndian.Uint32(datagram))
	isErrorCorrection := binary.BigEndian.Uint32(datagram[messageWordOffset:])&packet.MAX_MESSAGENUMBER == 0
	isFirst := k.currentFlag == packet.UnencryptedPacket
	switch {
	case flag == packet.UnencryptedPacket, isErrorCorrection, k.lastWrap == nil: // Without any key, gosrt discards the packet itself.
		return true
	case isFirst, flag != k.currentFlag && sequence.Gt(k.lastSequence):
		k.isMissing.Store(k.announcedFlags&flag == 0)
		k.currentFlag, k.lastSequence, k.announcedFlags, k.hasPreviousKey = flag, sequence, k.announcedFlags&^flag, !isFirst
		return !k.isMissing.Load()
	case flag != k.currentFlag:
		return k.hasPreviousKey
	case sequence.Gt(k.lastSequence):
		k.lastSequence = sequence
	}
	return true
}
