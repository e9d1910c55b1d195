package state

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// ComputeHash returns a digest of the state and its ledger, which is the same on all replicas at one position.
// It omits the times of tokens and events, because each founding manager writes the first log entry with its own clock.
func (s *State) ComputeHash() (string, error) {
	header := s.buildSnapshotHeader()
	header.Metadata.Tokens = slices.Clone(header.Metadata.Tokens)
	for index := range header.Metadata.Tokens {
		header.Metadata.Tokens[index].CreatedAt = time.Time{}
	}
	for index := range header.Events {
		header.Events[index].Time = time.Time{}
	}
	hash := sha256.New()
	if err := s.writeJSONLines(hash, header); err != nil {
		return "", err
	}
	var ratesBps []int64
	for arc := topology.ArcIndex(0); s.HasTopology() && int(arc) < s.graph.ArcCount(); arc++ {
		ratesBps = append(ratesBps, s.ledger.ReservableBps(arc), s.ledger.PrimaryBps(arc), s.ledger.MaxSpareBps(arc))
	}
	err := binary.Write(hash, binary.BigEndian, ratesBps)
	return hex.EncodeToString(hash.Sum(nil)), err
}
