package workload

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
)

const byteOrderMark = "\uFEFF"

// Load reads and parses the workload file at path.
func Load(path string) ([]Event, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	return Parse(path, data)
}

// Parse decodes a workload. It accepts a UTF-8 byte order mark, CRLF line ends
// and blank lines. An error starts with name and the line number.
func Parse(name string, data []byte) ([]Event, error) {
	if bytes.HasPrefix(data, []byte{0xFF, 0xFE}) || bytes.HasPrefix(data, []byte{0xFE, 0xFF}) {
		return nil, fmt.Errorf("%s: the encoding is UTF-16, must be UTF-8", name)
	}
	var events []Event
	lineNumber, previousSeconds := 0, 0.0
	for line := range bytes.Lines(bytes.TrimPrefix(data, []byte(byteOrderMark))) {
		lineNumber++
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		event, err := parseEvent(line)
		if err == nil && event.AtSeconds < previousSeconds {
			err = fmt.Errorf("at_s is %v, must not precede the previous event's %v", event.AtSeconds, previousSeconds)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: line %d: %w", name, lineNumber, err)
		}
		event.Line, previousSeconds = lineNumber, event.AtSeconds
		events = append(events, event)
	}
	return events, nil
}

// Write encodes events as JSON Lines.
func Write(output io.Writer, events []Event) error {
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	encoder.SetEscapeHTML(false)
	for _, event := range events {
		document, err := bindDocument(&event)
		if err != nil {
			return err
		}
		if err := encoder.Encode(document); err != nil {
			return fmt.Errorf("write workload: %w", err)
		}
	}
	return buffered.Flush()
}

func parseEvent(line []byte) (Event, error) {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(bytes.TrimSpace(line), &fields); err != nil {
		return Event{}, fmt.Errorf("expected one complete JSON object: %w", err)
	}
	for _, name := range []string{"at_s", "op"} {
		if fields[name] == nil || string(fields[name]) == "null" {
			return Event{}, fmt.Errorf("%s is missing", name)
		}
	}
	event := Event{Op: Op(strings.Trim(string(fields["op"]), `"`))}
	document, err := bindDocument(&event)
	if err != nil {
		return Event{}, err
	}
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(document); err != nil {
		return Event{}, explainDecodeError(err, event.Op, fields)
	}
	// Without this check, "loss_percent": 0 would select a complete cut.
	if fields["loss_percent"] != nil && event.Fault.Impairment == (Impairment{}) {
		return Event{}, fmt.Errorf("loss_percent is %s, must be positive; leave it out for a complete cut", fields["loss_percent"])
	}
	return event, event.validate()
}

func explainDecodeError(err error, op Op, fields map[string]json.RawMessage) error {
	if typeError, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		// Field is a dotted path that can start with the names of embedded structs.
		for name := range strings.SplitSeq(typeError.Field, ".") {
			if value, found := fields[name]; found {
				return fmt.Errorf("%s is %.100s, expected a value of type %s", name, value, typeError.Type)
			}
		}
	}
	return fmt.Errorf("op %s: %w", op, err)
}

type eventHeader struct {
	AtSeconds *float64 `json:"at_s"`
	Op        *Op      `json:"op"`
}

type streamHeader struct {
	eventHeader
	ID *string `json:"id"`
}

// bindDocument returns the JSON form of the event's operation, whose fields
// point into event. Decoding and encoding both use it.
func bindDocument(event *Event) (any, error) {
	header := streamHeader{eventHeader{&event.AtSeconds, &event.Op}, &event.ID}
	switch event.Op {
	case OpCreate:
		return &struct {
			streamHeader
			*api.StreamSpec
		}{header, &event.Spec}, nil
	case OpUpdate:
		return &struct {
			streamHeader
			*api.StreamPatch
		}{header, &event.Patch}, nil
	case OpDelete:
		return &header, nil
	case OpOverload:
		return &struct {
			streamHeader
			Factor *float64 `json:"factor"`
		}{header, &event.Factor}, nil
	case OpKill, OpPause, OpResume, OpRestart, OpCut, OpHeal:
		return &struct {
			eventHeader
			*Fault
		}{header.eventHeader, &event.Fault}, nil
	}
	return nil, fmt.Errorf("op is %.100q, must be create, update, delete, overload, kill, pause, resume, restart, cut or heal", event.Op)
}
