package admission

import (
	"bytes"

	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/sealedtable"
)

// RegisterNodeKey records the public key of a node, and replaces an earlier one.
type RegisterNodeKey state.NodeKey

func (r RegisterNodeKey) decide(in Input) (Decision, error) {
	if err := sealedtable.ValidatePublicKey(r.PublicKey); err != nil {
		return Decision{}, newInvalidProblem("%v", err)
	}
	if bytes.Equal(in.State.GetNodeKey(r.NodeID), r.PublicKey) {
		return Decision{}, nil
	}
	return Decision{Command: &state.Command{NodeKey: new(state.NodeKey(r))}}, nil
}
