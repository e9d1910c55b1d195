package deployment_test

import (
	"io"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"sync"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// rtpRecorder records the packets that arrive at one address. Their headers make all of a flow's packets differ.
type rtpRecorder struct {
	t       *testing.T
	mutex   sync.Mutex
	packets []string
}

// startRTPRecorder also sends a copy of each packet to each of destinations.
func startRTPRecorder(t *testing.T, address string, destinations ...string) *rtpRecorder {
	recorder := &rtpRecorder{t: t}
	go recorder.recordPackets(listenUDP(t, address), destinations)
	return recorder
}

func (r *rtpRecorder) recordPackets(socket *net.UDPConn, destinations []string) {
	buffer := make([]byte, api.MaxMessageSize)
	for size, err := socket.Read(buffer); err == nil; size, err = socket.Read(buffer) {
		for _, destination := range destinations {
			_, _ = socket.WriteToUDPAddrPort(buffer[:size], netip.MustParseAddrPort(destination)) // verifyPackets reports a loss.
		}
		r.mutex.Lock()
		r.packets = append(r.packets, string(buffer[:size]))
		r.mutex.Unlock()
	}
}

func (r *rtpRecorder) getPackets() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.packets
}

func (r *rtpRecorder) waitForNewPacket() string {
	r.t.Helper()
	count := len(r.getPackets())
	harness.WaitUntil(r.t, "a new RTP packet arrives", func() bool { return len(r.getPackets()) > count })
	return r.getPackets()[count]
}

func (r *rtpRecorder) waitForPacket(packet string) {
	r.t.Helper()
	harness.WaitUntil(r.t, "the decoder has the encoder's packet", func() bool { return slices.Contains(r.getPackets(), packet) })
}

// verifyPackets requires that the recording starts with exactly sent. With dropsDuplicates, only the first copy of each packet counts.
func (r *rtpRecorder) verifyPackets(name string, sent []string, dropsDuplicates bool) {
	r.t.Helper()
	r.waitForPacket(sent[len(sent)-1])
	isSeen, byteCount := map[string]bool{}, 0
	for _, packet := range r.getPackets() {
		if len(isSeen) == len(sent) || (dropsDuplicates && isSeen[packet]) {
			continue
		}
		if packet != sent[len(isSeen)] {
			r.t.Errorf("%s got packet %d, expected packet %d of %d", name, slices.Index(sent, packet), len(isSeen), len(sent))
			return
		}
		isSeen[packet], byteCount = true, byteCount+len(packet)
	}
	r.t.Logf("%s has exactly the %d packets and %d bytes that ffmpeg sent", name, len(sent), byteCount)
}

// rtpEncoder is ffmpeg behind a splitter, which makes the two identical flows of ST 2022-7.
type rtpEncoder struct {
	*rtpRecorder
	ffmpeg *exec.Cmd
	stdin  io.Writer
}

func startRTPEncoder(t *testing.T, inputAddresses ...string) *rtpEncoder {
	const splitterAddress = "192.0.2.100:4000"
	encoder := &rtpEncoder{rtpRecorder: startRTPRecorder(t, splitterAddress, inputAddresses...)}
	encoder.ffmpeg, encoder.stdin = startFFmpeg(t, "-b:v 2M -f rtp_mpegts", "rtp://"+splitterAddress+"?pkt_size=1328")
	return encoder
}

// stop returns the packets that the splitter has sent.
func (e *rtpEncoder) stop() []string {
	e.t.Helper()
	stopFFmpeg(e.t, e.ffmpeg, e.stdin)
	return e.getPackets()
}

// expectDiscontinuities bounds the number of recorded packets that do not directly follow their predecessor in sent.
func (r *rtpRecorder) expectDiscontinuities(name string, sent []string, minCount, maxCount int) {
	r.t.Helper()
	indices := map[string]int{}
	for index, packet := range sent {
		indices[packet] = index
	}
	var discontinuities [][2]int
	for packets := r.getPackets(); len(packets) > 1; packets = packets[1:] {
		if previous, next := indices[packets[0]], indices[packets[1]]; next != previous+1 {
			discontinuities = append(discontinuities, [2]int{previous, next})
		}
	}
	r.t.Logf("%s has discontinuities between the packets %v", name, discontinuities)
	if count := len(discontinuities); count < minCount || count > maxCount {
		r.t.Errorf("%s has %d discontinuities, expected %d to %d", name, count, minCount, maxCount)
	}
}
