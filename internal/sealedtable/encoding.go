package sealedtable

import (
	"bytes"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

var getEncoder = sync.OnceValues(cbor.EncOptions{Sort: cbor.SortCoreDeterministic, Time: cbor.TimeRFC3339Nano}.UserBufferEncMode)

// Encode returns the plaintext of a record: value in deterministic CBOR.
// Opener.OpenRecord ignores the fields that a newer version has added.
func Encode(value any) ([]byte, error) { return EncodeInBuffer(new(bytes.Buffer), value) }

// EncodeInBuffer is Encode that overwrites buffer. The result is valid until the next use of buffer.
func EncodeInBuffer(buffer *bytes.Buffer, value any) ([]byte, error) {
	encoder, err := getEncoder()
	if err != nil {
		return nil, err
	}
	buffer.Reset()
	err = encoder.MarshalToBuffer(value, buffer)
	return buffer.Bytes(), err
}
