package state_test

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func newAdminToken(name string) *state.Token {
	return &state.Token{Token: api.Token{TokenSpec: api.TokenSpec{Name: name, Role: api.RoleAdmin}}, Hash: state.HashSecret("secret-of-" + name)}
}

// newPopulatedFixture returns a state in which every field has a value.
func newPopulatedFixture(t testing.TB) fixture {
	f := newFixture(t)
	creation := f.newCreation("match", 8, "east")
	creation.Definition.Spec.LatencyMs = new(0.0)
	creation.Definition.Spec.Input = "srt://:9000?passphrase=input-passphrase"
	creation.Definition.Spec.Outputs = map[string]api.URLList{"east": {"srt://:9001?passphrase=output-passphrase"}}
	f.changeStream(creation)
	f.changeStream(state.StreamChange{ID: "match", Add: []state.Generation{f.newGeneration("a", 9, "east")}})
	link, _ := f.Graph().FindLink("east:b")
	f.mustApply(state.Command{
		Drain: &state.Drain{Target: "a"}, RevokeNode: "west", CreateToken: newAdminToken("admin"), Events: []api.Event{{Message: "first"}},
		Outage: &state.OutageChange{Down: []string{"west:a"}, UncoveredArcs: map[uint32][]topology.ArcIndex{1: {link.Arcs()[1]}}},
	})
	return f
}

// checkConsistency checks I3, and that every view of s can be built.
func checkConsistency(t *testing.T, s *state.State) {
	t.Helper()
	if !s.HasTopology() {
		return
	}
	if shortfalls := s.Ledger().ListShortfalls(); len(shortfalls) > 0 {
		t.Errorf("I3 is violated: %s", shortfalls[0].Describe(s.Graph()))
	}
	for node := range topology.NodeIndex(s.Graph().NodeCount()) {
		s.BuildTable(s.Graph().NodeID(node))
	}
	for _, stream := range s.ListStreams() {
		s.DescribeStream(stream)
	}
}

func TestSnapshotRoundTrip(t *testing.T) {
	f := newPopulatedFixture(t)
	for _, original := range []*state.State{state.New(), f.State} {
		snapshot := encodeSnapshot(t, original)
		restored, err := state.ReadSnapshot(bytes.NewReader(snapshot))
		if err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(restored, original) {
			t.Errorf("restored state is\n%+v, expected\n%+v", restored, original)
		}
	}
}

func TestSecretsStayHidden(t *testing.T) {
	f := newPopulatedFixture(t)
	if bytes.Contains(encodeSnapshot(t, f.State), []byte("secret-of-admin")) {
		t.Error("the snapshot holds a token's secret")
	}
	if token, found := f.FindToken("secret-of-admin"); !found || token.Role != api.RoleAdmin {
		t.Errorf("FindToken returned %+v, %v for the right secret", token, found)
	}
	if _, found := f.FindToken("secret-of-other"); found {
		t.Error("FindToken accepted a wrong secret")
	}
	document := f.DescribeStream(f.FindStream("match"))
	if urls := document.Input + document.Outputs["east"][0]; strings.Contains(urls, "put-passphrase") {
		t.Errorf("the stream's document holds a passphrase: %s", urls)
	}
	if url := f.BuildTable("east").Streams[0].Output.URLs[0]; !strings.Contains(url, "output-passphrase") {
		t.Errorf("the gateway's URL %s lacks its passphrase", url)
	}
}

func TestUnreadableFormatsAreClearErrors(t *testing.T) {
	snapshot := string(encodeSnapshot(t, newPopulatedFixture(t).State))
	for expectedError, input := range map[string]string{
		"format version 3":             strings.Replace(snapshot, `"treecast_state_version":2`, `"treecast_state_version":3`, 1),
		`unknown field "future_field"`: strings.Replace(snapshot, `"rate_mbps":`, `"future_field":1,"rate_mbps":`, 1),
		`unknown field "bookings"`:     strings.Replace(snapshot, `"applied":`, `"bookings":[],"applied":`, 1),
		"cluster version is 99":        strings.Replace(snapshot, `"applied":`, `"cluster_version":99,"applied":`, 1),
		"stream 1 of 1":                snapshot[:len(snapshot)-10],
		"EOF":                          "",
	} {
		if _, err := state.ReadSnapshot(strings.NewReader(input)); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("ReadSnapshot returned %v, expected an error with %q", err, expectedError)
		}
	}
	for expectedError, entry := range map[string]string{"format version 9": "\x09[]", "empty": "", "null command": "\x01[null]"} {
		if _, err := state.DecodeCommands([]byte(entry)); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("DecodeCommands returned %v, expected an error with %q", err, expectedError)
		}
	}
}

// Release 78c6add can overbook a link after the links of a source pair were reordered.
func TestOverbookedSnapshotOpensWhole(t *testing.T) {
	snapshot := strings.ReplaceAll(string(encodeSnapshot(t, newPopulatedFixture(t).State)), `"capacity_mbps":100`, `"capacity_mbps":1`)
	restored, err := state.ReadSnapshot(strings.NewReader(snapshot))
	if err != nil {
		t.Fatal(err)
	}
	if actual := string(encodeSnapshot(t, restored)); actual != snapshot || len(restored.Ledger().ListShortfalls()) == 0 {
		t.Errorf("the restored snapshot is %q, expected %q and a shortfall", actual, snapshot)
	}
}

func FuzzReadSnapshot(f *testing.F) {
	f.Add(encodeSnapshot(f, newPopulatedFixture(f).State))
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		if s, err := state.ReadSnapshot(bytes.NewReader(snapshot)); err == nil {
			checkConsistency(t, s)
		}
	})
}
