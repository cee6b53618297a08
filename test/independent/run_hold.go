package main

import (
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"strconv"
)

const holdFileName = "hold-run"

// runHold is a handshake between two processes that delays a run's stop until a fault has begun.
// The injector creates an empty file. The recorder writes a run's ID to it, and does not stop that run while the file exists.
type runHold struct{ path string }

func newRunHold(outputDirectory string) runHold {
	return runHold{filepath.Join(outputDirectory, holdFileName)}
}

func (h runHold) request() error    { return os.WriteFile(h.path, nil, 0o600) }
func (h runHold) release() error    { return os.Remove(h.path) }
func (h runHold) isRequested() bool { return fileExists(h.path) }

// grant never creates the file, so that it cannot restore a released hold.
func (h runHold) grant(run runStatus) {
	if run.State != "running" {
		return
	}
	file, err := os.OpenFile(h.path, os.O_WRONLY, 0)
	if err == nil {
		_, err = fmt.Fprint(file, run.RunID)
		err = errors.Join(err, file.Close())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Printf("hold run %d: %v", run.RunID, err)
	}
}

// getRunID returns 0 unless the hold is granted.
func (h runHold) getRunID() int64 {
	content, _ := os.ReadFile(h.path)
	runID, _ := strconv.ParseInt(string(content), 10, 64)
	return runID
}
