package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"

	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/document"
	"github.com/palomar-broadcast/treecast/internal/requestbody"
)

// readRequestFile rejects the fields that the API would, because the client omits them when it encodes body again.
// It reads path only once, so that may be a pipe.
func readRequestFile[Body any](path string, body *Body, isPatch bool) error {
	var content json.RawMessage
	if err := config.ReadStrictJSON(path, &content); err != nil {
		return wrapUsageError(err)
	}
	var fields map[string]json.RawMessage
	decodeErr := cmp.Or(document.DecodeJSON(content, body), document.DecodeJSON(content, &fields))
	if err := cmp.Or(decodeErr, requestbody.ValidateFields(fields, reflect.TypeFor[Body](), isPatch)); err != nil {
		return wrapUsageError(fmt.Errorf("%s: %w", path, err))
	}
	return nil
}
