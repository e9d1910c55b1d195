// Package lineup reads the YAML and JSON files that hold a set of streams.
package lineup

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/document"
)

// maxSeparatorCount bounds the values of a file before it is parsed, because each takes up to 400 bytes of memory.
// 500 streams with 120 outputs each have less than half as many, in either format.
const maxSeparatorCount = 500_000

// Read is Parse for the content of reader, of which it reads little more than api.MaxLineupBytes.
func Read(name string, reader io.Reader) (api.Lineup, error) {
	data, err := io.ReadAll(io.LimitReader(reader, api.MaxLineupBytes+1))
	if err != nil {
		return api.Lineup{}, fmt.Errorf("read lineup: %w", err)
	}
	return Parse(name, data)
}

// Parse decodes a YAML or JSON lineup, whose streams only the managers can validate. Unknown
// fields are errors. An error starts with name and, in YAML, the line number.
func Parse(name string, data []byte) (api.Lineup, error) {
	var lineup api.Lineup
	err := decodeDocument(data, &lineup)
	if lineErr, found := errors.AsType[*document.LineError](err); found {
		return lineup, fmt.Errorf("%s:%d: %w", name, lineErr.Line, err)
	}
	if err != nil {
		return lineup, fmt.Errorf("%s: %w", name, err)
	}
	// A file that was cut off after this key must not prune every stream.
	if lineup.Streams == nil {
		return lineup, fmt.Errorf("%s: streams is missing or null, must be a list; write [] for a lineup without streams", name)
	}
	return lineup, nil
}

func decodeDocument(data []byte, lineup *api.Lineup) error {
	if len(data) > api.MaxLineupBytes {
		return fmt.Errorf("file is too large, the limit is %d MiB", api.MaxLineupBytes>>20)
	}
	text, err := document.DecodeText(data)
	if err != nil {
		return err
	}
	if bytes.Count(text, []byte("\n"))+bytes.Count(text, []byte(","))+bytes.Count(text, []byte("{")) > maxSeparatorCount {
		return fmt.Errorf("file is too large, the limit is %d lines, commas and braces; divide the lineup by label", maxSeparatorCount)
	}
	// The YAML library lacks some escapes of JSON, and needs several times as long.
	if json.Valid(text) {
		return document.DecodeJSON(text, lineup)
	}
	parsed, err := document.ParseYAML(text)
	if err != nil {
		return err
	}
	if err := parsed.Decode(lineup); err != nil {
		return err
	}
	return checkFiniteNumbers(*lineup)
}

// checkFiniteNumbers refuses the numbers that only YAML has.
func checkFiniteNumbers(lineup api.Lineup) error {
	for index, stream := range lineup.Streams {
		for name, value := range map[string]*float64{
			"rate_mbps": &stream.RateMbps, "burst_ms": stream.BurstMs, "max_delay_ms": stream.MaxDelayMs,
			"latency_ms": stream.LatencyMs, "max_skew_ms": stream.MaxSkewMs, "max_latency_ms": stream.MaxLatencyMs,
		} {
			if value != nil && (math.IsNaN(*value) || math.IsInf(*value, 0)) {
				return fmt.Errorf("streams[%d].%s is %v, must be a number", index, name, *value)
			}
		}
	}
	return nil
}
