package topology

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/document"
)

// MaxFileSize is the size limit of a topology file, in bytes.
const MaxFileSize = 16 << 20

// Load reads and validates the topology file at path.
func Load(path string) (api.Topology, error) {
	file, err := os.Open(path)
	if err != nil {
		return api.Topology{}, fmt.Errorf("read topology: %w", err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, MaxFileSize+1))
	if err != nil {
		return api.Topology{}, fmt.Errorf("read topology: %w", err)
	}
	return Parse(path, data)
}

// Parse decodes and validates a YAML or JSON topology. Unknown fields are errors.
// An error starts with name and, where it concerns one entry, the line number.
func Parse(name string, data []byte) (api.Topology, error) {
	var topology api.Topology
	parsed, err := parseDocument(data)
	if err == nil {
		err = parsed.Decode(&topology)
	}
	if err == nil {
		err = Validate(topology)
	}
	if err != nil {
		return api.Topology{}, locateError(name, parsed, err)
	}
	return topology, nil
}

func parseDocument(data []byte) (document.YAML, error) {
	if len(data) > MaxFileSize {
		return document.YAML{}, fmt.Errorf("file is too large, the limit is %d MiB", MaxFileSize>>20)
	}
	text, err := document.DecodeText(data)
	if err != nil {
		return document.YAML{}, err
	}
	return document.ParseYAML(text)
}

// locateError prefixes err with the file name and, if it is known, the line number.
func locateError(name string, parsed document.YAML, err error) error {
	if lineErr, found := errors.AsType[*document.LineError](err); found {
		return fmt.Errorf("%s:%d: %w", name, lineErr.Line, err)
	}
	if entryErr, found := errors.AsType[*entryError](err); found {
		if line, found := parsed.FindItemLine(entryErr.section, entryErr.index); found {
			return fmt.Errorf("%s:%d: %w", name, line, err)
		}
	}
	return fmt.Errorf("%s: %w", name, err)
}
