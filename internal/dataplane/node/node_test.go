package node

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/pki/pkitest"
)

func TestStreamCrossesARelayAndIsReported(t *testing.T) {
	const packetCount = 500
	authority := pkitest.NewAuthority(t)
	var input, output countingGateway
	source := startNode(t, authority.IssueCredentials("source", pki.RoleGateway), Options{NewGateway: input.attachEngine})
	relay := startNode(t, authority.IssueCredentials("relay", pki.RoleRelay), Options{})
	receiver := startNode(t, authority.IssueCredentials("receiver", pki.RoleGateway), Options{NewGateway: output.attachEngine})

	var firstReport *nodeapi.Report
	_ = relay.Execute(t.Context(), func(monotime.Time) { // The blocked relay cannot refuse the handshake.
		receiver.installTable([]*testNode{relay}, newStreamEntry("relay"))
		firstReport, _ = receiver.BuildReport(t.Context(), false)
	})
	if report := firstReport; report.Installed.Index != 1 || len(report.Unconfirmed) != 1 || report.Links[0].DownReason != "starting" {
		t.Fatalf("first report = %+v, expected index 1, an unconfirmed generation and a starting link", report)
	}
	relay.installTable([]*testNode{source, receiver}, newStreamEntry("source", "receiver"))
	source.installTable([]*testNode{relay}, newStreamEntry("", "relay"))
	receiver.waitForStatus("a marker", func(Status) bool {
		report, _ := receiver.BuildReport(t.Context(), false)
		return len(report.Unconfirmed) == 0
	})
	<-receiver.Changes()

	_, _ = relay.BuildReport(t.Context(), true)
	input.publishLimit.Store(packetCount)
	receiver.waitForStatus("every packet", func(Status) bool { return output.deliveredCount.Load() == packetCount })
	if report, _ := relay.BuildReport(t.Context(), true); report.Measurements.SentBps["receiver"] <= report.Measurements.SentBps["source"] {
		t.Errorf("SentBps = %v, expected the higher rate towards the receiver", report.Measurements.SentBps)
	}

	receiver.stop()
	if _, err := receiver.GetStatus(t.Context()); !errors.Is(err, ErrStopped) || !output.isClosed {
		t.Errorf("after Run, GetStatus = %v and the gateway's isClosed = %t; expected ErrStopped and true", err, output.isClosed)
	}
}

func TestInvalidDatagramsAreCountedAndKeepNoLinkUp(t *testing.T) {
	authority, recorder := pkitest.NewAuthority(t), &recordingConn{}
	a := startNode(t, authority.IssueCredentials("a", pki.RoleRelay), Options{})
	b := startNode(t, authority.IssueCredentials("b", pki.RoleRelay), Options{Listen: recorder.listen})
	connectNodes(a, b)
	b.waitForStatus("the link to come up", areLinksUp)

	var replayed []byte
	_ = b.Execute(t.Context(), func(monotime.Time) {
		for _, datagram := range recorder.datagrams {
			if header, _ := wire.ParseHeader(datagram); header.Type == wire.Transport {
				replayed = datagram
			}
		}
	})
	forged := bytes.Clone(replayed)
	forged[wire.HeaderSize-3]++ // a counter that a has not used
	a.stop()
	socket, err := net.DialUDP("udp", net.UDPAddrFromAddrPort(a.Address()), net.UDPAddrFromAddrPort(b.Address()))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()

	b.waitForStatus("a timeout of the link, and each kind of drop", func(status Status) bool {
		for _, datagram := range [][]byte{replayed, forged, replayed[:wire.HeaderSize]} {
			_, _ = socket.Write(datagram)
		}
		counters := status.Engine
		return !status.Links[0].Up && counters.ReplayedCount > 0 && counters.UnauthenticatedCount > 0 && counters.MalformedCount > 0
	})
}

func TestLinkNeedsTheNeighboursOwnCertificate(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	for name, credentials := range map[string]*pki.Credentials{
		"another node":    authority.IssueCredentials("c", pki.RoleRelay),
		"another cluster": pkitest.NewAuthority(t).IssueCredentials("a", pki.RoleRelay),
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startNode(t, credentials, Options{ID: "a"}), startNode(t, authority.IssueCredentials("b", pki.RoleRelay), Options{})
			connectNodes(a, b)
			status := b.waitForStatus("refused handshakes", func(status Status) bool { return status.Links[0].DownReason == "certificate" })
			if link := status.Links[0]; link.Up || !strings.Contains(link.DownDetail, "certificate") || link.ReceivedBytes > 0 {
				t.Errorf("link = %+v, expected it down with the certificate's error and no authenticated byte", link)
			}
		})
	}
}

func TestRemovedNeighbourLosesItsSession(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	a, b := startNode(t, authority.IssueCredentials("a", pki.RoleRelay), Options{}), startNode(t, authority.IssueCredentials("b", pki.RoleRelay), Options{})
	connectNodes(a, b)
	a.waitForStatus("the link to come up", areLinksUp)
	before := b.waitForStatus("the link to come up", areLinksUp)

	b.installTable(nil)
	a.waitForStatus("the link to go down", func(status Status) bool { return !areLinksUp(status) })
	b.waitForStatus("dropped datagrams", func(status Status) bool { return status.Engine.UnknownSessionCount > before.Engine.UnknownSessionCount })
}

func TestLinkComesUpOnSecondaryAddressesOfWildcardListeners(t *testing.T) {
	authority, options := pkitest.NewAuthority(t), Options{Address: ":0"}
	nodes := []*testNode{startNode(t, authority.IssueCredentials("a", pki.RoleRelay), options), startNode(t, authority.IssueCredentials("b", pki.RoleRelay), options)}
	for index, node := range nodes {
		// The kernel selects 127.0.0.1 as the source address.
		peer := nodes[1-index]
		entry := nodeapi.Link{Peer: peer.options.ID, Address: fmt.Sprintf("127.0.0.%d:%d", 2+index, peer.Address().Port()), CapacityBps: 1e9, MTU: 1500}
		if err := node.Apply(t.Context(), &nodeapi.Update{Links: []nodeapi.Link{entry}}); err != nil {
			t.Fatal(err)
		}
	}
	for _, node := range nodes {
		node.waitForStatus("the link to come up", areLinksUp)
	}
}

func TestSendErrorIsReportedAndLogged(t *testing.T) {
	var log bytes.Buffer
	node := startNode(t, pkitest.NewAuthority(t).IssueCredentials("a", pki.RoleRelay), Options{Logger: slog.New(slog.NewTextHandler(&log, nil))})
	// The kernel refuses to send to port 0.
	if err := node.Apply(t.Context(), &nodeapi.Update{Links: []nodeapi.Link{{Peer: "b", Address: "127.0.0.1:0", CapacityBps: 1e9, MTU: 1500}}}); err != nil {
		t.Fatal(err)
	}
	node.waitForStatus("a diagnosis", func(status Status) bool { return status.Links[0].DownReason == "send-error" })
	report, _ := node.BuildReport(t.Context(), false)
	const expected = "send to 127.0.0.1:0: invalid argument"
	if node.stop(); report.Links[0].DownDetail != expected || strings.Count(log.String(), expected) != 1 {
		t.Errorf("report has %+v and the log %q, expected %q once in each", report.Links, log.String(), expected)
	}
}

func TestNewRejectsInvalidOptions(t *testing.T) {
	for expected, options := range map[string]Options{
		"loop period is 1s": {Address: "127.0.0.1:0", Period: time.Second},
		`"127.0.0.1"`:       {Address: "127.0.0.1"},
	} {
		if _, err := New(options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("New = %v, expected an error with %s", err, expected)
		}
	}
}
