package forwarding

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/grant"
)

// grantFixture is a chain whose last node is a relay outside the plan. The stream has the generations 2 and 3, and an end.
type grantFixture struct {
	*chain
	relay *Engine
	key   ed25519.PrivateKey
	// tableGrant is in the table of relay.
	tableGrant grant.Grant
}

func newGrantFixture() *grantFixture {
	f := &grantFixture{chain: newChain(api.ModeReliable), key: grant.GenerateKey()}
	f.relay = f.engines[relayIndex]
	publicKey := ed25519.PublicKey(f.key[ed25519.SeedSize:])
	entry := f.relay.FindStream(testStream).entry
	entry.Routes = []nodeapi.Route{{Generation: 1, ReservedBps: 470e6, PrimaryParent: chainIDs[sourceIndex]}}
	entry.OldestGeneration = 2
	entry.BacklogAge = 10 * time.Second
	entry.EndAt = time.Unix(1e9, 0)
	entry.Grant = nodeapi.Grant{Generation: 3, ReservedBps: 470e6}
	entry.Grant.Signature = grant.FromEntry(&entry, grant.GetKeyID(publicKey)).Sign(f.key)
	f.tableGrant = grant.FromEntry(&entry, grant.GetKeyID(publicKey))
	links := []nodeapi.Link{newChainLink(sourceIndex, 1e9), newChainLink(receiverIndex, 1e9)}
	links[1].AllowsGrafts = true
	f.relay.Apply(f.now, &nodeapi.Update{Snapshot: true, GrantKey: publicKey, Links: links, Streams: []nodeapi.Stream{entry}})
	f.countForwardedPackets()
	return f
}

func (f *grantFixture) requestGraft(serial uint32, distance uint8, presented grant.Grant) {
	request := wire.Graft{From: wire.PacketID{Stream: testStream}, Serial: serial, Distance: distance, Grant: presented}
	f.relay.receiveRestorationFrame(f.now, f.relay.peers[1], wire.FrameGraft, request.Append(nil))
}

// countForwardedPackets publishes ten packets, and returns how many leave for the node outside the plan.
func (f *grantFixture) countForwardedPackets() int {
	sentBytes := f.relay.ListLinks()[1].SentPayloadBytes
	f.run(2 * time.Millisecond)
	for range 10 {
		f.publish(1)
	}
	f.run(10 * time.Millisecond)
	return int(f.relay.ListLinks()[1].SentPayloadBytes-sentBytes) / len(testPayload)
}

func TestOnlyACurrentGrantOfTheManagersGetsTheStream(t *testing.T) {
	for name, test := range map[string]struct {
		edit func(*grant.Grant)
		// signer, if set, signs the grant after the edit.
		signer            string
		isServed          bool
		verificationCount uint64
	}{
		"that of the table":        {edit: func(*grant.Grant) {}, isServed: true},
		"other live generation":    {func(g *grant.Grant) { g.Generation = 2 }, "manager", true, 1},
		"later end":                {func(g *grant.Grant) { g.End++ }, "manager", true, 1},
		"none":                     {edit: func(g *grant.Grant) { *g = grant.Grant{} }},
		"no signature":             {edit: func(g *grant.Grant) { clear(g.Signature[:]) }, verificationCount: 1},
		"forged":                   {func(*grant.Grant) {}, "relay", false, 1},
		"altered priority":         {edit: func(g *grant.Grant) { g.Priority++ }, verificationCount: 1},
		"altered rate":             {edit: func(g *grant.Grant) { g.ReservedBps-- }, verificationCount: 1},
		"altered generation":       {edit: func(g *grant.Grant) { g.Generation++ }, verificationCount: 1},
		"altered end":              {edit: func(g *grant.Grant) { g.End++ }, verificationCount: 1},
		"other stream":             {func(g *grant.Grant) { g.Stream++ }, "manager", false, 0},
		"expired by a replacement": {func(g *grant.Grant) { g.Generation = 1 }, "manager", false, 1},
		"expired before the end":   {func(g *grant.Grant) { g.End-- }, "manager", false, 1},
		"expired with its key":     {func(g *grant.Grant) { g.KeyID += 2 }, "manager", false, 0},
	} {
		f := newGrantFixture()
		presented := f.tableGrant
		test.edit(&presented)
		if key := map[string]ed25519.PrivateKey{"manager": f.key, "relay": grant.GenerateKey()}[test.signer]; key != nil {
			copy(presented.Signature[:], presented.Sign(key))
		}
		f.requestGraft(1, 1, presented)
		count := f.countForwardedPackets()
		f.requestGraft(1, 1, presented)
		if (count > 0) != test.isServed || f.relay.counters.GrantVerificationCount != test.verificationCount {
			t.Errorf("%s: %d packets after %d verifications, expected isServed=%v after %d",
				name, count, f.relay.counters.GrantVerificationCount, test.isServed, test.verificationCount)
		}
	}
}

func TestGraftWaitsForItsVerdictOutsideTheLoop(t *testing.T) {
	for _, isCancelled := range []bool{false, true} {
		f := newGrantFixture()
		var tasks []func()
		f.relay.config.RunInBackground = func(task func()) { tasks = append(tasks, task) }
		presented := f.tableGrant
		presented.Generation = 2
		copy(presented.Signature[:], presented.Sign(f.key))
		f.requestGraft(1, 1, presented)
		f.requestGraft(1, 1, presented)
		if count := f.countForwardedPackets(); count > 0 || len(tasks) != 1 || len(f.relay.grants.requests) != 1 {
			t.Fatalf("%d packets, %d tasks and %d requests before the verdict, expected 0, 1 and 1", count, len(tasks), len(f.relay.grants.requests))
		}
		if isCancelled {
			f.requestGraft(1, 0, grant.Grant{})
		}
		tasks[0]()
		if count := f.countForwardedPackets(); (count == 0) != isCancelled {
			t.Errorf("isCancelled=%v: %d packets after the verdict", isCancelled, count)
		}
	}
}

func TestForgedGrantsOfOnePeerCauseBoundedWork(t *testing.T) {
	f := newGrantFixture()
	forged := f.tableGrant
	forged.Priority++
	for serial := range uint32(2 * maxUnverifiedGraftCount) {
		f.requestGraft(serial, 1, forged)
	}
	count, counters := f.countForwardedPackets(), &f.relay.counters
	if count > 0 || counters.GrantVerificationCount != maxUnverifiedGraftCount || counters.InvalidGrantCount != maxUnverifiedGraftCount {
		t.Errorf("%d packets, counters %+v, expected no packet and %d invalid grants", count, *counters, maxUnverifiedGraftCount)
	}
}

// BenchmarkGraftRequest measures the event loop's part of a repeated request, and the verification that it leaves to the background.
func BenchmarkGraftRequest(b *testing.B) {
	f := newGrantFixture()
	b.Run("loop", func(b *testing.B) {
		for b.Loop() {
			f.requestGraft(1, 1, f.tableGrant)
			f.relay.peers[1].control.clear()
		}
	})
	b.Run("verification", func(b *testing.B) {
		for b.Loop() {
			f.tableGrant.Verify(f.relay.grants.key)
		}
	})
}
