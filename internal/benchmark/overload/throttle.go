package overload

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

const (
	calibrationTime  = time.Second
	throttleInterval = time.Millisecond
)

// throttleProcess measures the CPU use of a process. For duration, it then stops the process whenever it is above share of that.
func throttleProcess(pid int, share float64, duration time.Duration) error {
	first, firstErr := readCPUTime(pid)
	time.Sleep(calibrationTime)
	start, startErr := readCPUTime(pid)
	coreLimit := share * float64(start-first) / float64(calibrationTime)

	err := errors.Join(firstErr, startErr)
	for startedAt := time.Now(); err == nil && time.Since(startedAt) < duration; time.Sleep(throttleInterval) {
		used, readErr := readCPUTime(pid)
		signal := unix.SIGCONT
		if float64(used-start) > coreLimit*float64(time.Since(startedAt)) {
			signal = unix.SIGSTOP
		}
		err = errors.Join(readErr, unix.Kill(pid, signal))
	}
	if err := errors.Join(err, unix.Kill(pid, unix.SIGCONT)); err != nil {
		return fmt.Errorf("throttle process %d: %w", pid, err)
	}
	return nil
}

// readCPUTime reads the clock that clock_getcpuclockid(3) would return. /proc has only a resolution of 10 ms.
func readCPUTime(pid int) (time.Duration, error) {
	const pidShift, schedulerClock = 3, 2
	var reading unix.Timespec
	err := unix.ClockGettime(int32(^pid<<pidShift|schedulerClock), &reading)
	return time.Duration(reading.Nano()), err
}
