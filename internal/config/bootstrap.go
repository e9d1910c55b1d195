package config

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/durable"
)

// Bootstrap is the content of bootstrap.json: the initial state of a new cluster.
// The file stays in the bundle, so its presence never implies that a replica may bootstrap.
type Bootstrap struct {
	Version int `json:"version"`
	// Topology has every address, and lists the founding managers.
	Topology api.Topology `json:"topology"`
	// AdminTokenSHA256 is the hexadecimal SHA-256 digest of the first admin token.
	AdminTokenSHA256 string `json:"admin_token_sha256"`
}

// LoadBootstrap reads a bootstrap.json.
func LoadBootstrap(path string) (*Bootstrap, error) {
	bootstrap := &Bootstrap{}
	if err := readVersionedJSON(path, bootstrap); err != nil {
		return nil, err
	}
	if digest, err := hex.DecodeString(bootstrap.AdminTokenSHA256); err != nil || len(digest) != sha256.Size {
		return nil, fmt.Errorf("%s: admin_token_sha256 must have %d hexadecimal digits", path, hex.EncodedLen(sha256.Size))
	}
	return bootstrap, nil
}

func encodeBootstrap(topology api.Topology, adminToken string) ([]byte, error) {
	digest := sha256.Sum256([]byte(adminToken))
	return encodeJSON(Bootstrap{Version: FormatVersion, Topology: topology, AdminTokenSHA256: hex.EncodeToString(digest[:])})
}

// updateFounders gives the managers of the bootstrap.json at path, if that exists, their addresses in managers.
// A cluster that is founded with a wrong address has no leader that could correct it.
func updateFounders(path string, managers []api.TopologyManager) error {
	if isMissing(path) {
		return nil
	}
	bootstrap, err := LoadBootstrap(path)
	if err != nil {
		return err
	}
	founders := bootstrap.Topology.Managers
	previous := slices.Clone(founders)
	for _, manager := range managers {
		if index := slices.IndexFunc(founders, func(founder api.TopologyManager) bool { return founder.ID == manager.ID }); index >= 0 {
			founders[index] = manager
		}
	}
	if slices.Equal(founders, previous) {
		return nil
	}
	data, err := encodeJSON(bootstrap)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return durable.WriteFile(path, data, secretFileMode)
}
