package replica

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/hashicorp/go-hclog"
)

// logRepeatInterval is the shortest time between two warnings with the same
// message. Raft reports an unreachable peer several times a second.
const logRepeatInterval = 10 * time.Second

// raftLogger sends the Raft library's log to slog, without its debug messages.
type raftLogger struct {
	hclog.Logger
	target *slog.Logger

	mutex      sync.Mutex
	lastLogged map[string]time.Time
}

func newRaftLogger(target *slog.Logger) *raftLogger {
	return &raftLogger{Logger: hclog.NewNullLogger(), target: target, lastLogged: map[string]time.Time{}}
}

func (l *raftLogger) With(arguments ...any) hclog.Logger {
	return newRaftLogger(l.target.With(arguments...))
}

func (l *raftLogger) Info(message string, arguments ...any) {
	l.writeRecord(slog.LevelInfo, message, arguments)
}

func (l *raftLogger) Warn(message string, arguments ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.lastLogged[message]) >= logRepeatInterval {
		l.lastLogged[message] = time.Now()
		l.writeRecord(slog.LevelWarn, message, arguments)
	}
}

// Error logs a warning, because the errors that stop a replica are reported by Replica.Err.
func (l *raftLogger) Error(message string, arguments ...any) { l.Warn(message, arguments...) }

func (l *raftLogger) writeRecord(level slog.Level, message string, arguments []any) {
	values := make([]any, len(arguments))
	for index, argument := range arguments {
		if format, ok := argument.(hclog.Format); ok {
			argument = fmt.Sprintf(fmt.Sprint(format[0]), format[1:]...)
		}
		values[index] = fmt.Sprint(argument)
	}
	l.target.Log(context.Background(), level, "raft: "+message, values...)
}
