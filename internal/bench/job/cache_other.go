//go:build !linux

package job

import (
	"errors"
	"os"
)

var errNeedsLinux = errors.New("bypassing the page cache needs Linux")

func openDirect(string, int) (*os.File, error) { return nil, errNeedsLinux }

func evictFile(string, bool) error { return errNeedsLinux }
