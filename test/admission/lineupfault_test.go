package admission_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/test/harness"
	"github.com/palomar-broadcast/treecast/test/managertest"
)

const roundStreamCount = 100

// buildRound returns a lineup that deletes, updates and creates half as many streams as it has, after that of the previous round.
func buildRound(round int, endAt time.Time) (lineup api.Lineup) {
	for index := range roundStreamCount {
		lineup.Streams = append(lineup.Streams, api.LineupStream{ID: fmt.Sprint("s", round*roundStreamCount/2+index), StreamSpec: api.StreamSpec{
			Source: "studio", Receivers: []string{"east"}, RateMbps: 0.01, EndAt: endAt, Labels: map[string]string{"round": fmt.Sprint(round)},
		}})
	}
	return lineup
}

// checkWholeRounds returns an error once a replica shows a part of a request.
func checkWholeRounds(ctx context.Context, reader *client.Client) error {
	for ctx.Err() == nil {
		lineup, err := reader.GetLineup(ctx)
		if err != nil || len(lineup.Streams) == 0 {
			continue
		}
		first := lineup.Streams[0]
		isOther := func(stream api.LineupStream) bool {
			return stream.Labels["round"] != first.Labels["round"] || !stream.EndAt.Equal(first.EndAt)
		}
		if len(lineup.Streams) != roundStreamCount || slices.ContainsFunc(lineup.Streams, isOther) {
			return fmt.Errorf("a read has %d streams, or streams of several requests: %+v", len(lineup.Streams), lineup)
		}
	}
	return nil
}

func TestLineupIsAllOrNothingWhenTheLeaderIsKilled(t *testing.T) {
	processes := &processCluster{binary: harness.GetBinary(t)}
	network := must.Get(topology.Parse("mesh", []byte(harness.MeshTopology)))
	c := managertest.StartCluster(t, managertest.Options{Topology: network, ManagerCount: len(managerIDs), RunManager: processes.runProcess})
	readContext, stopReading := context.WithCancel(t.Context())
	var readers errgroup.Group
	readers.Go(func() error { return checkWholeRounds(readContext, c.Client.WithStaleReads()) })
	defer func() {
		stopReading()
		if err := readers.Wait(); err != nil {
			t.Error(err)
		}
	}()

	endAt, options := time.Now().Add(time.Hour).Truncate(time.Second), client.ApplyOptions{PruneLabels: []string{"round"}}
	start := time.Now()
	must.Get(c.Client.ApplyLineup(t.Context(), buildRound(0, endAt), options))
	duration := time.Since(start)
	// killLeaderDuring kills the leader after a share of the usual duration of an apply.
	killLeaderDuring := func(share float64, submit func() (api.LineupDiff, error), expectedCount int) {
		leader := c.GetStatus().Leader
		killed := make(chan struct{})
		time.AfterFunc(time.Duration(share*float64(duration)), func() {
			c.Stop(leader)
			close(killed)
		})
		diff, err := submit()
		<-killed
		if err != nil || len(diff.Changes) != expectedCount {
			t.Fatalf("the request has %d changes and the error %v, expected %d", len(diff.Changes), err, expectedCount)
		}
		t.Logf("killed at %.2f; answered from the record of an earlier attempt: %v", share, diff.Selection == "")
		c.StartManager(leader)
		must.Get(c.Client.WaitUntilHealthy(t.Context()))
	}
	for round, share := range []float64{0.2, 0.5, 0.7, 0.9} {
		lineup := buildRound(round+1, endAt)
		killLeaderDuring(share, func() (api.LineupDiff, error) { return c.Client.ApplyLineup(t.Context(), lineup, options) }, roundStreamCount*3/2)
		killLeaderDuring(share/2, func() (api.LineupDiff, error) {
			return c.Client.UpdateStreams(t.Context(), api.StreamPatch{}, client.UpdateOptions{Labels: options.PruneLabels, Extension: time.Minute})
		}, roundStreamCount)
		endAt = endAt.Add(time.Minute)
		if diff := must.Get(c.Client.WithDryRun().ApplyLineup(t.Context(), buildRound(round+1, endAt), options)); len(diff.Changes) > 0 {
			t.Fatalf("round %d, extended once, differs by %+v", round+1, diff.Changes)
		}
	}
}
