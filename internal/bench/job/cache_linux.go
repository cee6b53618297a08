package job

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func openDirect(path string, flags int) (*os.File, error) {
	return os.OpenFile(path, flags|unix.O_DIRECT, 0o600)
}

func evictFile(path string, syncsFirst bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	if syncsFirst {
		err = file.Sync()
	}
	return errors.Join(err, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
}
