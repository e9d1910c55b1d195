package node

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/pki/pkitest"
)

func TestRetainedMessagesReachTheEmulatorInOrder(t *testing.T) {
	// More messages than a reader retains, on a link whose delay outlasts the test.
	const messageCount, datagramsPerMessage = 100, 3
	sender, err := udpbatch.Listen("127.0.0.1:0", udpbatch.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer sender.Close()
	recorder := &recordingLink{transitTime: time.Hour}
	tested := startNode(t, pkitest.NewAuthority(t).IssueCredentials("b", pki.RoleRelay), Options{EmulateLink: func(nodeapi.Link) EmulatedLink { return recorder }})
	applyLinks := func() {
		links := []nodeapi.Link{{Peer: "a", Address: sender.LocalAddress().String(), CapacityBps: 1e9, MTU: 1500}}
		if err := tested.Apply(t.Context(), &nodeapi.Update{Links: links}); err != nil {
			t.Fatal(err)
		}
	}
	applyLinks()
	writer := udpbatch.NewWriter()
	for number := range uint16(messageCount * datagramsPerMessage) {
		if writer.Write(sender, tested.Address(), binary.BigEndian.AppendUint16(nil, number)); (number+1)%datagramsPerMessage == 0 {
			writer.Flush()
		}
	}
	tested.waitForStatus("every message, some of them retained", func(Status) (isMet bool) {
		_ = tested.Execute(t.Context(), func(monotime.Time) {
			retainedCount := len(tested.emulatedNeighbours[0].retained)
			isMet = retainedCount > 0 && retainedCount+len(recorder.datagrams)/datagramsPerMessage == messageCount
		})
		return isMet
	})
	applyLinks()
	if tested.stop(); len(recorder.datagrams) != messageCount*datagramsPerMessage {
		t.Fatalf("the emulator got %d datagrams after a change of the links, expected %d", len(recorder.datagrams), messageCount*datagramsPerMessage)
	}
	for index, datagram := range recorder.datagrams {
		if number := int(binary.BigEndian.Uint16(datagram)); number != index {
			t.Fatalf("datagram %d has number %d", index, number)
		}
	}
}
