package test

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"flag"
	"io"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/gatewaytest"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/udpio"
	"github.com/palomar-broadcast/treecast/test/harness"
)

var transferMiB = flag.Int64("transfer-mib", 64, "size of the file that send and receive carry through a relay failure")

var gigabitTopology = strings.ReplaceAll(harness.MeshTopology, "capacity_mbps: 100,", "capacity_mbps: 1000,")

func TestSendAndReceiveCarryFileThroughRelayKill(t *testing.T) {
	cluster := harness.StartCluster(t, gigabitTopology)
	stream := cluster.CreateStream("file", newEastSpec(100, ""))
	sentSum, receivedSum := sha256.New(), sha256.New()
	receive := harness.NewCommand(t, "receive", "file", "--dir", cluster.Directory)
	receive.Stdout = receivedSum
	progress, _ := receive.StderrPipe()
	if err := receive.Start(); err != nil {
		t.Fatal(err)
	}
	if line, err := bufio.NewReader(progress).ReadString('\n'); !strings.HasPrefix(line, "Receiving") {
		t.Fatalf("receive wrote %q: %v", line, err)
	}

	send := harness.NewCommand(t, "send", "file", "--dir", cluster.Directory)
	send.Stderr = t.Output()
	input, _ := send.StdinPipe()
	startedAt, startErr := time.Now(), send.Start()
	file, halfSize := io.TeeReader(rand.NewChaCha8([32]byte{}), sentSum), *transferMiB<<19
	_, firstErr := io.CopyN(input, file, halfSize)
	cluster.ApplyFault("kill", stream.Plan.Primary["east"])
	_, secondErr := io.CopyN(input, file, halfSize)
	if err := errors.Join(startErr, firstErr, secondErr, input.Close(), send.Wait()); err != nil {
		t.Fatalf("send: %v", err)
	}
	defer time.AfterFunc(harness.Timeout, func() { _ = receive.Process.Kill() }).Stop()
	warnings, _ := io.ReadAll(progress)
	if err := receive.Wait(); err != nil || !bytes.Equal(receivedSum.Sum(nil), sentSum.Sum(nil)) {
		t.Errorf("receive: error %v, checksum %x, expected %x\n%s", err, receivedSum.Sum(nil), sentSum.Sum(nil), warnings)
	}
	t.Logf("%d MiB in %v", *transferMiB, time.Since(startedAt))
}

// nativeStream is a stream from studio to east with a client's Receiver.
type nativeStream struct {
	t        testing.TB
	cluster  *harness.Cluster
	receiver *client.Receiver
}

func startNativeStream(t testing.TB, cluster *harness.Cluster, rateMbps float64) nativeStream {
	t.Helper()
	cluster.CreateStream("native", newEastSpec(rateMbps, ""))
	return openNativeStream(t, cluster)
}

func openNativeStream(t testing.TB, cluster *harness.Cluster) nativeStream {
	t.Helper()
	receiver, err := cluster.Client.OpenReceiver(t.Context(), "native", "")
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(2*harness.Timeout, receiver.Close)
	return nativeStream{t, cluster, receiver}
}

func (n nativeStream) expectNext(expected string) {
	n.t.Helper()
	message, err := n.receiver.Receive()
	if string(message) != expected && (err == nil || !strings.Contains(err.Error(), expected)) {
		n.t.Fatalf("got message %q and error %v, expected %q", message, err, expected)
	}
}

func (n nativeStream) openAndSend(message string) *client.Sender {
	n.t.Helper()
	sender, err := n.cluster.Client.OpenSender(n.t.Context(), "native")
	if err == nil {
		err = sender.Send([]byte(message))
	}
	if err != nil {
		n.t.Fatal(err)
	}
	return sender
}

func TestNativeReceiverSeesEveryDiscontinuity(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	stream := startNativeStream(t, cluster, 1)
	if _, err := cluster.Client.OpenReceiver(t.Context(), "native", "west"); err == nil || !strings.Contains(err.Error(), "must be one of [east]") {
		t.Errorf("receiving at another site: got error %v", err)
	}

	aborted := stream.openAndSend("first")
	stream.expectNext("first")
	if err := aborted.Send(make([]byte, api.MaxMessageSize+1)); err == nil {
		t.Error("an oversized message was accepted")
	}
	aborted.Close()
	stream.expectNext("discontinuity (sender-abort)")

	interrupted := stream.openAndSend("second")
	stream.expectNext("second")
	cluster.ApplyFault("kill", "studio")
	if interrupted.Finish() == nil {
		t.Error("Finish succeeded without a gateway")
	}
	cluster.ApplyFault("restart", "studio")
	stream.expectNext("discontinuity (source-restart)")
	if err := stream.openAndSend("third").Finish(); err != nil {
		t.Fatal(err)
	}
	stream.expectNext("third")
	stream.expectNext(io.EOF.Error())

	cluster.ApplyFault("kill", "east")
	cluster.ApplyFault("restart", "east")
	stream.expectNext("discontinuity (reconnect)")

	// The restarted gateway may join the stream before or after the client reconnects.
	// A receiver that opens between two messages has no such race.
	cluster.WaitUntilHealthy()
	waitForStream(t, cluster, "native", "is joined again", func(s api.Stream) bool { return s.ReceiverStatus["east"].DiscontinuityCount == 1 })
	sender := stream.openAndSend("fourth")
	if message, err := stream.receiver.Receive(); string(message) != "fourth" {
		if err == nil || err.Error() != "discontinuity (join)" {
			t.Fatalf("got message %q and error %v, expected the message or a join", message, err)
		}
		stream.expectNext("fourth")
	}
	stream = openNativeStream(t, cluster)
	if err := sender.Send([]byte("fifth")); err != nil {
		t.Fatal(err)
	}
	stream.expectNext("discontinuity (join)")
	stream.expectNext("fifth")
	cluster.RunCommand("stream", "delete", "native")
	stream.expectNext("discontinuity (sender-abort)")
	stream.expectNext("does not exist")
}

// countBytes reads messages until the first error.
func (n nativeStream) countBytes() (byteCount int, err error) {
	for err == nil {
		var message []byte
		message, err = n.receiver.Receive()
		byteCount += len(message)
	}
	return byteCount, err
}

func TestSendHasBackpressureAndStopsAtOnce(t *testing.T) {
	const rateMbps, bytesPerSecond = 1.5, 187_500
	cluster := harness.StartCluster(t, strings.ReplaceAll(harness.MeshTopology, "capacity_mbps: 100,", "capacity_mbps: 2,"))
	stream := startNativeStream(t, cluster, rateMbps)

	// With their headers, these messages exceed what the source's log holds.
	const fileSize = 200_000
	send := harness.NewCommand(t, "send", "native", "--message-size", "1", "--dir", cluster.Directory)
	send.Stdin = bytes.NewReader(make([]byte, fileSize))
	startErr := send.Start()
	byteCount, receiveErr := stream.countBytes()
	if err := errors.Join(startErr, send.Wait()); err != nil || byteCount != fileSize || !errors.Is(receiveErr, io.EOF) {
		t.Fatalf("tiny messages: got %d of %d bytes and then %v; send: %v", byteCount, fileSize, receiveErr, err)
	}

	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		send = harness.NewCommand(t, "send", "native", "--dir", cluster.Directory)
		send.Stdin = strings.NewReader(strings.Repeat("a", 60*bytesPerSecond))
		startedAt := time.Now()
		if err := send.Start(); err != nil {
			t.Fatal(err)
		}
		for range 100 {
			stream.expectNext(strings.Repeat("a", 1316))
		}
		_, _ = send.Process.Signal(signal), send.Wait()
		// The stream may have accepted its burst of 1 s, and its rate while the sender ran.
		maxByteCount := int((time.Since(startedAt) + time.Second).Seconds() * bytesPerSecond)
		if byteCount, err := stream.countBytes(); byteCount > maxByteCount || !strings.Contains(err.Error(), "sender-abort") {
			t.Fatalf("%v: got %d more bytes and then %v, expected at most %d and an abort", signal, byteCount, err, maxByteCount)
		}
	}
}

func TestDeleteAfterSendDeliversTheWholeFile(t *testing.T) {
	cluster, outputURL := harness.StartCluster(t, harness.MeshTopology), "udp://"+harness.FindFreeUDPAddress(t)
	decoder, spec := gatewaytest.OpenInput(t, udpio.NewDriver(), outputURL), newEastSpec(1, "")
	spec.LatencyMs, spec.Outputs = nil, map[string]api.URLList{"east": {outputURL}}
	cluster.CreateStream("file", spec)
	messages := gatewaytest.BuildMessages("m", 120, 1316)
	send := harness.NewCommand(t, "send", "file", "--dir", cluster.Directory)
	send.Stdin, send.Stderr = strings.NewReader(strings.Join(messages, "")), t.Output()
	if err := send.Run(); err != nil {
		t.Fatal(err)
	}
	cluster.RunCommand("stream", "delete", "file")
	decoder.ExpectMessages(messages...)
}

func TestNativeExample(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	example := newProgram(t.Context(), "go", "run", "../examples/native", "-source", "studio", "-receiver", "east", "-config", cluster.GetConfigFile())
	example.Stderr = t.Output()
	if output, err := example.Output(); err != nil || string(output) != "one\ntwo\nthree\n" {
		t.Errorf("got %q and error %v", output, err)
	}
}
