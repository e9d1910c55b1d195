package state_test

import (
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

func TestProtectionDescribesTheShownPlan(t *testing.T) {
	f := newFixture(t)
	creation, bypass := f.newCreation("news", 10, "east"), f.newGeneration("b", 10, "east")
	creation.Definition.Spec.Protection, creation.Add[0].Plan.Hitless, bypass.Kind = api.ProtectionShared, true, state.Bypass
	f.changeStream(creation)
	f.changeStream(state.StreamChange{ID: "news", Add: []state.Generation{bypass}})
	if protection := f.DescribeStream(f.FindStream("news")).Protection; protection != api.ProtectionShared {
		t.Errorf("protection is %s, but the backup tree of the shown bypass is not live", protection)
	}
}
