package volume

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/poolstore/poolstore/internal/devcluster"
)

// Set holds the volumes of a local cluster, by directory.
type Set map[string]*Volume

// MountNodes mounts the volumes that are missing for the first nodeCount nodes, which have one drive each.
func (s Set) MountNodes(config devcluster.Config, nodeCount int, driveBytes, catalogBytes int64) error {
	for number := 1; number <= nodeCount; number++ {
		name := fmt.Sprint("node-", number)
		sizes := map[string]int64{filepath.Join(config.Directory, name, "drive-1"): driveBytes}
		if config.CatalogDirectory != "" {
			sizes[filepath.Join(config.CatalogDirectory, name)] = catalogBytes
		}
		for directory, sizeBytes := range sizes {
			if s[directory] != nil {
				continue
			}
			mounted, err := Mount(directory, sizeBytes)
			if err != nil {
				return err
			}
			s[directory] = mounted
		}
	}
	return nil
}

// Thaw thaws every volume.
func (s Set) Thaw() error { return s.applyToEach((*Volume).Thaw) }

// Unmount unmounts every volume.
func (s Set) Unmount() error { return s.applyToEach((*Volume).Unmount) }

func (s Set) applyToEach(action func(*Volume) error) (err error) {
	for _, mounted := range s {
		err = errors.Join(err, action(mounted))
	}
	return err
}
