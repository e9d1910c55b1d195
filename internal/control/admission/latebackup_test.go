package admission_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
)

func TestStreamWithOnlyALateBackupRecoversAfterADrain(t *testing.T) {
	c := newCluster(t, newTransitTopology(100))
	c.createActiveStream("s", newSpec(8, "west", "east"))
	slower, relay := c.ExportTopology(), c.getStream("s").Plan.Backup["east"]
	for index, link := range slower.Links {
		if link.A != "east" && (link.A == relay || link.B == relay) {
			slower.Links[index].DelayMs = 400
		}
	}
	c.mustSubmit(admission.ApplyTopology{Topology: slower})
	c.runFor(5 * time.Second)
	expectIDs(t, "recovering streams before the drain", c.listRecoveringStreams())
	c.mustSubmit(admission.Drain{Target: relay, AllowExposed: true})
	c.runFor(5 * time.Second)
	c.mustSubmit(admission.Undrain{Target: relay})
	c.runFor(20 * time.Second)
	var symptom error
	if ids := c.listRecoveringStreams(); len(ids) > 0 {
		symptom = fmt.Errorf("streams %v are recovering 20 s after the undrain", ids)
	}
	knownbug.ExpectFailure(t, "late-backup-is-not-restored-after-a-drain", symptom)
}
