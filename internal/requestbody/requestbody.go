// Package requestbody finds the fields of a JSON request that decoding would ignore.
package requestbody

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"
)

// clearableFields are the fields in which "" means "none".
var clearableFields = []string{"input", "backup_source", "backup_input"}

// ValidateFields rejects an optional field of the struct bodyType whose value decodes like its absence. null stands for
// the default in a new object, and for an empty list. In a patch it would read as a removal that does not happen.
func ValidateFields(fields map[string]json.RawMessage, bodyType reflect.Type, isPatch bool) error {
	for _, field := range reflect.VisibleFields(bodyType) {
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		var text *string
		if !strings.Contains(options, "omit") || json.Unmarshal(fields[name], &text) != nil {
			continue
		}
		isIgnoredNull := text == nil && isPatch && field.Type.Kind() != reflect.Slice
		isIgnoredText := text != nil && (*text == "" || IsZeroTime(*text)) && !slices.Contains(clearableFields, name)
		if isIgnoredNull || isIgnoredText {
			return fmt.Errorf("%s is %s, must have a value or be omitted", name, fields[name])
		}
	}
	return nil
}

// IsZeroTime reports whether text is the RFC 3339 form of the zero time.Time.
func IsZeroTime(text string) bool {
	parsed, err := time.Parse(time.RFC3339, text)
	return err == nil && parsed.IsZero()
}
