package test

import (
	"errors"
	"io"
	"strings"
	"syscall"
	"testing"

	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

func TestInterruptedPipelineAbortsTheTransmission(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.MeshTopology)
	stream := startNativeStream(t, cluster, 1)
	receive := harness.StartCommand(t, "receive", "native", "--follow", "--dir", cluster.Directory)
	harness.WaitUntil(t, "receive is ready", func() bool { return strings.Contains(receive.ReadStderr(), "Receiving") })
	for range 10 {
		send := harness.NewCommand(t, "send", "native", "--message-size", "4", "--dir", cluster.Directory)
		input := must.Get(send.StdinPipe())
		must.Get(io.WriteString(input, "part"))
		if err := send.Start(); err != nil {
			t.Fatal(err)
		}
		stream.expectNext("part")
		if err := errors.Join(send.Process.Signal(syscall.SIGINT), input.Close()); err != nil || send.Wait() == nil {
			t.Fatalf("send ended with %v, expected a failure; the signal's error is %v", send.ProcessState, err)
		}
		stream.expectNext("discontinuity (sender-abort)")
	}
	harness.WaitUntil(t, "receive has reported an abort", func() bool { return strings.Contains(receive.ReadStderr(), "sender-abort") })
	receive.SendSignal(syscall.SIGTERM)
	if result := receive.Wait(); result.ExitStatus != 1 {
		t.Errorf("receive has the result %+v, expected status 1", result)
	}
}

func TestReceiverEndsIfTheSourceRestartsWithAFinishedTransmission(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.MeshTopology)
	stream := startNativeStream(t, cluster, 1)
	sender := stream.openAndSend("first")
	stream.expectNext("first")
	cluster.ApplyFault("kill", "east")
	if err := sender.Finish(); err != nil {
		t.Fatal(err)
	}
	cluster.ApplyFault("kill", "studio")
	cluster.ApplyFault("restart", "studio")
	cluster.ApplyFault("restart", "east")
	_, err := stream.receiver.Receive()
	for errors.As(err, new(*client.DiscontinuityError)) {
		_, err = stream.receiver.Receive()
	}
	if !errors.Is(err, io.EOF) {
		t.Errorf("the error is %v, expected io.EOF", err)
	}
}
