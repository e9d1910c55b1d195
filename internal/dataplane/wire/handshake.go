package wire

import (
	"encoding/binary"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
)

// VersionRange is the protocol versions that a node supports.
type VersionRange struct{ Min, Max uint8 }

// minVersion is the highest version of dbaeebd, the oldest release that can run beside this one.
const minVersion = 4

// GetSupportedVersions returns the range of this binary. A release that adds a frame
// type or a field raises Max, and keeps Min at or below the Max of the previous release.
func GetSupportedVersions() VersionRange { return VersionRange{Min: minVersion, Max: PaddingVersion} }

// Negotiate returns the highest version that both r and peer contain.
func (r VersionRange) Negotiate(peer VersionRange) (uint8, error) {
	version := min(r.Max, peer.Max)
	if version < max(r.Min, peer.Min) {
		return 0, fmt.Errorf("protocol versions %d to %d and %d to %d do not overlap", r.Min, r.Max, peer.Min, peer.Max)
	}
	return version, nil
}

// Parameters is the part of a Handshake that has a fixed size.
type Parameters struct {
	Versions VersionRange
	// Incarnation distinguishes the starts of the sender's process.
	Incarnation uint64
	// SessionIndex is the Header.SessionIndex of the datagrams to the sender.
	SessionIndex uint16
	// MTU and CapacityBps are those of the link in the sender's table.
	MTU         uint16
	CapacityBps int64
}

// Handshake is the payload of the Noise message in a HandshakeRequest or a HandshakeResponse.
type Handshake struct {
	Parameters
	// Only a request has the ids. LinkID is empty for the default link between two nodes.
	SenderID, ReceiverID, LinkID string
	Credential                   []byte
	// Lane and LaneOffer are zero below version 5. Only a request has a lane, and only the first lane has an offer.
	Lane      uint8
	LaneOffer LaneOffer
}

// Append appends the encoded payload to buffer.
func (h *Handshake) Append(buffer []byte) []byte {
	buffer, _ = binary.Append(buffer, binary.BigEndian, h.Parameters) // It fails only for a type without a fixed size.
	for _, field := range [][]byte{[]byte(h.SenderID), []byte(h.ReceiverID), []byte(h.LinkID), h.Credential} {
		buffer = append(binary.BigEndian.AppendUint16(buffer, uint16(len(field))), field...)
	}
	return append(buffer, h.Lane, h.LaneOffer.Serial, h.LaneOffer.ShardCount, h.LaneOffer.MaxLaneCount)
}

// ParseHandshake decodes payload, and ignores the fields that a later version has appended. The result aliases payload.
func ParseHandshake(payload []byte) (Handshake, error) {
	var parameters Parameters
	size, err := binary.Decode(payload, binary.BigEndian, &parameters)
	if err != nil {
		return Handshake{}, ErrMalformed
	}
	var senderID, receiverID, linkID, credential cryptobyte.String
	rest := cryptobyte.String(payload[size:])
	for _, field := range []*cryptobyte.String{&senderID, &receiverID, &linkID, &credential} {
		if !rest.ReadUint16LengthPrefixed(field) {
			return Handshake{}, ErrMalformed
		}
	}
	var lanes [4]byte
	copy(lanes[:], rest)
	return Handshake{
		Parameters: parameters, SenderID: string(senderID), ReceiverID: string(receiverID), LinkID: string(linkID),
		Credential: credential, Lane: lanes[0], LaneOffer: LaneOffer{Serial: lanes[1], ShardCount: lanes[2], MaxLaneCount: lanes[3]},
	}, nil
}

// AppendResponse appends the Noise message of a HandshakeResponse to its header. The responder's
// cookie follows, sealed under the key that the message establishes.
func AppendResponse(header, message []byte) []byte {
	return append(binary.BigEndian.AppendUint16(header, uint16(len(message))), message...)
}

// SplitResponse splits what follows the header of a HandshakeResponse.
func SplitResponse(body []byte) (message, sealedCookie []byte, err error) {
	rest := cryptobyte.String(body)
	if !rest.ReadUint16LengthPrefixed((*cryptobyte.String)(&message)) {
		return nil, nil, ErrMalformed
	}
	return message, rest, nil
}

// AddressTokenSize is the size of the token that precedes the Noise message of a HandshakeRequest.
const AddressTokenSize = 12

// RefusalCode is the first byte after the header of a HandshakeRefusal.
type RefusalCode uint8

// Refusal codes. An explanation in UTF-8 follows each but RefusalRetry.
const (
	// RefusalRetry is followed by the address token with which to repeat the request.
	RefusalRetry RefusalCode = iota
	RefusalVersion
	RefusalCertificate
	// RefusalAddress means that the request has reached another node than its ReceiverID.
	RefusalAddress
	// RefusalUnlisted means that the responder's table lacks the link, and that it accepts no session without one.
	RefusalUnlisted
)
