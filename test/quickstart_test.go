package test

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/palomar-broadcast/treecast/test/harness"
)

// readQuickStartScript returns the page's commands, with free ports and with a null sink in place of ffplay's window.
func readQuickStartScript(t *testing.T) string {
	t.Helper()
	page, err := os.ReadFile("../docs/using/quick-start.md")
	if err != nil {
		t.Fatal(err)
	}
	var script string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(page, -1) {
		script += string(block[1])
	}
	// SIGTERM ends ffplay, but not an ffmpeg that waits for input. timeout follows it with SIGKILL.
	const nullSink = "timeout --foreground --kill-after 1s 5m ffmpeg -nostdin $1 -progress decoder.txt -f null - &"
	script = regexp.MustCompile(`ffplay (.*) &`).ReplaceAllString(script, nullSink)
	return strings.NewReplacer("127.0.0.1:5000", harness.FindFreeUDPAddress(t), "127.0.0.1:6000", harness.FindFreeUDPAddress(t)).Replace(script)
}

func TestQuickStart(t *testing.T) {
	requirePrograms(t, "ffmpeg")
	directory := t.TempDir()
	if err := os.Symlink(harness.GetBinary(t), filepath.Join(directory, "treecast")); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*harness.Timeout)
	defer cancel()
	shell := newProgram(ctx, "bash", "-e", "-c", readQuickStartScript(t))
	shell.Dir, shell.Env = directory, append(os.Environ(), "PATH="+directory+":"+os.Getenv("PATH"))
	shell.SysProcAttr.Setpgid = true
	output, err := shell.CombinedOutput()
	if err != nil {
		_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL)
		t.Fatalf("%v:\n%s", err, output)
	}
	// The columns are the receiver's state, rate, path, repairs and discontinuities.
	if !regexp.MustCompile(`(?s)Stream:.*Stream:.*lax-1 +on-air +\S+ +\w+ +\d+ +0 `).Match(output) {
		t.Errorf("expected lax-1 on air without a discontinuity after the kill:\n%s", output)
	}
	if progress, err := os.ReadFile(filepath.Join(directory, "decoder.txt")); !regexp.MustCompile(`frame=\d\d`).Match(progress) {
		t.Errorf("expected decoded frames, got %q and error %v", progress, err)
	}
}
