package api_test

import (
	"testing"

	"github.com/palomar-broadcast/treecast/api"
)

func TestEventFilterMatchesLinkEndsInEitherOrder(t *testing.T) {
	for target, expected := range map[string]bool{"r1:r2": true, "r2:r1": true, "r1": false, "r2:r3": false} {
		if actual := (api.EventFilter{Target: target}).Matches(api.Event{Kind: api.EventLinkDown, Subject: "r1:r2"}); actual != expected {
			t.Errorf("the match of target %s is %v, expected %v", target, actual, expected)
		}
	}
}
