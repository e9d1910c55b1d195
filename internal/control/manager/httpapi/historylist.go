package httpapi

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
)

// historyListStart is the encoding of an api.StreamHistoryList up to its first stream.
const historyListStart = `{"streams":[`

// historyListWriter writes an api.StreamHistoryList one stream at a time, and keeps only the totals.
type historyListWriter struct {
	response    http.ResponseWriter
	totals      api.StreamHistoryList
	streamCount int
}

func newHistoryListWriter(response http.ResponseWriter) *historyListWriter {
	response.Header().Set("Content-Type", "application/json")
	return &historyListWriter{response: response, totals: api.NewStreamHistoryList([]api.StreamHistory{})}
}

func (w *historyListWriter) writeStream(stream api.StreamHistory) error {
	encoded, err := json.Marshal(stream)
	if err != nil {
		return err
	}
	separator := ","
	if w.streamCount++; w.streamCount == 1 {
		separator = historyListStart
	}
	w.totals.AddTotals(stream)
	_, err = w.response.Write(slices.Concat([]byte(separator), encoded))
	return err
}

// finishList writes the totals unless listErr is set. It returns listErr if the response
// has not started, and otherwise aborts it, so that a part of the list never reads as the whole.
func (w *historyListWriter) finishList(listErr error) error {
	encoded, err := json.Marshal(w.totals)
	if listErr != nil {
		err = listErr
	}
	if w.streamCount > 0 {
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		encoded = bytes.TrimPrefix(encoded, []byte(historyListStart))
	}
	if err == nil {
		_, _ = w.response.Write(append(encoded, '\n')) // A write fails only if the client has gone.
	}
	return err
}
