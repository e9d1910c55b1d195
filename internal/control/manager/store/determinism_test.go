package store

import (
	"compress/gzip"
	"encoding/json"
	"flag"
	"os"
	"reflect"
	"testing"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const batchesPerSequence = 60

var sequenceCount = flag.Uint64("sequences", 10, "number of random command sequences")

// applyEntry applies entry at the next position, and returns the hash of the result.
func applyEntry(t *testing.T, s *Store, entry []byte) string {
	t.Helper()
	if rejection, err := s.Apply(nodeapi.Position{Index: s.Load().Position().Index + 1}, entry); rejection != nil || err != nil {
		t.Fatalf("Apply returned %v and %v for %s", rejection, err, entry)
	}
	return must.Get(s.Load().ComputeHash())
}

// listPeakLoads returns the load of each arc with the bookings, which the hash covers only through their plans.
func listPeakLoads(s *Store) (loadsBps []int64) {
	peak := s.Load().Ledger().ComputePeak(ledger.Period{})
	for arc := range topology.ArcIndex(peak.Graph().ArcCount()) {
		loadsBps = append(loadsBps, peak.LoadBps(arc))
	}
	return loadsBps
}

// fieldCoverage maps the name of each field of the recorded structs to whether one of them has set it.
type fieldCoverage map[string]bool

func (c fieldCoverage) recordFields(value any) {
	for field, fieldValue := range reflect.ValueOf(value).Fields() {
		c[field.Name] = c[field.Name] || !fieldValue.IsZero()
	}
}

func TestLeaderFollowerAndRestoredSnapshotHaveEqualHashes(t *testing.T) {
	coverage := fieldCoverage{}
	for seed := range *sequenceCount {
		generator, leader, follower, restarted := newCommandGenerator(seed), New(), New(), New()
		for range batchesPerSequence {
			batch := generator.drawBatch(nodeapi.MaxClusterVersion)
			for _, command := range batch {
				coverage.recordFields(*command)
				for _, change := range command.Streams {
					coverage.recordFields(change)
				}
			}
			entry := must.Get(leader.PrepareEntry(batch))
			expected, restored := applyEntry(t, leader, entry), restoreCopy(t, leader.Load())
			hashes := [...]string{applyEntry(t, follower, entry), applyEntry(t, restarted, entry), must.Get(restored.Load().ComputeHash())}
			if hashes != [...]string{expected, expected, expected} || !reflect.DeepEqual(listPeakLoads(restored), listPeakLoads(leader)) {
				t.Fatalf("seed %d: a follower, a restarted replica and a snapshot have the hashes %.8s, expected %.8s and equal loads, after %s", seed, hashes, expected, entry)
			}
			// A leader stages on its applied state whenever no batch is open.
			if generator.random.IntN(2) == 0 {
				generator.staged = leader.Load().Clone()
			}
			restarted = drawElement(generator, restarted, restarted, restored)
		}
	}
	for name, isSet := range coverage {
		if !isSet {
			t.Errorf("no command has set the field %s; add it to commandGenerator", name)
		}
	}
}

// Each fixture holds random entries of commandGenerator, and the hashes that a follower of that release had after each.
func TestLogOfTheReleasedBuildGivesItsHashes(t *testing.T) {
	for _, commit := range []string{"79b422b", "78c6add"} {
		t.Run(commit, func(t *testing.T) { expectRecordedHashes(t, commit) })
	}
}

func expectRecordedHashes(t *testing.T, commit string) {
	file := must.Get(os.Open("testdata/" + commit + ".json.gz"))
	defer file.Close()
	var logs [][]struct{ Entry, Hash string }
	if err := json.NewDecoder(must.Get(gzip.NewReader(file))).Decode(&logs); err != nil || len(logs) == 0 {
		t.Fatalf("the fixture has %d logs: %v", len(logs), err)
	}
	for _, log := range logs {
		s := New()
		for _, record := range log {
			if applyEntry(t, s, []byte(record.Entry)) != record.Hash {
				t.Fatalf("at its cluster versions, the state must equal that of %s, but it differs after %s", commit, record.Entry)
			}
		}
	}
}
