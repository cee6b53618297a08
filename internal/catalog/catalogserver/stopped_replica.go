package catalogserver

import (
	"errors"
	"fmt"
	"log/slog"
	"path"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/replica"
)

// OpenStoppedReplica returns the newest state of the replica of set in the root of source, which is not written.
// It builds that state in the root of scratch, which must be empty. The caller closes the store.
func OpenStoppedReplica(set clustermap.SetID, source, scratch drive.FS) (*statemachine.Store, error) {
	sourceFS, sourceDirectory := source.GetPebbleFS(databaseDirectoryName)
	scratchFS, scratchDirectory := scratch.GetPebbleFS(".")
	names, err := sourceFS.List(sourceDirectory)
	if err != nil {
		return nil, fmt.Errorf("it is not the directory of a catalog replica: %w", err)
	}
	for _, name := range names {
		from, to := path.Join(sourceDirectory, name), path.Join(scratchDirectory, name)
		info, err := sourceFS.Stat(from)
		// Pebble never changes a table, so a link serves as its copy.
		if err == nil && !info.IsDir() && (!strings.HasSuffix(name, ".sst") || sourceFS.Link(from, to) != nil) {
			err = vfs.CopyAcrossFS(sourceFS, from, scratchFS, to)
		}
		if err != nil {
			return nil, err
		}
	}
	store, err := statemachine.Open(set, scratchFS, scratchDirectory, statemachine.Resources{}, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	if err := replica.ReplayStoppedLog(source, GetLogDirectory("."), store.GetAppliedIndex(), store.Apply); err != nil {
		return nil, errors.Join(fmt.Errorf("replay the log of set %d: %w", set, err), store.Close())
	}
	return store, nil
}
