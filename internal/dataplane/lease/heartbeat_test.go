package lease

import (
	"reflect"
	"slices"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/streampos"
)

func TestHeaderWithoutARerouteTimeGetsTheDefault(t *testing.T) {
	expected := Heartbeat{Header{1, 2, 3, true, false, defaultRerouteTimeMs}, []Claim{{4, 5, 6, 7, streampos.New(8, 9), 10, 0, 0, false}}}
	data := slices.Delete(expected.Append(nil), minHeaderSize, headerSize)
	data[0] = minHeaderSize
	if parsed := new(Heartbeat); !parsed.Parse(data) || !reflect.DeepEqual(*parsed, expected) {
		t.Errorf("parsed %+v, expected %+v", parsed, expected)
	}
}

func TestClaimOfAnOlderBuildHasNoLatency(t *testing.T) {
	expected := Heartbeat{Header{1, 2, 3, true, false, 40}, []Claim{{4, 5, 6, 7, streampos.New(8, 9), 0, 0, 0, false}}}
	data := expected.Append(nil)[:headerSize+minClaimSize]
	data[1] = minClaimSize
	if parsed := new(Heartbeat); !parsed.Parse(data) || !reflect.DeepEqual(*parsed, expected) {
		t.Errorf("parsed %+v, expected %+v", parsed, expected)
	}
}

func FuzzHeartbeatRoundTrip(f *testing.F) {
	sample := Heartbeat{Header{1, 2, 3, true, true, 40}, []Claim{{4, 5, 6, 7, streampos.New(8, 9), 10, 11, 12, true}}}
	f.Add(sample.Append(nil))
	if parsed := new(Heartbeat); !parsed.Parse(sample.Append(nil)) || !reflect.DeepEqual(*parsed, sample) {
		f.Fatalf("%+v is parsed as %+v", sample, parsed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Heartbeat
		if first.Parse(data) && (!second.Parse(first.Append(nil)) || !reflect.DeepEqual(first, second)) {
			t.Errorf("%+v is parsed again as %+v", first, second)
		}
	})
}
