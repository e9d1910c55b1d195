package sealedtable_test

import (
	"crypto/rand"
	"reflect"
	"testing"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/sealedtable"
	"github.com/palomar-broadcast/treecast/internal/sealedtable/sealedtabletest"
)

var (
	owner   = sealedtabletest.Credentials{ID: "studio"}
	version = nodeapi.RecordVersion{Number: 7, Revision: 1}
	entry   = nodeapi.Stream{
		Number: 7, ID: "evening-news", RateBps: 8e6, Burst: 1e9, MTU: 1500,
		Routes: []nodeapi.Route{{Generation: 1, ReservedBps: 9.4e6, PrimaryParent: "nyc", BackupParent: "phl", DetourHops: 2}},
		Output: &nodeapi.Output{Mode: "reliable", URLs: []string{"udp://10.0.0.1:5000"}},
	}
)

func deriveManagerKey() (key *sealedtable.Key, certificate []byte) {
	privateKey, certificate := sealedtabletest.Credentials{ID: "manager-1"}.GetLinkIdentity()
	return must.Get(sealedtable.DeriveKey(privateKey, must.Get(sealedtable.ComputePublicKey(owner)), owner.ID)), certificate
}

func TestRecordOfANewerVersionOpensWithoutItsUnknownFields(t *testing.T) {
	newer := struct {
		nodeapi.Stream
		Added map[string]int `json:"added"`
	}{entry, map[string]int{"priority": 1}}
	key, certificate := deriveManagerKey()
	table := must.Get(sealedtable.NewTable(&nodeapi.SealedTable{
		Manifest: []nodeapi.RecordVersion{version}, Certificates: [][]byte{certificate},
		Records: []nodeapi.Record{must.Get(key.SealRecord(rand.Reader, nodeapi.Position{}, version, must.Get(sealedtable.Encode(newer))))},
	}))
	var opened nodeapi.Stream
	record, _ := table.FindRecord(version.Number)
	if err := sealedtable.NewOpener(owner.ID, owner).OpenRecord(record, &opened); err != nil || !reflect.DeepEqual(opened, entry) {
		t.Errorf("OpenRecord = %+v, %v; expected %+v", opened, err, entry)
	}
}

func TestInvalidPublicKeysAreRejected(t *testing.T) {
	for name, publicKey := range map[string][]byte{"absent": nil, "short": {9}, "of low order": make([]byte, 32)} {
		if sealedtable.ValidatePublicKey(publicKey) == nil {
			t.Errorf("a key that is %s was accepted", name)
		}
	}
}

func BenchmarkEncodeAndSealRecord(b *testing.B) {
	key, _ := deriveManagerKey()
	var record nodeapi.Record
	for b.Loop() {
		record = must.Get(key.SealRecord(rand.Reader, nodeapi.Position{}, version, must.Get(sealedtable.Encode(&entry))))
	}
	b.ReportMetric(float64(len(record.Ciphertext)), "bytes")
}
