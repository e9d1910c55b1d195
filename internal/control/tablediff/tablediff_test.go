package tablediff

import (
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

func TestEachChangeOnAirIsListed(t *testing.T) {
	const url = "srt://192.0.2.1:9000?passphrase=0123456789"
	now := time.Date(2027, 3, 6, 20, 0, 0, 0, time.UTC)
	newTables := func() map[string][]nodeapi.Stream {
		return map[string][]nodeapi.Stream{"east": {{ID: "match", RateBps: 8e6, Output: &nodeapi.Output{URLs: []string{url}}}}}
	}
	for _, test := range []struct {
		modify                    func(*nodeapi.Stream)
		expected, expectedReverse string
	}{
		{func(s *nodeapi.Stream) { s.StartAt = now.Add(-time.Hour) }, "", ""},
		{func(s *nodeapi.Stream) { s.StartAt = now.Add(time.Hour) }, "goes off air", "goes on air"},
		{func(s *nodeapi.Stream) { s.EndAt = now }, "goes off air", "goes on air"},
		{func(s *nodeapi.Stream) { s.IsDeleted = true }, "goes off air", "goes on air"},
		{func(s *nodeapi.Stream) { s.EndAt = now.Add(time.Hour) }, "end from none to 2027-03-06T21:00:00Z", "to none"},
		{func(s *nodeapi.Stream) { s.Output.IsSuspended = true }, "is suspended", "is no longer suspended"},
		{func(s *nodeapi.Stream) { s.RateBps = 2.5e6 }, "from 8 to 2.5 Mbit/s", "from 2.5 to 8 Mbit/s"},
		{func(s *nodeapi.Stream) { s.Number++ }, "is replaced", "is replaced"},
		{func(s *nodeapi.Stream) { s.Output.URLs = nil }, "loses the output srt://192.0.2.1:9000", "gets the output"},
	} {
		before, after := newTables(), newTables()
		test.modify(&after["east"][0])
		for _, expected := range []string{test.expected, test.expectedReverse} {
			changes := ListChanges(now, before, after)
			if before, after = after, before; expected == "" && len(changes) == 0 {
				continue
			}
			if expected == "" || len(changes) != 1 || !strings.Contains(changes[0].Effect, expected) || strings.Contains(changes[0].Effect, "0123456789") {
				t.Errorf("changes are %+v, expected only %q, and no passphrase", changes, expected)
			}
		}
	}
}
