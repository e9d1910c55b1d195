package test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/test/harness"
)

const (
	transmissionCount = 3
	// Transmissions, faults and changes start within scheduleTime.
	scheduleTime = 3 * time.Second
)

var transmissionTopology = strings.NewReplacer(
	"{id: east}", "{id: east, gateways: [{id: east-a}, {id: east-b}]}", "a: east, b: r3", "a: east-a, b: r3", "a: east, b: r4", "a: east-b, b: r4",
).Replace(harness.MeshTopology) + "  - {a: east-a, b: east-b, capacity_mbps: 1000, delay_ms: 0.1}\n"

var transmissionGateways = map[string][]string{"east": {"east-a", "east-b"}, "west": {"west"}}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(limit.Milliseconds())) * time.Millisecond
}

func drawTransmission(random *rand.Rand, index int) transmission {
	file := make([]byte, 1000+random.IntN(200_000))
	for offset := range file {
		file[offset] = byte(random.Uint32())
	}
	return transmission{
		streamID: fmt.Sprint("file-", index), file: file,
		start: drawDuration(random, scheduleTime), duration: drawDuration(random, scheduleTime), partCount: 1 << random.IntN(7),
	}
}

type scheduledCommand struct {
	at      time.Duration
	command string
}

// disturbanceSchedule holds the commands that start and end faults and changes, in order.
type disturbanceSchedule []scheduledCommand

func drawDisturbances(random *rand.Rand) (schedule disturbanceSchedule) {
	draw := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	isUsed := map[string]bool{}
	for range 2 + random.IntN(4) {
		nodes := draw("studio", "west", "west", "east-a", "east-b", "east-a east-b", "east-a east-b", "r1", "r3", "r3 r4", "r1 r2")
		links := draw("r3:west r4:west", "east-a:r3 east-b:r4", "east-a:r3 east-a:east-b", "r1:studio r2:studio", "r1:r3")
		streamID, site := fmt.Sprint("file-", random.IntN(transmissionCount)), draw("east", "west")
		kinds := []struct{ targets, start, end string }{
			{nodes, "fault kill %s", "fault restart %s"},
			{nodes, "fault kill %s", "fault restart %s --disk empty"},
			{nodes, "fault pause %s", "fault resume %s"},
			{links, "fault cut %s", "fault heal %s"},
			{links, "fault cut %s --loss-percent 20", "fault heal %s"},
			{streamID, "stream suspend %s --receivers " + site, "stream resume %s --receivers " + site},
			{streamID, "stream update %s --rate-mbps 0.5 --burst-ms 50", "stream update %s --rate-mbps 2"},
			{streamID, "stream update %s --protection hitless", "stream update %s --protection shared"},
			{draw("r2", "r4"), "node drain %s --allow-exposed", "node undrain %s"},
		}
		kind, start, duration := kinds[random.IntN(len(kinds))], drawDuration(random, scheduleTime), drawDuration(random, 5*time.Second>>random.IntN(4))
		stagger := time.Duration(random.IntN(2)) * (duration + drawDuration(random, time.Second))
		for _, target := range strings.Fields(kind.targets) {
			if !isUsed[target] {
				schedule = append(schedule, scheduledCommand{start, fmt.Sprintf(kind.start, target)}, scheduledCommand{start + duration, fmt.Sprintf(kind.end, target)})
			}
			isUsed[target], start = true, min(start+stagger, scheduleTime)
		}
	}
	slices.SortStableFunc(schedule, func(a, b scheduledCommand) int { return cmp.Compare(a.at, b.at) })
	return schedule
}

// apply does not wait for a change, which a fault can delay or make the managers refuse.
func (s disturbanceSchedule) apply(t *testing.T, cluster *harness.Cluster) {
	startedAt, changes := time.Now(), []*harness.Process{}
	for _, next := range s {
		time.Sleep(next.at - time.Since(startedAt))
		t.Logf("at %v: %s", time.Since(startedAt).Round(time.Millisecond), next.command)
		if arguments := strings.Fields(next.command); arguments[0] == "fault" {
			cluster.RunCommand(arguments...)
		} else {
			changes = append(changes, harness.StartCommand(t, append(arguments, "--dir", cluster.Directory)...))
		}
	}
	for _, change := range changes {
		if result := change.Wait(); result.ExitStatus != 0 {
			t.Logf("a change failed: %s", result.Stderr)
		}
	}
}

func (s disturbanceSchedule) restartsAll(nodes ...string) bool {
	return !slices.ContainsFunc(nodes, func(node string) bool {
		return !slices.ContainsFunc(s, func(next scheduledCommand) bool { return next.command == "fault kill "+node })
	})
}

// restartsEveryGateway reports whether the source, or every gateway of site, loses its position in the stream.
func (s disturbanceSchedule) restartsEveryGateway(site string) bool {
	return s.restartsAll("studio") || s.restartsAll(transmissionGateways[site]...)
}
