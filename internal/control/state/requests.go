package state

import (
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
)

// The state keeps at least the newest MinRequestRecordCount records, in chunks, so that a command copies few of them.
const (
	MinRequestRecordCount = 1 << 15
	requestsPerChunk      = 1 << 7
)

// RequestRecord shows that the request with an id has taken effect.
type RequestRecord struct {
	ID string `json:"id"`
	// DeletedStreams lets a repeated deletion by label return the result of the first.
	DeletedStreams []string `json:"deleted_streams,omitempty"`
	// LineupChanges does the same for a change of many streams. It needs cluster version 4.
	LineupChanges []api.LineupChange `json:"lineup_changes,omitempty"`
}

// FindRequest returns the record with the given id.
func (s *State) FindRequest(id string) (RequestRecord, bool) {
	hash := hashRequestID(id)
	for index, hashes := range s.requestHashes {
		if !slices.Contains(hashes, hash) {
			continue
		}
		chunk := s.metadata.Requests[index]
		if offset := slices.IndexFunc(chunk, func(record RequestRecord) bool { return record.ID == id }); offset >= 0 {
			return chunk[offset], true
		}
	}
	return RequestRecord{}, false
}

func (s *State) applyRequest(command *Command) error {
	if command.Request == nil {
		return nil
	}
	if _, found := s.FindRequest(command.Request.ID); found {
		return fmt.Errorf("%w: request %s has already taken effect", ErrConflict, command.Request.ID)
	}
	s.metadata.Requests = appendToChunks(s.metadata.Requests, *command.Request)
	s.requestHashes = appendToChunks(s.requestHashes, hashRequestID(command.Request.ID))
	return nil
}

func hashRequestID(id string) uint32 { return crc32.ChecksumIEEE([]byte(id)) }

// indexRequests sets requestHashes from the records.
func (s *State) indexRequests() {
	for _, chunk := range s.metadata.Requests {
		hashes := make([]uint32, len(chunk))
		for offset, record := range chunk {
			hashes[offset] = hashRequestID(record.ID)
		}
		s.requestHashes = append(s.requestHashes, hashes)
	}
}

// appendToChunks returns a copy of chunks with value, and without the chunks that MinRequestRecordCount does not need.
func appendToChunks[Value any](chunks [][]Value, value Value) [][]Value {
	var newest []Value
	if last := len(chunks) - 1; last >= 0 && len(chunks[last]) < requestsPerChunk {
		newest = chunks[last]
		chunks = chunks[:last]
	}
	chunks = chunks[max(0, len(chunks)-MinRequestRecordCount/requestsPerChunk):]
	return append(slices.Clip(chunks), slices.Concat(newest, []Value{value}))
}
