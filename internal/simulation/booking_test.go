package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/simulation/oracle"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// startFullBookingSchedule returns a channel from the pair "in" to the site "out", whose links hold only one of its streams.
func startFullBookingSchedule(t *testing.T, backupSiteID string) (*combinedSchedule, *channel) {
	description := api.Topology{Relays: []api.TopologyNode{{ID: "north"}, {ID: "south"}}, Sites: []api.TopologyNode{{ID: "in"}, {ID: "out"}}}
	for _, relayID := range []string{"north", "south"} {
		description.Links = append(description.Links,
			api.TopologyLink{A: "in", B: relayID, CapacityMbps: accessCapacityMbps, DelayMs: 1}, api.TopologyLink{A: "out", B: relayID, CapacityMbps: 1.8 * encoderRateMbps, DelayMs: 1})
	}
	description.Links = append(description.Links, api.TopologyLink{A: "north", B: "south", CapacityMbps: accessCapacityMbps, DelayMs: 1})
	s := &combinedSchedule{wideSchedule: wideSchedule{t: t, random: rand.New(rand.NewPCG(1, 6)), lastPort: 10_000}, highLatency: time.Second}
	s.equipment.Decoders, s.admitted = map[uint16]*oracle.Output{}, map[string]*state.Stream{}
	s.network = startNetworkWithOptions(t, topology.ConvertToPairs(description, "in"), Options{Seed: 1, Equipment: &s.equipment})
	c := s.addChannel("in", backupSiteID)
	s.addReceiver(c, "out")
	return s, c
}

func (p *process) requireBooking(c *channel, startAt, endAt time.Duration) {
	if p.createStream(c, startAt, endAt, admission.CreateStream{}) == nil {
		p.t.Errorf("the booking from %v to %v was refused", startAt, endAt)
	}
}

func TestBookingsWithAHandoverCountOnceOnAFullLink(t *testing.T) {
	t.Parallel()
	const handoverAt = 8 * time.Second
	for _, exceedsLink := range []bool{false, true} {
		s, c := startFullBookingSchedule(t, "")
		s.startProcess(func(p *process) {
			p.requireBooking(c, 0, handoverAt)
			p.requireBooking(c, handoverAt, oracle.Never)
			if p.sleepUntil(handoverAt + 50*time.Millisecond); exceedsLink {
				for _, relayID := range []string{"north", "south"} {
					editTable(p.network, relayID, func(table *nodeapi.Update) { table.Streams[len(table.Streams)-1].Routes[0].ReservedBps *= 2 })
				}
			}
			p.extendObservation(time.Second)
		})
		if s.runProcesses(); !exceedsLink {
			s.checkRecord()
		} else if kinds := s.network.listViolationKinds(); !slices.Contains(kinds, "overbooked") {
			t.Errorf("violations are %v, expected overbooked among them", kinds)
		}
	}
}

// The drain of a booking's source gateway makes its partner publish a signal.
func TestBookingCountsBeforeItsStartOnlyWithMessages(t *testing.T) {
	t.Parallel()
	for _, startsEarly := range []bool{false, true} {
		s, onAir := startFullBookingSchedule(t, "")
		booked := s.addChannel("in", "in")
		booked.spec.SourceMode, booked.programme.IsSwitched, booked.programme.Skew = api.SourceModeMerge, false, 0
		s.addReceiver(booked, "out")
		s.startProcess(func(p *process) {
			p.requireBooking(onAir, 0, 6*time.Second)
			p.requireBooking(booked, 14*time.Second, oracle.Never)
			p.sleepUntil(2 * time.Second)
			if p.sendRequest("drain", admission.Drain{Target: booked.spec.Source}); startsEarly {
				table, source := p.network.State().BuildTable(booked.spec.BackupSource), p.network.getNode(booked.spec.BackupSource)
				table.Streams[len(table.Streams)-1].IsScheduled = false
				source.install(source.readClock(), &table)
			}
			p.sleepUntil(4 * time.Second)
			p.sendRequest("undrain", admission.Undrain{Target: booked.spec.Source})
		})
		s.runProcesses()
		if kinds := s.network.listViolationKinds(); slices.Contains(kinds, "overbooked") != startsEarly {
			t.Errorf("violations are %v, expected overbooked among them: %v", s.network.Violations(), startsEarly)
		}
	}
}
