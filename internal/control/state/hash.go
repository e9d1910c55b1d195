package state

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// ComputeHash returns a digest of the state and its ledger, which is the same on all replicas at one position.
func (s *State) ComputeHash() (string, error) {
	hash := sha256.New()
	if err := s.WriteSnapshot(hash); err != nil {
		return "", err
	}
	var ratesBps []int64
	for arc := topology.ArcIndex(0); s.HasTopology() && int(arc) < s.graph.ArcCount(); arc++ {
		ratesBps = append(ratesBps, s.ledger.ReservableBps(arc), s.ledger.PrimaryBps(arc), s.ledger.MaxSpareBps(arc))
	}
	err := binary.Write(hash, binary.BigEndian, ratesBps)
	return hex.EncodeToString(hash.Sum(nil)), err
}
