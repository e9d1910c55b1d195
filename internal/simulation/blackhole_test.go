package simulation

import (
	"testing"
	"time"
)

func TestBlackholeKeepsItsLinksUpAndForwardsNothing(t *testing.T) {
	t.Parallel()
	network := startFullDiamond(t)
	network.Run(time.Second)
	network.SetBlackhole("north", true)
	network.SetBlackhole("south", true)
	network.Run(100 * time.Millisecond)
	receiver := network.getStream("s0").receivers["out"]
	firstIndex := receiver.nextIndex
	network.Run(time.Second)
	if receiver.nextIndex != firstIndex || !network.AreLinksUp() {
		t.Errorf("%d messages arrived and AreLinksUp is %v, expected 0 and true", receiver.nextIndex-firstIndex, network.AreLinksUp())
	}
	network.SetBlackhole("north", false)
	network.SetBlackhole("south", false)
	if !network.RunUntil(time.Second, func() bool { return receiver.nextIndex > firstIndex }) {
		t.Error("no message arrived within 1 s after the fault")
	}
}
