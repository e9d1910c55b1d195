package config

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/palomar-broadcast/treecast/internal/document"
	"github.com/palomar-broadcast/treecast/internal/durable"
)

// FormatVersion is the version of node.json and bootstrap.json.
const FormatVersion = 1

const (
	secretFileMode = 0o600
	publicFileMode = 0o644
	directoryMode  = 0o700
)

// readText reads a file as UTF-8 without a byte order mark.
func readText(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return document.DecodeText(data)
}

// readVersionedJSON decodes a file into value. It checks the version first, so that
// a newer format is not reported as an unknown field.
func readVersionedJSON(path string, value any) error {
	data, err := readText(path)
	if err != nil {
		return err
	}
	var header struct {
		Version int `json:"version"`
	}
	if err := document.DecodeKnownJSONFields(data, &header); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if header.Version != FormatVersion {
		return fmt.Errorf("%s: version is %d, this binary supports version %d", path, header.Version, FormatVersion)
	}
	return decodeStrictJSON(path, data, value)
}

// ReadStrictJSON decodes a file that holds one JSON value. An unknown field and a repeated key are errors.
func ReadStrictJSON(path string, value any) error {
	data, err := readText(path)
	if err != nil {
		return err
	}
	return decodeStrictJSON(path, data, value)
}

func decodeStrictJSON(path string, data []byte, value any) error {
	if err := document.DecodeJSON(data, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func encodeJSON(value any) ([]byte, error) {
	data, err := json.MarshalIndent(value, "", "  ")
	return append(data, '\n'), err
}

// replaceJSON atomically replaces the file at path with value.
func replaceJSON(path string, value any) error {
	data, err := encodeJSON(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return durable.WriteFile(path, data, publicFileMode)
}

// resolvePaths makes each non-empty path absolute, relative to the directory of configFile.
func resolvePaths(configFile string, paths ...*string) error {
	directory, err := filepath.Abs(filepath.Dir(configFile))
	if err != nil {
		return fmt.Errorf("resolve %s: %w", configFile, err)
	}
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
	return nil
}
