package state

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// A snapshot is a sequence of JSON values: a snapshotFormat, a snapshotHeader, and each Stream in order of id.
const snapshotFormatVersion = 1

// streamsPerTask balances parallel decoding against the cost of adding up the tasks' ledgers.
const streamsPerTask = 128

type snapshotFormat struct {
	Version int `json:"treecast_state_version"`
}

type snapshotHeader struct {
	Metadata    metadata      `json:"metadata"`
	Topology    *api.Topology `json:"topology,omitempty"`
	Events      []api.Event   `json:"events"`
	StreamCount int           `json:"stream_count"`
}

// WriteSnapshot writes the whole state, passphrases included.
func (s *State) WriteSnapshot(writer io.Writer) error {
	header := snapshotHeader{Metadata: s.metadata, Events: s.ListEvents(0, MaxEventCount), StreamCount: len(s.streams)}
	if s.HasTopology() {
		header.Topology = new(s.graph.Topology())
	}
	values := []any{snapshotFormat{Version: snapshotFormatVersion}, header}
	for _, stream := range s.streams {
		values = append(values, stream)
	}
	buffered := bufio.NewWriter(writer)
	encoder := json.NewEncoder(buffered)
	for _, value := range values {
		if err := encoder.Encode(value); err != nil {
			return fmt.Errorf("write snapshot: %w", err)
		}
	}
	return buffered.Flush()
}

// ReadSnapshot reverses WriteSnapshot. It validates each plan and checks I3.
func ReadSnapshot(reader io.Reader) (*State, error) {
	return ReadSnapshotInParallel(reader, func(count int, task func(index int)) {
		for index := range count {
			task(index)
		}
	})
}

// TaskRunner calls task with each index below count, in any order or concurrently, and waits for all calls.
type TaskRunner func(count int, task func(index int))

// ReadSnapshotInParallel is ReadSnapshot with the work on the streams divided into tasks.
func ReadSnapshotInParallel(reader io.Reader, runTasks TaskRunner) (*State, error) {
	decoder := json.NewDecoder(reader)
	header, err := readSnapshotHeader(decoder)
	if err != nil {
		return nil, err
	}
	s := &State{metadata: header.Metadata}
	for _, event := range header.Events {
		s.events.lastSequence = event.Sequence - 1
		s.events.appendEvent(event)
	}
	if header.Topology == nil {
		return s, nil
	}
	if s.graph, err = topology.NewGraph(*header.Topology); err != nil {
		return nil, fmt.Errorf("snapshot topology: %w", err)
	}
	s.ledger = ledger.New(s.graph)
	s.indexOutages()
	if err := s.readStreams(decoder, header.StreamCount, runTasks); err != nil {
		return nil, err
	}
	if shortfalls := s.ledger.ListShortfalls(); len(shortfalls) > 0 {
		return nil, fmt.Errorf("snapshot is overbooked: %s", shortfalls[0].Describe(s.graph))
	}
	return s, nil
}

func readSnapshotHeader(decoder *json.Decoder) (*snapshotHeader, error) {
	var format snapshotFormat
	if err := decoder.Decode(&format); err != nil {
		return nil, fmt.Errorf("snapshot format version: %w", err)
	}
	if format.Version != snapshotFormatVersion {
		return nil, fmt.Errorf("snapshot has format version %d, but this build reads version %d", format.Version, snapshotFormatVersion)
	}
	var header snapshotHeader
	if err := decoder.Decode(&header); err != nil {
		return nil, fmt.Errorf("snapshot header: %w", err)
	}
	return &header, nil
}

func (s *State) readStreams(decoder *json.Decoder, streamCount int, runTasks TaskRunner) error {
	var documents []json.RawMessage
	for offset := range streamCount {
		documents = append(documents, nil)
		if err := decoder.Decode(&documents[offset]); err != nil {
			return fmt.Errorf("snapshot stream %d of %d: %w", offset+1, streamCount, err)
		}
	}
	groups := slices.Collect(slices.Chunk(documents, streamsPerTask))
	partialStates, errs := make([]State, len(groups)), make([]error, len(groups))
	runTasks(len(groups), func(index int) {
		partialStates[index] = State{graph: s.graph, ledger: ledger.New(s.graph)}
		for offset, document := range groups[index] {
			if err := partialStates[index].decodeStream(document); err != nil {
				errs[index] = fmt.Errorf("snapshot stream %d of %d: %w", index*streamsPerTask+offset+1, streamCount, err)
				return
			}
		}
	})
	for _, partial := range partialStates {
		s.streams = append(s.streams, partial.streams...)
		s.ledger.AddLedger(partial.ledger)
	}
	for offset := 1; offset < len(s.streams); offset++ {
		if s.streams[offset-1].ID >= s.streams[offset].ID {
			return fmt.Errorf("snapshot stream id %q is out of order", s.streams[offset].ID)
		}
	}
	return cmp.Or(errs...)
}

func (s *State) decodeStream(document json.RawMessage) error {
	stream := new(Stream)
	if err := json.Unmarshal(document, stream); err != nil {
		return err
	}
	if err := stream.checkRequiredFields(); err != nil {
		return err
	}
	for _, generation := range stream.Generations {
		if err := generation.validate(s.graph); err != nil {
			return err
		}
	}
	stream.setDefinition(s.graph, stream.Definition)
	s.streams = append(s.streams, stream)
	s.ledger.Add(stream.ComputeReservations(s.graph))
	return checkArcRange(s.graph, stream.UncoveredArcs)
}
