package cpuloss

import (
	"errors"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/palomar-broadcast/treecast/internal/testwait"
)

func listChildren() (children []procfs.ProcStat) {
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		if statistics, _ := process.Stat(); statistics.PPID == os.Getpid() {
			children = append(children, statistics)
		}
	}
	return children
}

func TestSmallestShareHoldsOneCoreAndReleasesIt(t *testing.T) {
	if err := HoldCores(0.001, time.Second); errors.Is(err, fs.ErrPermission) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	if loops := listChildren(); len(loops) != 1 || loops[0].Nice != niceValue {
		t.Errorf("child processes are %+v, expected one with a nice value of %d", loops, niceValue)
	}
	testwait.PollUntil(t, time.Minute, 100*time.Millisecond, "the busy loop has ended", func() bool { return len(listChildren()) == 0 })
}
