package test

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// startTaggedEncoder sends 1.5 Mbit/s to a free address, and returns its URL. Each message starts with tag and its index.
func startTaggedEncoder(t *testing.T, tag byte) string {
	return startTaggedEncoderAt(t, tag, harness.FindFreeUDPAddress(t))
}

func startTaggedEncoderAt(t *testing.T, tag byte, address string) string {
	connection := must.Get(new(net.Dialer).DialContext(t.Context(), "udp", address))
	go func() {
		defer connection.Close()
		message, ticks := append([]byte{tag}, make([]byte, 1315)...), time.Tick(7*time.Millisecond)
		for index := uint32(0); t.Context().Err() == nil; index++ {
			binary.BigEndian.PutUint32(message[1:], index)
			_, _ = connection.Write(message) // The input is closed outside its stream's time.
			<-ticks
		}
	}()
	return "udp://" + address
}

// taggedDecoder records what one output gets from encoders of startTaggedEncoder.
type taggedDecoder struct {
	mutex sync.Mutex
	// runs has the tag of each run of consecutive messages, and runLength counts the messages of the last one.
	runs      string
	runLength int
	maxGap    time.Duration
}

func startTaggedDecoder(t *testing.T, connection io.ReadCloser) *taggedDecoder {
	d := new(taggedDecoder)
	t.Cleanup(func() { _ = connection.Close() })
	go func() {
		var nextIndex uint32
		var previousAt time.Time
		for message := make([]byte, 1500); ; previousAt = time.Now() {
			if _, err := connection.Read(message); err != nil {
				return
			}
			d.mutex.Lock()
			if d.runs != "" {
				d.maxGap = max(d.maxGap, time.Since(previousAt))
			}
			tag, index := string(message[:1]), binary.BigEndian.Uint32(message[1:])
			if !strings.HasSuffix(d.runs, tag) || index != nextIndex {
				d.runs, d.runLength = d.runs+tag, 0
			}
			d.runLength, nextIndex = d.runLength+1, index+1
			d.mutex.Unlock()
		}
	}()
	return d
}

// expectRuns waits until the last of the expected runs has lasted for about a second.
func (d *taggedDecoder) expectRuns(t *testing.T, name, expected string) {
	t.Helper()
	harness.WaitUntil(t, "the "+name+" has the runs "+expected, func() bool {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if !strings.HasPrefix(expected, d.runs) || d.maxGap > history.MaxGap {
			t.Fatalf("the %s got the runs %.40q with a gap of %v, expected %q and at most %v", name, d.runs, d.maxGap, expected, history.MaxGap)
		}
		isComplete := d.runs == expected && d.runLength >= 150
		if isComplete {
			t.Logf("%s: runs %s, longest gap %v", name, d.runs, d.maxGap)
		}
		return isComplete
	})
}

func TestTakeAndReturnOnFullLinks(t *testing.T) {
	cluster := harness.StartCluster(t, strings.ReplaceAll(pairTopology, "capacity_mbps: 100,", "capacity_mbps: 4,"))
	listen := func() (string, *taggedDecoder) {
		socket := must.Get(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		return "udp://" + socket.LocalAddr().String(), startTaggedDecoder(t, socket)
	}
	siteURL, siteDecoder := listen()
	gatewayURL, gatewayDecoder := listen()
	otherURL, otherDecoder := listen()
	srtAddress := harness.FindFreeUDPAddress(t)
	srtURL := "srt://" + srtAddress + "?mode=listener"

	spec := api.StreamSpec{
		Source: "studio-a", Receivers: []string{"east"}, RateMbps: halfLinkMbps, LatencyMs: new(2000.0), Input: startTaggedEncoder(t, 'P'),
		Outputs: map[string]api.URLList{"east": {siteURL, srtURL, otherURL}, "east-a": {gatewayURL}},
	}
	cluster.CreateStream("programme", spec)
	// The programme's lease moves to east-b, while that of a new stream starts at east-a.
	cluster.RunCommand("node", "drain", "east-a", "--allow-exposed")
	harness.WaitUntil(t, "east-b sends the site's outputs", func() bool {
		outputs := must.Get(cluster.Client.GetStream(t.Context(), "programme")).ReceiverStatus["east-b"].Outputs
		return len(outputs) > 1 && !outputs[0].IsStandby && outputs[1].Error == ""
	})
	cluster.RunCommand("node", "undrain", "east-a")
	decoders := map[string]*taggedDecoder{
		"site's output": siteDecoder, "gateway's output": gatewayDecoder,
		"SRT output": startTaggedDecoder(t, must.Get(srt.Dial("srt", srtAddress, srt.DefaultConfig()))),
	}
	expectRuns := func(expected string) {
		t.Helper()
		for name, decoder := range decoders {
			decoder.expectRuns(t, name, expected)
		}
		otherDecoder.expectRuns(t, "other output", "P")
	}
	expectRuns("P")

	spec.Input, spec.LatencyMs, spec.Outputs["east"] = startTaggedEncoder(t, 'N'), new(100.0), api.URLList{siteURL, srtURL}
	if _, err := cluster.Client.CreateStream(t.Context(), "news", spec); !strings.Contains(fmt.Sprint(err), "stream programme already") {
		t.Fatalf("got the error %v without take_outputs, expected a refusal that names the programme", err)
	}
	if taker := must.Get(cluster.Client.WithTakeOutputs().CreateStream(t.Context(), "news", spec)); !slices.Equal(taker.TakenFrom, []string{"programme"}) {
		t.Errorf("taken_from is %v, expected the programme", taker.TakenFrom)
	}
	expectRuns("PN")
	cluster.RunCommand("stream", "update", "programme", "--take-outputs")
	expectRuns("PNP")

	// The last return needs no manager.
	cluster.RunCommand("stream", "update", "news", "--take-outputs", "--end", "+4s")
	cluster.ApplyFault("kill", "managers")
	expectRuns("PNPNP")
}

// takePairTwice takes, releases and takes again a UDP output of a pair and an SRT output under srtKey. It returns the decoder's socket of the first.
func takePairTwice(t *testing.T, srtKey string) (*harness.Cluster, *net.UDPConn) {
	cluster := harness.StartCluster(t, strings.Replace(pairTopology, "links:\n", `  - {id: west}
links:
  - {a: west, b: r3, capacity_mbps: 100, delay_ms: 1}
  - {a: west, b: r4, capacity_mbps: 100, delay_ms: 1}
`, 1))
	socket := must.Get(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	decoder := startTaggedDecoder(t, socket)
	spec := api.StreamSpec{Source: "studio-a", Receivers: []string{"west"}, RateMbps: 2, LatencyMs: new(300.0), Input: startTaggedEncoder(t, 'G')}
	cluster.CreateStream("game", spec)
	spec.Receivers = []string{"east"}
	spec.Input = startTaggedEncoder(t, 'N')
	srtAddress := harness.FindFreeUDPAddress(t)
	spec.Outputs = map[string]api.URLList{"east": {"udp://" + socket.LocalAddr().String()}}
	spec.Outputs[srtKey] = append(spec.Outputs[srtKey], "srt://"+srtAddress+"?mode=listener")
	cluster.CreateStream("network", spec)
	decoder.expectRuns(t, "output", "N")
	srtDecoder := startTaggedDecoder(t, must.Get(srt.Dial("srt", srtAddress, srt.DefaultConfig())))
	srtDecoder.expectRuns(t, "SRT output", "N")
	cluster.RunCommand("stream", "take", "game", "--receivers", "east")
	decoder.expectRuns(t, "output", "NG")
	cluster.RunCommand("stream", "release", "game")
	decoder.expectRuns(t, "output", "NGN")
	cluster.RunCommand("stream", "take", "game", "--receivers", "east")
	decoder.expectRuns(t, "output", "NGNG")
	srtDecoder.expectRuns(t, "SRT output", "NGNG")
	return cluster, socket
}

func TestSecondTakeKeepsTheSRTDecoderOfAPair(t *testing.T) {
	takePairTwice(t, "east")
}

func TestTakenSiteIsMonitoredUnderItsTaker(t *testing.T) {
	cluster, socket := takePairTwice(t, "east-a")
	listAlarms := func() []api.Alarm {
		return slices.DeleteFunc(must.Get(cluster.Client.ListAlarms(t.Context())), func(alarm api.Alarm) bool { return alarm.Target == "west" })
	}
	if alarms := listAlarms(); len(alarms) > 0 {
		t.Errorf("the alarms are %+v, expected none", alarms)
	}
	for _, id := range []string{"game", "network"} {
		var report api.StreamHistory
		harness.WaitUntil(t, "the history of "+id+" has east", func() bool {
			report = must.Get(cluster.Client.GetStreamHistory(t.Context(), id, client.HistoryFilter{}))
			return report.Receivers["east"].OnAirSeconds >= 2
		})
		if report.Receivers["east"].ErroredSeconds > 0 {
			t.Errorf("the history of %s is %+v, expected no errored time", id, report)
		}
	}

	must.Get(0, socket.Close())
	harness.WaitUntil(t, "the taker has an alarm for the closed port", func() bool {
		return slices.ContainsFunc(listAlarms(), func(alarm api.Alarm) bool {
			return alarm.Stream == "game" && alarm.Target == "east" && alarm.Kind == api.AlarmOutputFailed
		})
	})
}
