package admission_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
)

// BenchmarkLineup decides the creation and the extension of 500 bookings on Palomar.
func BenchmarkLineup(b *testing.B) {
	c := newCluster(b, parseTopology(b, workload.PalomarTopology))
	events := must.Get(workload.Parse("peak", workload.PalomarPeak))
	var request admission.ApplyLineup
	for index := 0; len(request.Lineup.Streams) < api.MaxLineupChangeCount; index++ {
		if event := events[index%len(events)]; event.Op == workload.OpCreate {
			spec := newSpec(min(4, event.Spec.RateMbps), event.Spec.Source, event.Spec.Receivers...)
			spec.Input = fmt.Sprintf("srt://:%d?passphrase=lineup-secret", 40000+index)
			spec.OutputTemplate = fmt.Sprintf("udp://{site}.example:%d", 40000+index)
			spec.Labels = map[string]string{"event": "final"}
			spec.EndAt = c.now.Add(time.Hour)
			request.Lineup.Streams = append(request.Lineup.Streams, api.LineupStream{ID: fmt.Sprint("feed-", index), StreamSpec: spec})
		}
	}
	runDecisions := func(name string, request admission.Request) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must.Get(0, c.Clone().Stage(must.Get(admission.Decide(c.newInput(), request)).Command))
			}
		})
	}
	runDecisions("create", request)
	c.mustSubmit(request)
	c.runFor(time.Second)
	runDecisions("extend", admission.UpdateStreams{Selectors: []string{"event"}, Extension: time.Hour})
}
