package rtp

const (
	// The second byte of an RTCP packet is in this range, which RTP avoids (RFC 5761, section 4).
	minControlType, maxControlType = 192, 223
	minControlSize                 = 8
	// FEC has no static payload type (RFC 3551, section 6).
	firstDynamicType = 96

	// maxMediaVoteCount exceeds the longest run of FEC packets, which is 20 columns and a row in ST 2022-1.
	maxMediaVoteCount = 64
	// maxSequenceVoteCount outweighs a coincidence of two sequence numbers, and a lost packet.
	maxSequenceVoteCount = 3
)

// Kind is the role of a packet on an RTP port.
type Kind uint8

// Kinds.
const (
	// KindOther is neither RTP nor RTCP.
	KindOther Kind = iota
	// KindMedia has a sequence number of the main flow.
	KindMedia
	// KindAuxiliary is RTCP, or RTP with its own payload type and sequence numbers, such as FEC.
	KindAuxiliary
)

// Class is the result of a Classifier for one packet.
type Class struct {
	// ID of an auxiliary packet is that of the latest media packet.
	ID   ID
	Kind Kind
	// HasNewMediaType is set on the packet whose payload type has just become that of the main flow.
	HasNewMediaType bool
}

// Classifier tells the media from the other packets of one sender. The main flow is the payload
// type that has the majority of the packets. The zero value is ready to use.
type Classifier struct {
	latest ID
	// mediaType and mediaVoteCount are a Boyer-Moore majority vote.
	mediaType, mediaVoteCount uint8
	// sequenceVoteCounts is positive for a payload type that shares the media's sequence numbers, as telephone events do.
	sequenceVoteCounts [payloadTypeMask + 1]int8
}

// Classify takes the sender's next packet.
func (c *Classifier) Classify(packet []byte) Class {
	if len(packet) >= minControlSize && packet[0]>>6 == version && packet[1] >= minControlType && packet[1] <= maxControlType {
		return Class{ID: c.latest, Kind: KindAuxiliary}
	}
	id := ParseID(packet)
	if !id.IsValid {
		return Class{}
	}
	class := Class{ID: id, Kind: KindMedia}
	switch payloadType := packet[1] & payloadTypeMask; {
	case payloadType == c.mediaType:
		c.mediaVoteCount = min(c.mediaVoteCount+1, maxMediaVoteCount)
	case c.voteOnSequence(payloadType, id):
	case c.mediaVoteCount > 0 && payloadType >= firstDynamicType:
		c.mediaVoteCount--
		return Class{ID: c.latest, Kind: KindAuxiliary}
	default:
		c.mediaType, c.mediaVoteCount, class.HasNewMediaType = payloadType, 1, c.latest.IsValid
	}
	c.latest = id
	return class
}

// voteOnSequence reports whether payloadType shares the media's sequence numbers.
func (c *Classifier) voteOnSequence(payloadType uint8, id ID) bool {
	voteCount := &c.sequenceVoteCounts[payloadType]
	if id.Follows(c.latest) {
		*voteCount = min(*voteCount+1, maxSequenceVoteCount)
	} else {
		*voteCount = max(*voteCount-1, -maxSequenceVoteCount)
	}
	return *voteCount > 0
}
