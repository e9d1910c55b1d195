package cluster

import (
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyALargeClusterWithoutTMPDIRIsInMemory(t *testing.T) {
	chosen, largeDefault := t.TempDir(), "/tmp"
	if hasWritableSpace(memoryDirectory) {
		largeDefault = memoryDirectory
	}
	for _, test := range []struct {
		nodeCount          int
		variable, expected string
	}{{18, "", "/tmp"}, {200, "", largeDefault}, {200, chosen, chosen}} {
		t.Setenv("TMPDIR", test.variable)
		directory, err := CreateTemporaryDirectory(test.nodeCount)
		if err != nil || os.Remove(directory) != nil || filepath.Dir(directory) != test.expected {
			t.Errorf("%+v: directory is %q, error %v", test, directory, err)
		}
	}
}
