package sealedtable

import (
	"sync"

	"github.com/fxamacker/cbor/v2"
)

var getEncoder = sync.OnceValues(cbor.EncOptions{Sort: cbor.SortCoreDeterministic, Time: cbor.TimeRFC3339Nano}.EncMode)

// Encode returns the plaintext of a record: value in deterministic CBOR, with the field names
// of its JSON form. Opener.OpenRecord ignores the fields that a newer version has added.
func Encode(value any) ([]byte, error) {
	encoder, err := getEncoder()
	if err != nil {
		return nil, err
	}
	return encoder.Marshal(value)
}
