package state

import "maps"

// NodeKey is the X25519 public key for which the managers seal the table of a node.
type NodeKey struct {
	NodeID    string `json:"node"`
	PublicKey []byte `json:"public_key"`
}

// GetNodeKey returns the public key that a node has registered. It returns nil for a node that
// has never reached a leader. The neighbours of such a node hold no copy of its table.
func (s *State) GetNodeKey(nodeID string) []byte { return s.metadata.NodeKeys[nodeID] }

func (s *State) applyNodeKey(command *Command) error {
	if key := command.NodeKey; key != nil {
		keys := make(map[string][]byte, len(s.metadata.NodeKeys)+1)
		maps.Copy(keys, s.metadata.NodeKeys)
		keys[key.NodeID], s.metadata.NodeKeys = key.PublicKey, keys
	}
	return nil
}
