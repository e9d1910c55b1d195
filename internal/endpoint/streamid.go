package endpoint

import "strings"

// Keys of a stream id, from SRT's access control guidelines.
const (
	resourceKey = "r"
	modeKey     = "m"
)

// StreamID holds the keys and values of an SRT stream id. Only the empty id has no key.
type StreamID map[string]string

// ParseStreamID interprets the form "#!::key=value,...". Any other text, and also
// that form with a repeated key or without a key, is a resource name as a whole.
func ParseStreamID(text string) StreamID {
	if text == "" {
		return nil
	}
	pairs, isStructured := strings.CutPrefix(text, "#!::")
	fields := strings.FieldsFunc(pairs, func(character rune) bool { return character == ',' })
	parsed := StreamID{}
	for _, field := range fields {
		key, value, _ := strings.Cut(field, "=")
		parsed[key] = value
	}
	if !isStructured || len(parsed) == 0 || len(parsed) < len(fields) {
		return StreamID{resourceKey: text}
	}
	return parsed
}

// GetMode returns the m key: "publish", "request", "bidirectional" or empty.
func (id StreamID) GetMode() string { return id[modeKey] }

// Accepts reports whether a listener that requires id accepts a caller that
// offers another: offered must have each required key with the same value.
func (id StreamID) Accepts(offered StreamID) bool {
	for key, expected := range id {
		if actual, found := offered[key]; id.requiresKey(key) && (!found || actual != expected) {
			return false
		}
	}
	return true
}

// excludes reports whether no caller can satisfy both id and other.
func (id StreamID) excludes(other StreamID) bool {
	for key, value := range id {
		if id.requiresKey(key) && other.requiresKey(key) && other[key] != value {
			return true
		}
	}
	return false
}

// requiresKey makes the mode optional unless it is the only key, because
// the listener's direction already limits the mode that a caller may state.
func (id StreamID) requiresKey(key string) bool {
	_, found := id[key]
	return found && (key != modeKey || len(id) == 1)
}
