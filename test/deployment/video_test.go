package deployment_test

import (
	"bytes"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// videoFlow is an ffmpeg encoder that sends H.264 in MPEG-TS over UDP, and a receiver that records it.
type videoFlow struct {
	t        *testing.T
	encoder  *exec.Cmd
	stdin    io.Writer
	sentFile string

	mutex    sync.Mutex
	received []byte
}

// startVideoFlow passes encoderOptions, which are separated by spaces, to ffmpeg.
func startVideoFlow(t *testing.T, inputAddress, outputAddress, encoderOptions string) *videoFlow {
	flow := &videoFlow{t: t, sentFile: filepath.Join(t.TempDir(), "sent.ts")}
	go flow.recordDatagrams(listenUDP(t, outputAddress))
	flow.encoder, flow.stdin = startFFmpeg(t, encoderOptions+" -map 0 -f tee", "[f=mpegts]"+flow.sentFile+"|[f=mpegts]udp://"+inputAddress)
	return flow
}

func listenUDP(t *testing.T, address string) *net.UDPConn {
	socket := must.Get(net.ListenUDP("udp", must.Get(net.ResolveUDPAddr("udp", address))))
	t.Cleanup(func() { socket.Close() })
	if err := socket.SetReadBuffer(4 << 20); err != nil {
		t.Fatal(err)
	}
	return socket
}

// startFFmpeg encodes a test picture in real time, until stopFFmpeg.
func startFFmpeg(t *testing.T, options, output string) (ffmpeg *exec.Cmd, stdin io.Writer) {
	arguments := strings.Fields("-v error -re -f lavfi -i testsrc2=size=640x360:rate=25 -c:v libx264 -preset ultrafast -tune zerolatency -threads 1 " + options)
	ffmpeg = exec.CommandContext(t.Context(), "ffmpeg", append(arguments, output)...)
	ffmpeg.Stderr, stdin = os.Stderr, must.Get(ffmpeg.StdinPipe())
	if err := ffmpeg.Start(); err != nil {
		t.Fatal(err)
	}
	return ffmpeg, stdin
}

func stopFFmpeg(t *testing.T, ffmpeg *exec.Cmd, stdin io.Writer) {
	t.Helper()
	must.Get(io.WriteString(stdin, "q"))
	if err := ffmpeg.Wait(); err != nil {
		t.Fatalf("ffmpeg: %v", err)
	}
}

func (f *videoFlow) recordDatagrams(socket net.Conn) {
	buffer := make([]byte, api.MaxMessageSize)
	for {
		size, err := socket.Read(buffer)
		if err != nil {
			return
		}
		f.mutex.Lock()
		f.received = append(f.received, buffer[:size]...)
		f.mutex.Unlock()
	}
}

func (f *videoFlow) getReceived() []byte {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.received
}

// waitForDelivery waits until the receiver has about one more second of video.
func (f *videoFlow) waitForDelivery() {
	f.t.Helper()
	expectedSize := len(f.getReceived()) + 250_000
	harness.WaitUntil(f.t, "video arrives", func() bool { return len(f.getReceived()) >= expectedSize })
}

// stopAndVerify stops the encoder and requires that the receiver has exactly its output.
func (f *videoFlow) stopAndVerify() {
	f.t.Helper()
	stopFFmpeg(f.t, f.encoder, f.stdin)
	sent := must.Get(os.ReadFile(f.sentFile))
	harness.WaitUntil(f.t, "the receiver has all the video or differs from it", func() bool {
		received := f.getReceived()
		return len(received) == len(sent) || !bytes.HasPrefix(sent, received)
	})
	if received := f.getReceived(); !bytes.Equal(received, sent) {
		f.t.Fatalf("the %d received bytes differ from the %d sent bytes", len(received), len(sent))
	}
	f.t.Logf("the receiver has exactly the %d bytes that ffmpeg sent", len(sent))
}
