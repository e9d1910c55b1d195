package cli

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/palomar-broadcast/treecast/api"
)

// A crash has none of these statuses: cmd/treecast makes it end by SIGABRT.
const (
	exitSuccess = 0
	exitFailure = 1 // a refusal, a failure or a violated promise
	exitUsage   = 2 // invalid usage or input
)

// usageError marks an error that invalid usage or input caused.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

// newUsageError formats an error as fmt.Errorf does, and gives it exit status 2.
func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// wrapUsageError gives err exit status 2. It returns nil if err is nil.
func wrapUsageError(err error) error {
	if err == nil {
		return nil
	}
	return usageError{err}
}

// getExitStatus classifies an error that a command returned.
func getExitStatus(err error) int {
	if errors.As(err, new(usageError)) {
		return exitUsage
	}
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		switch problem.Status {
		case http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
			return exitUsage
		}
	}
	return exitFailure
}
