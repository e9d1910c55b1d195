package verdict

import (
	"testing"

	"github.com/palomar-broadcast/treecast/api"
)

func TestJudge(t *testing.T) {
	flowing, idle, stopped, down := Gateway{Flow: Flowing}, Gateway{Flow: Idle}, Gateway{Flow: Stopped}, Gateway{Flow: Down}
	failedOutput, standby := Gateway{Flow: Flowing, Fault: api.CauseOutputFailed}, Gateway{Flow: Flowing, IsStandby: true}
	for name, test := range map[string]struct {
		schedule Schedule
		source   Gateway
		gateways []Gateway
		expected Verdict
	}{
		"clean":                          {OnDemand, flowing, []Gateway{flowing}, Verdict{State: OnAir}},
		"no sender yet":                  {OnDemand, idle, []Gateway{idle}, Verdict{}},
		"booking without a sender":       {Booked, idle, []Gateway{idle}, Verdict{OffAir, api.CauseInputLost, true}},
		"booking whose sender finished":  {Booked, Gateway{Flow: Finished}, []Gateway{idle}, Verdict{}},
		"receiver that never starts":     {OnDemand, flowing, []Gateway{idle}, Verdict{OffAir, api.CauseNetworkLoss, false}},
		"receiver that is starting":      {OnDemand, flowing, []Gateway{{Flow: Idle, IsSettling: true}}, Verdict{}},
		"silence of uncertain origin":    {OnDemand, flowing, []Gateway{{Flow: Stopped, IsSettling: true}}, Verdict{State: Unknown}},
		"receiver added during a stall":  {OnDemand, stopped, []Gateway{idle}, Verdict{OffAir, api.CauseInputLost, true}},
		"dead source gateway":            {OnDemand, down, []Gateway{stopped}, Verdict{OffAir, api.CauseGatewayDown, true}},
		"dead gateway of an idle stream": {OnDemand, idle, []Gateway{down}, Verdict{NotDue, api.CauseGatewayDown, false}},
		"unreachable gateway":            {OnDemand, flowing, []Gateway{{Flow: Unreachable}}, Verdict{OffAir, api.CauseNetworkLoss, false}},
		"no report":                      {Booked, flowing, []Gateway{{}}, Verdict{State: Unknown}},
		"sender above its rate":          {OnDemand, Gateway{Flow: Flowing, Fault: api.CauseOverRate}, []Gateway{flowing}, Verdict{Impaired, api.CauseOverRate, true}},
		"suspended and dead":             {Suspended, flowing, []Gateway{down}, Verdict{Cause: api.CauseSuspended}},
		"pre-empted":                     {Preempted, flowing, []Gateway{{}}, Verdict{OffAir, api.CausePreempted, false}},
		"pair with a dead gateway":       {OnDemand, flowing, []Gateway{down, flowing}, Verdict{State: OnAir}},
		"pair with a failed output":      {OnDemand, flowing, []Gateway{flowing, failedOutput}, Verdict{OffAir, api.CauseOutputFailed, false}},
		"pair without a holder":          {OnDemand, flowing, []Gateway{standby, standby}, Verdict{State: Unknown}},
	} {
		if actual, _ := Judge(test.schedule, test.source, test.gateways...); actual != test.expected {
			t.Errorf("%s: the verdict is %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestSilenceIsNeverOnAir(t *testing.T) {
	for source := range Unreachable + 1 {
		for receiver := range Unreachable + 1 {
			actual, _ := Judge(Booked, Gateway{Flow: source}, Gateway{Flow: receiver})
			mayBeIdle := source == Finished || receiver == Finished
			if actual.IsDelivering() != (receiver == Flowing) || (actual.State == NotDue && !mayBeIdle) || (actual.IsErrored() && actual.Cause == "") {
				t.Errorf("source %d and receiver %d have the verdict %+v", source, receiver, actual)
			}
		}
	}
}
