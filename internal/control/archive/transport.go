package archive

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"net/http"
	"time"
)

const (
	// Path is where a replica must serve its Database to the other managers, and to no one else.
	Path = "/replica/v1/archive"

	callTimeout  = 5 * time.Second
	maxErrorSize = 512
)

// request is one call from another replica. It stores Entries, scans Ranges, lists changes, or pulls them.
type request struct {
	Entries []Entry
	BatchID uint64
	// Digests is parallel to Ranges. The result of a range is empty if it has the same digest.
	Ranges  []Range
	Digests []uint64

	ListsChanges bool
	After        changeCursor
	// StoredBatchIDs names the batches whose changes the caller does not need.
	StoredBatchIDs []uint64

	// PullSourceIDs names the peers whose changes the replica must pull before it answers.
	PullSourceIDs []string
}

type response struct {
	// Results is parallel to the request's Ranges.
	Results [][]Entry
	Changes []Entry
	Last    changeCursor
	// Horizon is the time before which a size limit may have deleted entries that Changes would have.
	Horizon int64
}

// ServeHTTP answers the calls of the other replicas.
func (d *Database) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	serveRequest(writer, httpRequest, d.answerRequest)
}

func serveRequest(writer http.ResponseWriter, httpRequest *http.Request, answerRequest func(context.Context, request) (response, error)) {
	var call request
	if err := gob.NewDecoder(httpRequest.Body).Decode(&call); err != nil || len(call.Digests) != len(call.Ranges) {
		http.Error(writer, "the body is not a valid archive request", http.StatusBadRequest)
		return
	}
	answer, err := answerRequest(httpRequest.Context(), call)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	_ = gob.NewEncoder(writer).Encode(answer) // A write fails only if the client has gone.
}

func (d *Database) answerRequest(ctx context.Context, call request) (answer response, err error) {
	switch {
	case len(call.Entries) > 0:
		err = d.putBatch(ctx, call.BatchID, call.Entries)
	case call.ListsChanges:
		answer.Changes, answer.Last, err = d.listChanges(call.After, call.StoredBatchIDs)
		answer.Horizon = d.getEvictionHorizon()
	default:
		answer.Results, err = d.Scan(call.Ranges)
		for index, entries := range answer.Results {
			if computeDigest(entries) == call.Digests[index] {
				answer.Results[index] = nil
			}
		}
	}
	return answer, err
}

func (a *Archive) callPeer(ctx context.Context, peer Peer, call request) (answer response, err error) {
	if peer.IsUnreachable {
		return answer, fmt.Errorf("%s is unreachable", peer.ID)
	}
	if len(call.PullSourceIDs) == 0 { // A pull consists of any number of calls.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, callTimeout)
		defer cancel()
	}
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(call); err != nil {
		return answer, err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, peer.URL+Path, &body)
	if err != nil {
		return answer, err
	}
	httpResponse, err := a.config.Client.Do(httpRequest)
	if err != nil {
		return answer, err
	}
	defer httpResponse.Body.Close()
	if httpResponse.StatusCode != http.StatusOK {
		detail, _ := io.ReadAll(io.LimitReader(httpResponse.Body, maxErrorSize)) // The status is the error if the body is incomplete.
		return answer, fmt.Errorf("POST %s: %s: %s", httpRequest.URL, httpResponse.Status, bytes.TrimSpace(detail))
	}
	err = gob.NewDecoder(httpResponse.Body).Decode(&answer)
	return answer, err
}
