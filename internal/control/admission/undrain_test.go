package admission_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
)

func TestRepeatedUndrainKeepsWindow(t *testing.T) {
	c := newCluster(t, newTransitTopology(100))
	window, undrain := admission.Drain{Target: "t1", StartAt: c.now.Add(24 * time.Hour)}, admission.Undrain{Target: "t1"}
	for index, step := range []struct {
		request       admission.Request
		expectedCount int
	}{
		{window, 1}, {admission.Drain{Target: "t1"}, 2}, {undrain, 1}, {undrain, 1},
		{admission.Undrain{Target: "t1", StartAt: &window.StartAt}, 0},
		{window, 1}, {undrain, 0},
	} {
		if c.mustSubmit(step.request); len(c.ListDrains()) != step.expectedCount {
			t.Fatalf("the drains are %+v after step %d, expected %d", c.ListDrains(), index, step.expectedCount)
		}
	}
}

func TestRepeatedUndrainKeepsASecondDrainInForce(t *testing.T) {
	c := newCluster(t, newTransitTopology(100))
	c.mustSubmit(admission.Drain{Target: "t1"})
	c.mustSubmit(admission.Drain{Target: "t1", EndAt: c.now.Add(time.Hour)})
	c.mustSubmit(admission.Undrain{Target: "t1"})
	expectedCount := len(c.ListDrains())
	var symptom error
	if c.mustSubmit(admission.Undrain{Target: "t1"}); len(c.ListDrains()) != expectedCount {
		symptom = fmt.Errorf("the repetition has left %d drains, expected %d", len(c.ListDrains()), expectedCount)
	}
	knownbug.ExpectFailure(t, "repeated-undrain", symptom)
}
