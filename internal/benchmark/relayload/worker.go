package relayload

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"runtime"
	"time"

	"golang.org/x/crypto/curve25519"
	"golang.org/x/sync/errgroup"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/node"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// senderDelay is the time from the tables' installation to the first message.
const senderDelay = time.Second

// identity is the first message to a worker, which answers with its address.
type identity struct {
	ID         string
	Period     time.Duration
	ShardCount int
}

// assignment is the second message to a worker, which answers with a sample.
type assignment struct {
	Links       []nodeapi.Link
	Streams     []nodeapi.Stream
	Rates       probe.Rates
	ClockOrigin time.Duration
	Duration    time.Duration
}

// RunWorker runs one node of a scenario until input ends.
func RunWorker(ctx context.Context, input io.Reader, output io.Writer) error {
	decoder, encoder := json.NewDecoder(input), json.NewEncoder(output)
	var self identity
	if err := decoder.Decode(&self); err != nil {
		return err
	}
	endpoints := newEndpoints()
	options := buildNodeOptions(self, endpoints)
	node.TuneRuntime()
	running, err := node.New(options)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error { return running.Run(ctx) })
	if err = serveAssignment(ctx, running, endpoints, decoder, encoder); err == nil {
		// The node stays up until every other one has finished its measurement.
		_, err = io.Copy(io.Discard, input)
	}
	cancel()
	return errors.Join(err, group.Wait())
}

// newUncheckedIdentity has no certificate. Those are checked only in handshakes, which are not measured.
func newUncheckedIdentity() link.Identity {
	privateKey := make([]byte, curve25519.ScalarSize)
	_, _ = rand.Read(privateKey) // It cannot fail.
	return link.Identity{
		GetKey: func() ([]byte, []byte) { return privateKey, nil }, VerifyPeer: func(string, []byte, []byte) error { return nil },
	}
}

func buildNodeOptions(self identity, endpoints *endpoints) node.Options {
	options := node.Options{
		ID: self.ID, Address: "127.0.0.1:0", Period: self.Period, ShardCount: self.ShardCount, CoreCount: runtime.GOMAXPROCS(0),
		Identity: newUncheckedIdentity(),
	}
	if self.ID != relayID {
		options.NewGateway = endpoints.newGateway
		options.Listen = endpoints.listen
	}
	return options
}

func serveAssignment(ctx context.Context, running *node.Node, endpoints *endpoints, decoder *json.Decoder, encoder *json.Encoder) error {
	var assigned assignment
	if err := errors.Join(encoder.Encode(running.Address()), decoder.Decode(&assigned)); err != nil {
		return err
	}
	if err := running.Apply(ctx, &nodeapi.Update{Snapshot: true, Links: assigned.Links, Streams: assigned.Streams}); err != nil {
		return err
	}
	sleepUntil := func(offset time.Duration) { time.Sleep(assigned.ClockOrigin + offset - monotime.ReadHostClock()) }
	sleepUntil(senderDelay)
	endpoints.probes.SetRates(assigned.Rates)

	sleepUntil(warmUpTime)
	resetErr := running.Execute(ctx, func(monotime.Time) { endpoints.latencies.Reset() })
	first, firstErr := takeReading(ctx, running)
	sleepUntil(warmUpTime + assigned.Duration)
	last, lastErr := takeReading(ctx, running)

	measured, deliveryErr := compareReadings(first, last), error(nil)
	executeErr := running.Execute(ctx, func(monotime.Time) {
		measured.Latencies, deliveryErr = endpoints.latencies.Export(), endpoints.checkDelivery()
	})
	if err := errors.Join(resetErr, firstErr, lastErr, executeErr, deliveryErr, last.checkLinks()); err != nil {
		return err
	}
	return encoder.Encode(measured)
}
