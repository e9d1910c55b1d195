package state

import (
	"errors"
	"strconv"
	"testing"
)

func TestRequestRecordsAreBoundedAndRejectRepetition(t *testing.T) {
	current := New()
	recordRequest := func(s *State, id string) error { return s.applyRequest(&Command{Request: &RequestRecord{ID: id}}) }
	for range MinRequestRecordCount / requestsPerChunk {
		current.metadata.Requests = append(current.metadata.Requests, make([]RequestRecord, requestsPerChunk))
	}
	current.metadata.Requests[0][0].ID, current.metadata.Requests[1][0].ID = "evicted", "kept"
	current.indexRequests()
	for index := range requestsPerChunk + 1 {
		if err := errors.Join(recordRequest(current, strconv.Itoa(index)), recordRequest(current.Clone(), "clone")); err != nil {
			t.Fatal(err)
		}
	}
	for id, expected := range map[string]error{"evicted": nil, "clone": nil, "kept": ErrConflict, "0": ErrConflict} {
		if err := recordRequest(current, id); !errors.Is(err, expected) {
			t.Errorf("the error for request %s is %v, expected %v", id, err, expected)
		}
	}
}
