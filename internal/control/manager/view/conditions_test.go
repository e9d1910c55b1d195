package view

import (
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/verdict"
)

func TestReceiverIsOnAirOnlyWithWorkingOutputs(t *testing.T) {
	udp, idleSRT := api.OutputStatus{URL: "udp://192.0.2.1:6000"}, api.OutputStatus{URL: "srt://:6000"}
	standby, taken := api.OutputStatus{URL: idleSRT.URL, IsStandby: true}, api.OutputStatus{URL: idleSRT.URL, TakenBy: "news"}
	for name, c := range map[string]struct {
		outputs  []api.OutputStatus
		expected Badge
	}{
		"UDP":                       {[]api.OutputStatus{udp}, badgeOnAir},
		"native receiver":           {[]api.OutputStatus{{URL: "native", ConnectionCount: 1}}, badgeOnAir},
		"native receiver that left": {[]api.OutputStatus{{URL: "native", DropCount: 1}}, Badge{"no-output", SeverityWarning}},
		"one of two has an error":   {[]api.OutputStatus{udp, {URL: udp.URL, Error: "refused"}}, Badge{"output-failed", SeverityCritical}},
		"the only one has no peer":  {[]api.OutputStatus{idleSRT}, Badge{"output-failed", SeverityCritical}},
		"one of two has no peer":    {[]api.OutputStatus{idleSRT, udp}, badgeNotConnected},
		"standby":                   {[]api.OutputStatus{standby}, badgeStandby},
		"own output and standby":    {[]api.OutputStatus{udp, standby}, badgeOnAir},
		"taken":                     {[]api.OutputStatus{taken}, badgeTaken},
		"one of two is taken":       {[]api.OutputStatus{taken, udp}, badgeOnAir},
	} {
		outputs, receiver := classifyOutputs(c.outputs), receiverVerdict{status: api.ReceiverStatus{Outputs: c.outputs}}
		receiver.measured.Gateway = verdict.Gateway{Flow: verdict.Flowing, Fault: outputs.fault, IsStandby: outputs.isStandby}
		receiver.Verdict, _ = verdict.Judge(verdict.OnDemand, verdict.Gateway{Flow: verdict.Flowing}, receiver.measured.Gateway)
		if actual := new(streamVerdict).describeReceiver(&receiver); actual.Badge != c.expected {
			t.Errorf("%s: the badge is %v, expected %v", name, actual.Badge, c.expected)
		}
	}
}
