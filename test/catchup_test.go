package test

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// taggedOutput is a decoder that accepts only the datagrams of one stream. Each datagram holds a stream id and its send time.
type taggedOutput struct {
	url string
	// newestSendTime is that of the last datagram, in Unix nanoseconds.
	newestSendTime atomic.Int64
}

func startTaggedOutput(t *testing.T, expectedID string) *taggedOutput {
	socket := must.Get(new(net.ListenConfig).ListenPacket(t.Context(), "udp", "127.0.0.1:0"))
	output := &taggedOutput{url: "udp://" + socket.LocalAddr().String()}
	var reader sync.WaitGroup
	reader.Go(func() {
		for buffer := make([]byte, 100); ; {
			size, _, err := socket.ReadFrom(buffer)
			if err != nil {
				return
			}
			id, sendTime := "", int64(0)
			if _, err := fmt.Sscan(string(buffer[:size]), &id, &sendTime); err != nil || id != expectedID {
				t.Errorf("an output of stream %s got %q", expectedID, buffer[:size])
				return
			}
			output.newestSendTime.Store(sendTime)
		}
	})
	t.Cleanup(func() { _ = socket.Close(); reader.Wait() })
	return output
}

func (o *taggedOutput) waitForNewDatagram(t *testing.T) {
	t.Helper()
	start := time.Now().UnixNano()
	harness.WaitUntil(t, o.url+" gets a new datagram", func() bool { return o.newestSendTime.Load() > start || t.Failed() })
}

func startTaggedSender(t *testing.T, id, address string) {
	socket := must.Get(new(net.Dialer).DialContext(t.Context(), "udp", address))
	context.AfterFunc(t.Context(), func() { _ = socket.Close() })
	go func() {
		for ctxtime.Sleep(t.Context(), 2*time.Millisecond) == nil {
			_, _ = fmt.Fprintln(socket, id, time.Now().UnixNano()) // The port is closed while its gateway restarts.
		}
	}()
}

// portMove is a cluster in which the input port of the stream "public" passes to the stream "private".
type portMove struct {
	*harness.Cluster
	t                        *testing.T
	movedAddress             string
	removed, public, private *taggedOutput
}

func startPortMove(t *testing.T) *portMove {
	return &portMove{
		Cluster: harness.StartCluster(t, harness.MeshTopology), t: t, movedAddress: harness.FindFreeUDPAddress(t),
		removed: startTaggedOutput(t, "that was removed"), public: startTaggedOutput(t, "public"), private: startTaggedOutput(t, "private"),
	}
}

func (m *portMove) newSpec(receiver string, output *taggedOutput) api.StreamSpec {
	return api.StreamSpec{
		Source: "studio", Receivers: []string{receiver}, RateMbps: 2, LatencyMs: new(0.0),
		Input: "udp://" + m.movedAddress, Outputs: map[string]api.URLList{receiver: {output.url}},
	}
}

// moveAndKillManagers also replaces the output of "public", and starts both senders.
func (m *portMove) moveAndKillManagers() {
	newAddress := harness.FindFreeUDPAddress(m.t)
	patch := api.StreamPatch{Input: new("udp://" + newAddress), Outputs: map[string]api.URLList{"east": {m.public.url}}}
	must.Get(m.Client.UpdateStream(m.t.Context(), "public", patch))
	must.Get(m.Client.CreateStream(m.t.Context(), "private", m.newSpec("west", m.private)))
	killManagers(m.Cluster)
	startTaggedSender(m.t, "public", newAddress)
	startTaggedSender(m.t, "private", m.movedAddress)
}

func (m *portMove) waitForDelivery() {
	m.t.Helper()
	m.public.waitForNewDatagram(m.t)
	m.private.waitForNewDatagram(m.t)
}

func killManagers(cluster *harness.Cluster) {
	for id := range cluster.Config.API {
		cluster.ApplyFault("kill", id)
	}
}

// measureSavedTable returns the size of the files in a node's data directory, without temporary ones.
func measureSavedTable(cluster *harness.Cluster, id string) (size int64) {
	for _, path := range must.Get(filepath.Glob(filepath.Join(config.GetBundleDirectory(cluster.Directory, id), config.DataDirectoryName, "table*"))) {
		if info, err := os.Stat(path); err == nil {
			size += info.Size()
		}
	}
	return size
}

func TestGatewayWithAnOldOrEmptyDiskCatchesUpWithoutAManager(t *testing.T) {
	m, sizes := startPortMove(t), map[string]int64{"studio": 0, "east": 0}
	for id := range sizes {
		harness.WaitUntil(t, id+" has saved its links", func() bool { sizes[id] = measureSavedTable(m.Cluster, id); return sizes[id] > 0 })
	}
	m.CreateStream("public", m.newSpec("east", m.removed))
	for id, size := range sizes {
		harness.WaitUntil(t, id+" has saved the stream", func() bool { return measureSavedTable(m.Cluster, id) > size })
		m.ApplyFault("restart", id) // This start takes the copy that "--disk stale" returns to.
	}
	m.moveAndKillManagers()
	m.waitForDelivery()
	for _, disk := range []string{"stale", "empty"} {
		for id := range sizes {
			m.ApplyFault("restart", id, "--disk", disk)
			m.waitForDelivery()
		}
	}
}

func TestPausedGatewayDiscardsAnInputThatHasMoved(t *testing.T) {
	m := startPortMove(t)
	m.CreateStream("public", m.newSpec("east", m.removed))
	m.ApplyFault("pause", "studio")
	m.moveAndKillManagers()
	m.ApplyFault("resume", "studio")
	m.waitForDelivery()
}

func TestRelayThatMissedAChangeProtectsAgainWithoutAManager(t *testing.T) {
	for _, disk := range []string{"keep", "empty"} {
		t.Run(disk, func(t *testing.T) {
			cluster := harness.StartCluster(t, harness.MeshTopology)
			flow := cluster.StartFlow("news", newMeshStreamSpec())
			cluster.ApplyFault("kill", "r3")
			must.Get(cluster.Client.UpdateStream(t.Context(), "news", api.StreamPatch{RateMbps: new(flow.Stream.RateMbps + 1)}))
			cluster.WaitUntilActive("news")
			killManagers(cluster)
			cluster.ApplyFault("restart", "r3", "--disk", disk)
			harness.WaitUntil(t, "the relay is back", func() bool { return countLinkChanges(cluster, "east", "r3", "up") > 1 })
			flow.WaitForDelivery(2 * time.Second) // the limit of I11
			cluster.ApplyFault("kill", "r4")
			requireDelivery(t, flow, "failure of the receivers' other relay")
			flow.StopAndVerify()
		})
	}
}
