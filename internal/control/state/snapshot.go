package state

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// streamsPerChunk bounds the streams that are decoded in parallel, whose reservations are in memory together.
const streamsPerChunk = 256

type snapshotFormat struct {
	Version int `json:"treecast_state_version"`
}

type snapshotHeader struct {
	Metadata    metadata      `json:"metadata"`
	Topology    *api.Topology `json:"topology,omitempty"`
	Events      []api.Event   `json:"events"`
	StreamCount int           `json:"stream_count"`
}

// WriteSnapshot writes the whole state, passphrases included, as JSON Lines: a snapshotFormat, a snapshotHeader, and each Stream.
func (s *State) WriteSnapshot(writer io.Writer) error {
	header := snapshotHeader{Metadata: s.metadata, Events: s.ListEvents(0, MaxEventCount), StreamCount: len(s.streams)}
	if s.HasTopology() {
		header.Topology = new(s.graph.Topology())
	}
	values := []any{snapshotFormat{Version: formatVersion}, header}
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

// ReadSnapshot reverses WriteSnapshot. It validates each plan. It omits I3 and
// plan.Plan.CheckSourceSites, because earlier releases committed topologies that lead to a violation of either.
func ReadSnapshot(reader io.Reader) (*State, error) {
	s, _, err := ReadSnapshotInParallel(reader, func(count int, task func(index int)) {
		for index := range count {
			task(index)
		}
	})
	return s, err
}

// TaskRunner calls task with each index below count, in any order or concurrently, and waits for all calls.
type TaskRunner func(count int, task func(index int))

// ReadSnapshotInParallel is ReadSnapshot with the work on the streams divided into tasks. It also returns a reader of what follows the snapshot.
func ReadSnapshotInParallel(reader io.Reader, runTasks TaskRunner) (*State, io.Reader, error) {
	decoder := newStrictDecoder(reader)
	header, err := readSnapshotHeader(decoder)
	if err != nil {
		return nil, nil, err
	}
	s, rest := &State{metadata: header.Metadata}, bufio.NewReader(io.MultiReader(decoder.Buffered(), reader))
	s.indexRequests()
	if err := errors.Join(s.checkClusterVersion(), s.checkGrantKey()); err != nil {
		return nil, nil, err
	}
	for _, event := range header.Events {
		s.events.lastSequence = event.Sequence - 1
		s.events.appendEvent(event)
	}
	if header.Topology == nil {
		return s, rest, nil
	}
	s.detourSum = new(detourSumCache)
	if s.graph, err = topology.NewGraph(*header.Topology); err != nil {
		return nil, nil, fmt.Errorf("snapshot topology: %w", err)
	}
	s.indexOutages()
	if err := s.readStreams(rest, header.StreamCount, runTasks); err != nil {
		return nil, nil, err
	}
	s.derateLedger()
	return s, rest, nil
}

func readSnapshotHeader(decoder *json.Decoder) (*snapshotHeader, error) {
	var format snapshotFormat
	if err := decoder.Decode(&format); err != nil {
		return nil, fmt.Errorf("snapshot format version: %w", err)
	}
	if err := checkFormatVersion("snapshot", format.Version); err != nil {
		return nil, err
	}
	var header snapshotHeader
	if err := decoder.Decode(&header); err != nil {
		return nil, fmt.Errorf("snapshot header: %w", err)
	}
	return &header, nil
}

// storedStream is one line of a snapshot and what is derived from it.
type storedStream struct {
	line         []byte
	stream       *Stream
	reservations plan.Reservations
	err          error
}

func (s *State) readStreams(reader *bufio.Reader, streamCount int, runTasks TaskRunner) error {
	editor := ledger.NewEditor(s.newLedger(s.graph))
	s.ledger = editor.Result
	for len(s.streams) < streamCount {
		chunk := make([]storedStream, min(streamsPerChunk, streamCount-len(s.streams)))
		for index := range chunk {
			chunk[index].line, chunk[index].err = readNonblankLine(reader)
		}
		runTasks(len(chunk), func(index int) {
			if stored := &chunk[index]; stored.err == nil {
				stored.err = stored.decodeLine(s.graph)
			}
		})
		reservations := make([]plan.Reservations, len(chunk))
		for index, stored := range chunk {
			if stored.err != nil {
				return fmt.Errorf("snapshot stream %d of %d: %w", len(s.streams)+1, streamCount, stored.err)
			}
			if len(s.streams) > 0 && s.streams[len(s.streams)-1].compareKey(stored.stream.ID, stored.stream.Number) >= 0 {
				return fmt.Errorf("snapshot stream id %q is out of order", stored.stream.ID)
			}
			s.streams = append(s.streams, stored.stream)
			if stored.stream.Period.IsPermanent() && stored.stream.findRateLimit() == 0 {
				reservations[index] = stored.reservations
			} else {
				editor.AddHolding(stored.stream.buildHolding(s.graph, stored.reservations))
			}
		}
		editor.AddInParallel(reservations, runTasks)
	}
	s.addresses = buildAddressIndex(s.streams)
	return nil
}

func readNonblankLine(reader *bufio.Reader) ([]byte, error) {
	for {
		if line, err := reader.ReadBytes('\n'); err != nil || len(bytes.TrimSpace(line)) > 0 {
			return line, err
		}
	}
}

func (s *storedStream) decodeLine(graph *topology.Graph) error {
	stream := new(Stream)
	if err := decodeStrictly(s.line, stream); err != nil {
		return err
	}
	if err := stream.checkRequiredFields(); err != nil {
		return err
	}
	for offset, generation := range stream.Generations {
		analysis := generation.getAnalysis(graph)
		if analysis.err != nil {
			return analysis.err
		}
		stream.Generations[offset].Plan, s.reservations = analysis.plan, analysis.reservations
	}
	stream.updateFloor(graph)
	if len(stream.Generations) > 1 || stream.Phase == PhasePreempted || len(stream.Takes) > 0 {
		s.reservations = stream.ComputeReservations(graph)
	}
	stream.setDefinition(graph, stream.Definition)
	s.stream = stream
	return checkArcRange(graph, stream.UncoveredArcs)
}
