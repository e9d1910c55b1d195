package simulation

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
)

func TestDrainOfAMergesSourceWaitsForARepair(t *testing.T) {
	network := startSquareNetwork(t, newSquareTopology(map[string]float64{"r1:r2": 45, "r3:r4": 45}))
	for _, conditions := range []wan.Conditions{{MTU: 1000}, {}} {
		network.SetConditions("r1", "r2", conditions)
		network.SetConditions("r3", "r4", conditions)
		network.Run(3 * time.Millisecond)
	}
	network.Run(55 * time.Millisecond)
	submitRequest(t, network, admission.Drain{Target: "src-a"})
	network.Run(2 * time.Second)
	checkPromises(t, network)
}
