package test

import (
	"encoding/binary"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

const transportInterval = 10 * time.Millisecond

// startTransportEncoders sends MPEG-TS over RTP to both inputs. The second lags by lag, and the
// first has only null packets while isPadding is set.
func startTransportEncoders(t *testing.T, addresses [2]string, lag time.Duration, isPadding *atomic.Bool) {
	connections := []net.Conn{must.Get(net.Dial("udp", addresses[0])), must.Get(net.Dial("udp", addresses[1]))}
	lagCount := int(lag / transportInterval)
	go func() {
		defer connections[0].Close()
		defer connections[1].Close()
		for count, ticks := lagCount, time.Tick(transportInterval); t.Context().Err() == nil; count++ {
			<-ticks
			for inputIndex, connection := range connections {
				sequence, pid := uint16(count-inputIndex*lagCount), uint16(0x100)
				if inputIndex == 0 && isPadding.Load() {
					pid = 0x1fff
				}
				packet := []byte{0x80, 33, 12: 0x47, 15: 0x10 | byte(sequence%16), 199: 0}
				binary.BigEndian.PutUint16(packet[2:], sequence)
				binary.BigEndian.PutUint16(packet[13:], pid)
				_, _ = connection.Write(packet)
			}
		}
	}()
}

func TestOperatorSeesExcessSkewAndAnInputWithoutProgramme(t *testing.T) {
	cluster, inputs := harness.StartCluster(t, pairTopology), [2]string{harness.FindFreeUDPAddress(t), harness.FindFreeUDPAddress(t)}
	cluster.RunCommand("stream", "create", "final", "--source", "studio", "--input", "rtp://"+inputs[0], "--backup-source", "studio", "--backup-input", "rtp://"+inputs[1],
		"--source-mode", "merge", "--receivers", "east", "--rate-mbps", "3", "--wait")
	var isPadding atomic.Bool
	startTransportEncoders(t, inputs, 300*time.Millisecond, &isPadding)
	waitForAlarm(t, cluster, api.AlarmInputSkew, "final")
	t.Log(cluster.RunCommand("alarms"))

	cluster.RunCommand("stream", "update", "final", "--max-skew-ms", "400", "--wait")
	waitForStream(t, cluster, "final", "accepts the skew", func(s api.Stream) bool { return s.InputStatus.SkewMs > 250 && s.InputStatus.MergeError == "" })
	t.Log(cluster.RunCommand("stream", "show", "final"))

	cluster.RunCommand("stream", "update", "final", "--source-mode", "switch", "--wait")
	isPadding.Store(true)
	waitForStream(t, cluster, "final", "uses its backup input", func(s api.Stream) bool {
		return s.InputStatus.IsStandby && s.InputStatus.Health == api.InputHealthLost
	})
	waitForAlarm(t, cluster, api.AlarmStandbyLost, "final")
	t.Log(cluster.RunCommand("alarms"))
	isPadding.Store(false)
	incidents := waitForIncident(t, cluster, "final", api.CauseInputLost).Incidents
	if slices.ContainsFunc(incidents, func(incident api.Incident) bool {
		return incident.Cause == api.CauseInputLost && incident.Site != "studio"
	}) {
		t.Errorf("the incidents are %+v, expected the lost input only under the source's site", incidents)
	}
}
