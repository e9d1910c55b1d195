package test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

var (
	transmissionScheduleCount = flag.Uint64("transmission-schedules", 2, "number of random schedules of faults and changes around native transmissions")
	firstTransmissionSeed     = flag.Uint64("first-transmission-seed", 1, "seed of the first of those schedules")
)

// transmission is one file on its own stream.
type transmission struct {
	streamID        string
	file            []byte
	start, duration time.Duration
	partCount       int
}

// send repeats the whole file after a failure, as a user would.
func (m transmission) send(t *testing.T, cluster *harness.Cluster) {
	time.Sleep(m.start)
	for deadline := time.Now().Add(harness.Timeout); ; {
		sender, err := cluster.Client.OpenSender(t.Context(), m.streamID)
		for part := range slices.Chunk(m.file, len(m.file)/m.partCount) {
			if err == nil {
				err = sender.Send(slices.Collect(slices.Chunk(part, 1316))...)
				time.Sleep(m.duration / time.Duration(m.partCount))
			}
		}
		if err == nil {
			err = sender.Finish()
		}
		if t.Logf("the sender of %s ended with error %v", m.streamID, err); err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Errorf("the sender of %s has not finished after %v", m.streamID, harness.Timeout)
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// reception is what one receiver has got up to its end.
type reception struct {
	output     []byte
	isComplete bool
	report     string
}

// receiveFunc starts a receiver. wait returns at its end, which stop forces.
type receiveFunc func(t *testing.T, cluster *harness.Cluster, streamID, site string) (wait func() reception, stop func())

func startReceiveCommand(t *testing.T, cluster *harness.Cluster, streamID, site string) (wait func() reception, stop func()) {
	process := harness.StartCommand(t, "receive", streamID, "--site", site, "--dir", cluster.Directory)
	harness.WaitUntil(t, "receive is ready", func() bool { return strings.Contains(process.ReadStderr(), "Receiving") })
	return func() reception {
		result := process.Wait()
		return reception{output: []byte(result.Stdout), isComplete: result.ExitStatus == 0, report: result.Stderr}
	}, func() { process.SendSignal(syscall.SIGTERM) }
}

func startGoReceiver(t *testing.T, cluster *harness.Cluster, streamID, site string) (wait func() reception, stop func()) {
	receiver := must.Get(cluster.Client.OpenReceiver(t.Context(), streamID, site))
	return func() (got reception) {
		defer receiver.Close()
		for {
			switch message, err := receiver.Receive(); {
			case err == nil:
				got.output = append(got.output, message...)
			case errors.Is(err, io.EOF):
				got.isComplete = receiver.VerifyTransmission()
				return got
			default:
				if got.report += fmt.Sprintf("%v at byte %d\n", err, len(got.output)); !errors.As(err, new(*client.DiscontinuityError)) {
					return got
				}
			}
		}
	}, receiver.Close
}

func TestReceiverSucceedsExactlyWithTheWholeTransmission(t *testing.T) {
	for seed := *firstTransmissionSeed; seed < *firstTransmissionSeed+*transmissionScheduleCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runTransmissionSchedule(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func runTransmissionSchedule(t *testing.T, random *rand.Rand) {
	cluster, transmissions := harness.StartCluster(t, transmissionTopology), make([]transmission, transmissionCount)
	disturbances, expired := drawDisturbances(random), make(chan struct{})
	var senders, receivers sync.WaitGroup
	defer receivers.Wait()
	defer func() { time.AfterFunc(harness.Timeout, func() { close(expired) }) }()
	defer senders.Wait()
	for index := range transmissions {
		sent := drawTransmission(random, index)
		transmissions[index] = sent
		cluster.CreateStream(sent.streamID, api.StreamSpec{Source: "studio", Receivers: []string{"east", "west"}, RateMbps: 1})
		for site := range transmissionGateways {
			for kind, start := range map[string]receiveFunc{"receive": startReceiveCommand, "the Go client": startGoReceiver} {
				wait, stop := start(t, cluster, sent.streamID, site)
				name, ended := fmt.Sprintf("%s of %s at %s", kind, sent.streamID, site), make(chan reception, 1)
				go func() { ended <- wait() }()
				receivers.Go(func() {
					select {
					case got := <-ended:
						checkReception(t, name, sent, got, disturbances.restartsEveryGateway(site))
					case <-expired:
						stop()
						got := <-ended
						t.Errorf("%s has not ended %v after the last fault and sender, with %d bytes: %q", name, harness.Timeout, len(got.output), got.report)
					}
				})
			}
		}
	}
	for _, sent := range transmissions {
		senders.Go(func() { sent.send(t, cluster) })
	}
	disturbances.apply(t, cluster)
}

func checkReception(t *testing.T, name string, sent transmission, got reception, hasRestarted bool) {
	isWhole := bytes.Equal(got.output, sent.file)
	err := fmt.Errorf("%s: isComplete is %t and isWhole is %t, with %d of %d bytes: %q", name, got.isComplete, isWhole, len(got.output), len(sent.file), got.report)
	hasLostOnlyTheEnd := strings.Contains(got.report, fmt.Sprintf("(loss) at byte %d", len(sent.file)))
	switch hasDiscontinuity := strings.Contains(got.report, "discontinuity"); {
	case isWhole != got.isComplete, isWhole && hasDiscontinuity && !hasRestarted && !hasLostOnlyTheEnd:
		t.Error(err)
	case isWhole && hasDiscontinuity:
		knownbug.TolerateFailure(t, "pair-receiver-false-discontinuity", err)
	}
}

func TestReceiversLearnOfAnEndThatTheSourceGatewayHasLost(t *testing.T) {
	// The end is soft state of the leader, which a stall of the host cannot replace if it is the only manager.
	cluster := harness.StartCluster(t, transmissionTopology+"managers: [{id: manager-1}]\n")
	sent := transmission{streamID: "file", file: bytes.Repeat([]byte("content"), 1000), partCount: 1}
	cluster.CreateStream(sent.streamID, api.StreamSpec{Source: "studio", Receivers: []string{"east", "west"}, RateMbps: 1})
	const endTimeout = 15 * time.Second
	var deadline time.Time
	waits := map[string]func() reception{}
	for site := range transmissionGateways {
		wait, stop := startReceiveCommand(t, cluster, sent.streamID, site)
		waits[site] = func() reception {
			timer := time.AfterFunc(time.Until(deadline), stop)
			got := wait()
			if !timer.Stop() {
				t.Errorf("receive at %s has not ended %v after the last restart", site, endTimeout)
			}
			return got
		}
	}
	// east restarts ahead of the transmission, and west misses all of it.
	for _, command := range []string{"kill east-a", "kill east-b", "restart east-a", "restart east-b", "kill west"} {
		cluster.RunCommand(strings.Fields("fault " + command)...)
	}
	sentAt := time.Now()
	// The source confirms an end before the leader has it only after waiting for 1 s.
	if sent.send(t, cluster); time.Since(sentAt) >= time.Second {
		harness.WaitUntil(t, "the leader has the end", func() bool {
			stream, err := cluster.Client.GetStream(t.Context(), sent.streamID)
			return err == nil && stream.InputStatus != nil && stream.InputStatus.LastFinish.ID != 0
		})
	}
	for _, command := range []string{"kill studio", "restart studio --disk empty", "restart west"} {
		cluster.RunCommand(strings.Fields("fault " + command)...)
	}
	deadline = time.Now().Add(endTimeout)
	for site, wait := range waits {
		if got := wait(); got.isComplete != bytes.Equal(got.output, sent.file) {
			t.Errorf("%s: isComplete is %t, with %d of %d bytes: %q", site, got.isComplete, len(got.output), len(sent.file), got.report)
		}
	}
}
