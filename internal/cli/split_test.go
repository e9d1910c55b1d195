package cli

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestSplitIntoMessages(t *testing.T) {
	transportStream := bytes.Repeat(append([]byte{0x47}, make([]byte, 187)...), 30)
	text := bytes.Repeat([]byte("Goal\n"), 600)
	for name, test := range map[string]struct {
		input         []byte
		writeSize     int
		pause         time.Duration
		expectedSizes []int
	}{
		"MPEG-TS from a file":         {transportStream, len(transportStream), 0, []int{1316, 1316, 1316, 1316, 376}},
		"MPEG-TS from a slow pipe":    {transportStream, 4096, time.Second, []int{1316, 1316, 1316, 1316, 376}},
		"MPEG-TS, packet by packet":   {transportStream, 188, time.Second, []int{1316, 1316, 1316, 1316, 376}},
		"other input from a pipe":     {text, 1000, time.Millisecond, []int{1316, 1316, 368}},
		"other input that has pauses": {text, 1000, time.Second, []int{1000, 316, 684, 632, 368}},
	} {
		synctest.Test(t, func(t *testing.T) {
			reader, writer := io.Pipe()
			go func() {
				defer writer.Close()
				for chunk := range slices.Chunk(test.input, test.writeSize) {
					_, _ = writer.Write(chunk)
					time.Sleep(test.pause)
				}
			}()
			var sent []byte
			var sizes []int
			err := splitIntoMessages(reader, defaultMessageSize, func(messages ...[]byte) error {
				for _, message := range messages {
					sent, sizes = append(sent, message...), append(sizes, len(message))
				}
				return nil
			})
			if err != nil || !slices.Equal(sizes, test.expectedSizes) || !bytes.Equal(sent, test.input) {
				t.Errorf("%s: got sizes %v and error %v, expected the input in sizes %v", name, sizes, err, test.expectedSizes)
			}
		})
	}
}
