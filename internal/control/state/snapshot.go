package state

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// A snapshot is a sequence of JSON values: a snapshotFormat, a snapshotHeader, and each Stream in order of id.
const snapshotFormatVersion = 1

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
	for offset := range header.StreamCount {
		if err := s.readStream(decoder); err != nil {
			return nil, fmt.Errorf("snapshot stream %d of %d: %w", offset+1, header.StreamCount, err)
		}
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

func (s *State) readStream(decoder *json.Decoder) error {
	stream := new(Stream)
	if err := decoder.Decode(stream); err != nil {
		return err
	}
	if offset, _ := s.searchStream(stream.ID); offset < len(s.streams) {
		return fmt.Errorf("id %q is out of order", stream.ID)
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
