package repair_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	smallDriveBytes = 128 << 20
	fillBodyBytes   = 256 << 10
	// maxRemainingDeadBytes allows for the padding of the rewritten extents.
	maxRemainingDeadBytes = 1 << 20
)

// fillSet shrinks the drives, and packs bodies until the set is full. The bodies belong to one
// slot group, like the versions of one key, so they fill one extent at a time.
func (f *fixture) fillSet() (keys []string) {
	for _, node := range f.Nodes {
		node.FS.SetCapacity(smallDriveBytes)
	}
	group := extent.GetSlotGroup(f.View.GetMap(), testSet, 0)
	for index := 0; ; index++ {
		key := fmt.Sprint("packed", index)
		slot := f.View.GetMap().HashSlot(testBucket, key)
		if !group.Contains(slot) {
			continue
		}
		body := extent.Body{Slot: slot, Hint: extent.RecordHint{Bucket: testBucket, Key: key}, Data: f.generateData(fillBodyBytes)}
		location, err := f.Gateway.Packer.Append(f.t.Context(), testSet, body)
		if err != nil {
			require.ErrorIs(f.t, err, extent.ErrNoSpace)
			return keys
		}
		_, err = f.Gateway.Client.PutVersion(f.t.Context(), &catalog.PutRequest{
			Target: newTarget(key), Immutable: record.Immutable{Size: fillBodyBytes}, Body: catalog.Body{Set: testSet, Location: location},
		})
		// A drive that becomes full ends the extent. A gateway then appends the body again.
		if !errors.Is(err, catalog.ErrInvalidLocation) {
			require.NoError(f.t, err)
			keys, f.bodies[key] = append(keys, key), body.Data
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// deleteSomeKeys deletes 2 of every 5 keys, and returns the garbage that remains after compaction has had its time.
func (f *fixture) deleteSomeKeys(keys []string) (deadBytes int64) {
	for index, key := range keys {
		if index%5 < 2 {
			_, err := f.Gateway.Client.DeleteVersion(f.t.Context(), &catalog.DeleteRequest{Target: newTarget(key)})
			require.NoError(f.t, err)
			delete(f.bodies, key)
		}
	}
	deadBytes = f.getStatusAfter(10 * time.Minute).Extents.DeadBytes
	f.requireBodies()
	return deadBytes
}

func TestCompactionFreesAFullSetOfSmallDrives(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.Less(t, f.deleteSomeKeys(f.fillSet()), int64(maxRemainingDeadBytes))
	})
}

func TestCompactionFreesALargeExtentOfAFullSet(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const movedCount = 400
		f.putListedObjects("moved", movedCount, fillBodyBytes, 0)
		f.fillSet()
		var keys []string
		for index := range movedCount {
			keys = append(keys, fmt.Sprint("moved", index))
		}
		var violation error
		if deadBytes := f.deleteSomeKeys(keys); deadBytes >= maxRemainingDeadBytes {
			violation = fmt.Errorf("%d bytes of garbage remain", deadBytes)
		}
		knownissue.ExpectFailure(t, "bug-full-small-drives-never-compact.md", violation)
	})
}
