package tablesync

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// chunkSize lets a chunk fit into a frame on a link with the lowest MTU.
	chunkSize = 1024
	// windowSize is the number of chunks that one request asks for.
	windowSize = 64
	// maxTableSize bounds the memory that a neighbour can make a node use. A table with every stream of a cluster is below it.
	maxTableSize = 64 << 20
	// retransmitMargin exceeds the time between two chunks on a full link with the lowest control share.
	retransmitMargin = 250 * time.Millisecond
)

// download is the receiving end of a transfer. It alone has timers: the sender only answers requests.
type download struct {
	request request
	// chunks is nil until the first chunk gives their number.
	chunks       [][]byte
	missingCount int
	// progressAt is when the download started or got a new chunk. activeAt also includes the last request.
	progressAt, activeAt monotime.Time
}

// pollRequest returns the request to send, if the previous one has been answered or has timed out.
func (d *download) pollRequest(now monotime.Time, roundTrip time.Duration) *request {
	if now.Sub(d.activeAt) < roundTrip+retransmitMargin {
		return nil
	}
	d.activeAt, d.request.ChunkIndices = now, nil
	for index := 0; len(d.request.ChunkIndices) < windowSize && (d.chunks == nil || index < len(d.chunks)); index++ {
		if d.chunks == nil || d.chunks[index] == nil {
			d.request.ChunkIndices = append(d.request.ChunkIndices, uint32(index))
		}
	}
	return &d.request
}

// addChunk returns the whole transfer after its last chunk, or nil if the sender cannot
// continue it. It ignores a chunk that does not belong to it.
func (d *download) addChunk(now monotime.Time, received *chunk) (data []byte, isDone bool) {
	if received.TransferID != d.request.TransferID || received.Count > maxTableSize/chunkSize {
		return nil, false
	}
	if received.Count == 0 || (d.chunks != nil && len(d.chunks) != int(received.Count)) {
		return nil, true
	}
	if d.chunks == nil {
		d.chunks, d.missingCount = make([][]byte, received.Count), int(received.Count)
	}
	if received.Index >= uint32(len(d.chunks)) || d.chunks[received.Index] != nil || len(received.Data) == 0 || len(received.Data) > chunkSize {
		return nil, false
	}
	d.chunks[received.Index], d.progressAt, d.activeAt = received.Data, now, now
	if d.missingCount--; d.missingCount == 0 {
		return slices.Concat(d.chunks...), true
	}
	isLater := func(index uint32) bool { return index > received.Index && index < received.Count }
	if !slices.ContainsFunc(d.request.ChunkIndices, isLater) {
		d.activeAt = 0 // The window has ended, so the next request is due.
	}
	return nil, false
}

// upload is the sending end of a transfer. It keeps the encoding, because the table may change between two requests.
type upload struct {
	transferID uint64
	chunks     [][]byte
	// request is the one that the next Step answers, or nil. A flood of requests therefore costs one window.
	request *request
}

// listChunks returns the answers to a request for the chunks at indices.
func (u *upload) listChunks(indices []uint32) []*chunk {
	count := uint32(len(u.chunks))
	var answers []*chunk
	for _, index := range indices[:min(len(indices), windowSize)] {
		if index < count {
			answers = append(answers, &chunk{TransferID: u.transferID, Index: index, Count: count, Data: u.chunks[index]})
		}
	}
	if len(answers) == 0 {
		return []*chunk{{TransferID: u.transferID}}
	}
	return answers
}
