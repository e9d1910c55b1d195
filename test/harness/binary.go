// Package harness runs the treecast binary for multi-process tests. It uses
// only what a user has: the commands, the files of a cluster directory, the HTTP
// API and UDP sockets.
package harness

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/testwait"
)

const (
	// BinaryVariable names a prebuilt binary to test. Without it the harness builds one.
	BinaryVariable = "TREECAST_BINARY"
	// Timeout bounds each wait for a condition. Only a failing test reaches it.
	Timeout = 30 * time.Second

	mainPackage  = "github.com/palomar-broadcast/treecast/cmd/treecast"
	pollInterval = 10 * time.Millisecond
)

var buildDirectory string

var buildBinary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(BinaryVariable); path != "" {
		return filepath.Abs(path)
	}
	var err error
	if buildDirectory, err = os.MkdirTemp("", "treecast-test-"); err != nil {
		return "", err
	}
	path := filepath.Join(buildDirectory, "treecast")
	if output, err := exec.CommandContext(context.Background(), "go", "build", "-o", path, mainPackage).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", mainPackage, err, output)
	}
	return path, nil
})

// RunTests runs a package's tests and then removes the binary. Call it from TestMain.
func RunTests(m *testing.M) {
	m.Run()
	_ = os.RemoveAll(buildDirectory)
}

// GetBinary returns the path of the treecast binary. The first call builds it.
func GetBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// NewCommand returns an unstarted treecast command that is killed when the test ends.
func NewCommand(t testing.TB, arguments ...string) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(t.Context(), GetBinary(t), arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// WriteFile writes data to a new temporary directory and returns the file's path.
func WriteFile(t testing.TB, name string, data []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// WaitUntil polls isMet, and fails the test if it is still false after Timeout.
func WaitUntil(t testing.TB, condition string, isMet func() bool) {
	t.Helper()
	testwait.PollUntil(t, Timeout, pollInterval, condition, isMet)
}
