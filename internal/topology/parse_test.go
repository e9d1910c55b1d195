package topology_test

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const cleanFile = `relays:
  - {id: nyc, latitude: 40.7, longitude: -74}
  - id: chi
sites:
  - {id: bos-1}
links:
  - {a: nyc, b: chi, capacity_mbps: 1000, delay_ms: 7.6}
  - a: bos-1
    b: nyc
    capacity_mbps: 200
    delay_ms: 0
    mtu: 1400
`

func parseText(t *testing.T, text string) api.Topology {
	t.Helper()
	network, err := topology.Parse("net.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return network
}

func TestParseGivesTheSameResultForEachFileVariant(t *testing.T) {
	expected := parseText(t, cleanFile)
	if link := expected.Links[1]; !reflect.DeepEqual(link, api.TopologyLink{A: "bos-1", B: "nyc", CapacityMbps: 200, MTU: 1400}) {
		t.Fatalf("second link is %+v", link)
	}
	compactJSON, _ := json.Marshal(expected)
	tabbedJSON, _ := json.MarshalIndent(expected, "", "\t")
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(cleanFile)
	for name, text := range map[string]string{
		"byte order mark": "\ufeff" + cleanFile,
		"UTF-16":          utf16,
		"CRLF":            strings.ReplaceAll(cleanFile, "\n", "\r\n"),
		"comments":        "# network\n---\n" + strings.ReplaceAll(cleanFile, "\n", " # note\r\n\r\n"),
		"exponent":        strings.Replace(cleanFile, "1000", "1e3", 1),
		"leading zero":    strings.Replace(cleanFile, "200", "0200", 1),
		"alias":           strings.NewReplacer("id: chi", "id: &hub chi", "b: chi", "b: *hub ").Replace(cleanFile),
		"anchored zero":   strings.Replace(cleanFile, "200", "&c 0200", 1),
		"tagged zero":     strings.Replace(cleanFile, "1400", "!!int 01400", 1),
		"merge override":  strings.NewReplacer("- {a: nyc", "- &base {a: nyc", "- a: bos-1", "- <<: *base\n    a: bos-1").Replace(cleanFile),
		"merge list":      strings.Replace(cleanFile, "mtu: 1400", "<<: [{mtu: 1400, b: chi}, {mtu: 1300}]", 1),
		"directive":       "%YAML 1.2\n---\n" + cleanFile + "...\n",
		"Latin-1 comment": "# M\xfcnchen\n" + cleanFile,
		"trailing tabs":   strings.ReplaceAll(cleanFile, "\n", "\t\n"),
		"blank tab lines": strings.ReplaceAll(cleanFile, "\n", "\n\t\n"),
		"compact JSON":    string(compactJSON),
		"JSON with tabs":  string(tabbedJSON),
	} {
		t.Run(name, func(t *testing.T) {
			if actual := parseText(t, text); !reflect.DeepEqual(actual, expected) {
				t.Errorf("topology is %+v, expected %+v", actual, expected)
			}
		})
	}
}

func TestParseKeepsTheSpellingOfUnquotedIDs(t *testing.T) {
	for _, id := range []string{"no", "true", "101", "007", "0x1F", "1.10", "1e3", "1_000", "2024-01-01"} {
		if network := parseText(t, strings.ReplaceAll(cleanFile, "chi", id)); network.Relays[1].ID != id || network.Links[0].B != id {
			t.Errorf("id %s became %q and %q", id, network.Relays[1].ID, network.Links[0].B)
		}
	}
}

func TestParseNamesTheCauseOfAnError(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"1000", "-5", "net.yaml:7: links[0]: link nyc:chi: capacity_mbps is -5, must be positive"},
		{"1000", ".inf", "capacity_mbps is +Inf"},
		{"1000", "fast", `net.yaml:7: capacity_mbps is "fast"`},
		{"1000", "1,000", `net.yaml:7: capacity_mbps is "1,000", must be a number without a comma`},
		{"200", "1,000", `net.yaml:10: capacity_mbps is "1,000", must be a number without a comma`},
		{"7.6", "7,6", `net.yaml:7: delay_ms is "7,6", must be a number without a comma`},
		{"1400", "1400.5", `net.yaml:12: mtu is "1400.5", must be an integer`},
		{"mtu: 1400", "b: chi", `net.yaml:12: duplicate key "b", first used in line 9`},
		{"7.6", "-1", "delay_ms is -1"},
		{", delay_ms: 7.6", "", "net.yaml:7: links[0]: delay_ms is missing"},
		{"1400", "576", "net.yaml:8: links[1]: link bos-1:nyc: mtu is 576"},
		{"mtu", "mut", `net.yaml:12: unknown field "mut"`},
		{"b: chi", "b: lax", `b is the unknown id "lax"`},
		{"b: chi", "b: nyc", `a and b are both "nyc"`},
		{"a: bos-1", "a: chi", "link chi:nyc: duplicate link"},
		{"{id: bos-1}", "{id: chi}", `net.yaml:5: sites[0]: duplicate id "chi"`},
		{"id: chi", "id: ../chi", `net.yaml:3: relays[1]: id is "../chi"`},
		{"id: chi", "id:", `net.yaml:3: relays[1]: id is ""`},
		{"{id: bos-1}", "{id: bos-1, address: example.net}", `address is "example.net"`},
		{"40.7", "140.7", "latitude is 140.7"},
		{"links:", "  - {id: bos-2}\nlinks:\n  - {a: bos-1, b: bos-2, capacity_mbps: 1, delay_ms: 1}", "both sites"},
		{"mtu: 1400", "reverse_capacity_mbps: 0", "link bos-1:nyc: reverse_capacity_mbps is 0, must be positive"},
		{"mtu: 1400", "burst_bytes: 2999", "burst_bytes is 2999, must be from 3000"},
		{"mtu: 1400", "overhead_bytes: -1", "overhead_bytes is -1"},
		{"mtu: 1400", "dscp: 64", "dscp is 64"},
		{"mtu: 1400", "b_address: 192.0.2.1", `b_address is "192.0.2.1"`},
		{"mtu: 1400", "id: chi", `link chi: duplicate id "chi", already used in relays`},
		{"mtu: 1400", "id: nyc:chi", `id is "nyc:chi"`},
		{"mtu: 1400", "risk_groups: [nyc]", `risk_groups: duplicate id "nyc", already used in relays`},
		{"mtu: 1400", "risk_groups: [duct 7]", `risk_groups: id is "duct 7"`},
		{"latitude: 40.7", "labels: {region: east}", "node nyc: only a site may have labels"},
		{"{id: bos-1}", "{id: bos-1, labels: {a=b: c}}", `label key "a=b"`},
		{"{id: bos-1}", "{id: bos-1, gateways: []}", "gateways has 0 entries, must have 1 or 2"},
		{"{id: bos-1}", "{id: bos-1, gateways: [{id: x}]}", `a is the site "bos-1", must be one of its gateways`},
		{"{id: bos-1}", "{id: bos-1, gateways: [{id: bos-1}, {id: bos-1}]}", `gateways[1]: duplicate id "bos-1"`},
		{"{id: bos-1}", "{id: bos-1, gateways: [{id: bos-1}, {id: x}]}", "net.yaml:5: sites[0]: site bos-1: links must have an entry between its gateways"},
		{cleanFile, cleanFile[:30], "net.yaml:2: invalid YAML or JSON"},
		{cleanFile, "", "net.yaml: file is empty"},
		{cleanFile, "sites: []", "relays is missing"},
		{cleanFile, cleanFile + "---\n" + cleanFile, "file has 2 YAML or JSON documents"},
	} {
		_, err := topology.Parse("net.yaml", []byte(strings.Replace(cleanFile, test.original, test.replacement, 1)))
		if !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("error is %v, expected %q", err, test.expected)
		}
	}
}

func TestParseRefusesFilesBeyondItsLimits(t *testing.T) {
	nestedMerges := "relays:\n  - &m0 {id: nyc}\n"
	for level := range 12 {
		nestedMerges += fmt.Sprintf("  - &m%d {<<: [%s]}\n", level+1, strings.Repeat(fmt.Sprintf("*m%d, ", level), 9))
	}
	for name, test := range map[string]struct{ text, expected string }{
		"nested merges":  {nestedMerges, "the limit is 4000000"},
		"nested aliases": {strings.ReplaceAll(nestedMerges, "<<", "id"), "the limit is 4000000"},
		"cyclic merge":   {"relays: [&self {<<: *self}]", "the limit is 64 levels"},
		"brackets":       {"relays: " + strings.Repeat("[", 30_000) + strings.Repeat("]", 30_000), "the limit is 64 levels"},
		"block lists":    {strings.Repeat("- ", 30_000), "the limit is 64 levels"},
		"file size":      {strings.Repeat(" ", topology.MaxFileSize+1), "the limit is 16 MiB"},
	} {
		if _, err := topology.Parse("net.yaml", []byte(test.text)); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("%s: error is %v, expected %q", name, err, test.expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(cleanFile))
	f.Add([]byte("relays: &r [{id: !!str a}, {? id : b}]\nsites: *r\nlinks: [{<<: *r}]"))
	f.Fuzz(func(t *testing.T, data []byte) {
		network, err := topology.Parse("net.yaml", data)
		if err != nil {
			return
		}
		if _, err := topology.NewGraph(network); err != nil {
			t.Errorf("parsed topology has no graph: %v", err)
		}
	})
}
