package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"strconv"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
)

func TestStreamListIsWrittenWhileItIsBuilt(t *testing.T) {
	for _, streamCount := range []int{0, 1, 3} {
		var response bytes.Buffer
		err := writeStreamList(t.Context(), &response, func(yield func(api.Stream) bool) {
			for index := range streamCount {
				if writtenCount := bytes.Count(response.Bytes(), []byte(`"id"`)); writtenCount != index {
					t.Errorf("%d streams are written before stream %d is built, expected all", writtenCount, index)
				}
				yield(api.Stream{ID: strconv.Itoa(index)})
			}
		})
		var list api.StreamList
		if err = errors.Join(err, json.Unmarshal(response.Bytes(), &list)); err != nil || list.Streams == nil || len(list.Streams) != streamCount {
			t.Errorf("the list is %s with error %v, expected %d streams", &response, err, streamCount)
		}
	}
}

func TestStreamListEndsWithItsRequest(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := writeStreamList(ctx, &bytes.Buffer{}, func(yield func(api.Stream) bool) {
		for yield(api.Stream{}) {
			cancel()
		}
	})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("the error is %v, expected %v", err, context.Canceled)
	}
}
