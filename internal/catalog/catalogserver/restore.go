package catalogserver

import (
	"errors"
	"math/rand/v2"
	"path"

	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
)

// databaseDirectoryName holds the database within SetConfig.Directory.
const databaseDirectoryName = "db"

// OpenDetachedStore opens or creates a database that no replica uses. directory can later become a SetConfig.Directory.
// The store must be closed before the Server.
func (s *Server) OpenDetachedStore(set clustermap.SetID, filesystem drive.FS, directory string) (*statemachine.Store, error) {
	directory = path.Join(directory, databaseDirectoryName)
	if err := filesystem.MkdirAll(directory); err != nil {
		return nil, errors.Join(errors.New("cannot create the directory of the restored catalog"), err)
	}
	pebbleFS, pebbleDirectory := filesystem.GetPebbleFS(directory)
	return statemachine.Open(set, pebbleFS, pebbleDirectory, s.getStoreResources(), s.config.Logger.With("set", set))
}

// ChooseRestoreSkip returns more positions than a restore can have lost, even with an override among the lost entries.
func ChooseRestoreSkip() uint64 {
	return 2*(minSkippedPositions+skippedPositionsRange) + rand.Uint64N(skippedPositionsRange)
}
