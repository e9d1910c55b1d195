package tablediff

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/must"
)

// newChainTopology returns the sites west and east, whose relays w and e are connected by each of transitIDs.
func newChainTopology(transitIDs ...string) api.Topology {
	network := api.Topology{Sites: []api.TopologyNode{{ID: "west"}, {ID: "east"}}, Relays: []api.TopologyNode{{ID: "w"}, {ID: "e"}}}
	links := [][2]string{{"west", "w"}, {"east", "e"}}
	for _, id := range transitIDs {
		network.Relays, links = append(network.Relays, api.TopologyNode{ID: id}), append(links, [2]string{"w", id}, [2]string{"e", id})
	}
	for _, ends := range links {
		network.Links = append(network.Links, api.TopologyLink{A: ends[0], B: ends[1], CapacityMbps: 100, DelayMs: 1})
	}
	return network
}

func TestPreviewListsReplacedRelaysAndLaterBookings(t *testing.T) {
	now := time.Date(2027, 3, 6, 20, 0, 0, 0, time.UTC)
	spec := api.StreamSpec{Source: "west", Receivers: []string{"east"}, RateMbps: 1, AllowExposed: true}
	backup, current := must.Get(admission.NewDriver(newChainTopology("old"), admission.Options{})), must.Get(admission.NewDriver(newChainTopology("new"), admission.Options{}))
	errs := []error{current.AdvanceTo(now), backup.Create("news", spec), current.Create("news", spec)}
	for id, leadTime := range map[string]time.Duration{"soon": 10 * time.Minute, "tomorrow": 24 * time.Hour} {
		spec.StartAt = now.Add(leadTime)
		errs = append(errs, current.Create(id, spec))
	}
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
	stored := current.State()
	network := Network{
		Gateways: map[string]nodeapi.Update{"west": stored.BuildTable("west"), "east": stored.BuildTable("east")},
		Relays:   map[string]nodeapi.Update{"w": stored.BuildTable("w")},
		Stored:   stored,
	}
	if preview := network.PreviewState(now, stored); len(preview.Changes)+len(preview.NodeChanges)+len(preview.OutputChanges) > 0 {
		t.Errorf("the preview of the same state is %+v, expected no change", preview)
	}
	preview := fmt.Sprint(network.PreviewState(now, backup.State()))
	for _, expected := range []string{
		"news may go off air, because the network no longer has its links w:old", "w loses its link to new", "w gets a link to old",
		"soon is no longer booked for 2027-03-06T20:10:00Z", "tomorrow is no longer booked",
	} {
		if !strings.Contains(preview, expected) {
			t.Errorf("the preview is %s, expected %q", preview, expected)
		}
	}
}
