package simulation

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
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
