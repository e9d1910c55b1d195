package httpapi

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestHistoryListIsWholeOrFails(t *testing.T) {
	stream := api.StreamHistory{ID: "match", Labels: map[string]string{"event": "cup"}, Receivers: map[string]api.ReceiverHistory{"east": {OnAirSeconds: 10}}}
	for _, streams := range [][]api.StreamHistory{{}, {stream}, {stream, stream}} {
		for _, listErr := range []error{nil, errors.New("the scan has failed")} {
			server := httptest.NewServer(handlerFunc(func(response http.ResponseWriter, _ *http.Request) error {
				writer := newHistoryListWriter(response)
				for _, listed := range streams {
					_ = writer.writeStream(listed) // The client checks the result.
				}
				return writer.finishList(listErr)
			}))
			var body []byte
			response, err := server.Client().Do(must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)))
			if err == nil {
				body, err = io.ReadAll(response.Body)
				_ = response.Body.Close()
			}
			server.Close()
			isSuccess, expected := err == nil && response.StatusCode == http.StatusOK, string(must.Get(json.Marshal(api.NewStreamHistoryList(streams))))+"\n"
			if isSuccess != (listErr == nil) || (isSuccess && string(body) != expected) {
				t.Errorf("%d streams and the error %v: the body is %q with the error %v, expected a failure or %q", len(streams), listErr, body, err, expected)
			}
		}
	}
}
