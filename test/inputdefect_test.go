package test

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/mpegts/mpegtstest"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// editTime is the time in a played stream from which its edit applies.
const editTime = 3 * time.Second

// playTransportStream sends stream to address at the pace of its PCRs. edit may be nil.
func playTransportStream(t testing.TB, address string, stream []byte, edit mpegtstest.Edit) {
	connection := must.Get(net.Dial("udp", address))
	var task sync.WaitGroup
	t.Cleanup(task.Wait)
	task.Go(func() {
		defer connection.Close()
		start := time.Now()
		for _, message := range mpegtstest.Schedule(stream) {
			if ctxtime.Sleep(t.Context(), time.Until(start.Add(message.At))) != nil {
				return
			}
			if edit != nil && message.At >= editTime {
				edit.Apply(message.Data)
			}
			_, _ = connection.Write(message.Data) // A lost message appears as an error of the input.
		}
	})
}

func TestEachDefectHasAnAlarmAnEventAndAnIncidentThatNameIt(t *testing.T) {
	stream := mpegtstest.Encode(t, mpegtstest.Television+"-t 60 -muxrate 900k")
	cluster := harness.StartCluster(t, harness.MeshTopology)
	play := func(id string, edit mpegtstest.Edit) {
		spec, input := newUDPSpec(t)
		cluster.CreateStream(id, spec)
		playTransportStream(t, input, stream, edit)
	}
	formatID := func(name string) string { return strings.ToLower(strings.ReplaceAll(name, " ", "-")) }
	play("healthy", nil)
	for name, fault := range mpegtstest.Faults {
		play(formatID(name), fault.NewEdit())
	}
	for name, fault := range mpegtstest.Faults {
		id := formatID(name)
		cause := api.CauseInputErrors
		if fault.IsDefect {
			cause = api.CauseInputDefect
		}
		harness.WaitUntil(t, fmt.Sprintf("%s has a critical alarm with %q", id, fault.Text), func() bool {
			return slices.ContainsFunc(listStreamAlarms(t, cluster, id), func(alarm api.Alarm) bool {
				return alarm.Cause == cause && alarm.Severity == api.SeverityCritical && strings.Contains(alarm.Message, fault.Text)
			})
		})
		harness.WaitUntil(t, fmt.Sprintf("%s has an event with %q", id, fault.Text), func() bool {
			return strings.Contains(cluster.RunCommand("events", "--stream", id), fault.Text)
		})
		harness.WaitUntil(t, fmt.Sprintf("%s has errored time and an incident with %q", id, fault.Text), func() bool {
			report := waitForIncident(t, cluster, id, cause)
			return report.Receivers["east"].ErroredSeconds > 0 && slices.ContainsFunc(report.Incidents, func(incident api.Incident) bool {
				return incident.Site == "east" && incident.Cause == cause && strings.Contains(incident.Detail, fault.Text)
			})
		})
		described := must.Get(cluster.Client.GetStream(t.Context(), id))
		if described.ErroredReceiverCounts[cause] != 1 || (fault.IsDefect && described.OnAirReceiverCount != 0) {
			t.Errorf("%s has %d receivers on air and the errored ones %v", id, described.OnAirReceiverCount, described.ErroredReceiverCounts)
		}
	}
	t.Log(cluster.RunCommand("alarms"), cluster.RunCommand("stream", "show", "no-audio"), cluster.RunCommand("stream", "report", "no-pat"))

	report := must.Get(cluster.Client.GetStreamHistory(t.Context(), "healthy", client.HistoryFilter{}))
	if alarms := listStreamAlarms(t, cluster, "healthy"); len(alarms)+len(report.Incidents) > 0 || report.Receivers["east"].Availability != 1 {
		t.Errorf("the healthy stream has the alarms %+v and the report %+v", alarms, report)
	}
}

func TestDefectOfOneInputAndAMergeWithoutRTPHaveTheirTrueCauses(t *testing.T) {
	stream := mpegtstest.Encode(t, mpegtstest.Television+"-t 40 -muxrate 900k")
	cluster := harness.StartCluster(t, harness.MeshTopology)
	for _, mode := range []api.SourceMode{api.SourceModeSwitch, api.SourceModeMerge} {
		spec, input := newUDPSpec(t)
		backupInput := harness.FindFreeUDPAddress(t)
		spec.BackupSource = "west"
		spec.BackupInput = "udp://" + backupInput
		spec.SourceMode = mode
		cluster.CreateStream(string(mode), spec)
		playTransportStream(t, input, stream, mpegtstest.RemovePID(mpegtstest.PATPID))
		playTransportStream(t, backupInput, stream, nil)
	}

	waitForIncident(t, cluster, "switch", api.CauseSourceSwitch)
	waitForStream(t, cluster, "switch", "is on air with its backup input", func(described api.Stream) bool {
		return described.InputStatus.IsStandby && described.InputStatus.HealthCause == api.CauseInputDefect && described.OnAirReceiverCount == 1
	})
	harness.WaitUntil(t, "the defect of the standby is only a warning", func() bool {
		alarms := listStreamAlarms(t, cluster, "switch")
		return len(alarms) == 1 && alarms[0].Kind == api.AlarmInputDefect && alarms[0].Severity == api.SeverityWarning
	})

	report := waitForIncident(t, cluster, "merge", api.CauseInputLost)
	isOtherFault := func(incident api.Incident) bool {
		return incident.Site == "east" && incident.Cause != api.CauseInputLost
	}
	if slices.ContainsFunc(report.Incidents, isOtherFault) || report.Receivers["east"].ErroredSeconds == 0 {
		t.Errorf("the merge has the report %+v, expected errored time with only input-lost", report)
	}
	if !slices.ContainsFunc(listStreamAlarms(t, cluster, "merge"), func(alarm api.Alarm) bool {
		return alarm.Cause == api.CauseInputLost && alarm.Severity == api.SeverityCritical && strings.Contains(alarm.Message, "not RTP")
	}) {
		t.Error("the merge has no critical alarm that names RTP")
	}
	t.Log(cluster.RunCommand("alarms"), cluster.RunCommand("stream", "report", "switch"), cluster.RunCommand("stream", "report", "merge"))
}
