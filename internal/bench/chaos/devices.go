package chaos

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/poolstore/poolstore/internal/bench/volume"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// volumeBytes leaves a 97% full drive a few hundred MB above its reserve. Volumes are sparse.
	volumeBytes  = 32 << 30
	bitFlipCount = 8
)

// listDevices returns the directories of the node's disk and, if it has one, its SSD.
func listDevices(node *devcluster.Node) []string {
	if node.CatalogDirectory == "" {
		return node.Drives
	}
	return []string{node.Drives[0], node.CatalogDirectory}
}

// drawDevices returns each node's disk, each node's SSD, or both.
func (r *runner) drawDevices(nodes []*devcluster.Node) (directories []string) {
	choice := r.schedule.IntN(3)
	for _, node := range nodes {
		devices := listDevices(node)
		if len(devices) > 1 && choice < len(devices) {
			devices = devices[choice : choice+1]
		}
		directories = append(directories, devices...)
	}
	r.Log.Printf("  on %s", []string{"the disk", "the SSD, if there is one", "every device"}[choice])
	return directories
}

func applyToEachDevice(directories []string, action func(string) error) (err error) {
	for _, directory := range directories {
		err = errors.Join(err, action(directory))
	}
	return err
}

func eraseDevices(_ context.Context, r *runner, nodes []*devcluster.Node) error {
	return errors.Join(devcluster.KillNodes(nodes...), applyToEachDevice(r.drawDevices(nodes), volume.Empty))
}

// rollBackDevices copies the devices of paused nodes, as a snapshot would,
// lets the nodes acknowledge more writes, kills them and restores the copies.
func rollBackDevices(ctx context.Context, r *runner, nodes []*devcluster.Node) error {
	const signalDelay, forgottenTime = 100 * time.Millisecond, 3 * time.Second
	directories := r.drawDevices(nodes)
	err := errors.Join(applyToEach(nodes, (*devcluster.Node).Pause), wait.Sleep(ctx, signalDelay))
	err = errors.Join(err, applyToEachDevice(directories, func(directory string) error {
		if mounted := r.volumes[directory]; mounted != nil { // A copy of its ballast would not be sparse.
			if err := mounted.Release(); err != nil {
				return err
			}
		}
		return os.CopyFS(directory+".old", os.DirFS(directory))
	}))
	err = errors.Join(err, applyToEach(nodes, (*devcluster.Node).Resume), wait.Sleep(ctx, forgottenTime))
	err = errors.Join(err, devcluster.KillNodes(nodes...))
	if err != nil {
		return err
	}
	return applyToEachDevice(directories, func(directory string) error {
		return errors.Join(volume.Empty(directory), os.CopyFS(directory, os.DirFS(directory+".old")),
			os.RemoveAll(directory+".old"))
	})
}

// flipBits damages random files of a running node: extents, logs and catalog alike.
func (r *runner) flipBits(node *devcluster.Node) error {
	var paths []string
	devices := listDevices(node)
	err := filepath.WalkDir(devices[r.adaptive.IntN(len(devices))], func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return ignoreDeleted(err)
	})
	for range min(len(paths), bitFlipCount) {
		err = errors.Join(err, ignoreDeleted(r.flipBit(paths[r.adaptive.IntN(len(paths))])))
	}
	return err
}

func (r *runner) flipBit(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil && info.Size() > 0 {
		offset, value := r.adaptive.Int64N(info.Size()), []byte{0}
		if count, _ := file.ReadAt(value, offset); count == 1 { // The node may have truncated the file.
			value[0] ^= 1 << r.adaptive.IntN(8)
			_, err = file.WriteAt(value, offset)
		}
	}
	return errors.Join(err, file.Close())
}

func ignoreDeleted(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
