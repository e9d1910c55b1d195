package view

import (
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/verdict"
)

func TestSiteStatusIsThatOfTheHolderAmongEqualVerdicts(t *testing.T) {
	newGateway := func(state verdict.State, isStandby bool, discontinuityCount uint64) receiverVerdict {
		return receiverVerdict{Verdict: verdict.Verdict{State: state}, status: api.ReceiverStatus{
			State: api.EndpointOnAir, DiscontinuityCount: discontinuityCount, Outputs: []api.OutputStatus{{URL: "udp://192.0.2.1:6000", IsStandby: isStandby}},
		}}
	}
	for name, test := range map[string]struct {
		deciding, other receiverVerdict
		expectedCount   uint64
	}{
		"the stream has ended":        {newGateway(verdict.NotDue, true, 0), newGateway(verdict.NotDue, false, 3), 3},
		"the standby has own outputs": {newGateway(verdict.OnAir, true, 0), newGateway(verdict.OnAir, false, 3), 3},
		"the holder decides":          {newGateway(verdict.OnAir, false, 3), newGateway(verdict.OnAir, true, 0), 3},
		"the holder is off air":       {newGateway(verdict.Unknown, true, 1), newGateway(verdict.OffAir, false, 3), 1},
		"the holder has no report":    {newGateway(verdict.Unknown, true, 1), receiverVerdict{Verdict: verdict.Verdict{State: verdict.Unknown}}, 1},
	} {
		site := siteVerdict{receiverVerdict: test.deciding, gateways: []receiverVerdict{test.deciding, test.other}}
		if count := site.selectReportedGateway().status.DiscontinuityCount; count != test.expectedCount {
			t.Errorf("%s: the site's discontinuity_count is %d, expected %d", name, count, test.expectedCount)
		}
	}
}
