package player

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Scenario is a workload and the topology that it runs on.
type Scenario struct {
	Topology api.Topology
	// WorkloadName starts each error about an event.
	WorkloadName string
	Events       []workload.Event
}

// ApplyRateScale returns the scenario with its rates and capacities multiplied by
// scale. It rejects every invalid request that it can find without a cluster.
func (s Scenario) ApplyRateScale(scale float64) (Scenario, error) {
	if err := checkRateScale(s.Topology, scale); err != nil {
		return s, err
	}
	s.Topology, s.Events = topology.ScaleCapacities(s.Topology, scale), workload.ScaleRates(s.Events, scale)
	driver, err := admission.NewDriver(s.Topology, admission.Options{})
	if err != nil {
		return s, fmt.Errorf("at rate scale %v: %w", scale, err)
	}
	for index, event := range s.Events {
		if strings.Contains(strings.Join(slices.Concat(event.Patch.AddReceivers, event.Patch.RemoveReceivers), ""), "=") || len(event.Patch.SuspendReceivers) > 0 {
			return s, s.locateError(event, errors.New("an emulated update can neither select receivers by label nor suspend them"))
		}
		if event.Op != workload.OpCreate {
			continue
		}
		spec, err := admission.CompleteSpec(driver.State(), event.ID, event.Spec)
		if err != nil {
			return s, s.locateError(event, err)
		}
		s.Events[index].Spec.Receivers = spec.Receivers
	}
	return s, nil
}

func (s Scenario) locateError(event workload.Event, err error) error {
	return fmt.Errorf("%s: line %d: %w", s.WorkloadName, event.Line, err)
}

func checkRateScale(network api.Topology, scale float64) error {
	if scale <= 0 || math.IsNaN(scale) || math.IsInf(scale, 0) {
		return fmt.Errorf("--rate-scale is %v, must be positive and finite", scale)
	}
	// A link must keep at least as much for streams as its hellos take.
	const minCapacityBps = 2 * plan.MinControlBps
	for _, arc := range workload.ListArcs(network.Links...) {
		if capacityBps := arc.CapacityMbps * bpsPerMbps; capacityBps*scale < minCapacityBps {
			return fmt.Errorf("--rate-scale is %v, which leaves link %s %.0f bit/s: no room for its control share of %d bit/s beside streams; it needs a scale of at least %v",
				scale, arc.LinkID, capacityBps*scale, plan.MinControlBps, minCapacityBps/capacityBps)
		}
	}
	return nil
}
