package catalogserver

import (
	"encoding/json"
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

// The identity is a file in SetConfig.Directory. Neither the log nor the database names its set.
const (
	identityFileName    = "set.id"
	identityFileVersion = 1
)

// ReplicaIdentity names the set of a replica.
type ReplicaIdentity struct {
	ClusterID string           `json:"ClusterID"`
	Set       clustermap.SetID `json:"Set"`
}

func readIdentity(filesystem drive.FS, directory string) (identity ReplicaIdentity, err error) {
	encoded, err := drive.ReadFile(filesystem, path.Join(directory, identityFileName), identityFileVersion)
	if err == nil {
		err = json.Unmarshal(encoded, &identity)
	}
	return identity, err
}

// storeIdentity only logs a failure, because the replica runs without the file, and its next start tries again.
func (s *Server) storeIdentity(config SetConfig) {
	identity := ReplicaIdentity{s.config.View.GetMap().ClusterID, config.ID}
	if stored, err := readIdentity(config.FS, config.Directory); err == nil && stored == identity {
		return
	}
	encoded, err := json.Marshal(identity)
	if err == nil {
		err = drive.WriteFile(config.FS, path.Join(config.Directory, identityFileName), identityFileVersion, encoded)
	}
	if err != nil {
		s.config.Logger.Warn("cannot store the set's ID in the directory of its replica", "set", config.ID, "error", err)
	}
}

// checkIdentity returns an error unless the root of filesystem has a replica of expected.
func checkIdentity(filesystem drive.FS, expected ReplicaIdentity) error {
	switch stored, err := readIdentity(filesystem, "."); {
	case err != nil:
		return fmt.Errorf("the replica's set is unknown, because its file %s cannot be read: %w", identityFileName, err)
	case stored.ClusterID != expected.ClusterID:
		return fmt.Errorf("the replica belongs to cluster %s, not to cluster %s", stored.ClusterID, expected.ClusterID)
	case stored.Set != expected.Set:
		return fmt.Errorf("the replica belongs to set %d, not to set %d", stored.Set, expected.Set)
	}
	return nil
}

// OpenStoppedReplica returns the newest state of the replica in the root of source, which must have identity and is not written.
// It builds that state in the root of scratch, which must be empty. The caller closes the store.
func OpenStoppedReplica(identity ReplicaIdentity, source, scratch drive.FS) (*statemachine.Store, error) {
	sourceFS, sourceDirectory := source.GetPebbleFS(databaseDirectoryName)
	scratchFS, scratchDirectory := scratch.GetPebbleFS(".")
	names, err := sourceFS.List(sourceDirectory)
	if err != nil {
		return nil, fmt.Errorf("it is not the directory of a catalog replica: %w", err)
	}
	if err := checkIdentity(source, identity); err != nil {
		return nil, err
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
	store, err := statemachine.Open(identity.Set, scratchFS, scratchDirectory, statemachine.Resources{}, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	if err := replica.ReplayStoppedLog(source, GetLogDirectory("."), store.GetAppliedIndex(), store.Apply); err != nil {
		return nil, errors.Join(fmt.Errorf("replay the log of set %d: %w", identity.Set, err), store.Close())
	}
	return store, nil
}
