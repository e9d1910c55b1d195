package tablesync

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/tablefeed"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/sealedtable"
	"github.com/palomar-broadcast/treecast/internal/sealedtable/sealedtabletest"
)

func (n *testNode) getHeldSnapshot(owner string) nodeapi.SealedTable {
	return n.held[owner].getTable().BuildSnapshot(func(nodeapi.Record) bool { return true })
}

// sealTable returns the table of nodeID as sealerID would seal it for the key of the studio.
func (n *network) sealTable(sealerID, nodeID string) nodeapi.SealedTable {
	feed := tablefeed.New(sealedtabletest.Credentials{ID: sealerID}, n.nonces, nodeID, n.state.GetNodeKey("studio"))
	table := must.Get(feed.BuildUpdate(n.state)).Tables[0]
	table.Owner = "studio"
	return table
}

func TestRelayCanNeitherReadNorAlterTheTableOfAGateway(t *testing.T) {
	const passphrase, unauthentic = "a-secret-passphrase", "authentication failed"
	n := newNetwork(t, 1)
	relay, gateway := n.getNode("r1"), n.getNode("studio")
	n.createStream("news", "studio", "east")
	n.updateWatches("")
	old := relay.getHeldSnapshot("studio")
	n.commit(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{Input: new("srt://:9000?mode=listener&passphrase=" + passphrase)}})
	n.updateWatches("")
	if bytes.Contains(must.Get(cbor.Marshal(relay.ListTables())), []byte(passphrase)) ||
		sealedtable.NewOpener("studio", relay.credentials).VerifyTable(relay.held["studio"].getTable()) == nil {
		t.Error("the relay can read the gateway's table")
	}

	type table = nodeapi.SealedTable
	for name, test := range map[string]struct {
		alter    func(*table)
		expected string
	}{
		"nothing":             {func(*table) {}, ""},
		"short record":        {func(s *table) { s.Records[1].Ciphertext = nil }, "ciphertext has 0 bytes"},
		"other ciphertext":    {func(s *table) { s.Records[1].Ciphertext = old.Records[1].Ciphertext }, unauthentic},
		"old record":          {func(s *table) { s.Records[1] = old.Records[1] }, "lacks records"},
		"old record, listed":  {func(s *table) { s.Manifest, s.Records = old.Manifest, old.Records }, "does not match its digest"},
		"omitted record":      {func(s *table) { s.Records = s.Records[:1] }, "lacks records"},
		"omitted settings":    {func(s *table) { s.Records = s.Records[1:] }, "lacks records"},
		"deleted stream":      {func(s *table) { s.Manifest = s.Manifest[:1] }, "does not match its digest"},
		"later position":      {func(s *table) { s.Position.Index++ }, unauthentic},
		"unknown certificate": {func(s *table) { s.Records[1].CertificateIndex = 7 }, "certificate that the table lacks"},
		"delta":               {func(s *table) { s.IsDelta = true }, "expected a snapshot"},
		"sealed by the relay": {func(s *table) { *s = n.sealTable("r1", "studio") }, "not a trusted manager"},
		"table of a node that registered the gateway's key": {func(s *table) { *s = n.sealTable("manager-1", "east") }, unauthentic},
	} {
		gateway.restart(nil)
		offered := relay.getHeldSnapshot("studio")
		test.alter(&offered)
		_, err := gateway.mergeDownload("studio", must.Get(cbor.Marshal(offered)))
		gateway.step()
		if test.expected == "" {
			if !gateway.hasCurrentTable() {
				t.Errorf("the gateway rejected the unaltered table: %v", err)
			}
		} else if err == nil || !strings.Contains(err.Error(), test.expected) || !reflect.DeepEqual(gateway.table, plainTable{}) {
			t.Errorf("%s: error is %v and the table is %+v, expected %q and no table", name, err, gateway.table, test.expected)
		}
	}
}

func TestRevokedManagerCannotChangeATable(t *testing.T) {
	n := newNetwork(t, 1)
	gateway := n.getNode("studio")
	// A revocation reaches a node in a snapshot, as a new topology does.
	description := n.state.ExportTopology()
	description.Links[0].CapacityMbps++
	n.commit(admission.ApplyTopology{Topology: description})
	n.updateWatches("")
	n.run(tickInterval)
	gateway.credentials.RevokedID = "manager-1"

	n.createStream("news", "studio", "east")
	n.updateWatches("studio")
	err := gateway.ApplyWatchUpdate(n.now, gateway.buildWatchUpdate())
	if n.run(2 * time.Second); err == nil || len(gateway.errors) == 0 || len(gateway.table.streams) > 0 {
		t.Fatalf("the watch gave error %v and the neighbours %v; the gateway has %+v", err, gateway.errors, gateway.table.streams)
	}
	gateway.openWatch("manager-2")
	gateway.updateWatch()
	if gateway.step(); !gateway.hasCurrentTable() {
		t.Error("another manager has not replaced the table")
	}
}

func FuzzReceiveFrame(f *testing.F) {
	for _, seed := range []message{
		{Status: &status{ReceiverTable: nodeapi.Position{Index: 99}, SenderTable: nodeapi.Position{Index: 99}, Query: 1}},
		{Request: &request{TransferID: 9, ChunkIndices: []uint32{0, 1 << 31}}},
		{Chunk: &chunk{TransferID: 1, Count: 1, Data: must.Get(cbor.Marshal(nodeapi.SealedTable{Owner: "studio"}))}},
	} {
		f.Add(must.Get(cbor.Marshal(seed)))
	}
	n := newNetwork(f, 1)
	gateway := n.getNode("studio")
	f.Fuzz(func(t *testing.T, body []byte) {
		gateway.findNeighbor("r1").own.download = &download{request: request{TransferID: 1}}
		gateway.HandleEvents(n.now, []Event{{Kind: FrameReceived, Peer: "r1", Body: body}})
		if update := gateway.Step(n.now).Update; update != nil {
			t.Errorf("a frame caused the update %+v", update)
		}
	})
}
