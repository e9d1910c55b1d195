package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

func TestMergeStartsAndEndsOnAir(t *testing.T) {
	const lagCount = 25
	for name, editEncoders := range map[string]func(*[2]encoder){
		"the backup leads": func(e *[2]encoder) { e[0].lagCount = lagCount },
		"the backup lags":  func(e *[2]encoder) { e[1].lagCount = lagCount },
		"the backup leads, and has holes": func(e *[2]encoder) {
			e[0].lagCount, e[1].dropsPacket = lagCount, func(index int) bool { return index%10 == 0 }
		},
	} {
		for _, otherSelection := range []*nodeapi.SourceSelection{nil, {Mode: api.SourceModeSwitch}} {
			t.Run(fmt.Sprint(name, "/", otherSelection), func(t *testing.T) {
				n := newNetwork(t, api.SourceModeMerge, atSameGateway)
				editEncoders(&n.encoders)
				merged, other := *n.getEntry("s"), *n.getEntry("s")
				if other.Selection = otherSelection; otherSelection == nil {
					other.BackupInput = nil
				}
				for _, entry := range []nodeapi.Stream{other, merged, other} {
					n.editTables(func([]nodeapi.Stream) []nodeapi.Stream { return []nodeapi.Stream{entry} }, "s")
					if entry.Selection == merged.Selection { // the first packet of the merge is the backup's
						n.sendPacket(n.encoders[1], n.packetCount-1-n.encoders[1].lagCount)
						n.getNode("s").step()
					}
					n.advance(700 * time.Millisecond)
				}
				n.expectReception(siteURL, n.finish()-n.encoders[0].lagCount, reception{ssrcs: "1"}, 120*time.Millisecond)
				n.expectEvents("a")
			})
		}
	}
}

func TestIdleMergeTakesThePrimaryInputAfterARestartOfItsGateway(t *testing.T) {
	n := newNetwork(t, api.SourceModeMerge, atPartner)
	n.stopEncoders(true)
	gatewayFaults["kill"](n, "s", 300*time.Millisecond)
	n.advance(time.Second)
	n.packetCount, n.encoders[0].isStopped = 0, false
	n.advance(1500 * time.Millisecond)
	n.expectReception(siteURL, n.finish(), reception{ssrcs: "1"}, smoothGap)
}
