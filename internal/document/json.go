package document

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// nameMatching matches a key to a field as encoding/json does, in any letter case.
// Two keys that match the same field count as a repeated key.
var nameMatching = json.JoinOptions(json.MatchCaseInsensitiveNames(true), jsonv1.MatchCaseSensitiveDelimiter(true))

// DecodeJSON decodes the single JSON value in text into destination.
// An unknown field, a repeated key and invalid UTF-8 are errors.
func DecodeJSON(text []byte, destination any) error {
	return explainJSONError(text, json.Unmarshal(text, destination, nameMatching, timeParsing, json.RejectUnknownMembers(true)))
}

// DecodeKnownJSONFields is like DecodeJSON, but skips unknown fields.
func DecodeKnownJSONFields(text []byte, destination any) error {
	return explainJSONError(text, json.Unmarshal(text, destination, nameMatching))
}

// explainJSONError replaces the library's messages, which name Go types.
func explainJSONError(text []byte, err error) error {
	if syntaxErr, found := errors.AsType[*jsontext.SyntacticError](err); found {
		switch {
		case errors.Is(err, jsontext.ErrDuplicateName):
			return fmt.Errorf("duplicate key %.200q", formatPath(syntaxErr.JSONPointer))
		case errors.Is(err, io.ErrUnexpectedEOF):
			return errors.New("unexpected end of JSON input")
		default:
			return fmt.Errorf("invalid JSON at byte %d: %w", syntaxErr.ByteOffset, syntaxErr.Err)
		}
	}
	valueErr, found := errors.AsType[*json.SemanticError](err)
	if !found {
		return err
	}
	path := cmp.Or(formatPath(valueErr.JSONPointer), "the document")
	switch {
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("unknown field %.200q", path)
	case valueErr.Err != nil && len(valueErr.JSONValue) == 0:
		return fmt.Errorf("%.200s: %w", path, valueErr.Err)
	default:
		return fmt.Errorf("%.200s is %s, must be %s", path, quoteValue(text[valueErr.ByteOffset:]), describeType(valueErr.GoType))
	}
}

func formatPath(pointer jsontext.Pointer) string {
	return strings.Join(slices.Collect(pointer.Tokens()), ".")
}

// quoteValue returns the JSON value at the start of text. It names only the kind
// of a value that may hold a passphrase: a URL with options, an object or a list.
func quoteValue(text []byte) string {
	value, _ := jsontext.NewDecoder(bytes.NewReader(text)).ReadValue()
	switch {
	case bytes.HasPrefix(text, []byte("{")):
		return "an object"
	case bytes.HasPrefix(text, []byte("[")):
		return "a list"
	case bytes.ContainsAny(value, "?="):
		return "a string"
	default:
		return fmt.Sprintf("%.100s", value)
	}
}
