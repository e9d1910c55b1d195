package native

import (
	"bytes"
	"strings"
	"testing"
)

func TestReadFrameRejectsInvalidInput(t *testing.T) {
	for input, expected := range map[string]string{
		"":                "unexpected EOF",
		"\x01\x00\x05abc": "unexpected EOF",
		"\x09\x00\x00":    "unknown frame type 9",
		"\x01\x00\x00":    "message has 0 bytes",
		"\x01\xff\xe4":    "message has 65508 bytes",
	} {
		if _, _, err := NewReader(strings.NewReader(input)).ReadFrame(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: got error %v, expected %q", input, err, expected)
		}
	}
}

func FuzzFramesRoundTrip(f *testing.F) {
	f.Add([]byte("\x01\x00\x03abc\x03\x00\x04loss\x02\x00\x00\x01\x00\x02a"))
	f.Fuzz(func(t *testing.T, input []byte) {
		var encoded bytes.Buffer
		reader, writer := NewReader(bytes.NewReader(input)), NewWriter(&encoded)
		for frameType, payload, err := reader.ReadFrame(); err == nil; frameType, payload, err = reader.ReadFrame() {
			if err := writer.WriteFrame(frameType, payload); err != nil {
				t.Fatal(err)
			}
		}
		if err := writer.Flush(); err != nil || !bytes.HasPrefix(input, encoded.Bytes()) {
			t.Errorf("the frames of %q encode as %q, error %v", input, encoded.Bytes(), err)
		}
	})
}
