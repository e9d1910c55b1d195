package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
)

func TestIdleLinkThatDropsFullSizeDatagramsGoesDown(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, buildTwoPaths(5), 1)
	if network.Run(time.Second); !network.AreLinksUp() {
		t.Fatal("a link is down before the fault")
	}
	network.SetLinkConditions("b1", "b2", wan.Conditions{MTU: 1200})
	if network.Run(5 * time.Second); network.AreLinksUp() {
		t.Error("link b1:b2 is still up after 5 s")
	}
}

func TestLinkThatDropsFullSizeDatagramsAgainstItsStreamsGoesDown(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, buildTwoPaths(5), 1)
	submitRequest(t, network, admission.CreateStream{ID: "s", Spec: api.StreamSpec{Source: "in", Receivers: []string{"out"}, RateMbps: 1}})
	waitUntilActive(t, network)
	network.Run(time.Second)
	network.SetConditions("a2", "a1", wan.Conditions{MTU: 1200})
	var symptom error
	if network.Run(10 * time.Second); network.AreLinksUp() {
		symptom = errors.New("link a1:a2 is still up after 10 s")
	}
	knownbug.ExpectFailure(t, "idle-link-hides-an-mtu-fault", symptom)
}
