package store

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/control/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/generate"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestUnstoredDiffsSurviveARestartFromASnapshot(t *testing.T) {
	commands, _ := buildCommands(16, 24, generate.Traffic{StreamCount: 1, MaxReceiverCount: 6})
	original := New()
	if err := applyCommands(original, commands); err != nil || len(original.ListAppliedDiffs()) != 1 {
		t.Fatalf("the create queued %d diffs with the error %v, expected 1", len(original.ListAppliedDiffs()), err)
	}
	var snapshot bytes.Buffer
	restarted := New()
	if err := errors.Join(must.Get(original.Snapshot())(&snapshot), restarted.Restore(original.Load().Position(), &snapshot)); err != nil {
		t.Fatal(err)
	}
	expected, restored := original.ListAppliedDiffs()[0], restarted.ListAppliedDiffs()
	if len(restored) != 1 {
		t.Fatalf("the restarted store has %d diffs for the history, expected 1", len(restored))
	}
	if actual := restored[0]; !actual.Time.Equal(expected.Time) || actual.HasEvent != expected.HasEvent || !reflect.DeepEqual(actual.Encoded, history.EncodeDiffVersion(expected)) {
		t.Errorf("the restored diff is %+v, expected the version of %+v", actual, expected)
	}
}
