package simulation

import (
	"fmt"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/simulation/oracle"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// restoreSchedule makes random changes around a backup. Each input has a programme of its own.
type restoreSchedule struct {
	combinedSchedule
	// decoders is keyed by URL.
	decoders    map[string]*oracle.Output
	createCount int
	// drawsOtherKinds makes half of the changes those of drawOtherChange.
	drawsOtherKinds bool
}

func (s *restoreSchedule) addEncoder() (url string) {
	url = s.allocateURL()
	s.equipment.Encoders = append(s.equipment.Encoders, &Encoder{Programme: &oracle.Programme{Name: url}, Ports: [2]uint16{uint16(s.lastPort)}})
	return url
}

func (s *restoreSchedule) addDecoder() (url string) {
	url = s.allocateURL()
	s.decoders[url] = &oracle.Output{Name: url}
	s.equipment.Decoders[uint16(s.lastPort)] = s.decoders[url]
	return url
}

func (s *restoreSchedule) drawCreate() admission.CreateStream {
	sites := s.random.Perm(5)
	spec := api.StreamSpec{Source: fmt.Sprint("g", sites[0]), Input: s.addEncoder(), Outputs: map[string]api.URLList{}, RateMbps: 2}
	for _, site := range sites[1:3] {
		id := fmt.Sprint("g", site)
		spec.Receivers, spec.Outputs[id] = append(spec.Receivers, id), api.URLList{s.addDecoder()}
	}
	if s.random.IntN(2) == 0 {
		spec.BackupSource, spec.BackupInput, spec.SourceMode = spec.Source, s.addEncoder(), api.SourceModeSwitch
	}
	s.createCount++
	return admission.CreateStream{ID: fmt.Sprint("s", s.createCount), Spec: spec}
}

// drawChange returns a request that may be invalid for stream.
func (s *restoreSchedule) drawChange(stream *state.Stream) admission.Request {
	if s.drawsOtherKinds && s.random.IntN(2) == 0 {
		return s.drawOtherChange(stream)
	}
	site, otherSite := drawElement(s.random, stream.Spec.Receivers...), fmt.Sprint("g", s.random.IntN(5))
	var patch api.StreamPatch
	switch s.random.IntN(14) {
	case 0:
		return s.drawCreate()
	case 1:
		take := s.drawCreate()
		take.TakeOutputs, take.Spec.Receivers, take.Spec.Outputs = true, []string{site}, map[string]api.URLList{site: stream.Spec.Outputs[site]}
		return take
	case 2:
		return admission.UpdateStream{ID: stream.ID, TakeOutputs: true, Patch: api.StreamPatch{Outputs: stream.Spec.Outputs}}
	case 3:
		return admission.DeleteStream{ID: stream.ID}
	case 4:
		return admission.Drain{Target: fmt.Sprint("r", s.random.IntN(4)), AllowExposed: true}
	case 5:
		patch.SuspendReceivers = []string{site}
	case 6:
		patch.ResumeReceivers = stream.SuspendedReceivers
	case 7:
		patch.SelectInput = drawElement(s.random, api.InputPrimary, api.InputBackup)
	case 8:
		patch.Input = new(s.addEncoder())
	case 9:
		patch.Outputs = map[string]api.URLList{site: {s.addDecoder()}}
	case 10:
		patch.RemoveReceivers = []string{site}
	case 11:
		patch.AddReceivers, patch.Outputs = []string{otherSite}, map[string]api.URLList{otherSite: {s.addDecoder()}}
	case 12:
		patch.RateMbps, patch.LatencyMs = new(3.0), drawElement(s.random, nil, new(400.0))
	default:
		patch.Priority, patch.EndAt = new(3), s.network.readWallClock().Add(time.Hour)
	}
	return admission.UpdateStream{ID: stream.ID, Patch: patch}
}

// drawOtherChange draws what drawChange lacks. Adding that there would change the schedule of each recorded seed.
func (s *restoreSchedule) drawOtherChange(stream *state.Stream) admission.Request {
	graph := s.network.state.Graph()
	link := topology.LinkIndex(s.random.IntN(graph.LinkCount()))
	var patch api.StreamPatch
	switch s.random.IntN(11) {
	case 0:
		return admission.DerateLink{Link: graph.LinkID(link), Spec: &api.DeratingSpec{CapacityMbps: 3}}
	case 1:
		if drains := s.network.state.ListDrains(); len(drains) > 0 {
			return admission.Undrain{Target: drains[0].Target}
		}
		return admission.Drain{Target: graph.LinkID(link), AllowExposed: true}
	case 2:
		description := s.network.state.ExportTopology()
		description.Links[link].CapacityMbps--
		return admission.ApplyTopology{Topology: description}
	case 3:
		patch.Protection = new(api.ProtectionHitless)
	case 4:
		patch.BurstMs = new(drawElement(s.random, 100.0, 700))
	case 5:
		patch.BackupSource = new("")
	case 6:
		patch.BackupSource, patch.BackupInput, patch.SourceMode = new(stream.Spec.Source), new(s.addEncoder()), new(api.SourceModeSwitch)
	case 7:
		patch.EndAt = s.network.readWallClock().Add(time.Second)
	case 8:
		patch.Labels, patch.Preemptible = map[string]*string{"event": new("cup")}, new(true)
	case 9:
		patch.Outputs = map[string]api.URLList{drawElement(s.random, stream.Spec.Receivers...): {}}
	default:
		booking := s.drawCreate()
		booking.Spec.StartAt = s.network.readWallClock().Add(2 * time.Second)
		return booking
	}
	return admission.UpdateStream{ID: stream.ID, Patch: patch}
}

// makeChanges returns when the last change is on air.
func (s *restoreSchedule) makeChanges(count int) {
	for ; count > 0 && len(s.network.state.ListStreams()) > 0; count-- {
		request := s.drawChange(drawElement(s.random, s.network.state.ListStreams()...))
		s.logStep("%T %s has the error %v", request, formatRequest(request), s.network.Submit(request))
		s.network.Run(300 * time.Millisecond)
	}
	s.network.Run(restoreObservationTime)
}
