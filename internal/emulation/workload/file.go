package workload

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/document"
)

// Load reads and parses the workload file at path, which must have an event.
func Load(path string) ([]Event, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	events, err := Parse(path, data)
	if err == nil && len(events) == 0 {
		return nil, fmt.Errorf("%s: file is empty", path)
	}
	return events, err
}

// Parse decodes a workload. It accepts a byte order mark, CRLF line ends
// and blank lines. An error starts with name and the line number.
func Parse(name string, data []byte) ([]Event, error) {
	text, err := document.DecodeText(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	var events []Event
	lineNumber, previousSeconds := 0, 0.0
	for line := range bytes.Lines(text) {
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
		bound, err := bindDocument(&event)
		if err != nil {
			return err
		}
		if err := encoder.Encode(bound); err != nil {
			return fmt.Errorf("write workload: %w", err)
		}
	}
	return buffered.Flush()
}

func parseEvent(line []byte) (Event, error) {
	var fields map[string]json.RawMessage
	if err := document.DecodeJSON(bytes.TrimSpace(line), &fields); err != nil {
		return Event{}, fmt.Errorf("expected one complete JSON object: %w", err)
	}
	for _, name := range []string{"at_s", "op"} {
		if fields[name] == nil || string(fields[name]) == "null" {
			return Event{}, fmt.Errorf("%s is missing", name)
		}
	}
	event := Event{Op: Op(strings.Trim(string(fields["op"]), `"`))}
	bound, err := bindDocument(&event)
	if err != nil {
		return Event{}, err
	}
	if err := document.DecodeJSON(line, bound); err != nil {
		return Event{}, fmt.Errorf("op %s: %w", event.Op, err)
	}
	// Without this check, "loss_percent": 0 would select a complete cut.
	if fields["loss_percent"] != nil && event.Fault.Impairment == (Impairment{}) {
		return Event{}, fmt.Errorf("loss_percent is %s, must be positive; leave it out for a complete cut", fields["loss_percent"])
	}
	return event, cmp.Or(event.validate(), event.validateBooking())
}

type eventHeader struct {
	AtSeconds *float64 `json:"at_s"`
	Op        *Op      `json:"op"`
}

type streamHeader struct {
	eventHeader
	ID *string `json:"id"`
}

// optionalID is a stream id that is left out of the JSON form while it is empty.
type optionalID string

// IsZero serves the "omitzero" option of encoding/json.
func (id *optionalID) IsZero() bool { return *id == "" }

// bindDocument returns the JSON form of the event's operation, whose fields
// point into event. Decoding and encoding both use it.
func bindDocument(event *Event) (any, error) {
	header := streamHeader{eventHeader{&event.AtSeconds, &event.Op}, &event.ID}
	switch event.Op {
	case OpCreate:
		return &struct {
			streamHeader
			*api.StreamSpec
			*Booking
			*Traffic
		}{header, &event.Spec, &event.Booking, &event.Traffic}, nil
	case OpUpdate:
		return &struct {
			streamHeader
			*api.StreamPatch
			*Booking
		}{header, &event.Patch, &event.Booking}, nil
	case OpDelete:
		return &header, nil
	case OpOverload:
		return &struct {
			streamHeader
			Factor *float64 `json:"factor"`
		}{header, &event.Factor}, nil
	case OpBurst:
		return &struct {
			streamHeader
			IntervalSeconds *float64 `json:"interval_s"`
		}{header, &event.IntervalSeconds}, nil
	case OpKill, OpPause, OpSlow, OpStall, OpBlackhole, OpResume, OpRestart, OpCut, OpHeal, OpCPULoss:
		return &struct {
			eventHeader
			*Fault
			After *optionalID `json:"after,omitzero"`
		}{header.eventHeader, &event.Fault, (*optionalID)(&event.After)}, nil
	}
	return nil, fmt.Errorf("op is %.100q, must be create, update, delete, overload, burst, %s", event.Op, faultOpNames)
}
