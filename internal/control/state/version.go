package state

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// Log entries and snapshots start with a format version. Version 2 only adds fields, but builds
// that read version 1 ignore unknown fields, so they must not be given it. This build rejects them.
const (
	formatVersion       = 2
	oldestFormatVersion = 1
)

// Commands state the budgets that they were decided with, so that replicas with other builds reach the same state.
// Those of format version 1 do not. These are its budgets, which must never change.
var formatOneControlShare = plan.ControlShare{PerMille: 20, MinBps: 160_000}

func computeFormatOneReservedBps(payloadBps int64) int64 {
	return max((payloadBps*1175+999)/1000, payloadBps+8_000)
}

func checkFormatVersion(subject string, version int) error {
	if version < oldestFormatVersion || version > formatVersion {
		return fmt.Errorf("%s has format version %d, but this build reads versions %d to %d", subject, version, oldestFormatVersion, formatVersion)
	}
	return nil
}

// newStrictDecoder returns a decoder that fails on a field of a newer build, which would otherwise be lost silently.
func newStrictDecoder(reader io.Reader) *json.Decoder {
	decoder := json.NewDecoder(reader)
	decoder.DisallowUnknownFields()
	return decoder
}

func decodeStrictly(data []byte, destination any) error {
	return newStrictDecoder(bytes.NewReader(data)).Decode(destination)
}

// ClusterVersion returns the version whose behaviour every node supports. It is zero for a cluster that was founded before there was one.
func (s *State) ClusterVersion() uint32 { return s.metadata.ClusterVersion }

// HasClusterVersion reports whether the cluster version is at least version.
func (s *State) HasClusterVersion(version uint32) bool { return s.ClusterVersion() >= version }

func (s *State) applyClusterVersion(command *Command) error {
	if s.HasClusterVersion(command.ClusterVersion) {
		return nil
	}
	s.metadata.ClusterVersion = command.ClusterVersion
	if s.HasClusterVersion(nodeapi.ClusterVersion2) {
		// Table entries may depend on the cluster version, so the nodes must install each one again.
		s.editStreams(func(stream *Stream) { stream.TableRevision++ })
	}
	return s.checkClusterVersion()
}

func (s *State) checkClusterVersion() error {
	if s.ClusterVersion() > nodeapi.MaxClusterVersion {
		return fmt.Errorf("the cluster version is %d, but this build supports at most %d", s.ClusterVersion(), nodeapi.MaxClusterVersion)
	}
	return nil
}
