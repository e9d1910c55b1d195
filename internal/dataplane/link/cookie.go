package link

import (
	"encoding/binary"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	cookieLifetime   = 10 * time.Second
	cookieSerialSize = 8
)

// cookieSecrets is the part of a cookie that the responder has computed.
type cookieSecrets struct {
	IssuedAt            monotime.Time
	SendKey, ReceiveKey secretKey
	OwnOfferSerial      uint8
}

// cookieFields is the part of a cookie that has a fixed size. The size of the sender's id follows it, then that id and the link's.
type cookieFields struct {
	Secrets    cookieSecrets
	Parameters wire.Parameters
	Lane       uint8
	LaneOffer  wire.LaneOffer
}

// cookie is the responder's state between its response and the confirm. The initiator
// holds it, sealed under a key that never leaves the responder's process.
type cookie struct {
	cookieSecrets
	// serial numbers the cookies of an endpoint. It precedes the sealed cookie and is its nonce.
	serial uint64
	// peer is the request's payload without the credential, which the responder has verified.
	peer wire.Handshake
}

func buildCookieNonce(serial uint64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, wire.NonceSize-cookieSerialSize), serial)
}

func (e *Endpoint) sealCookie(secrets cookieSecrets, peer *wire.Handshake) []byte {
	e.cookieSerial++
	fields := cookieFields{Secrets: secrets, Parameters: peer.Parameters, Lane: peer.Lane, LaneOffer: peer.LaneOffer}
	plaintext, _ := binary.Append(nil, binary.BigEndian, fields) // It fails only for a type without a fixed size.
	plaintext = binary.AppendUvarint(plaintext, uint64(len(peer.SenderID)))
	plaintext = append(plaintext, peer.SenderID+peer.LinkID...)
	return e.cookieCipher.Seal(binary.BigEndian.AppendUint64(nil, e.cookieSerial), buildCookieNonce(e.cookieSerial), plaintext, nil)
}

func (e *Endpoint) openCookie(now monotime.Time, sealed []byte) (cookie, error) {
	if len(sealed) < cookieSerialSize {
		return cookie{}, wire.ErrMalformed
	}
	opened := cookie{serial: binary.BigEndian.Uint64(sealed)}
	plaintext, err := e.cookieCipher.Open(nil, buildCookieNonce(opened.serial), sealed[cookieSerialSize:], nil)
	if err != nil {
		return cookie{}, ErrUnauthenticated
	}
	var fields cookieFields
	size, err := binary.Decode(plaintext, binary.BigEndian, &fields)
	if err != nil || now.Sub(fields.Secrets.IssuedAt) > cookieLifetime {
		return cookie{}, ErrUnauthenticated
	}
	senderSize, prefixSize := binary.Uvarint(plaintext[size:]) // sealCookie has written it.
	ids := string(plaintext[size+prefixSize:])
	opened.cookieSecrets = fields.Secrets
	opened.peer = wire.Handshake{
		Parameters: fields.Parameters, SenderID: ids[:senderSize], LinkID: ids[senderSize:], Lane: fields.Lane, LaneOffer: fields.LaneOffer,
	}
	return opened, nil
}
