package nodeapi

// RegisterPath is the manager endpoint that takes a POSTed Registration and answers with the
// Position of a linearizable read. A table at that position has every acknowledged change.
const RegisterPath = "/node/v1/register"

// Registration tells the managers for which key to seal the copies of a node's table that its neighbours hold.
type Registration struct {
	// PublicKey is the node's X25519 link key.
	PublicKey []byte `json:"public_key"`
}
