package catalogserver_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

func TestSetServesNothingUntilItsLogIsRaised(t *testing.T) {
	for name, sendRequest := range map[string]func(*fixture){
		"write": func(f *fixture) { f.putVersion("key", "") },
		"read":  func(f *fixture) { f.requireBody("key", catalog.Selector{}, "body") },
		"query": func(f *fixture) { f.getCounts(1) },
	} {
		runWithFixture(t, 1, func(t *testing.T, f *fixture) {
			f.putVersion("key", "body")
			leader := f.WaitForLeader(1).Set
			synctest.Wait()
			leader.GetTestHooks().SetFormatVersion(clustermap.FormatVersion3)
			_, err := leader.DropExtents(t.Context(), nil)
			require.ErrorContains(t, err, "has not been raised from format version 3")

			position := leader.GetSummary().Position
			sendRequest(f)
			require.Greater(t, leader.GetSummary().Position, position, "the %s was served before the raise", name)
			if name == "write" {
				require.Equal(t, position+2, leader.GetSummary().Position)
			}
		})
	}
}

func TestTransformedBodyNeedsFormatVersion5(t *testing.T) {
	runAtFormat(t, 1, clustermap.FormatVersion4, func(t *testing.T, f *fixture) {
		transform := record.Transform{Key: record.KeyReference{ID: 1}, StoredSize: 6, PlainCRC: 1}
		put := newPutRequest("key", "stored")
		put.Immutable.Size, put.Immutable.Transform = 5, transform
		imported := newExternalAppend(1, "stored", record.Sequence{})
		imported.Versions[0].Size, imported.Versions[0].Transform = 5, transform
		imported.Versions = append(imported.Versions, newExternalAppend(1, "plain", record.Sequence{}).Versions...)
		imported.Body.Data = []byte("storedplain")
		requireRefusal := func(_ catalog.WriteResult, err error) { require.ErrorContains(t, err, "needs format version 5") }
		requireRefusal(f.client.PutVersion(t.Context(), put))
		requireRefusal(f.client.PutSelfCopy(t.Context(), put, catalog.SourceCondition{}))
		requireRefusal(f.client.PutPart(t.Context(), put, record.Sequence{Epoch: 1, Position: 1}, 1))
		requireRefusal(f.client.AppendExternal(t.Context(), imported))

		f.UpgradeFormat()
		f.setImport(clustermap.ImportActive, 1)
		first := f.appendExternal(imported)
		require.EqualValues(t, 5, f.requireBody("key", catalog.Selector{Sequence: first}, "stored").Size)
		f.requireBody("key", catalog.Selector{}, "plain")
	})
}
