package gatewayload

import (
	"math"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

func TestEachDeliveryFaultFailsTheRun(t *testing.T) {
	const sentCount = 100
	for name, test := range map[string]struct {
		reception history.Reception
		isValid   bool
	}{
		"complete":  {history.Reception{MessageCount: sentCount}, true},
		"lost":      {history.Reception{MessageCount: sentCount - 1}, false},
		"silent":    {history.Reception{}, false},
		"corrupt":   {history.Reception{MessageCount: sentCount, CorruptCount: 1}, false},
		"repeated":  {history.Reception{MessageCount: sentCount, DuplicateCount: 1}, false},
		"reordered": {history.Reception{MessageCount: sentCount, ReorderedCount: 1}, false},
		"foreign":   {history.Reception{MessageCount: sentCount, ForeignCount: 1}, false},
	} {
		result := Result{OutputGbps: 1}
		result.addRecords(history.ProbeRecords{
			Transmissions: []history.Transmission{{Stream: 7, Next: history.Position{Sequence: sentCount}}},
			Receptions:    []history.Reception{test.reception},
		}, []uint32{7})
		if err := result.checkDelivery(); (err == nil) != test.isValid {
			t.Errorf("%s: the error is %v, expected a valid run: %t", name, err, test.isValid)
		}
	}
}

func TestPortQueueFollowsTheBatchSize(t *testing.T) {
	const messageSize, spacing = 1250, 125 * time.Microsecond
	for _, batchSize := range []int{1, 100} {
		modelled := newPort(80e6)
		for index := range 1000 {
			modelled.addDatagram(monotime.Time(time.Hour).Add(time.Duration(index-index%batchSize)*spacing), messageSize)
		}
		expected := float64(batchSize * (messageSize + frameOverhead))
		if maxima := modelled.takeMaxima(); len(maxima) != 1 || math.Abs(maxima[0]-expected) > 2 {
			t.Errorf("batches of %d have the maxima %v, expected only %v", batchSize, maxima, expected)
		}
	}
}
