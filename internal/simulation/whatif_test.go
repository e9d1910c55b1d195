package simulation

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

var whatIfScheduleCount = flag.Uint64("what-if-schedules", 20, "number of predictions that are compared with their failures")

// A receiver that is predicted dark can still get its stream on spare capacity, which the managers must not plan with.
func TestWhatIfNamesEveryReceiverThatStaysDark(t *testing.T) {
	runSeeds(t, *whatIfScheduleCount, func(t *testing.T, seed uint64) {
		s := startOverlapSchedule(t, seed)
		network := s.network
		var relayIDs []string
		for _, index := range s.random.Perm(network.graph.RelayCount())[:2+s.random.IntN(2)] {
			relayIDs = append(relayIDs, network.nodes[index].id)
		}
		now := network.readWallClock()
		in := admission.Input{State: network.getSnapshot(), Health: network.manager.monitor.AssessHealth(now, network.state), Now: now}
		prediction, err := admission.PredictFailures(in, strings.Join(relayIDs, ","))
		if err != nil {
			t.Fatal(err)
		}
		for _, id := range relayIDs {
			network.Kill(id)
		}
		network.Run(4 * time.Second)
		sample := s.takeSample()
		for _, stream := range network.streams {
			isReachable := network.graph.MarkReachable(stream.source.index, sample.isArcUsable)
			for siteID, r := range stream.receivers {
				isDark := network.now.Sub(r.deliveredAt) > 500*time.Millisecond
				isNamed := func(listed api.WhatIfReceivers) bool {
					return listed.Stream == stream.id && slices.Contains(listed.Receivers, siteID)
				}
				isPredictedDark := slices.ContainsFunc(prediction.Dark, isNamed)
				if isDark && !isPredictedDark {
					t.Errorf("%s@%s is dark without %v, and the prediction is %+v", stream.id, siteID, relayIDs, prediction)
				}
				if isPredictedDark || slices.ContainsFunc(prediction.Restored, isNamed) {
					t.Logf("outcome: predicted dark %v, dark %v, reachable %v", isPredictedDark, isDark, isReachable[r.site.index])
				}
			}
		}
	})
}
