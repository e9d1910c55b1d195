// Package gatewaytest stands in for the event loop in the tests of drivers.
package gatewaytest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/poller"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/testwait"
)

// Timeout bounds each wait. Only a failing test reaches it.
const Timeout = 20 * time.Second

// NewStreamInfo describes a stream of 8 Mbit/s with the default burst.
func NewStreamInfo() *driver.StreamInfo {
	return &driver.StreamInfo{Number: 1, ID: "match", RateBps: 8e6, Burst: time.Second}
}

// WaitUntil polls isMet, and fails the test after Timeout.
func WaitUntil(t testing.TB, condition string, isMet func() bool) {
	t.Helper()
	testwait.PollUntil(t, Timeout, time.Millisecond, condition, isMet)
}

// FindFreePort returns a UDP port that no loopback socket is bound to.
func FindFreePort(t testing.TB) uint16 {
	t.Helper()
	socket, err := udpbatch.Listen("127.0.0.1:0", udpbatch.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	return socket.LocalAddress().Port()
}

// BuildMessages returns count distinct messages of size bytes that start with prefix.
func BuildMessages(prefix string, count, size int) []string {
	messages := make([]string, count)
	for index := range messages {
		unit := fmt.Sprintf("%s-%d.", prefix, index)
		messages[index] = strings.Repeat(unit, size/len(unit)+1)[:size]
	}
	return messages
}

// ParseEndpoint parses a URL. The empty URL selects the native protocol.
func ParseEndpoint(t testing.TB, url string, direction endpoint.Direction) endpoint.Endpoint {
	t.Helper()
	if url == "" {
		return endpoint.NewNative(direction)
	}
	address, err := endpoint.Parse(url, direction)
	if err != nil {
		t.Fatal(err)
	}
	return address
}

// Recorder is a driver.Ingress that keeps what it is offered.
type Recorder struct {
	Messages []string
	// Arrivals holds the arrival of every message so far.
	Arrivals []monotime.Time
	// StartIndices holds the length of Messages at each StartTransmission.
	StartIndices []int
	// Ends holds the argument of each EndTransmission.
	Ends []bool
	// LossIndices holds the length of Messages at each ReportLoss.
	LossIndices []int
	// AdmissionTime is the result of ComputeAdmissionTime.
	AdmissionTime monotime.Time
	// IsBacklogged is the result of HasBacklog.
	IsBacklogged bool
}

// Offer implements driver.Ingress.
func (r *Recorder) Offer(arrival monotime.Time, message []byte) bool {
	r.Messages, r.Arrivals = append(r.Messages, string(message)), append(r.Arrivals, arrival)
	return true
}

// ComputeAdmissionTime implements driver.Ingress.
func (r *Recorder) ComputeAdmissionTime(int) monotime.Time { return r.AdmissionTime }

// ReportLoss implements driver.Ingress.
func (r *Recorder) ReportLoss() { r.LossIndices = append(r.LossIndices, len(r.Messages)) }

// StartTransmission implements driver.Ingress.
func (r *Recorder) StartTransmission() { r.StartIndices = append(r.StartIndices, len(r.Messages)) }

// EndTransmission implements driver.Ingress.
func (r *Recorder) EndTransmission(isComplete bool) { r.Ends = append(r.Ends, isComplete) }

// HasBacklog implements driver.Ingress.
func (r *Recorder) HasBacklog() bool { return r.IsBacklogged }

// Input is an open driver.Input with the Recorder that it is polled into.
type Input struct {
	driver.Input
	Recorder
	t testing.TB
}

// OpenInput opens url until the test ends.
func OpenInput(t testing.TB, driver driver.Driver, url string) *Input {
	t.Helper()
	input, err := driver.OpenInput(monotime.Now(), NewStreamInfo(), ParseEndpoint(t, url, endpoint.Input))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(input.Close)
	return &Input{Input: input, t: t}
}

// PollStatus polls the input once and returns its status.
func (i *Input) PollStatus() (status api.InputStatus) {
	i.Poll(monotime.Now(), &i.Recorder)
	i.FillStatus(&status)
	return status
}

// ExpectMessages requires that the messages since the previous call are exactly expected.
func (i *Input) ExpectMessages(expected ...string) {
	i.t.Helper()
	WaitUntil(i.t, fmt.Sprintf("the input has %d messages", len(expected)), func() bool {
		i.PollStatus()
		return len(i.Messages) >= len(expected)
	})
	if !slices.Equal(i.Messages, expected) {
		i.t.Fatalf("the input got %.12q, expected %.12q", i.Messages, expected)
	}
	i.Messages = nil
}

// ExpectWakeUp requires that send wakes an event loop that waits for the input.
func (i *Input) ExpectWakeUp(send func()) {
	i.t.Helper()
	linkSocket, err := udpbatch.Listen("127.0.0.1:0", udpbatch.Options{}) // It stays idle.
	if err != nil {
		i.t.Fatal(err)
	}
	defer linkSocket.Close()
	events, err := poller.New(linkSocket.Descriptor())
	if err != nil {
		i.t.Fatal(err)
	}
	defer events.Close()
	if input, isAsync := i.Input.(driver.AsyncInput); !isAsync || input.SetPoller(events) != nil {
		i.t.Fatalf("%T accepts no poller", i.Input)
	}
	send()
	if deadline := monotime.Now().Add(Timeout); events.Wait(deadline) != nil || monotime.Now() >= deadline {
		i.t.Fatalf("the input has not woken the event loop after %v", Timeout)
	}
}

// Output is an open driver.Output.
type Output struct{ driver.Output }

// OpenOutput opens url until the test ends.
func OpenOutput(t testing.TB, driver driver.Driver, url string) Output {
	t.Helper()
	output, err := driver.OpenOutput(monotime.Now(), NewStreamInfo(), ParseEndpoint(t, url, endpoint.Output))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(output.Close)
	return Output{output}
}

// WriteMessages writes and flushes messages.
func (o Output) WriteMessages(messages ...string) {
	for _, message := range messages {
		o.Write(monotime.Now(), []byte(message))
	}
	o.Flush(monotime.Now())
}

// GetStatus returns the output's status.
func (o Output) GetStatus() (status api.OutputStatus) {
	o.FillStatus(&status)
	return status
}
