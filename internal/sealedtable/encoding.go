package sealedtable

import (
	"bytes"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

var getEncoder = sync.OnceValues(cbor.EncOptions{Sort: cbor.SortCoreDeterministic, Time: cbor.TimeRFC3339Nano}.UserBufferEncMode)

// Encode returns the plaintext of a record: value in deterministic CBOR.
// Opener.OpenRecord ignores the fields that a newer version has added.
func Encode(value any) ([]byte, error) {
	var buffer bytes.Buffer
	err := AppendEncoded(&buffer, value)
	return buffer.Bytes(), err
}

// AppendEncoded appends the result of Encode to buffer.
func AppendEncoded(buffer *bytes.Buffer, value any) error {
	encoder, err := getEncoder()
	if err != nil {
		return err
	}
	return encoder.MarshalToBuffer(value, buffer)
}
