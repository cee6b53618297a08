package replica

import (
	"context"
	"fmt"
	"log/slog"
)

// raftLogger implements raft.Logger. Raft's informational messages are logged at
// the debug level, and its debug messages are discarded.
type raftLogger struct{ logger *slog.Logger }

func (r raftLogger) logf(level slog.Level, format string, args ...any) {
	if ctx := context.Background(); r.logger.Enabled(ctx, level) {
		r.logger.Log(ctx, level, "raft: "+fmt.Sprintf(format, args...))
	}
}

func (raftLogger) Debug(...any)                          {}
func (raftLogger) Debugf(string, ...any)                 {}
func (r raftLogger) Info(args ...any)                    { r.Infof("%s", fmt.Sprint(args...)) }
func (r raftLogger) Infof(format string, args ...any)    { r.logf(slog.LevelDebug, format, args...) }
func (r raftLogger) Warning(args ...any)                 { r.Info(args...) }
func (r raftLogger) Warningf(format string, args ...any) { r.Infof(format, args...) }
func (r raftLogger) Error(args ...any)                   { r.Errorf("%s", fmt.Sprint(args...)) }
func (r raftLogger) Errorf(format string, args ...any)   { r.logf(slog.LevelError, format, args...) }
func (r raftLogger) Fatal(args ...any)                   { r.Panic(args...) }
func (r raftLogger) Fatalf(format string, args ...any)   { r.Panicf(format, args...) }
func (raftLogger) Panic(args ...any)                     { panic(fmt.Sprint(args...)) }
func (raftLogger) Panicf(format string, args ...any)     { panic(fmt.Sprintf(format, args...)) }
