package state

import (
	"fmt"
	"slices"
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
}

// FindRequest returns the record with the given id.
func (s *State) FindRequest(id string) (RequestRecord, bool) {
	for _, chunk := range s.metadata.Requests {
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
	fullChunks, newest := s.metadata.Requests, []RequestRecord(nil)
	if last := len(fullChunks) - 1; last >= 0 && len(fullChunks[last]) < requestsPerChunk {
		fullChunks, newest = fullChunks[:last], fullChunks[last]
	}
	fullChunks = fullChunks[max(0, len(fullChunks)-MinRequestRecordCount/requestsPerChunk):]
	s.metadata.Requests = append(slices.Clip(fullChunks), slices.Concat(newest, []RequestRecord{*command.Request}))
	return nil
}
