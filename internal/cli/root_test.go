package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// commandCase is a command line, split at spaces, and its expected outcome.
type commandCase struct {
	commandLine    string
	expectedStatus int
	// expectedText is part of standard output if the status is 0, and of standard error
	// otherwise. Each run of white space is compared as one space.
	expectedText string
}

// runCommandCases runs the cases in order, and returns the standard output of the last.
func runCommandCases(t *testing.T, cases []commandCase) string {
	t.Helper()
	var stdout, stderr strings.Builder
	for _, test := range cases {
		stdout.Reset()
		stderr.Reset()
		status := Execute(t.Context(), strings.Split(test.commandLine, " "), strings.NewReader(""), &stdout, &stderr)
		output := stdout.String()
		if status != exitSuccess {
			output = stderr.String()
		}
		if status != test.expectedStatus || !strings.Contains(strings.Join(strings.Fields(output), " "), test.expectedText) {
			t.Fatalf("treecast %s: exit status %d, expected %d and %q\n%s%s",
				test.commandLine, status, test.expectedStatus, test.expectedText, &stdout, &stderr)
		}
	}
	return stdout.String()
}

func createTextFile(t *testing.T, path, text string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func listCommands(parent *cobra.Command) []*cobra.Command {
	commands := []*cobra.Command{parent}
	for _, child := range parent.Commands() {
		commands = append(commands, listCommands(child)...)
	}
	return commands
}

func TestEveryCommandHasExampleWithValidFlags(t *testing.T) {
	for _, cmd := range listCommands(newRootCommand()) {
		if !cmd.Hidden && !strings.Contains(cmd.Example, cmd.CommandPath()) {
			t.Errorf("%s has no example", cmd.CommandPath())
		}
		for line := range strings.Lines(strings.ReplaceAll(cmd.Example, "\\\n", "")) {
			_, arguments, _ := strings.Cut(line, "treecast ")
			arguments, _, _ = strings.Cut(arguments, "|")
			target, flags, err := newRootCommand().Find(strings.Fields(arguments))
			if err == nil {
				err = target.ParseFlags(flags)
			}
			if err != nil {
				t.Errorf("example %q: %v", line, err)
			}
		}
	}
}

func TestReferenceListsEveryCommand(t *testing.T) {
	reference, err := os.ReadFile("../../docs/using/reference.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, cmd := range listCommands(newRootCommand())[1:] {
		if name := strings.TrimPrefix(cmd.CommandPath(), "treecast "); !cmd.Hidden && !strings.Contains(string(reference), "`"+name) {
			t.Errorf("docs/using/reference.md does not list %s", name)
		}
	}
}

func TestInvalidUsageHasExitStatus2(t *testing.T) {
	t.Setenv(clusterConfigVariable, "")
	t.Chdir(t.TempDir())
	createTextFile(t, "spec.json", `{"rate": 8}`)
	createTextFile(t, "patch.json", `{"end_at": null}`)
	runCommandCases(t, []commandCase{
		{"streams", 2, `unknown command "streams"`},
		{"stream lst", 2, `unknown command "lst"`},
		{"stream update s --remove-receivers=", 2, "--remove-receivers is empty"},
		{"stream update s --label a=1 --label a=2", 2, `sets the key "a" twice`},
		{"status --jsn", 2, "unknown flag: --jsn"},
		{"stream show", 2, "accepts 1 arg"},
		{"init", 2, `"dir", "topology" not set`},
		{"status", 2, "no cluster is selected"},
		{"status --dir absent", 2, "only while the cluster runs"},
		{"status --dir a --config b", 2, "[config dir] were all set"},
		{"status --config spec.json", 2, "must set api"},
		{"status --timeout 0s", 2, "--timeout is 0s"},
		{"stream create s --source a", 2, "missing --receivers, --rate-mbps"},
		{"stream create s --file spec.json", 2, `spec.json: unknown field "rate"`},
		{"stream update s --file patch.json", 2, "patch.json: end_at is null"},
		{"stream create s --file spec.json --source a", 2, "[file source] were all set"},
		{"stream update s", 2, "at least one of the flags"},
		{"stream update s --label a", 2, `--label is "a"`},
		{"stream update s --output srt://a:1?passphrase=secret", 2, "--output number 1 must be SITE=URL"},
		{"node drain nyc:chi", 2, "must be a relay"},
		{"generate topology --relays 1", 2, "relay count is 1"},
		{"doctor --topology t.yaml", 2, "need --config"},
	})
}

func TestGenerateWritesValidFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "topology")
	for _, format := range []string{"", " --json"} {
		createTextFile(t, path, runCommandCases(t, []commandCase{{"generate topology --relays 8 --sites 10" + format, 0, "r8"}}))
		output := runCommandCases(t, []commandCase{{"generate workload --streams 5 --topology " + path, 0, `"op":"create"`}})
		if events, err := workload.Parse("output", []byte(output)); err != nil || len(events) != 5 {
			t.Errorf("workload has %d events and error %v, expected 5", len(events), err)
		}
	}
}

func TestInitAndRenew(t *testing.T) {
	const nodes = `relays: [{id: nyc, address: "192.0.2.2:7402"}]
sites: [{id: bos, address: "192.0.2.3:7402"}]
links: [{a: bos, b: nyc, capacity_mbps: 100, delay_ms: 1}]
`
	t.Chdir(t.TempDir())
	createTextFile(t, "incomplete.yaml", nodes)
	createTextFile(t, "topology.yaml", nodes+`managers: [{id: manager-1, address: "192.0.2.1:7400"}]`)
	runCommandCases(t, []commandCase{
		{"init --topology incomplete.yaml --dir cluster", 2, "incomplete.yaml: managers is empty"},
		{"init --topology topology.yaml --dir cluster", 0, "nyc relay 192.0.2.2:7402 issued"},
		{"init --topology topology.yaml --dir cluster", 0, "nyc relay 192.0.2.2:7402 kept"},
		{"renew --dir cluster bos --json", 0, `"issued": true`},
		{"renew --dir cluster --days 0", 2, "validity is 0s"},
		{"renew --dir .", 2, "ca.key"},
		{"gateway --config cluster/nodes/nyc/node.json", 2, `role is "relay"`},
		{"doctor --config absent.json", 1, "a check failed"},
		{"version --json", 0, `"go_version"`},
	})
}

func TestTopologyYAMLRoundTrip(t *testing.T) {
	expected := api.Topology{
		Version:  3,
		Managers: []api.TopologyManager{{ID: "manager-1", Address: "[2001:db8::1]:7400"}},
		Sites:    []api.TopologyNode{{ID: "site", Address: "host.example:7402", Latitude: new(0.0), Longitude: new(-1e-7)}},
	}
	for _, id := range []string{"no", "101", "null", "1e3", "007", "true", "2020-01-01"} {
		expected.Relays = append(expected.Relays, api.TopologyNode{ID: id})
		expected.Links = append(expected.Links, api.TopologyLink{A: "site", B: id, CapacityMbps: 1e6, DelayMs: 0.00001, MTU: 9000})
	}
	var text strings.Builder
	if err := writeTopologyYAML(&text, expected); err != nil {
		t.Fatal(err)
	}
	if actual, err := topology.Parse("export", []byte(text.String())); err != nil || !reflect.DeepEqual(actual, expected) {
		encoded, _ := json.Marshal(actual)
		t.Errorf("%s was parsed as %s with error %v", &text, encoded, err)
	}
}

func TestTableEscapesControlCharacters(t *testing.T) {
	var text strings.Builder
	table := newTextTable(&text)
	table.addRow("café 1", "\x1b[2J\tx\n", "")
	if expected := `café 1  "\x1b[2J\tx\n"  -` + "\n"; table.flush() != nil || text.String() != expected {
		t.Errorf("table is %q, expected %q", &text, expected)
	}
}
