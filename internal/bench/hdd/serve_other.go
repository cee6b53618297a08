//go:build !linux

package hdd

import (
	"context"
	"errors"
	"io"
	"syscall"
)

// Serve fails, because the emulator needs Linux.
func Serve(context.Context, Config, io.Writer) error {
	return errors.New("the disk emulator needs Linux")
}

func getProcessAttributes() *syscall.SysProcAttr { return nil }
