package admission

import (
	"cmp"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// ValidateStream checks the id and the fields of a request to create a stream, without planning it.
func ValidateStream(current *state.State, id string, spec api.StreamSpec) error {
	return cmp.Or(validateName("stream id", id), validateSpec(current, normalizeSpec(spec)))
}
