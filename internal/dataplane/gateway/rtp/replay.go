package rtp

import (
	"hash/crc32"
	"slices"
)

const (
	// A replayed packet is a copy only if its ingest time is within maxCopyDelayMicroseconds of the original's.
	// That is twice the highest skew. A later one is from a sender that has restarted.
	maxCopyDelayMicroseconds = 1_000_000
	// A ReplayFilter identifies the latest auxiliaryHistorySize auxiliary packets by their RTP and FEC headers.
	auxiliaryHistorySize = 512
	auxiliaryHeaderSize  = 32
)

// ReplayFilter drops the packets that a receiver already has, when a merged stream's new source
// repeats the end of the flow. The zero value is ready to use.
type ReplayFilter struct {
	// last is the latest media packet. It is not valid if the stream is not RTP.
	last        ID
	lastIngest  uint32
	isReplaying bool
	// auxiliaryChecksums is in order of arrival.
	auxiliaryChecksums []uint32
	classifier         Classifier
}

// StartReplay declares that the next messages may be copies, up to the first media packet that is not.
func (f *ReplayFilter) StartReplay() { f.isReplaying = f.last.IsValid }

// EndReplay declares that the next messages are new.
func (f *ReplayFilter) EndReplay() { f.isReplaying = false }

// IsReplaying reports whether the next message may be a copy.
func (f *ReplayFilter) IsReplaying() bool { return f.isReplaying }

// FilterMessage takes each message of the stream, with its ingest time in microseconds. followsGap
// is set if a replay has ended without the packets that precede this one.
func (f *ReplayFilter) FilterMessage(ingest uint32, message []byte) (isNew, followsGap bool) {
	class := f.classifier.Classify(message)
	if class.Kind == KindAuxiliary {
		return f.filterAuxiliary(message), false
	}
	if f.isReplaying && class.ID.IsSameFlow(f.last) && !class.ID.IsAfter(f.last) && int32(ingest-f.lastIngest) < maxCopyDelayMicroseconds {
		return false, false
	}
	followsGap = f.isReplaying && !class.ID.Follows(f.last)
	f.last, f.lastIngest, f.isReplaying = class.ID, ingest, false
	return true, followsGap
}

// IsRecentCopy reports whether message is one of the latest that the filter has passed. It takes the first
// messages of another stream of the same flow, whose ingest times cannot be compared.
func (f *ReplayFilter) IsRecentCopy(message []byte) bool {
	class := f.classifier.Classify(message)
	if class.Kind == KindAuxiliary {
		return slices.Contains(f.auxiliaryChecksums, computeAuxiliaryChecksum(message))
	}
	return class.ID.IsValid && (class.ID == f.last || f.last.FollowsWithin(class.ID, maxDropout))
}

func computeAuxiliaryChecksum(packet []byte) uint32 {
	return crc32.ChecksumIEEE(packet[:min(len(packet), auxiliaryHeaderSize)])
}

func (f *ReplayFilter) filterAuxiliary(packet []byte) (isNew bool) {
	checksum := computeAuxiliaryChecksum(packet)
	if f.isReplaying && slices.Contains(f.auxiliaryChecksums, checksum) {
		return false
	}
	f.auxiliaryChecksums = append(f.auxiliaryChecksums[max(len(f.auxiliaryChecksums)+1-auxiliaryHistorySize, 0):], checksum)
	return true
}
