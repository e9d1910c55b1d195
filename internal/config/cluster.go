package config

import (
	"fmt"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/document"
)

// LoadCluster reads a cluster.json. Relative paths in it are relative to that file.
func LoadCluster(path string) (api.ClusterConfig, error) {
	var cluster api.ClusterConfig
	data, err := readText(path)
	if err != nil {
		return cluster, err
	}
	if err := document.DecodeKnownJSONFields(data, &cluster); err != nil {
		return cluster, fmt.Errorf("%s: %w", path, err)
	}
	if len(cluster.API) == 0 || cluster.CAFile == "" || cluster.TokenFile == "" {
		return cluster, fmt.Errorf("%s: a %s must set api, ca_file and token_file", path, ClusterFileName)
	}
	err = resolvePaths(path, &cluster.CAFile, &cluster.TokenFile)
	return cluster, err
}

// WriteCluster atomically writes a cluster.json.
func WriteCluster(path string, cluster api.ClusterConfig) error {
	return replaceJSON(path, cluster)
}

// ReadToken reads the bearer token in a file.
func ReadToken(path string) (string, error) {
	data, err := readText(path)
	if err != nil {
		return "", fmt.Errorf("read token: %w", err)
	}
	token := strings.TrimSpace(string(data))
	if token == "" || strings.ContainsFunc(token, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return "", fmt.Errorf("%s must hold exactly one token of printable ASCII characters", path)
	}
	return token, nil
}
