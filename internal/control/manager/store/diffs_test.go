package store

import (
	"bytes"
	"errors"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/emulation/generate"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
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
	var symptom error
	if len(restarted.ListAppliedDiffs()) == 0 {
		symptom = errors.New("the restarted store has no diff for the history, expected 1")
	}
	knownbug.ExpectFailure(t, "leader-change-lost-stream-versions", symptom)
}
