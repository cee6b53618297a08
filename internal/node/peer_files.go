package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
)

// peerFileVersion is that of the small JSON files in which a drive keeps what its node knows of others, from format version 4.
const peerFileVersion = 1

// startPeerFiles loads those files, and keeps them current until stop is called.
func (d *localDrive) startPeerFiles(opened *drive.Drive, set clustermap.SetID) (stop func(), err error) {
	marks, err := d.loadPeerMarks(opened, set)
	if err != nil {
		return nil, err
	}
	d.peerMarks.Store(marks)
	ctx, cancel := context.WithCancel(context.Background())
	var updates sync.WaitGroup
	updates.Go(func() { marks.updateMarks(ctx) })
	return func() {
		d.peerMarks.Store(nil)
		cancel()
		updates.Wait()
	}, nil
}

// readPeerFile takes a missing or damaged file for an empty one. The other voters have their own.
func readPeerFile(opened *drive.Drive, name string, value any) error {
	content, err := drive.ReadFile(opened, name, peerFileVersion)
	if err == nil {
		err = codec.DecodeJSON(content, value)
	}
	if err != nil && !isMissingOrDamaged(err) {
		return fmt.Errorf("read %s: %w", name, err)
	}
	return nil
}

func isMissingOrDamaged(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, drive.ErrCorrupt) || drive.IsDeviceError(err)
}

// writePeerFile logs a failure only for debugging, because a full drive repeats it every second.
func (d *localDrive) writePeerFile(opened *drive.Drive, name string, value any) (isStored bool) {
	if d.node.agent.GetMap().GetFormatVersion() < clustermap.FormatVersion4 || opened.Err() != nil || d.isHung() {
		return false
	}
	if opened.VerifyIdentity(); opened.Err() != nil { // a blank replacement may join another set
		return false
	}
	content, err := json.Marshal(value)
	if err == nil {
		err = drive.WriteFile(opened, name, peerFileVersion, content)
	}
	if err != nil {
		d.logger.Debug("cannot store a file", "name", name, "error", err)
	}
	return err == nil
}
