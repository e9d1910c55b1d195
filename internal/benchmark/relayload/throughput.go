package relayload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync/atomic"

	"github.com/palomar-broadcast/treecast/api"
)

const (
	// The search doubles or halves firstTrialBps, and then bisects until two rates are within resolutionRatio.
	firstTrialBps   = 1e9
	minTrialBps     = 1e7
	resolutionRatio = 1.2
	// trialBpsPerStream is the payload that Palomar's busiest relay sends for each stream.
	trialBpsPerStream = 22e6
)

// ErrTrialTooLarge refuses a trial whose stream logs would not fit the host's memory.
var ErrTrialTooLarge = errors.New("the sources' logs would need more than half of the host's memory")

// Trial is one rate of a search for a relay's throughput.
type Trial struct {
	PayloadBps float64
	Result
	// Err tells why the relay did not sustain the rate.
	Err error
}

// RunTrial sends payloadBps through a relay in streams of the common sizes. They may use maxMemoryBytes.
func RunTrial(ctx context.Context, payloadBps float64, maxMemoryBytes int, options Options) Trial {
	trial := Trial{PayloadBps: payloadBps}
	scenario := NewBusyScenario(1, int(math.Ceil(payloadBps/trialBpsPerStream)), 0, payloadBps)
	trial.Err = scenario.SetMessageSizes(GetCommonSizes(), false)
	if scenario.estimateMemoryBytes() > maxMemoryBytes {
		trial.Err = ErrTrialTooLarge
	}
	if trial.Err == nil {
		var stderr firstLineWriter
		options.Stderr = &stderr
		trial.Result, trial.Err = Run(ctx, scenario, options)
		if line := stderr.line.Load(); line != nil && trial.Err != nil {
			trial.Err = fmt.Errorf("a node reported %q", *line)
		}
	}
	if trial.Err == nil && trial.BusiestLoopLoad > api.MaxLoopUtilization {
		trial.Err = fmt.Errorf("the relay's busiest loop was %.0f%% busy", 100*trial.BusiestLoopLoad)
	}
	return trial
}

// firstLineWriter keeps the first line that any worker writes. The others fail for the same cause.
type firstLineWriter struct{ line atomic.Pointer[string] }

func (w *firstLineWriter) Write(text []byte) (int, error) {
	line, _, _ := strings.Cut(string(text), "\n")
	w.line.CompareAndSwap(nil, &line)
	return len(text), nil
}

// SearchThroughput returns the highest trial that has passed, which is zero if none has, and the lowest that has failed.
func SearchThroughput(ctx context.Context, runTrial func(payloadBps float64) Trial) (passed, failed Trial) {
	for payloadBps := firstTrialBps; payloadBps >= minTrialBps && ctx.Err() == nil; {
		if trial := runTrial(payloadBps); trial.Err == nil {
			passed = trial
		} else {
			failed = trial
		}
		switch {
		case failed.Err == nil:
			payloadBps *= 2
		case passed.PayloadBps == 0:
			payloadBps /= 2
		case failed.PayloadBps <= resolutionRatio*passed.PayloadBps:
			return passed, failed
		default:
			payloadBps = math.Sqrt(passed.PayloadBps * failed.PayloadBps)
		}
	}
	return passed, failed
}
