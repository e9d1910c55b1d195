package wire

import (
	"slices"
	"testing"
)

func TestCountLanes(t *testing.T) {
	offer := func(shardCount, maxLaneCount uint8) LaneOffer {
		return LaneOffer{ShardCount: shardCount, MaxLaneCount: maxLaneCount}
	}
	for name, test := range map[string]struct {
		own, peer LaneOffer
		expected  int
	}{
		"no shards":          {offer(1, 16), offer(1, 16), 1},
		"unequal":            {offer(2, 16), offer(8, 8), 8},
		"an earlier release": {offer(4, 16), LaneOffer{}, 1},
		"one thin direction": {offer(4, 16), offer(1, 2), 1},
		"no power of two":    {offer(2, 16), offer(6, 16), 1},
		"too many":           {offer(2, 255), offer(32, 255), 1},
	} {
		if own, peer := test.own.CountLanes(test.peer), test.peer.CountLanes(test.own); own != test.expected || peer != own {
			t.Errorf("%s: the ends count %d and %d lanes, expected %d", name, own, peer, test.expected)
		}
	}
}

func TestSelectLaneSpreadsRegularNumbersAndAgreesWithTheShard(t *testing.T) {
	for _, stride := range []uint32{1, 2, 4, 16} {
		var counts [MaxLaneCount]int
		for index := range uint32(20 * MaxLaneCount) {
			number := index * stride
			lane := SelectLane(number, MaxLaneCount)
			counts[lane]++
			if SelectLane(number, 4) != lane%4 || SelectLane(number|1<<31, MaxLaneCount) != lane {
				t.Fatalf("stream %d has lane %d, but another shard or another lane for its contribution", number, lane)
			}
		}
		if slices.Min(counts[:]) < 17 || slices.Max(counts[:]) > 23 {
			t.Errorf("with a stride of %d the lanes have %v streams, expected about 20 each", stride, counts)
		}
	}
}

func TestARequestNamesItsLaneInItsPayload(t *testing.T) {
	start := append(Header{Type: HandshakeRequest, SessionIndex: LaneIndexFlag | 5}.Append(nil), make([]byte, requestPayloadOffset-HeaderSize)...)
	request := (&Handshake{SenderID: "a", Lane: 5}).Append(start)
	if lane := FindDatagramLane(request); lane != 5 {
		t.Errorf("FindDatagramLane = %d, expected 5", lane)
	}
	// An earlier release ends the payload before the lane, and may use any index.
	for size := range len(request) - 3 {
		if lane := FindDatagramLane(request[:size]); lane != 0 {
			t.Errorf("FindDatagramLane = %d for the first %d bytes, expected 0", lane, size)
		}
	}
}
