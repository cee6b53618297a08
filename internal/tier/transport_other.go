//go:build !linux

package tier

import "syscall"

func limitUnsentBytes(_, _ string, _ syscall.RawConn) error { return nil }
