package admission

import (
	"cmp"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// CompleteSpec expands, normalizes and validates a request to create a stream, without planning it.
func CompleteSpec(current *state.State, id string, spec api.StreamSpec) (api.StreamSpec, error) {
	spec, err := expandSpec(current, spec)
	spec = normalizeSpec(spec)
	return spec, cmp.Or(validateName("stream id", id), err, validateSpec(current, spec))
}
