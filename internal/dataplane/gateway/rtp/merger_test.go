package rtp

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

type recorder []string

func (r *recorder) WritePacket(_ monotime.Time, packet []byte) {
	*r = append(*r, fmt.Sprint(ParseID(packet).Sequence))
}

func (r *recorder) SkipPackets() { *r = append(*r, "skip") }

func TestMerger(t *testing.T) {
	type packet struct{ atMs, sequence, ssrc, timestamp int }
	for name, test := range map[string]struct {
		packets  []packet
		expected string
	}{
		"copies across a wrap":         {[]packet{{0, 65535, 1, 0}, {1, 0, 1, 0}, {2, 65535, 1, 0}, {3, 0, 1, 0}}, "65535 0"},
		"a hole at the wrap is filled": {[]packet{{0, 65534, 1, 0}, {1, 1, 1, 0}, {2, 0, 1, 0}, {3, 1, 1, 0}, {150, 65535, 1, 0}}, "65534 65535 0 1"},
		"a hole beyond the skew":       {[]packet{{0, 1, 1, 0}, {1, 3, 1, 0}, {400, 2, 1, 0}}, "1 skip 3"},
		"a late copy after the end":    {[]packet{{0, 1, 1, 0}, {1, 2, 1, 0}, {900, 1, 1, 0}}, "1 2"},
		"another SSRC beside the flow": {[]packet{{0, 1, 1, 0}, {1, 9, 2, 0}, {2, 2, 1, 0}}, "1 rejected 2"},
		"a restart with another SSRC":  {[]packet{{0, 1, 1, 0}, {900, 9, 2, 0}, {901, 10, 2, 0}}, "1 skip 9 10"},
		"a restart at earlier numbers": {[]packet{{0, 1, 1, 0}, {1, 2, 1, 0}, {900, 1, 1, 77}, {901, 2, 1, 77}}, "1 2 skip 1 2"},
		"a restart at much later ones": {[]packet{{0, 1, 1, 0}, {900, 30000, 1, 0}, {901, 30001, 1, 0}}, "1 skip 30000 30001"},
	} {
		var got recorder
		merger := NewMerger(0, &got, ID{}, MaxSkew)
		for _, sent := range test.packets {
			now, order := monotime.Time(time.Duration(sent.atMs)*time.Millisecond), binary.BigEndian
			merger.Release(now)
			if !merger.Push(now, now, order.AppendUint32(order.AppendUint32(order.AppendUint16([]byte{0x80, 33}, uint16(sent.sequence)), uint32(sent.timestamp)), uint32(sent.ssrc))) {
				got = append(got, "rejected")
			}
		}
		if merger.Release(monotime.Never); strings.Join(got, " ") != test.expected {
			t.Errorf("%s: got %v, expected %s", name, got, test.expected)
		}
		if merger.Push(0, 0, []byte("G is the sync byte of MPEG-TS")) {
			t.Errorf("%s: the merger accepted a packet that is not RTP", name)
		}
	}
}
