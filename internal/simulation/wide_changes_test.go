package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// catchUpTime is how long after its links are up a node that has returned must protect its streams again (I11).
const catchUpTime = 2 * time.Second

// sendRequest reports whether request was acknowledged. A random request may be refused.
func (s *wideSchedule) sendRequest(request admission.Request, format string, arguments ...any) bool {
	s.t.Helper()
	err := s.network.Request(request)
	if s.logStep("%s: error %.100v", fmt.Sprintf(format, arguments...), err); err != nil && !api.IsProblem(err, api.ProblemRefused) {
		s.t.Errorf("error is %v, expected a success or a refusal", err)
	}
	return err == nil
}

func (s *wideSchedule) createStream(id string, spec api.StreamSpec) {
	s.t.Helper()
	s.sendRequest(admission.CreateStream{ID: id, Spec: spec}, "%s is created with input %s at %s and outputs %v", id, spec.Input, spec.Source, spec.Outputs)
}

// requestChanges makes a few random changes, and returns at the instant of the last answer.
// It prefers the streams that start or end at nodeID.
func (s *wideSchedule) requestChanges(nodeID string) {
	for range 1 + s.random.IntN(3) {
		streams := s.network.State().ListStreams()
		stream := drawPreferredElement(s.random, streams, func(stream *state.Stream) bool { return hasEndpoint(stream, nodeID) })
		changes := []func(*state.Stream){s.moveInput, s.replaceOutput, s.changeReceivers, s.requestRate}
		if len(streams) > 1 {
			changes = append(changes, s.recreateStream)
		}
		drawElement(s.random, changes...)(stream)
	}
}

func hasEndpoint(stream *state.Stream, nodeID string) bool {
	return stream.Spec.Source == nodeID || slices.Contains(stream.Spec.Receivers, nodeID)
}

// moveInput gives the input port of stream to a new stream.
func (s *wideSchedule) moveInput(stream *state.Stream) {
	url := s.allocateURL()
	if s.sendRequest(admission.UpdateStream{ID: stream.ID, Patch: api.StreamPatch{Input: &url}}, "%s moves its input to %s", stream.ID, url) {
		spec := s.generateStream()
		for spec.Source != stream.Spec.Source {
			spec = s.generateStream()
		}
		spec.Input, spec.RateMbps = stream.Spec.Input, minRateMbps
		s.createStream(fmt.Sprint("s", s.lastPort), spec)
	}
}

func (s *wideSchedule) replaceOutput(stream *state.Stream) {
	siteID := drawPreferredElement(s.random, stream.Spec.Receivers, func(id string) bool { return stream.Spec.Outputs[id] != nil })
	outputs := map[string]api.URLList{siteID: {s.allocateURL()}}
	s.sendRequest(admission.UpdateStream{ID: stream.ID, Patch: api.StreamPatch{Outputs: outputs}}, "%s gets outputs %v", stream.ID, outputs)
}

func (s *wideSchedule) changeReceivers(stream *state.Stream) {
	spec := stream.Spec
	site := drawPreferredElement(s.random, s.network.graph.Topology().Sites, func(site api.TopologyNode) bool {
		return site.ID != spec.Source && !slices.Equal(spec.Receivers, []string{site.ID})
	})
	patch := api.StreamPatch{AddReceivers: []string{site.ID}}
	if slices.Contains(spec.Receivers, site.ID) {
		patch = api.StreamPatch{RemoveReceivers: []string{site.ID}}
	}
	s.sendRequest(admission.UpdateStream{ID: stream.ID, Patch: patch}, "%s adds %v and removes %v", stream.ID, patch.AddReceivers, patch.RemoveReceivers)
}

func (s *wideSchedule) requestRate(stream *state.Stream) {
	rateMbps := s.drawRate(stream)
	s.sendRequest(admission.UpdateStream{ID: stream.ID, Patch: api.StreamPatch{RateMbps: &rateMbps}}, "%s changes from %.2f to %.2f Mbit/s", stream.ID, stream.Spec.RateMbps, rateMbps)
}

// recreateStream deletes stream, and gives its id, input and outputs to a new one.
func (s *wideSchedule) recreateStream(stream *state.Stream) {
	if s.sendRequest(admission.DeleteStream{ID: stream.ID}, "%s is deleted", stream.ID) && s.random.IntN(4) > 0 {
		s.createStream(stream.ID, stream.Spec)
	}
}

// injectQuorumLoss kills every manager at the instant of an answer, and then perhaps a relay.
func (s *wideSchedule) injectQuorumLoss() {
	s.requestChanges("")
	s.logStep("every manager dies")
	s.network.KillManager()
	s.network.Run(activationTime + s.drawMilliseconds(500, 1000))
	if s.random.IntN(2) == 0 {
		relayID, _ := s.drawPrimaryRelay()
		s.runRelayOutage(relayID)
	}
	s.network.StartManager()
}

// injectStaleTable lets a relay or gateway miss or forget changes, and return after every manager
// has died. Once it has had the time to catch up, another relay dies.
func (s *wideSchedule) injectStaleTable() {
	network := s.network
	nodeID, absence := drawElement(s.random, network.nodes...).id, drawElement(s.random, "running", "dead", "paused")
	network.CopyDisk(nodeID)
	s.logStep("%s is %s during the changes", nodeID, absence)
	network.ExemptSite(nodeID)
	network.MarkSwitchover()
	if network.SetPaused(nodeID, absence == "paused"); absence == "dead" {
		network.Kill(nodeID)
	}
	network.Run(s.drawMilliseconds(0, 600))
	s.requestChanges(nodeID)
	s.logStep("every manager dies")
	network.KillManager()
	network.Run(drawDuration(s.random) / 2)
	s.returnNode(nodeID)

	if !network.RunUntil(recoveryTimeout, network.AreLinksUp) {
		s.t.Fatalf("the links of %s are not up after %v", nodeID, recoveryTimeout)
	}
	network.Run(catchUpTime)
	if absence == "paused" {
		s.drainBacklogs(nodeID)
	}
	network.ReinstateSite(nodeID)
	network.Run(s.drawMilliseconds(100, 500))
	s.runRelayOutage(s.drawOtherRelay(nodeID))
	network.StartManager()
}

// drainBacklogs pauses the senders of the streams that start or end at a gateway that was paused.
// That gateway keeps seconds of backlog, which the headroom of a full link would need a minute for.
func (s *wideSchedule) drainBacklogs(nodeID string) {
	streams := slices.DeleteFunc(slices.Clone(s.network.State().ListStreams()), func(stream *state.Stream) bool { return !hasEndpoint(stream, nodeID) })
	for _, stream := range streams {
		s.network.SetLoad(stream.ID, 0)
	}
	if len(streams) > 0 {
		s.network.Run(drainTimeout)
	}
	for _, stream := range streams {
		s.network.SetLoad(stream.ID, 1)
	}
}

func (s *wideSchedule) returnNode(nodeID string) {
	s.network.MarkSwitchover()
	if s.network.getNode(nodeID).isPaused {
		s.logStep("%s resumes", nodeID)
		s.network.SetPaused(nodeID, false)
		return
	}
	disk := drawElement(s.random, "intact", "old", "empty")
	if s.logStep("%s restarts on an %s disk", nodeID, disk); disk == "old" {
		s.network.RestoreDisk(nodeID)
	}
	s.network.Restart(nodeID, disk != "empty")
}
