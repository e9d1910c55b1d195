package admission_test

import (
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestGatewayDrainWaitsUntilThePartnerHasItsNativeReceivers(t *testing.T) {
	c := newPairCluster(t)
	c.createActiveStream("news", newSpec(1, "S", "P"))
	c.mustSubmit(admission.Drain{Target: "A"})
	for _, counts := range [][2]int{{0, 0}, {1, 0}, {2, 1}, {2, 2}, {0, 1}} {
		for index, id := range []string{"A", "B"} {
			status := api.ReceiverStatus{State: api.EndpointOnAir, Outputs: []api.OutputStatus{{URL: "native", ConnectionCount: counts[index]}}}
			c.recordMeasurements(id, nodeapi.Measurements{Receivers: map[uint32]api.ReceiverStatus{1: status}})
		}
		if drain := must.Get(admission.DescribeDrain(c.State, c.newInput().Health, "A", nil)); drain.SafeToPowerOff != (counts[0] <= counts[1]) || len(drain.BlockedStreams) > 0 {
			t.Errorf("the drain is %+v with %v connections at A and B", drain, counts)
		}
	}
}
