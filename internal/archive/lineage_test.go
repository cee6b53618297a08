package archive_test

import (
	"encoding/binary"
	"errors"
	"io"
	"path"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// The indexes of two fields in a piece's name.
const lineageField, checkpointField = 1, 7

// storedPieces has each server's pieces by name.
type storedPieces map[*nodetest.Server]map[string][]byte

func readPieces(c *nodetest.Cluster) storedPieces {
	pieces := storedPieces{}
	for _, s := range c.Servers {
		pieces[s] = map[string][]byte{}
		for _, name := range listPieces(s) {
			file, err := s.Drives[0].Open(path.Join(archive.Directory, path.Base(name)), 0)
			require.NoError(c.T, err)
			pieces[s][path.Base(name)], err = io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
			require.NoError(c.T, errors.Join(err, file.Close()))
		}
	}
	return pieces
}

func writePiece(t *testing.T, s *nodetest.Server, name string, piece []byte) {
	end := len(piece) - 8
	binary.BigEndian.PutUint64(piece[end:], xxh3.HashSeed(piece[:end], xxh3.HashString(name)))
	file, err := s.Drives[0].Open(path.Join(archive.Directory, name), drive.Create)
	require.NoError(t, err)
	_, err = file.WriteAt(piece, 0)
	require.NoError(t, errors.Join(err, file.Close()))
}

// writeLateCheckpoint stores the checkpoint among the pieces as the first of another lineage.
func (pieces storedPieces) writeLateCheckpoint(t *testing.T, lineage string) {
	for s, byName := range pieces {
		for name, piece := range byName {
			if fields := strings.Split(name, "-"); fields[checkpointField] != "0" {
				fields[lineageField], fields[checkpointField] = lineage, "1"
				writePiece(t, s, strings.Join(fields, "-"), piece)
			}
		}
	}
}

func requireRestoreKeepsObjects(c *nodetest.Cluster) {
	drainStaging(c)
	loseSSDs(c, c.Servers, 0)
	restoreSet(c, 1)
	c.RequireObjectsReadable()
}

// A deposed leader's writer can complete the first checkpoint of a lineage after the next leader has listed the drives.
func TestLateCheckpointOfADeposedLeaderHidesNoLaterBlock(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		c.CrashServers(c.Servers...)
		pieces := readPieces(c)
		var begunLineage atomic.Value
		for s, byName := range pieces {
			for name := range byName { // so the next leader begins a lineage
				require.NoError(t, s.Drives[0].Remove(path.Join(archive.Directory, name)))
			}
			s.Drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
				if operation != drivetest.OperationWrite || !strings.HasPrefix(name, archive.Directory) {
					return nil
				}
				begunLineage.Store(strings.Split(path.Base(name), "-")[lineageField])
				return syscall.ENOMEM
			})
		}
		c.StartServers(c.Servers...)
		c.WaitUntil("a leader has begun a lineage", func() bool { return begunLineage.Load() != nil })
		c.CrashServers(c.Servers...)
		for s, byName := range pieces {
			for name, piece := range byName {
				writePiece(t, s, name, piece)
			}
		}
		c.StartServers(c.Servers...)
		c.WaitUntilHealthy()
		time.Sleep(time.Minute)
		pieces.writeLateCheckpoint(t, begunLineage.Load().(string))
		c.PutObjects(40, 1000)
		requireRestoreKeepsObjects(c)
	})
}

// A drive that was absent during a restore can return with a lineage that the restored log does not have.
func TestUnknownHigherLineageIsSuperseded(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		readPieces(c).writeLateCheckpoint(t, strconv.FormatInt(time.Now().Add(24*time.Hour).UnixMilli(), 36))
		time.Sleep(11 * time.Minute)
		c.PutObjects(40, 1000)
		requireRestoreKeepsObjects(c)
	})
}
