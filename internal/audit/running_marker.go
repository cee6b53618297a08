package audit

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

func getMarkerPath(logPath string) string {
	return filepath.Join(filepath.Dir(logPath), "."+filepath.Base(logPath)+".running")
}

// createMarker creates the empty file that exists while lines may be unwritten. It reports whether the previous process
// has left that behind. A disk that refuses the file must not keep the node from starting.
func createMarker(logPath string) (wasInterrupted bool) {
	file, err := os.OpenFile(getMarkerPath(logPath), os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return errors.Is(err, fs.ErrExist)
	}
	_ = file.Close() // nothing was written
	if directory, err := os.Open(filepath.Dir(logPath)); err == nil {
		_, _ = directory.Sync(), directory.Close()
	}
	return false
}
