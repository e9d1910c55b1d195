package overload

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

const (
	calibrationTime = time.Second
	throttlePeriod  = 10 * time.Millisecond
)

// throttleProcess measures the CPU use of a process. For duration, it then
// lets the process run for only share of that in each throttlePeriod.
func throttleProcess(pid int, share float64, duration time.Duration) error {
	first, firstErr := readCPUTime(pid)
	time.Sleep(calibrationTime)
	start, startErr := readCPUTime(pid)
	coreLimit := share * float64(start-first) / float64(calibrationTime)

	err := errors.Join(firstErr, startErr)
	runTime := time.Duration(coreLimit * float64(throttlePeriod))
	for startedAt, offset := time.Now(), time.Duration(0); err == nil && offset < duration; offset += throttlePeriod {
		stopErr := unix.Kill(pid, unix.SIGSTOP)
		spinUntil(startedAt.Add(offset + throttlePeriod - runTime))
		err = errors.Join(stopErr, unix.Kill(pid, unix.SIGCONT))
		spinUntil(startedAt.Add(offset + throttlePeriod))
	}
	if err != nil {
		return fmt.Errorf("throttle process %d: %w", pid, err)
	}
	return nil
}

// spinUntil is more precise than time.Sleep, which rounds up to a millisecond.
func spinUntil(deadline time.Time) {
	for time.Now().Before(deadline) {
		continue
	}
}

// readCPUTime reads the clock that clock_getcpuclockid(3) would return. /proc has only a resolution of 10 ms.
func readCPUTime(pid int) (time.Duration, error) {
	const pidShift, schedulerClock = 3, 2
	var reading unix.Timespec
	err := unix.ClockGettime(int32(^pid<<pidShift|schedulerClock), &reading)
	return time.Duration(reading.Nano()), err
}
