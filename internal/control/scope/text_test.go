package scope

import (
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

func newScopeOfSiteA(t *testing.T) *Scope {
	graph := topologytest.NewGraph(t, topologytest.BuildTopology(t, "A:a A:b AB:a circuit=AB:b a:b"))
	return New(api.Token{TokenSpec: api.TokenSpec{Scope: &api.TokenScope{Sites: []string{"A"}, Streams: []string{"feed"}}}}, graph)
}

func TestIncidentNamesNothingOfOtherSites(t *testing.T) {
	for _, test := range []struct{ incident, expected api.Incident }{
		{api.Incident{Cause: api.CauseFailover, Target: "a:b", Detail: "AB:a and A:a at AB."}, api.Incident{Target: "a:b", Detail: "(hidden):a and A:a at (hidden)."}},
		{api.Incident{Cause: api.CauseNetworkLoss, Target: "circuit"}, api.Incident{Target: api.HiddenID}},
		{api.Incident{Cause: api.CauseNetworkLoss}, api.Incident{}},
		{api.Incident{Cause: api.CauseInputReplaced, Target: "AB", Detail: "by 192.0.2.7"}, api.Incident{Target: api.HiddenID}},
		{api.Incident{Cause: api.CauseInputReplaced, Target: "Removed", Detail: "by 192.0.2.7"}, api.Incident{Target: api.HiddenID}},
		{api.Incident{Cause: api.CauseInputReplaced, Target: "A", Detail: "by 192.0.2.7"}, api.Incident{Target: "A", Detail: "by 192.0.2.7"}},
		{api.Incident{Cause: api.CausePreempted, Target: "A", Detail: "pre-empted by stream rival"}, api.Incident{Target: "A"}},
		{api.Incident{Cause: api.CauseOutputFailed, Detail: api.DescribeSilentTaker("rival")}, api.Incident{Detail: api.DescribeSilentTaker(api.HiddenID)}},
		{api.Incident{Cause: "a-later-cause", Target: "A", Detail: "rival"}, api.Incident{Target: "A"}},
	} {
		history := api.StreamHistory{Incidents: []api.Incident{test.incident}}
		newScopeOfSiteA(t).RedactHistory(&history)
		test.expected.Cause = test.incident.Cause
		if history.Incidents[0] != test.expected {
			t.Errorf("%+v became %+v, expected %+v", test.incident, history.Incidents[0], test.expected)
		}
	}
}

func TestAlarmEventMustNameOneOfTheTokensSites(t *testing.T) {
	filter := newScopeOfSiteA(t).NewEventFilter(state.New())
	for message, expected := range map[string]bool{"output-failed: A, refused": true, "output-failed: AB, refused": false, "output-failed: Removed, refused": false} {
		if actual := filter.SeesEvent(api.Event{Kind: api.EventStreamAlarmRaised, Subject: "feed", Message: message, Audience: "feed\n"}); actual != expected {
			t.Errorf("the event %q is visible: %v, expected %v", message, actual, expected)
		}
	}
}

func TestEventsOfAnAlarmAboutSeveralSitesShowOnlyItsKind(t *testing.T) {
	filter := newScopeOfSiteA(t).NewEventFilter(state.New())
	for _, kind := range []api.EventKind{api.EventStreamAlarmRaised, api.EventStreamAlarmCleared} {
		event := api.Event{Kind: kind, Subject: "feed", Message: "receivers-down: 2 of 9 receivers do not get it intact: A, AB", Audience: "feed\n"}
		if message := filter.RedactEvent(event).Message; !filter.SeesEvent(event) || message != "receivers-down" {
			t.Errorf("%s is hidden, or has the message %q", kind, message)
		}
		event.Message = "receivers-down: 1 of 9 receivers do not get it intact: AB"
		if filter.SeesEvent(event) {
			t.Errorf("%s of another site is visible", kind)
		}
	}
}
