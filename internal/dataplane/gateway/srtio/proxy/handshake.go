package proxy

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
)

const (
	// The first extension of a conclusion has its type and length, the SRT version, and the flags.
	extensionOffset = srt.SRT_HEADER_SIZE + 48
	flagsOffset     = extensionOffset + 8
	// optionalFlags are cleared by libsrt's options tsbpdmode=0, tlpktdrop=0 and nakreport=0.
	optionalFlags = packet.SRTFLAG_TSBPDSND | packet.SRTFLAG_TSBPDRCV | packet.SRTFLAG_TLPKTDROP | packet.SRTFLAG_PERIODICNAK
)

// handshake holds the latest handshake packet of each side of a session.
type handshake struct {
	received, sent packet.CIFHandshake
	sentDatagram   []byte
}

func parseHandshake(datagram []byte) (parsed packet.CIFHandshake, isValid bool) {
	err := parsed.Unmarshal(bytes.Clone(datagram[srt.SRT_HEADER_SIZE:]))
	return parsed, err == nil
}

func isConclusion(datagram []byte) bool {
	if !isControl(datagram, packet.CTRLTYPE_HANDSHAKE) {
		return false
	}
	parsed, isValid := parseHandshake(datagram)
	return isValid && parsed.HandshakeType == packet.HSTYPE_CONCLUSION
}

// handleReceived records the peer's handshake, and sets optionalFlags in datagram.
func (h *handshake) handleReceived(datagram []byte) {
	parsed, isValid := parseHandshake(datagram)
	if !isValid {
		return
	}
	// The response to a repeated induction can arrive after the conclusion.
	if h.received.HandshakeType != packet.HSTYPE_CONCLUSION {
		h.received = parsed
	}
	if !parsed.HasHS {
		return
	}
	if first := packet.CtrlSubType(binary.BigEndian.Uint16(datagram[extensionOffset:])); first == packet.EXTTYPE_HSREQ || first == packet.EXTTYPE_HSRSP {
		flags := datagram[flagsOffset:]
		binary.BigEndian.PutUint32(flags, binary.BigEndian.Uint32(flags)|optionalFlags)
	}
}

func (h *handshake) handleSent(datagram []byte) {
	if parsed, isValid := parseHandshake(datagram); isValid && !h.isConcluded() {
		h.sent, h.sentDatagram = parsed, bytes.Clone(datagram)
	}
}

func (h *handshake) isConcluded() bool {
	return h.received.HandshakeType == packet.HSTYPE_CONCLUSION && h.sent.HandshakeType == packet.HSTYPE_CONCLUSION
}

// checkPeerVersion returns an error if the peer's SRT version is below minVersion. A peer before 1.3 states none.
func (h *handshake) checkPeerVersion(minVersion uint32) error {
	var version uint32
	if h.received.HasHS {
		version = h.received.SRTHS.SRTVersion
	}
	if version < minVersion {
		return fmt.Errorf("the peer has SRT version %s, the minimum is %s", formatVersion(version), formatVersion(minVersion))
	}
	return nil
}

func formatVersion(version uint32) string {
	return fmt.Sprintf("%d.%d.%d", version>>16, uint8(version>>8), uint8(version))
}

var rejectionCauses = map[packet.RejectionReason]string{
	packet.REJ_PEER:          "the listener refused the stream id or the caller's address",
	packet.REJ_ROGUE:         "the handshake has an invalid value, such as its cookie or mss",
	packet.REJ_BACKLOG:       "the listener has too many callers",
	packet.REJ_CLOSE:         "the listener is closing",
	packet.REJ_VERSION:       "the listener requires a newer SRT version",
	packet.REJ_BADSECRET:     "the passphrases differ",
	packet.REJ_UNSECURE:      "only one side has a passphrase",
	packet.REJ_MESSAGEAPI:    "the peer uses transtype=file or messageapi=0, only live mode is supported",
	packet.REJ_CONGESTION:    "the peer uses transtype=file or congestion=file, only live mode is supported",
	packet.REJ_FILTER:        "the values of option packetfilter are incompatible",
	packet.REJ_GROUP:         "the peer uses bonding, which is not supported",
	packet.REJ_CRYPTO:        "the values of option cryptomode differ",
	packet.REJX_BAD_REQUEST:  "the listener cannot parse the stream id",
	packet.REJX_UNAUTHORIZED: "the listener refused the credentials in the stream id",
	packet.REJX_OVERLOAD:     "the listener has too many callers",
	packet.REJX_FORBIDDEN:    "the listener does not allow this caller",
	packet.REJX_NOTFOUND:     "the listener does not know the stream id",
	packet.REJX_BAD_MODE:     "the listener does not offer the mode in the stream id",
	packet.REJX_CONFLICT:     "the listener's stream is in use",
}

func newRejectionError(reason packet.RejectionReason) error {
	if cause, isKnown := rejectionCauses[reason]; isKnown {
		return fmt.Errorf("%s (%s)", cause, reason)
	}
	return errors.New("the listener sent the rejection " + reason.String())
}
