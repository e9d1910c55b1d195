package cli

import (
	"maps"
	"slices"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
)

func TestRemoveOutputsIncludesTheGatewaysOfASite(t *testing.T) {
	sites := []api.TopologyNode{{ID: "hq", Gateways: []api.TopologyNode{{ID: "hq-a"}, {ID: "hq-b"}}}}
	for _, test := range []struct {
		removedID             string
		outputs, expectedKeys []string
	}{
		{"hq", nil, []string{"hq", "hq-a", "hq-b"}},
		{"hq-a", nil, []string{"hq-a"}},
		{"hq", []string{"hq-a=udp://192.0.2.1:6000"}, []string{"hq", "hq-a"}},
	} {
		flags := streamUpdateFlags{streamFlags: streamFlags{outputs: test.outputs}, removedOutputs: []string{test.removedID}}
		flags.patch.Outputs = map[string]api.URLList{test.removedID: nil}
		if err := flags.parseOutputs(flags.patch.Outputs); err != nil {
			t.Fatal(err)
		}
		if flags.removeGatewayOutputs(sites); !slices.Equal(slices.Sorted(maps.Keys(flags.patch.Outputs)), test.expectedKeys) {
			t.Errorf("the patch has the outputs %v for %+v", flags.patch.Outputs, test)
		}
	}
}
