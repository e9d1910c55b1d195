package srtio

import (
	"fmt"
	"os"
	"testing"

	"github.com/datarhei/gosrt/packet"

	"github.com/palomar-broadcast/treecast/internal/must"
)

func countDescriptors() int { return len(must.Get(os.ReadDir("/proc/self/fd"))) }

func TestCallersWhoseHandshakesOverlapAllConnect(t *testing.T) {
	const callerCount = 300
	f := newFixture(t)
	conclusions := map[*faultyPeer]*packet.CIFHandshake{}
	for index := range callerCount {
		streamID := fmt.Sprint("cam", index)
		f.openInput("mode=listener&streamid=" + streamID)
		peer := f.newFaultyPeer()
		conclusions[peer] = peer.newConclusion(streamID, 1500)
	}
	for peer, conclusion := range conclusions {
		peer.sendHandshake(conclusion, 0)
		if response := peer.readHandshake().HandshakeType; response != packet.HSTYPE_CONCLUSION {
			t.Fatalf("the response to %s is %v, expected a conclusion", conclusion.StreamId, response)
		}
	}
}

func TestHandshakeFloodTakesBoundedResourcesAndDisplacesNoCaller(t *testing.T) {
	const requestCount = 1000
	for name, test := range map[string]struct {
		// sendRequest returns when the listener has handled the request.
		sendRequest        func(flooder *faultyPeer, callerID uint32)
		maxDescriptorCount int
	}{
		"inductions": {func(flooder *faultyPeer, callerID uint32) {
			flooder.sendHandshake(flooder.newInduction(callerID, 1500), 0)
			flooder.readHandshake()
		}, 0},
		"wrong cookies": {func(flooder *faultyPeer, callerID uint32) {
			conclusion := flooder.newConclusion("cam", 1500)
			conclusion.SRTSocketId = callerID
			conclusion.SynCookie++
			flooder.sendHandshake(conclusion, 0)
		}, 0},
		"rejected callers": {func(flooder *faultyPeer, callerID uint32) {
			conclusion := flooder.newConclusion("unknown", 1500)
			conclusion.SRTSocketId = callerID
			flooder.sendHandshake(conclusion, 0)
			flooder.readHandshake()
		}, 128},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			receiver := f.openInput("mode=listener&streamid=cam")
			encoder, flooder := f.newFaultyPeer(), f.newFaultyPeer()
			conclusion := encoder.newConclusion("cam", 1500)
			initialCount := countDescriptors()
			for callerID := range uint32(requestCount) {
				test.sendRequest(flooder, callerID+1)
			}
			if addedCount := countDescriptors() - initialCount; addedCount > test.maxDescriptorCount {
				t.Errorf("the flood holds %d descriptors, expected at most %d", addedCount, test.maxDescriptorCount)
			}
			encoder.sendHandshake(conclusion, 0)
			encoder.socketID = encoder.readHandshake().SRTSocketId
			encoder.sendData(0, []byte("on air"))
			receiver.ExpectMessages("on air")
		})
	}
}
