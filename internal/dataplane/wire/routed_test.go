package wire

import "testing"

func TestRoutedNamesTheNeighborsOfEachHop(t *testing.T) {
	for hopIndex, expected := range []string{"a r2", "r1 b", "r2 ", "b ", " "} {
		encoded := Routed{Path: FormatPath([]string{"a", "r1", "r2", "b"}), HopIndex: uint8(hopIndex), Body: []byte("body")}.Append(nil)
		frame := ParseRouted(encoded)
		if previous, next := frame.FindNeighbors(); string(previous)+" "+string(next) != expected || string(frame.Body) != "body" {
			t.Errorf("hop %d has neighbours %q and %q and body %q, expected %q", hopIndex, previous, next, frame.Body, expected)
		}
		if truncated := ParseRouted(encoded[:routedHeaderSize+1]); truncated.Path != nil {
			t.Errorf("a truncated frame has path %q", truncated.Path)
		}
	}
}

func TestLaterTermSupersedes(t *testing.T) {
	for _, test := range []struct {
		term, other uint32
		expected    bool
	}{{2, 1, true}, {1, 2, false}, {2, 2, false}, {1, 0, true}, {0, 1, false}, {0, 0, false}, {termMask + 1, termMask, true}, {termMask, termMask + 2, false}} {
		if got := NewEpoch(test.term, 5).Supersedes(NewEpoch(test.other, 1<<32-1)); got != test.expected {
			t.Errorf("term %d supersedes term %d: got %v", test.term, test.other, got)
		}
	}
}
